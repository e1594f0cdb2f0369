package io.tidelog.controller.supervisor;

import io.tidelog.common.settings.Settings;
import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes the broker count that the load needs, and calls the provisioner while the fleet has
 * another size. The count rises at once, and falls to the highest need of the last delay.
 */
final class Autoscaler {
  private static final Logger LOG = LoggerFactory.getLogger(Autoscaler.class);

  /** The minimum time between calls, in which started brokers register. */
  private static final long CALL_INTERVAL_MS = 10_000;

  /** The fleet shrinks only to a size that also carries this much more load. */
  private static final double SCALE_DOWN_HEADROOM = 1.1;

  private record Need(long timeMs, int brokerCount) {}

  private final LeaderContext context;
  private final LoadTracker loads;
  private final Provisioner provisioner;
  private final Load brokerCapacity;
  private final int minBrokerCount;
  private final int maxBrokerCount;
  private final long downDelayMs;

  /** A sliding-window maximum: the counts decrease from the first entry to the last. */
  private final Deque<Need> recentNeeds = new ArrayDeque<>();

  private int desiredBrokerCount;
  private long nextCallTimeMs;

  Autoscaler(LeaderContext context, LoadTracker loads, Provisioner provisioner) {
    this.context = context;
    this.loads = loads;
    this.provisioner = provisioner;
    Settings settings = context.settings;
    brokerCapacity =
        new Load(
            settings.get(SupervisorSettings.AUTOSCALE_BYTES_IN).doubleValue(),
            settings.get(SupervisorSettings.AUTOSCALE_BYTES_OUT).doubleValue(),
            settings.get(SupervisorSettings.AUTOSCALE_BATCHES).doubleValue(),
            settings.get(SupervisorSettings.AUTOSCALE_PARTITIONS));
    minBrokerCount = settings.get(SupervisorSettings.AUTOSCALE_MIN_BROKERS);
    maxBrokerCount = settings.get(SupervisorSettings.AUTOSCALE_MAX_BROKERS);
    downDelayMs = settings.get(SupervisorSettings.AUTOSCALE_DOWN_DELAY_MS);
    // A new leader knows no load yet, so it assumes that the current fleet was needed.
    desiredBrokerCount = clampBrokerCount(context.getFleet().getActiveBrokers().size());
    recentNeeds.add(new Need(context.getTimeMs(), desiredBrokerCount));
    nextCallTimeMs = context.getTimeMs() + CALL_INTERVAL_MS;
  }

  int getDesiredBrokerCount() {
    return desiredBrokerCount;
  }

  void reconcile() {
    long nowMs = context.getTimeMs();
    double need = loads.getTotalLoad().divide(brokerCapacity).computeMaxMagnitude();
    int needWithHeadroom = clampBrokerCount(need * SCALE_DOWN_HEADROOM);
    recentNeeds.removeIf(
        earlier ->
            earlier.brokerCount() <= needWithHeadroom || nowMs - earlier.timeMs() > downDelayMs);
    recentNeeds.add(new Need(nowMs, needWithHeadroom));
    desiredBrokerCount =
        Math.max(
            clampBrokerCount(need),
            Math.min(desiredBrokerCount, recentNeeds.getFirst().brokerCount()));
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
