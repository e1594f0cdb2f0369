package io.tidelog.controller.supervisor;

import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.BrokerHealth;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.state.FleetTable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes the broker count that the load needs, and calls the provisioner while the fleet has
 * another size. The count rises at once, ahead of a steady rise of the traffic, and falls in steps
 * toward the highest demand of the last delay. Accepted traffic understates the demand during a
 * fault, so the count does not fall then. A large fleet always has some impaired brokers, which
 * only count as further demand, as does a lowered weight. It never falls below a broker that has
 * coordinators or is the home of a client. Confined to the supervisor's scheduler.
 */
final class Autoscaler {
  private static final Logger LOG = LoggerFactory.getLogger(Autoscaler.class);

  /** The minimum time between calls, in which started brokers register. */
  private static final long CALL_INTERVAL_MS = 10_000;

  /** The fleet shrinks only to a size that also carries this much more load. */
  static final double SCALE_DOWN_HEADROOM = 1.1;

  /**
   * The largest fraction of the count that one step removes. A step removes at least one broker.
   */
  private static final double MAX_STEP_FRACTION = 0.25;

  /** From this mean Produce latency, a broker limits the rate of its producers. */
  private static final int BACKPRESSURE_LATENCY_MS = 500;

  /** From this size, a fleet shrinks although up to a third of its brokers are impaired. */
  private static final int MIN_TOLERANT_BROKER_COUNT = 10;

  private record Demand(long timeMs, int brokerCount) {}

  private final LeaderContext context;
  private final DegradationDetector symptoms;
  private final LoadTracker loads;
  private final FailureDetector detector;
  private final CapacityEstimator capacities;
  private final HomePlanner homes;
  private final FleetOutlook outlook;
  private final Provisioner provisioner;

  private final long downDelayMs;

  /** A sliding-window maximum: the counts decrease from the first entry to the last. */
  private final Deque<Demand> recentDemands = new ArrayDeque<>();

  private final DemandForecast forecast = new DemandForecast();

  private int desiredBrokerCount;
  private long nextCallTimeMs;
  private long nextStepTimeMs;
  private long failedUploadCount;

  Autoscaler(
      LeaderContext context,
      FailureDetector detector,
      DegradationDetector symptoms,
      LoadTracker loads,
      CapacityEstimator capacities,
      HomePlanner homes,
      FleetOutlook outlook,
      Provisioner provisioner) {
    this.outlook = outlook;
    this.homes = homes;
    this.detector = detector;
    this.capacities = capacities;
    this.context = context;
    this.symptoms = symptoms;
    this.loads = loads;
    this.provisioner = provisioner;
    Settings settings = context.settings;

    downDelayMs = settings.getValue(SupervisorSettings.AUTOSCALE_DOWN_DELAY_MS);
    desiredBrokerCount = clampBrokerCount(computeRecoverableCount());
    nextStepTimeMs = context.getTimeMs() + downDelayMs;
    nextCallTimeMs = context.getTimeMs() + CALL_INTERVAL_MS;
  }

  /** Omits a rise that is not stored yet, since an election would withdraw it. */
  int getDesiredBrokerCount() {
    return Math.min(desiredBrokerCount, computeRecoverableCount());
  }

  /** Returns the count that the recent load and the minimum need, without the delay of a step. */
  int getRequiredBrokerCount() {
    Demand demand = recentDemands.peekFirst();
    return clampBrokerCount(demand == null ? 0 : demand.brokerCount());
  }

  List<String> listNotices() {
    List<Broker> retained = homes.listBrokersUpToLastHome();
    Demand demand = recentDemands.peekFirst();
    return demand == null || clampBrokerCount(retained.size()) <= demand.brokerCount()
        ? List.of()
        : List.of(
            "The load needs %d brokers, but autoscaling keeps %d, because broker %d is the home of connected clients. Stop those clients for two minutes, or drain that broker."
                .formatted(
                    demand.brokerCount(),
                    clampBrokerCount(retained.size()),
                    retained.getLast().brokerId()));
  }

