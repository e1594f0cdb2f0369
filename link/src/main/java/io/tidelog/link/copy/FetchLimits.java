package io.tidelog.link.copy;

import io.tidelog.common.TokenBucket;
import io.tidelog.link.source.ResponseMemory;
import io.tidelog.link.source.SourceClient;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * When and how much one link fetches on this broker. Confined to the client's scheduler, except for
 * the volatile field, which the log's thread sets.
 */
final class FetchLimits {
  private static final int MIN_RESPONSE_BYTES = 16 << 10;
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MIN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long INTERVAL_PER_LEADER_NS = TimeUnit.MICROSECONDS.toNanos(500);

  /** A backfill waits for any debt, so up to this much lets the current partitions go first. */
  private static final long MAX_CURRENT_DEBT_NS = TimeUnit.SECONDS.toNanos(1);

  /** Bounds the time for which a raised limit has no effect. */
  private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** This broker's share of the link's limit, or 0 for none. */
  volatile long bytesPerSecond;

  private final SourceClient client;
  private final long memoryBytes;
  private final BooleanSupplier hasBackfillCapacity;
  private @Nullable TokenBucket bucket;
  private long bucketBytesPerSecond;

  FetchLimits(SourceClient client, long memoryBytes, BooleanSupplier hasBackfillCapacity) {
    this.hasBackfillCapacity = hasBackfillCapacity;
    this.client = client;
    this.memoryBytes = memoryBytes;
  }

  /** Returns 0 if a request may be sent now, and otherwise when to ask again. */
  long computeDelayNs(boolean backfills) {
    if (!client.hasResponseMemory() || (backfills && !hasBackfillCapacity.getAsBoolean())) {
      return POLL_INTERVAL_NS;
    }
    return Math.clamp(reserveBytes(0) - (backfills ? 0 : MAX_CURRENT_DEBT_NS), 0, MAX_DELAY_NS);
  }

  /** The responses of all leaders together take half of the memory, or a quarter of a second. */
  int computeResponseBytes(int leaderCount) {
    long rate = bytesPerSecond;
    long totalBytes = rate == 0 ? memoryBytes / 2 : Math.min(memoryBytes / 2, rate / 4);
    return Math.clamp(
        totalBytes / Math.max(1, leaderCount), MIN_RESPONSE_BYTES, ResponseMemory.MAX_RECORD_BYTES);
  }

  long computeIntervalNs(int leaderCount) {
    return Math.max(MIN_INTERVAL_NS, leaderCount * INTERVAL_PER_LEADER_NS);
  }

  void recordResponse(long sizeBytes) {
    var _ = reserveBytes(sizeBytes);
  }

  private long reserveBytes(long sizeBytes) {
    long rate = bytesPerSecond;
    long nowNs = client.getScheduler().getTimeNs();
    if (rate != bucketBytesPerSecond) {
      // The share changes with each move, which must not cancel the debt.
      long debtBytes =
          bucket == null
              ? 0
              : (long)
                  ((double) bucket.reserveTokens(0, nowNs) / 1e9 * (double) bucketBytesPerSecond);
      bucketBytesPerSecond = rate;
      bucket = rate == 0 ? null : new TokenBucket((double) rate, (double) rate / 4, nowNs);
      sizeBytes += debtBytes + rate / 4;
    }
    return bucket == null ? 0 : bucket.reserveTokens(sizeBytes, nowNs);
  }
}
