package io.tidelog.broker.network;

import io.tidelog.common.settings.Settings;
import java.util.concurrent.TimeUnit;

/**
 * Trades latency for CPU when the broker is busy. A wake-up, a group commit and a Fetch response
 * cost about the same for one batch as for a hundred, so they are spaced by intervals that grow
 * with the rate of appended batches. At light load nothing is delayed. Any thread may read the
 * intervals.
 */
public final class Pacer {
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MIN_BATCHES_PER_SECOND = 2000;
  private static final long BATCHES_PER_SECOND_PER_LEVEL = 2000;
  private static final int MAX_LEVEL = 4;

  private final long maxPollIntervalNs;
  private final long maxFetchIntervalNs;
  private volatile long sampleTimeNs;
  private volatile int level;
  private long batchCount;

  public Pacer(Settings settings, long nowNs) {
    maxPollIntervalNs =
        TimeUnit.MICROSECONDS.toNanos(settings.get(ListenerSettings.POLL_PACING_MAX_US));
    maxFetchIntervalNs =
        TimeUnit.MILLISECONDS.toNanos(settings.get(ListenerSettings.FETCH_PACING_MAX_MS));
    sampleTimeNs = nowNs;
  }

  /** Counts appended batches. Runs under the log's lock. */
  public void recordBatches(int count, long nowNs) {
    batchCount += count;
    long elapsedNs = nowNs - sampleTimeNs;
    if (elapsedNs >= SAMPLE_INTERVAL_NS) {
      long batchesPerSecond = batchCount * TimeUnit.SECONDS.toNanos(1) / elapsedNs;
      level =
          Math.clamp(
              (batchesPerSecond - MIN_BATCHES_PER_SECOND) / BATCHES_PER_SECOND_PER_LEVEL,
              0,
              MAX_LEVEL);
      sampleTimeNs = nowNs;
      batchCount = 0;
    }
  }

  /** Returns the earliest time at which a network loop polls its sockets again. */
  public long getNextPollTimeNs(long lastPollNs, long nowNs) {
    return getNextTimeNs(lastPollNs, maxPollIntervalNs, nowNs);
  }

  /**
   * Returns the earliest time for a tail consumer's next response. All consumers share the same
   * times, so they copy the same batches while those are in the CPU's cache.
   */
  public long getNextFetchTimeNs(long lastResponseNs, long nowNs) {
    return getNextTimeNs(lastResponseNs, maxFetchIntervalNs, nowNs);
  }

  private long getNextTimeNs(long lastTimeNs, long maxIntervalNs, long nowNs) {
    boolean idle = nowNs - sampleTimeNs > 2 * SAMPLE_INTERVAL_NS;
    long intervalNs = idle ? 0 : maxIntervalNs * level / MAX_LEVEL;
    return intervalNs == 0 ? lastTimeNs : (Math.floorDiv(lastTimeNs, intervalNs) + 1) * intervalNs;
  }
}