  /** Must be called once a second. */
  void reconcileBrokerCount() {
    long nowMs = context.getTimeMs();
    Load smoothedDemand = loads.getTotalLoad().divideByUnit(loads.getBrokerCapacity());
    double forecastDemand = forecast.updateForecast(computeLatestDemand());
    double currentDemand =
        Math.max(
            Math.max(smoothedDemand.partitions(), capacities.computeBrokerDemand()),
            forecast.getConfirmedDemand());
    double demand =
        Math.max(currentDemand, Math.max(smoothedDemand.computeMaxRate(), forecastDemand));
    int coordinatorBrokerCount = homes.getCoordinatorBrokerCount();
    FleetTable fleet = context.getFleet();
    List<Broker> brokers = fleet.getActiveBrokers();
    // A lowered maximum withdraws any growth at once, and the fleet then shrinks in the usual
    // steps.
    desiredBrokerCount =
        Math.min(desiredBrokerCount, Math.max(context.getMaxBrokerCount(), brokers.size()));
    int demandWithHeadroom =
        Math.max(computeCountWithHeadroom(demand), clampBrokerCount(coordinatorBrokerCount));
    recentDemands.removeIf(
        earlier ->
            earlier.brokerCount() <= demandWithHeadroom || nowMs - earlier.timeMs() > downDelayMs);
    recentDemands.add(new Demand(nowMs, demandWithHeadroom));
    long impairedCount =
        countNewUploadFailures()
            + brokers.stream()
                .filter(broker -> broker.isEvacuated() || isDelayingProducers(broker))
                .count();
    int toleratedCount = brokers.size() >= MIN_TOLERANT_BROKER_COUNT ? brokers.size() / 3 : 0;
    if (impairedCount > toleratedCount || hasBlockingFault()) {
      // A reduction that has not been carried out is withdrawn.
      desiredBrokerCount = Math.max(desiredBrokerCount, clampBrokerCount(brokers.size()));
      nextStepTimeMs = nowMs + downDelayMs;
    } else if (nowMs >= nextStepTimeMs
        && !forecast.isRising()
        && recentDemands.getFirst().brokerCount() < desiredBrokerCount
        && fleet.getBrokers().stream()
            .noneMatch(broker -> broker.phase() == Broker.Phase.DRAINING)) {
      int maxStepCount = Math.max(1, (int) (MAX_STEP_FRACTION * desiredBrokerCount));
      desiredBrokerCount =
          Math.max(recentDemands.getFirst().brokerCount(), desiredBrokerCount - maxStepCount);
      nextStepTimeMs = nowMs + downDelayMs;
    }
    int retainedCount = Math.max(coordinatorBrokerCount, homes.listBrokersUpToLastHome().size());
    double missingCount =
        brokers.stream().limit(desiredBrokerCount).mapToDouble(this::computeMissingCapacity).sum();
    desiredBrokerCount =
        Math.max(
            desiredBrokerCount, clampBrokerCount(Math.max(demand + missingCount, retainedCount)));
    outlook.recordDesiredCount(desiredBrokerCount);
    StoredDesiredCount.storeCount(context, desiredBrokerCount);
    if (nowMs >= nextCallTimeMs
        && getDesiredBrokerCount() != context.getFleet().getActiveBrokers().size()) {
      nextCallTimeMs = Long.MAX_VALUE;
      Runnable allowNextCall = () -> nextCallTimeMs = context.getTimeMs() + CALL_INTERVAL_MS;
      context.onCompletion(
          provisioner.resizeFleet(getDesiredBrokerCount()),
          _ -> allowNextCall.run(),
          error -> {
            LOG.warn("The provisioner failed: {}", error.toString());
            context.metrics.provisionerFailures.inc();
            allowNextCall.run();
          });
    }
  }

  /** Returns the count that a new leader finds in the state. */
  private int computeRecoverableCount() {
    return Math.max(
        context.getMinBrokerCount(),
        Math.max(
            StoredDesiredCount.readCount(context), context.getFleet().getActiveBrokers().size()));
  }

