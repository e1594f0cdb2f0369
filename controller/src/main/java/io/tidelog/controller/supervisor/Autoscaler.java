package io.tidelog.controller.supervisor;

import io.tidelog.common.settings.Settings;
import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes the broker count that the load needs, and calls the provisioner while the fleet has
 * another size. The count rises at once, and falls to the highest demand of the last delay.
 * Confined to the supervisor's scheduler.
 */
final class Autoscaler {
  private static final Logger LOG = LoggerFactory.getLogger(Autoscaler.class);

  /** The minimum time between calls, in which started brokers register. */
  private static final long CALL_INTERVAL_MS = 10_000;

  /** The fleet shrinks only to a size that also carries this much more load. */
  private static final double SCALE_DOWN_HEADROOM = 1.1;

  private record Demand(long timeMs, int brokerCount) {}

  private final LeaderContext context;
  private final LoadTracker loads;
  private final Provisioner provisioner;
  private final int minBrokerCount;
  private final int maxBrokerCount;
  private final long downDelayMs;

  /** A sliding-window maximum: the counts decrease from the first entry to the last. */
  private final Deque<Demand> recentDemands = new ArrayDeque<>();

  private int desiredBrokerCount;
  private long nextCallTimeMs;

  Autoscaler(LeaderContext context, LoadTracker loads, Provisioner provisioner) {
    this.context = context;
    this.loads = loads;
    this.provisioner = provisioner;
    Settings settings = context.settings;
    minBrokerCount = settings.getValue(SupervisorSettings.AUTOSCALE_MIN_BROKERS);
    maxBrokerCount = settings.getValue(SupervisorSettings.AUTOSCALE_MAX_BROKERS);
    downDelayMs = settings.getValue(SupervisorSettings.AUTOSCALE_DOWN_DELAY_MS);
    // A new leader knows no load yet, so it assumes that the current fleet was needed.
    desiredBrokerCount = clampBrokerCount(context.getFleet().getActiveBrokers().size());
    recentDemands.add(new Demand(context.getTimeMs(), desiredBrokerCount));
    nextCallTimeMs = context.getTimeMs() + CALL_INTERVAL_MS;
  }

  int getDesiredBrokerCount() {
    return desiredBrokerCount;
  }

  void reconcileBrokerCount() {
    long nowMs = context.getTimeMs();
    double demand =
        loads.getTotalLoad().divideByUnit(loads.getBrokerCapacity()).computeMaxMagnitude();
    int demandWithHeadroom = clampBrokerCount(demand * SCALE_DOWN_HEADROOM);
    recentDemands.removeIf(
        earlier ->
            earlier.brokerCount() <= demandWithHeadroom || nowMs - earlier.timeMs() > downDelayMs);
    recentDemands.add(new Demand(nowMs, demandWithHeadroom));
    desiredBrokerCount =
        Math.max(
            clampBrokerCount(demand),
            Math.min(desiredBrokerCount, recentDemands.getFirst().brokerCount()));
    if (nowMs >= nextCallTimeMs
        && desiredBrokerCount != context.getFleet().getActiveBrokers().size()) {
      nextCallTimeMs = Long.MAX_VALUE;
      Runnable allowNextCall = () -> nextCallTimeMs = context.getTimeMs() + CALL_INTERVAL_MS;
      context.onCompletion(
          provisioner.resizeFleet(desiredBrokerCount),
          _ -> allowNextCall.run(),
          error -> {
            LOG.warn("The provisioner failed: {}", error.toString());
            context.metrics.provisionerFailures.inc();
            allowNextCall.run();
          });
    }
  }

  private int clampBrokerCount(double brokerCount) {
    return Math.clamp((long) Math.ceil(brokerCount), minBrokerCount, maxBrokerCount);
  }
}
