package io.tidelog.tools.bench.measure;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Finds the longest pause of any of several streams: the time for which one had an operation
 * outstanding and completed none. Thread-safe.
 */
public final class PauseTracker {
  private final long originNs = System.nanoTime();
  private final AtomicLongArray lastCompletionNs;
  private final AtomicLong longestPauseNs = new AtomicLong();

  public PauseTracker(int streamCount) {
    lastCompletionNs = new AtomicLongArray(streamCount);
  }

  public void recordCompletion(int streamIndex, long startTimeNs, long nowNs) {
    long pauseNs =
        nowNs - Math.max(startTimeNs, originNs + lastCompletionNs.getOpaque(streamIndex));
    lastCompletionNs.setOpaque(streamIndex, nowNs - originNs);
    if (pauseNs > longestPauseNs.get()) {
      longestPauseNs.accumulateAndGet(pauseNs, Math::max);
    }
  }

  /** Returns the longest pause that ended since the previous call. */
  public double takeLongestPauseMs() {
    return longestPauseNs.getAndSet(0) / 1e6;
  }
}
