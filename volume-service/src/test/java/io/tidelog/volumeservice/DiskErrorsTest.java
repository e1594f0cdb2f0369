package io.tidelog.volumeservice;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DiskErrorsTest {
  private long timeNs = -1;
  private final DiskErrors errors = new DiskErrors(Path.of("/data"), () -> timeNs);

  @Test
  void reportsAnIoErrorUntilTheControllerHasTriedTheDiskAgain() {
    errors.recordError("A write", new IOException("Input/output error"));
    errors.recordError("A creation", new DiskSpace.InsufficientSpaceException(2, 1));

    timeNs += Duration.ofMinutes(10).toNanos();
    assertEquals("A write in /data failed: Input/output error", errors.describeProblem());
    timeNs += Duration.ofMinutes(1).toNanos();
    assertEquals("", errors.describeProblem());
    assertEquals(2, errors.getErrorCount());
  }

  @Test
  void reportsAFullDiskOnlyWhileCreationsAreRefused() {
    errors.recordError("A creation", new DiskSpace.InsufficientSpaceException(2, 1));

    assertEquals(
        "A creation in /data failed: The disk is full: a new volume needs capacityBytes=2, but availableBytes=1",
        errors.describeProblem());
    timeNs += Duration.ofSeconds(20).toNanos();
    assertEquals("", errors.describeProblem());
  }
}
