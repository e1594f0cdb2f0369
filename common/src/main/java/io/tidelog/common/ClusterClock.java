package io.tidelog.common;

/**
 * The wall time on which the nodes of a cluster agree. One wrong clock cannot advance it, and among
 * three or more clocks cannot delay it. It may decrease when a clock is corrected. Thread-safe.
 */
public interface ClusterClock {
  /**
   * Returns the time to store in a record. It is this node's own wall time until the first
   * agreement, and follows its monotonic clock while no controller leads.
   */
  long getTimeMs();

  /**
   * Returns the time against which anything may be expired or deleted. It is 0 until the first
   * agreement, and stops a few seconds after the latest one.
   */
  long getAgreedTimeMs();
}
