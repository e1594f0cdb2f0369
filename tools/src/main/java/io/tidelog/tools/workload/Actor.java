package io.tidelog.tools.workload;

/** One client's behavior. It runs on a thread of its own. */
interface Actor {
  /** Does a bounded amount of work. An exception is recorded as a client error. */
  void runStep() throws InterruptedException;

  /** Runs after the last step, when the faults have ended. */
  void close() throws InterruptedException;
}
