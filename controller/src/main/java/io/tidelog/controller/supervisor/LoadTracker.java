package io.tidelog.controller.supervisor;

import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.BrokerHealth;
import io.tidelog.metadata.model.BrokerLoad;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.HomeLoad;
import io.tidelog.metadata.model.PartitionLoad;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.UploadState;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.state.FleetTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Smooths the load that brokers report. An estimate follows its partition to a new owner. Confined
 * to the supervisor's scheduler.
 */
final class LoadTracker {
  /** Traffic below this mean per broker is mostly noise, and weighs proportionally less. */
  private static final Load MIN_UNIT = new Load(200_000, 600_000, 200, 1);

  /** The weight of a rate that is far from a broker's capacity, compared with the nearest rate. */
  private static final double MIN_WEIGHT = 0.05;

  /**
   * Evening out a rate with sparse partitions takes a move of up to half of them. From this count
   * for each broker, that needs a fleet with {@link #MIN_EXCHANGE_UTILIZATION}.
   */
  private static final int MAX_FREE_EXCHANGE_COUNT = 1_000;

  private static final double MIN_EXCHANGE_UTILIZATION = 0.2;

  /** Uploads begin when a quarter of a volume is used, and producers wait at three quarters. */
  private static final double NEARLY_FULL_WAL_FRACTION = 0.6;

  /** The last report of a registration, with its rates summed and not smoothed. */
  record Report(
      long timeMs,
      long unuploadedBytes,
      long walUsedBytes,
      Load load,
      BrokerHealth health,
      List<Long> unloadedHolderEpochs,
      HomeLoad homeLoad,
      long fullWalEpoch,
      UploadState uploadState) {}

  /** The mean size of the state of the {@code partitionCount} partitions that a WAL had. */
  record StateReport(long meanBytes, int partitionCount) {}

  private final LeaderContext context;
  private final Load brokerCapacity;
  private final PartitionEstimates estimates;
  private final Map<Long, StateReport> stateReportsByWalEpoch = new HashMap<>();
  private final Map<Long, Report> reportsByBrokerEpoch = new HashMap<>();

  LoadTracker(LeaderContext context) {
    this.context = context;
    estimates = new PartitionEstimates(context);
    Settings settings = context.settings;
    brokerCapacity =
        new Load(
            settings.getValue(SupervisorSettings.AUTOSCALE_BYTES_IN).doubleValue(),
            settings.getValue(SupervisorSettings.AUTOSCALE_BYTES_OUT).doubleValue(),
            settings.getValue(SupervisorSettings.AUTOSCALE_BATCHES).doubleValue(),
            settings.getValue(SupervisorSettings.AUTOSCALE_PARTITIONS));
  }

  PartitionEstimates getEstimates() {
    return estimates;
  }

  /** {@code timeMs} is when the report arrived. */
  void recordReport(Broker broker, BrokerLoad report, long timeMs) {
    double bytesIn = 0;
    double bytesOut = 0;
    double batches = 0;
    for (PartitionLoad partition : report.partitions()) {
      bytesIn += (double) Math.max(0, partition.bytesInPerSecond());
      bytesOut += (double) Math.max(0, partition.bytesOutPerSecond());
      batches += (double) Math.max(0, partition.batchesPerSecond());
    }
    var total = new Load(bytesIn, bytesOut, batches, report.partitions().size());
    reportsByBrokerEpoch.put(
        broker.brokerEpoch(),
        new Report(
            timeMs,
            report.unuploadedBytes(),
            report.walUsedBytes(),
            total,
            report.health(),
            report.unloadedHolderEpochs(),
            report.homeLoad(),
            report.fullWalEpoch(),
            report.uploadState()));
    for (Wal wal : context.getFleet().getHeldWals(broker.brokerId())) {
      if (wal.phase() == Wal.Phase.OPEN) {
        estimates.addReport(wal.walEpoch(), report.partitions(), timeMs);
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
    return estimates.getPartitionLoad(partitionId);
  }

  /** Returns the WAL's rates as of its last report, and its current count of user partitions. */
  Load getWalLoad(long walEpoch) {
    return estimates.getWalRates(walEpoch).withPartitions(context.getUserPartitionCount(walEpoch));
  }

  /** Returns the WAL's highest rate, as a fraction of what one broker should carry. */
  double getUtilization(Wal wal) {
    return getWalLoad(wal.walEpoch()).divideByUnit(brokerCapacity).computeMaxRate();
  }

  /** Returns the rates of all partitions, and the count of user partitions. */
  Load getTotalLoad() {
    int internalCount = context.listInternalTopics().stream().mapToInt(Topic::partitionCount).sum();
    return estimates
        .getTotalRates()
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

  /** Returns whether partitions with few batches may move to even out the rates. */
  boolean mayExchangeSparsePartitions(int brokerCount) {
    Load mean = getTotalLoad().multiplyByFactor(1.0 / brokerCount);
    return mean.partitions() < MAX_FREE_EXCHANGE_COUNT
        || mean.divideByUnit(brokerCapacity).computeMaxRate() >= MIN_EXCHANGE_UTILIZATION;
  }

  /** Returns whether a plan can give a broker any share of the traffic by the rates alone. */
  boolean areRatesSignificant(int brokerCount) {
    return mayExchangeSparsePartitions(brokerCount)
        && getTotalLoad().divideByUnit(MIN_UNIT).computeMaxRate() >= brokerCount;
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

  /** Drops what belongs to removed WALs and earlier registrations. */
  void removeObsoleteEntries() {
    FleetTable fleet = context.getFleet();
    stateReportsByWalEpoch
        .keySet()
        .removeIf(walEpoch -> context.getFleet().findWal(walEpoch) == null);
    reportsByBrokerEpoch
        .keySet()
        .retainAll(
            fleet.getBrokers().stream().map(Broker::brokerEpoch).collect(Collectors.toSet()));
    estimates.removeObsoleteEntries();
  }
}
