package io.tidelog.broker.fetch;

import java.util.concurrent.TimeUnit;

/**
 * Spaces the responses of tail consumers when the broker is busy. A response costs the same system
 * calls and wake-ups whether it has one batch or a hundred, and a consumer that is answered at once
 * asks again at once. At light load nothing is delayed. Guarded by the log's lock.
 */
final class FetchPacer {
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MIN_BATCHES_PER_SECOND = 2000;
  private static final long FULL_BATCHES_PER_SECOND = 10_000;
  private static final long NS_PER_MS = 1_000_000;

  private final long maxIntervalMs;
  private long sampleTimeNs;
  private long sampleBatchCount;
  private long intervalNs;

  FetchPacer(long maxIntervalMs, long nowNs) {
    this.maxIntervalMs = maxIntervalMs;
    sampleTimeNs = nowNs;
  }

  /**
   * Returns the earliest time for a consumer's next response. All consumers share the same times,
   * so one wake-up serves them and they copy the same batches while those are in the CPU's cache.
   *
   * @param batchCount the number of batches that this broker has appended so far
   */
  long getReleaseTimeNs(long lastResponseNs, long nowNs, long batchCount) {
    if (nowNs - sampleTimeNs >= SAMPLE_INTERVAL_NS) {
      long batchesPerSecond =
          (batchCount - sampleBatchCount) * 1000 / ((nowNs - sampleTimeNs) / NS_PER_MS);
      long excess =
          Math.clamp(batchesPerSecond, MIN_BATCHES_PER_SECOND, FULL_BATCHES_PER_SECOND)
              - MIN_BATCHES_PER_SECOND;
      intervalNs =
          maxIntervalMs * excess / (FULL_BATCHES_PER_SECOND - MIN_BATCHES_PER_SECOND) * NS_PER_MS;
      sampleTimeNs = nowNs;
      sampleBatchCount = batchCount;
    }
    return intervalNs == 0
        ? lastResponseNs
        : (Math.floorDiv(lastResponseNs, intervalNs) + 1) * intervalNs;
  }
}
