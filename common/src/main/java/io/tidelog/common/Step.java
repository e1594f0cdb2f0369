package io.tidelog.common;

/**
 * A task that is created once and requested many times. One run serves all requests that precede
 * its start, and cancels the requested time. See {@link Scheduler#createStep}.
 */
public interface Step {
  /**
   * Runs the step as soon as possible. If its stage has already started in the current round, the
   * thread first polls its sockets again. Thread-safe.
   */
  void requestRun();

  /**
   * As {@link #requestRun}, but a thread that sleeps until its next cycle is not woken earlier.
   * Thread-safe.
   */
  default void requestRunWithinCycle() {
    requestRun();
  }

  /** Runs the step no later than {@code timeNs}. Call it on the step's scheduler. */
  void requestRunAt(long timeNs);
}
