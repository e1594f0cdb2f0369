package io.tidelog.controller.supervisor;

import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.BrokerHealth;
import io.tidelog.metadata.model.BrokerLoad;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.HomeLoad;
import io.tidelog.metadata.model.PartitionLoad;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.state.FleetTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Smooths the load that brokers report. An estimate follows its partition to a new owner. Confined
 * to the supervisor's scheduler.
 */
final class LoadTracker {
  /** The time constant of the moving average; brokers report once a second. */
  private static final int SMOOTHING_SAMPLE_COUNT = 10;

  /** A report covers the last complete window of 2 s, so a new owner's first ones are too low. */
  private static final int PARTIAL_REPORT_COUNT = 4;

  /** Traffic below this mean per broker is mostly noise, and weighs proportionally less. */
  private static final Load MIN_UNIT = new Load(200_000, 600_000, 200, 1);

  /** The weight of a rate that is far from a broker's capacity, compared with the nearest rate. */
  private static final double MIN_WEIGHT = 0.2;

  /** Uploads begin when a quarter of a volume is used, and producers wait at three quarters. */
  private static final double NEARLY_FULL_WAL_FRACTION = 0.6;

  private static final class Estimate {
    Load load = Load.IDLE_PARTITION;
    int sampleCount;
    long walEpoch;
    int ownerReportCount;
    double latestBatches;
    double batchesBeforeMove;
    long moveTimeMs;
    long appendTimeMs = Long.MIN_VALUE;
  }

  /**
   * A partition's appends, without smoothing.
   *
   * @param batchesBeforeMove per second, in the previous owner's last report
   * @param moveTimeMs the time of the current owner's first report
   * @param appendTimeMs the time of the last report with appends
   */
  record Activity(long partitionId, double batchesBeforeMove, long moveTimeMs, long appendTimeMs) {}

  /** The last report of a registration, with its rates summed and not smoothed. */
  record Report(
      long timeMs,
      long unuploadedBytes,
      long walUsedBytes,
      Load load,
      BrokerHealth health,
      List<Long> unloadedHolderEpochs,
      HomeLoad homeLoad) {}

  /** The mean size of the state of the {@code partitionCount} partitions that a WAL had. */
  record StateReport(long meanBytes, int partitionCount) {}

  private final LeaderContext context;
  private final Load brokerCapacity;
  private final Long2ObjectHashMap<Estimate> estimates = new Long2ObjectHashMap<>();
  private final Map<Long, Load> loadsByWalEpoch = new HashMap<>();
  private final Map<Long, StateReport> stateReportsByWalEpoch = new HashMap<>();
  private final Map<Long, Report> reportsByBrokerEpoch = new HashMap<>();

  /** The sum of the WALs' loads would count a moved partition twice until its source reports. */
  private Load estimateSum = Load.ZERO;

  LoadTracker(LeaderContext context) {
    this.context = context;
    Settings settings = context.settings;
    brokerCapacity =
        new Load(
            settings.getValue(SupervisorSettings.AUTOSCALE_BYTES_IN).doubleValue(),
            settings.getValue(SupervisorSettings.AUTOSCALE_BYTES_OUT).doubleValue(),
            settings.getValue(SupervisorSettings.AUTOSCALE_BATCHES).doubleValue(),
            settings.getValue(SupervisorSettings.AUTOSCALE_PARTITIONS));
  }

  void recordReport(Broker broker, BrokerLoad report) {
    var samples = new Long2ObjectHashMap<Load>();
    Load total = Load.ZERO;
    for (PartitionLoad partition : report.partitions()) {
      Load sample =
          new Load(
                  (double) partition.bytesInPerSecond(),
                  (double) partition.bytesOutPerSecond(),
                  (double) partition.batchesPerSecond(),
                  1)
              .raiseTo(Load.ZERO);
      samples.put(partition.partitionId(), sample);
      total = total.addLoad(sample);
    }
    reportsByBrokerEpoch.put(
        broker.brokerEpoch(),
        new Report(
            context.getTimeMs(),
            report.unuploadedBytes(),
            report.walUsedBytes(),
            total,
            report.health(),
            report.unloadedHolderEpochs(),
            report.homeLoad()));
    for (Wal wal : context.getFleet().getHeldWals(broker.brokerId())) {
      if (wal.phase() == Wal.Phase.OPEN) {
        updateEstimates(wal.walEpoch(), samples);
        stateReportsByWalEpoch.put(
            wal.walEpoch(), new StateReport(report.meanStateBytes(), report.statePartitionCount()));
      }
    }
  }

  /** Returns the last report of the WAL's writer, or an empty one. */
  StateReport getStateReport(long walEpoch) {
    return stateReportsByWalEpoch.getOrDefault(walEpoch, new StateReport(0, 0));
  }

  /** Returns whether {@code holder} has dropped the state of a recovered WAL from its memory. */
  boolean isWalUnloaded(Broker holder, Wal wal) {
    Report report = findReport(holder);
    return report != null && report.unloadedHolderEpochs().contains(wal.holderEpoch());
  }

  @Nullable Report findReport(Broker broker) {
    return reportsByBrokerEpoch.get(broker.brokerEpoch());
  }

  boolean isWalNearlyFull(Wal wal) {
    Report report = findReport(context.getFleet().getHolder(wal));
    return report != null && report.walUsedBytes() > NEARLY_FULL_WAL_FRACTION * wal.capacityBytes();
  }

