package io.tidelog.controller.supervisor;

/**
 * A task that visits all brokers, and runs once for any number of requests. Its runs are spaced in
 * proportion to the broker count, so that its share of the thread does not grow with the fleet.
 * Confined to the supervisor's scheduler.
 */
final class PacedTask {
  private final LeaderContext context;
  private final int brokersPerIntervalMs;
  private final Runnable task;
  private long earliestRunMs = Long.MIN_VALUE;
  private boolean scheduled;

  PacedTask(LeaderContext context, int brokersPerIntervalMs, Runnable task) {
    this.context = context;
    this.brokersPerIntervalMs = brokersPerIntervalMs;
    this.task = task;
  }

  /** Runs the task in a later step, which is the next one unless it has just run. */
  void requestRun() {
    if (!scheduled) {
      scheduled = true;
      long nowMs = context.getTimeMs();
      context.scheduleMs(Math.max(nowMs, earliestRunMs) - nowMs, this::runTask);
    }
  }

  private void runTask() {
    scheduled = false;
    earliestRunMs =
        context.getTimeMs() + context.getFleet().getBrokers().size() / brokersPerIntervalMs;
    task.run();
  }
}
