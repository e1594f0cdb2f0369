package io.tidelog.controller.supervisor;

/**
 * Predicts the drains of one step of the autoscaler. The desired count is published whether or not
 * a provisioner follows it, so the prediction expires. Not thread-safe.
 */
final class FleetOutlook {
  /** The time in which a provisioner follows a change of the desired count. */
  private static final long PROVISIONING_TIMEOUT_MS = 40_000;

  /** An operator may drain fewer brokers at the time of a decrease by coincidence. */
  private static final int MIN_EVIDENT_STEP_COUNT = 3;

  private final LeaderContext context;
  private int desiredCount;
  private long decreaseEndMs = Long.MIN_VALUE;

  FleetOutlook(LeaderContext context) {
    this.context = context;
    desiredCount = getActiveCount();
  }

  void recordDesiredCount(int newCount) {
    if (newCount > desiredCount) {
      decreaseEndMs = Long.MIN_VALUE;
    } else if (getActiveCount() <= desiredCount
        && newCount < desiredCount
        && getActiveCount() - newCount >= MIN_EVIDENT_STEP_COUNT) {
      decreaseEndMs = context.getTimeMs() + PROVISIONING_TIMEOUT_MS;
    }
    desiredCount = newCount;
  }

  /** Returns whether the desired count has fallen, and the fleet has yet to follow it. */
  boolean awaitsDrains() {
    return context.getTimeMs() < decreaseEndMs && getActiveCount() > desiredCount;
  }

  private int getActiveCount() {
    return context.getFleet().getActiveBrokers().size();
  }
}
