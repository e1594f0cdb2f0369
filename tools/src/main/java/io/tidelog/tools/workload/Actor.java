package io.tidelog.tools.workload;

/** One client's behavior. It runs on a thread of its own. */
interface Actor extends AutoCloseable {
  /** Does a bounded amount of work. An exception is recorded as a client error. */
  void runStep() throws InterruptedException;

  @Override
  void close();
}
