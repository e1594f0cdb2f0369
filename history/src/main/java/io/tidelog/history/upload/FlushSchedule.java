package io.tidelog.history.upload;

import java.util.function.LongSupplier;
import io.tidelog.history.context.HistoryContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Spreads one flush evenly over a window, because a burst takes the network and the cores from the
 * WAL's writes. A position counts the flush's bytes before compression. Thread-safe.
 */
final class FlushSchedule {
  /** A small flush ends before its window does. */
  private static final long MIN_BYTES_PER_SECOND = 8 << 20;

  private final HistoryContext context;
  private final long startTimeNs;
  private final double nsPerByte;
  private final CompletableFuture<Void> expedition;

  /** Once {@code expedition} completes, nothing waits and no rate is limited. */
  FlushSchedule(
      HistoryContext context, long sizeBytes, long windowMs, CompletableFuture<Void> expedition) {
    this.context = context;
    this.expedition = expedition;
    startTimeNs = context.scheduler().getTimeNs();
    nsPerByte =
        Math.min(1e6 * (double) windowMs / (double) sizeBytes, 1e9 / (double) MIN_BYTES_PER_SECOND);
  }

  /** Completes when {@code position} is due. */
  CompletableFuture<Void> awaitPosition(long position) {
    long delayMs = TimeUnit.NANOSECONDS.toMillis(computeRemainingNs(position));
    return delayMs <= 0 || expedition.isDone()
        ? CompletableFuture.completedFuture(null)
        : context.awaitDelay(delayMs).acceptEither(expedition, _ -> {});
  }

  /**
   * Returns the current limit, in bytes per second, of a PUT of {@code storedBytes} that starts now
   * and should end when {@code endPosition} is due.
   */
  LongSupplier createRateLimit(long storedBytes, long endPosition) {
    long remainingNs = computeRemainingNs(endPosition);
    long bytesPerSecond =
        remainingNs <= 0 ? Long.MAX_VALUE : (long) (1e9 * (double) storedBytes / (double) remainingNs);
    return () -> expedition.isDone() ? Long.MAX_VALUE : bytesPerSecond;
  }

  private long computeRemainingNs(long position) {
    return startTimeNs + (long) ((double) position * nsPerByte) - context.scheduler().getTimeNs();
  }
}