  /** Counts the lost capacity of only the brokers that would remain, which are the lowest ids. */
  private int computeCountWithHeadroom(double demand) {
    double missingCapacity = demand * SCALE_DOWN_HEADROOM;
    int count = 0;
    for (Broker broker : context.getFleet().getActiveBrokers()) {
      if (missingCapacity > 0) {
        missingCapacity -= 1 - computeLostCapacity(broker);
        count++;
      }
    }
    return clampBrokerCount(count + Math.max(0, missingCapacity));
  }

  /** Returns the broker count that the traffic of the latest reports needs. */
  private double computeLatestDemand() {
    return context.getFleet().getBrokers().stream()
        .filter(Broker::isRunning)
        .map(loads::findReport)
        .filter(Objects::nonNull)
        .map(LoadTracker.Report::load)
        .reduce(Load::addLoad)
        .map(total -> total.divideByUnit(loads.getBrokerCapacity()).computeMaxRate())
        .orElse(0.0);
  }

  /** Returns how many uploads have failed since the previous call. */
  private long countNewUploadFailures() {
    long previousCount = failedUploadCount;
    failedUploadCount =
        context.getFleet().getBrokers().stream()
            .mapToLong(broker -> getHealth(broker).failedUploadCount())
            .sum();
    return Math.max(0, failedUploadCount - previousCount);
  }

  /** Returns the part of one broker's capacity that this broker does not contribute. */
  private double computeLostCapacity(Broker broker) {
    return isDelayingProducers(broker) ? 1 : 1 - broker.getWeight();
  }

  /**
   * Returns the part of a broker that the fleet needs in addition because of this one. One that is
   * both slow and at its capacity throttles its producers, so its traffic understates their demand.
   */
  private double computeMissingCapacity(Broker broker) {
    LoadTracker.Report report = loads.findReport(broker);
    return report != null
            && report.health().meanProduceLatencyMs() > BACKPRESSURE_LATENCY_MS
            && report.load().divideByUnit(loads.getBrokerCapacity()).computeMaxRate() >= 1
        ? 1
        : 1 - broker.getWeight();
  }

  private boolean isDelayingProducers(Broker broker) {
    return !detector.isResponsive(broker)
        || symptoms.hasRecentStall(broker.brokerId())
        || getHealth(broker).meanProduceLatencyMs() > BACKPRESSURE_LATENCY_MS
        || context.getFleet().getHeldWals(broker.brokerId()).stream()
            .anyMatch(wal -> wal.phase() == Wal.Phase.RETIRED && context.getOwnedCount(wal) > 0);
  }

  /**
   * A partition that stays unwritable fills its producers' buffers, which stops their traffic to
   * all brokers.
   */
  private boolean hasBlockingFault() {
    return context.getFleet().getWals().stream()
            .anyMatch(
                wal ->
                    switch (wal.phase()) {
                      case ASSIGNED, RETIRED -> false;
                      case OPEN -> loads.isWalNearlyFull(wal);
                      case REVOKED -> context.getOwnedCount(wal) > 0;
                    })
        || context.getFleet().getActiveBrokers().stream().anyMatch(this::areUploadsFailing);
  }

  /**
   * A flush retries its PUTs without failing. The failed PUT of an idle broker is never repeated.
   */
  private boolean areUploadsFailing(Broker broker) {
    LoadTracker.Report report = loads.findReport(broker);
    return report != null && report.health().uploadsFailing() && report.unuploadedBytes() > 0;
  }

  private BrokerHealth getHealth(Broker broker) {
    LoadTracker.Report report = loads.findReport(broker);
    return report != null ? report.health() : BrokerHealth.UNMEASURED;
  }

  private int clampBrokerCount(double brokerCount) {
    return Math.clamp(
        (long) Math.ceil(brokerCount), context.getMinBrokerCount(), context.getMaxBrokerCount());
  }
}
