package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.BrokerHealth;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the weight of a broker whose machine has far more steal time than the fleet's median.
 * Steal time rises seconds before latency does, and shows that another volume would not help. See
 * journal/decisions/steal-time.md. Confined to the supervisor's scheduler.
 */
final class StealTracker {
  /** From this excess, a machine cannot carry a full share. */
  private static final double MIN_STEAL_PERCENT = 14;

  /**
   * The further excess that halves the limit. Capacity falls faster than CPU time, because every
   * packet and every wake-up waits for a core that is not running.
   */
  private static final double HALVING_STEAL_PERCENT = 8;

  private static final int MAX_HALVING_COUNT = 5;

  /** A weight rises only if the limit would allow that at this much more steal time. */
  private static final double INCREASE_MARGIN_PERCENT = 4;

  /** One report counts at most this much, so that a single pause of the machine moves nothing. */
  private static final int MAX_INCREASE_PERCENT = 36;

  private static final int SMOOTHING_REPORT_COUNT = 3;

  private record Estimate(long reportTimeMs, double stealPercent) {}

  private final LeaderContext context;
  private final LoadTracker loads;
  private Map<Long, Estimate> estimatesByBrokerEpoch = Map.of();
  private double medianPercent;

  StealTracker(LeaderContext context, LoadTracker loads) {
    this.context = context;
    this.loads = loads;
  }

  /** Must be called on every tick. */
  void updateEstimates() {
    Map<Long, Estimate> estimates = new HashMap<>();
    for (Broker broker : context.getFleet().getActiveBrokers()) {
      LoadTracker.Report report = loads.findReport(broker);
      if (report != null
          && !report.health().warmingUp()
          && !report.health().equals(BrokerHealth.UNMEASURED)) {
        estimates.put(broker.brokerEpoch(), addReport(getEstimate(broker), report));
      }
    }
    estimatesByBrokerEpoch = estimates;
    // A silent broker's estimate lacks the latest steal time that all machines may have.
    long minReportTimeMs = context.getTimeMs() - DegradationDetector.REPORT_WINDOW_MS;
    double[] percents =
        estimates.values().stream()
            .filter(estimate -> estimate.reportTimeMs() >= minReportTimeMs)
            .mapToDouble(Estimate::stealPercent)
            .sorted()
            .toArray();
    medianPercent = percents.length == 0 ? medianPercent : percents[(percents.length - 1) / 2];
    estimates.replaceAll(
        (_, estimate) ->
            estimate.reportTimeMs() < minReportTimeMs && estimate.stealPercent() < medianPercent
                ? new Estimate(estimate.reportTimeMs(), medianPercent)
                : estimate);
  }

  /** Returns the weight above which the broker should lose load. */
  int getWeightLimitPercent(Broker broker) {
    return computeLimitPercent(broker, 0);
  }

  /** Returns the weight up to which the broker may be refilled. */
  int getRefillLimitPercent(Broker broker) {
    return computeLimitPercent(broker, INCREASE_MARGIN_PERCENT);
  }

  /** Returns whether steal time may explain the broker's latency. */
  boolean isStealTimeHigh(Broker broker) {
    return computeLimitPercent(broker, HALVING_STEAL_PERCENT) < 100;
  }

  private int computeLimitPercent(Broker broker, double marginPercent) {
    double excessPercent =
        getEstimate(broker).stealPercent() + marginPercent - medianPercent - MIN_STEAL_PERCENT;
    double halvingCount =
        Math.clamp(1 + Math.floor(excessPercent / HALVING_STEAL_PERCENT), 0, MAX_HALVING_COUNT);
    return (int) Math.ceil(100 / Math.pow(2, halvingCount));
  }

  /** Starts at the median, which restarted brokers would otherwise lower for all others. */
  private Estimate getEstimate(Broker broker) {
    return estimatesByBrokerEpoch.getOrDefault(
        broker.brokerEpoch(), new Estimate(Long.MIN_VALUE, medianPercent));
  }

  private static Estimate addReport(Estimate estimate, LoadTracker.Report report) {
    if (report.timeMs() == estimate.reportTimeMs()) {
      return estimate;
    }
    double changePercent =
        Math.min(MAX_INCREASE_PERCENT, report.health().stealPercent() - estimate.stealPercent());
    return new Estimate(
        report.timeMs(), estimate.stealPercent() + changePercent / SMOOTHING_REPORT_COUNT);
  }
}
