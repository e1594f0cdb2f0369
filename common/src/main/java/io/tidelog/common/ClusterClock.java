package io.tidelog.common;

/**
 * The two times that the controller leader decides: one for timestamps, and one that expires data.
 * Either may decrease when clocks are corrected. Thread-safe.
 */
public interface ClusterClock {
  /** The expiry time follows a larger step of the wall clocks only if an operator confirms it. */
  long MAX_UNCONFIRMED_STEP_MS = 3_600_000;

  /**
   * Returns the upper bound, for a timestamp that protects data from expiry. It follows the
   * monotonic clock while no controller leads. Until {@link #isSynchronized}, it is this node's own
   * wall time.
   */
  long getTimeMs();

  /**
   * Returns the expiry time: the lower bound, for expiry and for the schedules of jobs. After a
   * stop of all nodes it can be days late, so no timeout may depend on it alone. It is 0 until the
   * first agreement, and stops a few seconds after the latest one.
   */
  long getAgreedTimeMs();

  /** Returns by how much {@link #getTimeMs} is ahead of the lower median of the wall clocks. */
  default long getUncertaintyMs() {
    return 0;
  }

  /** Returns whether the upper bound is known, which it may be before the lower one. */
  default boolean isSynchronized() {
    return getAgreedTimeMs() > 0;
  }
}
