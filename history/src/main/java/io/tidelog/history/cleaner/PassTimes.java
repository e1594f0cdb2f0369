package io.tidelog.history.cleaner;

/**
 * The cluster times of one pass of key compaction.
 *
 * @param lowerTimeMs the lower bound at its plan
 * @param expiryTimeMs the time by which horizons expire. It excludes recent outages of any broker,
 *     during which readers keep an index from before an earlier pass
 * @param upperTimeMs the upper bound at its start
 * @param visibleTimeMs the latest time from which readers see its result. A new horizon counts from
 *     here, because a scan can receive a deleted key's value until then
 */
public record PassTimes(long lowerTimeMs, long expiryTimeMs, long upperTimeMs, long visibleTimeMs) {
  /** Bounds how long readers keep seeing records that key compaction has removed. */
  public static final long INDEX_TIME_TO_LIVE_MS = 5000;
}
