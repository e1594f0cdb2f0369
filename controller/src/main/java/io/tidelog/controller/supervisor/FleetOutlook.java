package io.tidelog.controller.supervisor;

/**
 * Predicts the size at which an autoscaled resize of several steps will end. The desired count is
 * published whether or not a provisioner follows it, so every prediction expires. Not thread-safe.
 */
final class FleetOutlook {
  /** The time in which a provisioner follows a change of the desired count. */
  private static final long PROVISIONING_TIMEOUT_MS = 40_000;

  /** A rising load is expected to multiply the desired count by this. Too much costs no moves. */
  private static final int GROWTH_FACTOR = 3;

  /** An operator may drain fewer brokers at the time of a decrease by coincidence. */
  private static final int MIN_EVIDENT_STEP_COUNT = 3;

  private final LeaderContext context;
  private int desiredCount;
  private int finalCount;
  private boolean rising;
  private long increaseEndMs = Long.MIN_VALUE;

  /** Until when a fleet that reaches the lowered count shows that a provisioner removes brokers. */
  private long decreaseEndMs = Long.MIN_VALUE;

  private long shrinkingEndMs = Long.MIN_VALUE;

  FleetOutlook(LeaderContext context) {
    this.context = context;
    desiredCount = getActiveCount();
  }

  /** {@code newFinalCount} is the count that the autoscaler would reach at the present load. */
  void recordCounts(int newDesiredCount, int newFinalCount, boolean loadRising) {
    long endMs = context.getTimeMs() + PROVISIONING_TIMEOUT_MS;
    if (newDesiredCount > desiredCount) {
      increaseEndMs = endMs;
      decreaseEndMs = Long.MIN_VALUE;
      shrinkingEndMs = Long.MIN_VALUE;
    } else if (newDesiredCount < desiredCount) {
      increaseEndMs = Long.MIN_VALUE;
      if (isShrinking()) {
        shrinkingEndMs = Math.min(shrinkingEndMs, endMs);
      }
      if (getActiveCount() <= desiredCount
          && (isShrinking() || getActiveCount() - newDesiredCount >= MIN_EVIDENT_STEP_COUNT)) {
        decreaseEndMs = endMs;
      }
    }
    desiredCount = newDesiredCount;
    finalCount = newFinalCount;
    rising = loadRising;
  }

  /** Returns whether the desired count has fallen, and the fleet has yet to follow it. */
  boolean awaitsDrains() {
    if (context.getTimeMs() < decreaseEndMs && getActiveCount() == desiredCount) {
      decreaseEndMs = Long.MIN_VALUE;
      shrinkingEndMs =
          context.getTimeMs()
              + context.settings.getValue(SupervisorSettings.AUTOSCALE_DOWN_DELAY_MS)
              + PROVISIONING_TIMEOUT_MS;
    }
    return context.getTimeMs() < decreaseEndMs && getActiveCount() > desiredCount;
  }

  /** Returns the number of brokers that the fleet is expected to have, which are the lowest ids. */
  int getExpectedBrokerCount() {
    if (isShrinking()) {
      return Math.min(finalCount, getActiveCount());
    }
    if (context.getTimeMs() >= increaseEndMs) {
      return getActiveCount();
    }
    int count = rising ? GROWTH_FACTOR * desiredCount : desiredCount;
    return Math.max(getActiveCount(), Math.min(count, context.getMaxBrokerCount()));
  }

  private boolean isShrinking() {
    return context.getTimeMs() < shrinkingEndMs;
  }

  private int getActiveCount() {
    return context.getFleet().getActiveBrokers().size();
  }
}
