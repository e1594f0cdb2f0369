package io.tidelog.common;

/**
 * Two bounds of the wall time, on which the nodes of a cluster agree. They contain the true time
 * whichever single clock is wrong, and differ only while the clocks cannot outvote it. Either may
 * decrease when a clock is corrected. Thread-safe.
 */
public interface ClusterClock {
  /**
   * Returns the upper bound, for a timestamp that protects data from expiry. It follows the
   * monotonic clock while no controller leads. Until {@link #isSynchronized}, it is this node's own
   * wall time.
   */
  long getTimeMs();

  /**
   * Returns the lower bound, for expiry and for the schedules of jobs. It is 0 until the first
   * agreement, and stops a few seconds after the latest one.
   */
  long getAgreedTimeMs();

  /** Returns by how much {@link #getTimeMs} may be ahead, because the clocks disagree. */
  default long getUncertaintyMs() {
    return 0;
  }

  /**
   * Returns the total duration of the periods without a lower bound that ended within the last
   * {@code windowMs}.
   */
  default long getOutageDurationMs(long windowMs) {
    return 0;
  }

  /** Returns whether the upper bound is known, which it may be before the lower one. */
  default boolean isSynchronized() {
    return getAgreedTimeMs() > 0;
  }
}
