package io.tidelog.cli.command;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.cli.admin.OperationException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class StatusCommandTest {
  @Test
  void repeatsARequestWithoutALeaderUntilItsTimeout() {
    var callCount = new AtomicInteger();
    assertThrows(
        IllegalStateException.class,
        () ->
            StatusCommand.waitForHealthyReport(
                () -> {
                  throw callCount.incrementAndGet() == 1
                      ? new OperationException("No leader")
                      : new IllegalStateException();
                },
                Duration.ofHours(1)));
    assertEquals(2, callCount.get());

    assertThrows(
        OperationException.class,
        () ->
            StatusCommand.waitForHealthyReport(
                () -> {
                  throw new OperationException("No leader");
                },
                Duration.ZERO));
  }
}
