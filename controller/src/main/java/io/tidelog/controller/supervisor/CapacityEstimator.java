package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Wal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Estimates each broker's speed relative to the fleet, as the traffic that it serves per CPU
 * utilization. Shares in proportion to it equalize the utilization. Confined to the supervisor's
 * scheduler.
 */
final class CapacityEstimator {
  private static final int SMOOTHING_REPORT_COUNT = 20;
  private static final int MIN_REPORT_COUNT = 3;

  /** A new process spends its first reports with traffic on compilation, so they are ignored. */
  private static final int WARM_UP_REPORT_COUNT = 45;

  /** Below this mean utilization, fixed costs dominate and the speeds are left unchanged. */
  private static final double MIN_MEAN_CPU_PERCENT = 30;

  /** Below this mean traffic, partitions or collections cause the utilization, and not traffic. */
  private static final double MIN_MEAN_TRAFFIC = 0.1;

  /** A speed follows its estimate only when they differ by this fraction. */
  private static final double MIN_SPEED_CHANGE = 0.15;

  private static final double MAX_SPEED_RATIO = 3;

  private static final class Estimate {
    /** Negative during the warm-up. */
    int reportCount;

    double cpuPercent;
    double requestsPerSecond;

    /** The sum of the rates, each as a fraction of the autoscaler's capacity for it. */
    double traffic;

    double speed = 1;

    double computeEfficiency() {
      return traffic / Math.max(1, cpuPercent);
    }
  }

  private final LeaderContext context;
  private final LoadTracker loads;
  private final long requestCapacity;
  private final int targetCpuPercent;
  private final Map<Long, Estimate> estimatesByBrokerEpoch = new TreeMap<>();

  CapacityEstimator(LeaderContext context, LoadTracker loads) {
    this.context = context;
    this.loads = loads;
    requestCapacity = context.settings.getValue(SupervisorSettings.AUTOSCALE_REQUESTS);
    targetCpuPercent = context.settings.getValue(SupervisorSettings.AUTOSCALE_CPU_PERCENT);
    // These skip the warm-up, so that an election does not make the balancer assume equal speeds.
    context
        .getFleet()
        .getActiveBrokers()
        .forEach(broker -> estimatesByBrokerEpoch.put(broker.brokerEpoch(), new Estimate()));
  }

  /** Must be called once a second. */
  void updateEstimates() {
    List<Broker> brokers = context.getFleet().getActiveBrokers();
    estimatesByBrokerEpoch
        .keySet()
        .retainAll(brokers.stream().map(Broker::brokerEpoch).collect(Collectors.toSet()));
    brokers.forEach(this::addLastReport);
    List<Estimate> estimates =
        estimatesByBrokerEpoch.values().stream()
            .filter(estimate -> estimate.reportCount >= MIN_REPORT_COUNT && estimate.traffic > 0)
            .toList();
    if (estimates.stream().mapToDouble(estimate -> estimate.cpuPercent).average().orElse(0)
            < MIN_MEAN_CPU_PERCENT
        || estimates.stream().mapToDouble(estimate -> estimate.traffic).average().orElse(0)
            < MIN_MEAN_TRAFFIC) {
      return;
    }
    double meanEfficiency =
        estimates.stream().mapToDouble(Estimate::computeEfficiency).average().orElseThrow();
    for (Estimate estimate : estimates) {
      double speed =
          Math.clamp(
              estimate.computeEfficiency() / meanEfficiency, 1 / MAX_SPEED_RATIO, MAX_SPEED_RATIO);
      if (Math.abs(speed / estimate.speed - 1) > MIN_SPEED_CHANGE) {
        estimate.speed = speed;
      }
    }
  }

  /** Returns the broker count that the fleet's requests or CPU time need, whichever is higher. */
  double computeBrokerDemand() {
    Collection<Estimate> estimates = estimatesByBrokerEpoch.values();
    return Math.max(
        estimates.stream().mapToDouble(estimate -> estimate.requestsPerSecond).sum()
            / requestCapacity,
        Math.max(
            estimates.stream().mapToDouble(estimate -> estimate.cpuPercent).sum()
                / targetCpuPercent,
            new StateRingCapacity(context, loads).computeBrokerDemand()));
  }

  /** Returns a target without load for each OPEN WAL of {@code wals}. Their mean weight is 1. */
  List<WalLoad> createTargets(List<Wal> wals) {
    double meanWeight = wals.stream().mapToDouble(this::getWeight).average().orElse(1);
    return wals.stream()
        .map(
            wal ->
                new WalLoad(
                    wal.walEpoch(),
                    getWeight(wal) / meanWeight,
                    context.getPlacement().getFreeCount(wal)))
        .toList();
  }

  private double getWeight(Wal wal) {
    Broker holder = context.getFleet().getHolder(wal);
    Estimate estimate = estimatesByBrokerEpoch.get(holder.brokerEpoch());
    return holder.getWeight() * (estimate == null ? 1 : estimate.speed);
  }

  private void addLastReport(Broker broker) {
    Estimate estimate =
        estimatesByBrokerEpoch.computeIfAbsent(
            broker.brokerEpoch(),
            _ -> {
              var created = new Estimate();
              created.reportCount = -WARM_UP_REPORT_COUNT;
              return created;
            });
    LoadTracker.Report report = loads.findReport(broker);
    if (report == null) {
      return;
    }
    double requestsPerSecond = report.health().requestsPerSecond();
    estimate.requestsPerSecond +=
        (requestsPerSecond - estimate.requestsPerSecond) / SMOOTHING_REPORT_COUNT;
    Load rates = report.load().divideByUnit(loads.getBrokerCapacity());
    double traffic =
        rates.bytesIn() + rates.bytesOut() + rates.batches() + requestsPerSecond / requestCapacity;
    if (estimate.reportCount < 0) {
      estimate.reportCount += traffic > 0 ? 1 : 0;
      return;
    }
    estimate.reportCount = Math.min(estimate.reportCount + 1, SMOOTHING_REPORT_COUNT);
    estimate.traffic += (traffic - estimate.traffic) / estimate.reportCount;
    estimate.cpuPercent +=
        (report.health().cpuPercent() - estimate.cpuPercent) / estimate.reportCount;
  }
}
