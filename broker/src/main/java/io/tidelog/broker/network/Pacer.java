package io.tidelog.broker.network;

import io.tidelog.common.settings.Settings;
import java.util.concurrent.TimeUnit;

/**
 * Trades latency for CPU when the broker is busy. A wake-up, a group commit and a response cost
 * about the same for one batch as for a hundred, so the broker works in cycles: it reads its
 * clients, commits, acknowledges, and answers tail consumers every few cycles. At light load
 * nothing is delayed. Any thread may read the times.
 */
public final class Pacer {
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double MIN_BATCHES_PER_SECOND = 2000;
  private static final double FULL_BATCHES_PER_SECOND = 10_000;

  // A cycle with more work than this saves little more, and the work itself adds latency.
  private static final double MAX_CYCLE_BYTES = 512 << 10;
  private static final double MAX_CYCLE_BATCH_COUNT = 400;

  private final int maxCycleMs;
  private volatile long sampleTimeNs;
  private volatile long cycleNs;

  private long batchCount;
  private long sizeBytes;

  public Pacer(Settings settings, long nowNs) {
    maxCycleMs = settings.getValue(ListenerSettings.PACING_MAX_MS);
    sampleTimeNs = nowNs;
  }

  /** Counts what Produce requests have appended. Runs on the log's thread. */
  public void recordTraffic(int newBatchCount, long newSizeBytes, long nowNs) {

    batchCount += newBatchCount;
    sizeBytes += newSizeBytes;
    if (nowNs - sampleTimeNs >= SAMPLE_INTERVAL_NS) {
      cycleNs = TimeUnit.MILLISECONDS.toNanos(computeCycleMs((nowNs - sampleTimeNs) / 1e6));
      sampleTimeNs = nowNs;

      batchCount = 0;
      sizeBytes = 0;
    }
  }

  /** Returns the earliest time at which a network loop reads its clients again. */
  public long getNextPollTimeNs(long lastPollNs, long nowNs) {
    return roundUp(lastPollNs, getCycleNs(nowNs));
  }

  /** Returns the length of a cycle, which is 0 at light load. */
  public long getCycleNs(long nowNs) {
    return nowNs - sampleTimeNs > 2 * SAMPLE_INTERVAL_NS ? 0 : cycleNs;
  }

  /** Returns the length of a cycle at a load that neither shortens nor ends the cycles. */
  public long getMaxCycleNs() {
    return TimeUnit.MILLISECONDS.toNanos(maxCycleMs);
  }

  private long computeCycleMs(double elapsedMs) {
    double load =
        (batchCount * 1000 / elapsedMs - MIN_BATCHES_PER_SECOND)
            / (FULL_BATCHES_PER_SECOND - MIN_BATCHES_PER_SECOND);
    double limitMs =
        elapsedMs * Math.min(MAX_CYCLE_BYTES / sizeBytes, MAX_CYCLE_BATCH_COUNT / batchCount);
    return (long) Math.min(limitMs, maxCycleMs * Math.clamp(load, 0, 1));
  }

  private static long roundUp(long timeNs, long intervalNs) {
    return intervalNs == 0 ? timeNs : (Math.floorDiv(timeNs, intervalNs) + 1) * intervalNs;
  }
}
