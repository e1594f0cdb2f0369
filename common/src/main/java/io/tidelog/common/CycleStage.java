package io.tidelog.common;

/**
 * The order in which a network thread runs the requested {@link Step}s, after it has polled its
 * sockets. Ordinary tasks and timers run between {@link #ACKNOWLEDGE} and {@link #FETCH}.
 */
public enum CycleStage {
  /** Passes the requests that were just read to the log thread. */
  SUBMIT,
  APPEND,
  COMMIT,
  ACKNOWLEDGE,
  FETCH
}