  Load getPartitionLoad(long partitionId) {
    Estimate estimate = estimates.get(partitionId);
    return estimate == null ? Load.IDLE_PARTITION : estimate.load;
  }

  /** Returns the user partitions that the WAL owns and has reported. */
  List<Activity> listActivities(long walEpoch) {
    List<Activity> activities = new ArrayList<>();
    for (long partitionId : context.getPartitions().getOwnedIds(walEpoch)) {
      Estimate estimate = estimates.get(partitionId);
      if (estimate != null
          && estimate.walEpoch == walEpoch
          && !context.isInternalPartition(partitionId)) {
        activities.add(
            new Activity(
                partitionId,
                estimate.batchesBeforeMove,
                estimate.moveTimeMs,
                estimate.appendTimeMs));
      }
    }
    return activities;
  }

  /** Returns the WAL's rates as of its last report, and its current count of user partitions. */
  Load getWalLoad(long walEpoch) {
    return loadsByWalEpoch
        .getOrDefault(walEpoch, Load.ZERO)
        .withPartitions(context.getUserPartitionCount(walEpoch));
  }

  /** Returns the rates of all partitions, and the count of user partitions. */
  Load getTotalLoad() {
    int internalCount = context.listInternalTopics().stream().mapToInt(Topic::partitionCount).sum();
    return estimateSum
        .raiseTo(Load.ZERO)
        .withPartitions(context.getPartitions().getPartitionCount() - internalCount);
  }

  /** Returns the load that one broker should carry. */
  Load getBrokerCapacity() {
    return brokerCapacity;
  }

  /**
   * Returns the divisor that normalizes loads. Over {@code brokerCount} brokers, the mean of the
   * partition count and of the rate with the highest utilization is then 1. The other rates weigh
   * less, because not all can be even: a hot partition has many bytes but few, large batches.
   */
  Load computeUnit(int brokerCount) {
    Load mean = getTotalLoad().multiplyByFactor(1.0 / brokerCount).raiseTo(MIN_UNIT);
    Load utilization = mean.divideByUnit(brokerCapacity);
    double maxUtilization = utilization.computeMaxRate();
    return mean.divideByUnit(
        new Load(
            computeWeight(utilization.bytesIn() / maxUtilization),
            computeWeight(utilization.bytesOut() / maxUtilization),
            computeWeight(utilization.batches() / maxUtilization),
            1));
  }

  private static double computeWeight(double relativeUtilization) {
    return Math.max(MIN_WEIGHT, relativeUtilization * relativeUtilization);
  }

  ClusterStatus.BrokerStatus addReportedLoad(ClusterStatus.BrokerStatus status) {
    Report report = reportsByBrokerEpoch.get(status.broker().brokerEpoch());
    return report == null || !status.broker().isRunning()
        ? status
        : new ClusterStatus.BrokerStatus(
            status.broker(),
            status.hasOpenWal(),
            status.partitionCount(),
            report.unuploadedBytes(),
            report.walUsedBytes(),
            (long) report.load().bytesIn(),
            (long) report.load().bytesOut(),
            (long) report.load().batches());
  }

  /** Drops what belongs to deleted partitions, removed WALs and earlier registrations. */
  void removeObsoleteEntries() {
    FleetTable fleet = context.getFleet();
    stateReportsByWalEpoch
        .keySet()
        .removeIf(walEpoch -> context.getFleet().findWal(walEpoch) == null);
    loadsByWalEpoch.keySet().removeIf(walEpoch -> fleet.findWal(walEpoch) == null);
    reportsByBrokerEpoch
        .keySet()
        .retainAll(
            fleet.getBrokers().stream().map(Broker::brokerEpoch).collect(Collectors.toSet()));
    if (estimates.size() > context.getPartitions().getPartitionCount()) {
      estimates
          .keySet()
          .removeIf(partitionId -> context.getPartitions().findPartition(partitionId) == null);
      estimateSum =
          estimates.values().stream()
              .map(estimate -> estimate.load)
              .reduce(Load.ZERO, Load::addLoad);
    }
  }

  private void updateEstimates(long walEpoch, Long2ObjectHashMap<Load> samples) {
    long nowMs = context.getTimeMs();
    Load total = Load.ZERO;
    for (long partitionId : context.getPartitions().getOwnedIds(walEpoch)) {
      Estimate estimate = estimates.computeIfAbsent(partitionId, _ -> new Estimate());
      if (estimate.walEpoch != walEpoch) {
        estimate.walEpoch = walEpoch;
        estimate.ownerReportCount = 0;
        estimate.batchesBeforeMove = estimate.latestBatches;
        estimate.moveTimeMs = nowMs;
      }
      Load sample = samples.getOrDefault(partitionId, Load.IDLE_PARTITION);
      estimate.latestBatches = sample.batches();
      if (sample.batches() > 0) {
        estimate.appendTimeMs = nowMs;
      }
      if (estimate.ownerReportCount < PARTIAL_REPORT_COUNT) {
        estimate.ownerReportCount++;
      } else {
        estimate.sampleCount = Math.min(estimate.sampleCount + 1, SMOOTHING_SAMPLE_COUNT);
        Load change =
            sample.subtractLoad(estimate.load).multiplyByFactor(1.0 / estimate.sampleCount);
        estimate.load = estimate.load.addLoad(change);
        estimateSum = estimateSum.addLoad(change);
      }
      total = total.addLoad(estimate.load);
    }
    loadsByWalEpoch.put(walEpoch, total);
  }
}
