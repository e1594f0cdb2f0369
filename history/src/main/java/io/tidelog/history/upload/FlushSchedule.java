package io.tidelog.history.upload;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.history.context.HistoryContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Spreads one flush evenly over time, because a burst takes the network and the cores from the
 * WAL's writes. Positions and rates count the flush's bytes before compression. Thread-safe.
 */
final class FlushSchedule {
  /** A small flush ends before its window does. */
  private static final long MIN_BYTES_PER_SECOND = 8 << 20;

  private final HistoryContext context;

  @GuardedBy("this")
  private long bytesPerSecond;

  // The time of the last change of the rate, and the position that was due then.
  @GuardedBy("this")
  private long baseTimeNs;

  @GuardedBy("this")
  private double basePosition;

  @GuardedBy("this")
  private CompletableFuture<Void> nextRateChange = new CompletableFuture<>();

  FlushSchedule(HistoryContext context, long sizeBytes, long windowMs) {
    this.context = context;
    baseTimeNs = context.scheduler().getTimeNs();
    bytesPerSecond =
        windowMs <= 0
            ? Long.MAX_VALUE
            : Math.max(MIN_BYTES_PER_SECOND, sizeBytes * 1000 / windowMs);
  }

  /** Long.MAX_VALUE removes the limit. */
  void setRate(long newBytesPerSecond) {
    CompletableFuture<Void> rateChange;
    synchronized (this) {
      if (newBytesPerSecond == bytesPerSecond) {
        return;
      }
      // Without a limit every position is due, so a first limit counts from the start.
      if (bytesPerSecond != Long.MAX_VALUE) {
        basePosition = computeDuePosition();
        baseTimeNs = context.scheduler().getTimeNs();
      }
      bytesPerSecond = newBytesPerSecond;
      rateChange = nextRateChange;
      nextRateChange = new CompletableFuture<>();
    }
    rateChange.complete(null);
  }

  /** Completes when {@code position} is due. */
  synchronized CompletableFuture<Void> awaitPosition(long position) {
    long delayMs =
        (long) (1000 * ((double) position - computeDuePosition()) / (double) bytesPerSecond);
    return delayMs <= 0
        ? CompletableFuture.completedFuture(null)
        : context
            .awaitDelay(delayMs)
            .applyToEither(nextRateChange, _ -> position)
            .thenCompose(this::awaitPosition);
  }

  /**
   * Returns the current limit, in bytes per second, of a PUT that starts now and stores the given
   * positions in {@code storedBytes}. It ends when {@code endPosition} is due, but takes at least
   * half of its interval.
   */
  synchronized LongSupplier createRateLimit(
      long storedBytes, long startPosition, long endPosition) {
    double sizeBytes = (double) (endPosition - startPosition);
    double ratio =
        (double) storedBytes
            / Math.clamp((double) endPosition - computeDuePosition(), sizeBytes / 2, sizeBytes);
    return () -> (long) (ratio * (double) getRate());
  }

  private synchronized long getRate() {
    return bytesPerSecond;
  }

  @GuardedBy("this")
  private double computeDuePosition() {
    return basePosition
        + (double) (context.scheduler().getTimeNs() - baseTimeNs) / 1e9 * (double) bytesPerSecond;
  }
}
