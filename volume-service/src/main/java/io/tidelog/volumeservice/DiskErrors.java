package io.tidelog.volumeservice;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts and logs the failures of a disk, and reports the recent ones. Thread-safe. */
final class DiskErrors {
  private static final Logger LOG = LoggerFactory.getLogger(DiskErrors.class);
  private static final long LOG_INTERVAL_NS = TimeUnit.SECONDS.toNanos(30);

  /** The controller tries a failing disk again after at most 10 minutes. */
  private static final long ERROR_DURATION_NS = TimeUnit.MINUTES.toNanos(11);

  /** The controller repeats a refused creation every second, for as long as it needs the volume. */
  private static final long REFUSAL_DURATION_NS = TimeUnit.SECONDS.toNanos(20);

  private final Path directory;
  private final LongSupplier clockNs;

  @GuardedBy("this")
  private long errorCount;

  @GuardedBy("this")
  private String problem = "";

  @GuardedBy("this")
  private long expiryTimeNs;

  @GuardedBy("this")
  private long nextLogTimeNs;

  DiskErrors(Path directory, LongSupplier clockNs) {
    this.directory = directory;
    this.clockNs = clockNs;
    expiryTimeNs = clockNs.getAsLong();
    nextLogTimeNs = expiryTimeNs;
  }

  /** {@code operation} is the subject of a sentence, such as "A write of volumeId=vol-0-1". */
  synchronized void recordError(String operation, IOException error) {
    errorCount++;
    long timeNs = clockNs.getAsLong();
    String message = "%s in %s failed: %s".formatted(operation, directory, error.getMessage());
    long newExpiryTimeNs =
        timeNs
            + (error instanceof DiskSpace.InsufficientSpaceException
                ? REFUSAL_DURATION_NS
                : ERROR_DURATION_NS);
    if (newExpiryTimeNs - expiryTimeNs >= 0) {
      expiryTimeNs = newExpiryTimeNs;
      problem = message;
    }
    if (timeNs - nextLogTimeNs >= 0) {
      nextLogTimeNs = timeNs + LOG_INTERVAL_NS;
      LOG.error("{} (errorCount={} since the start)", message, errorCount);
    }
  }

  synchronized long getErrorCount() {
    return errorCount;
  }

  /** Returns the latest failure if it is recent, or empty. */
  synchronized String describeProblem() {
    return clockNs.getAsLong() - expiryTimeNs < 0 ? problem : "";
  }
}
