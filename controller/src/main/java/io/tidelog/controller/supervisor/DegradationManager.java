package io.tidelog.controller.supervisor;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidelog.controller.supervisor.DegradationDetector.Symptom;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Degradation;
import io.tidelog.metadata.model.Degradation.Cause;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.state.FleetTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Takes load from a broker whose symptom persists, and returns it in steps once the symptom has
 * ended. See journal/degraded-brokers.md. Confined to the supervisor's scheduler.
 */
final class DegradationManager {
  private static final Logger LOG = LoggerFactory.getLogger(DegradationManager.class);
  private static final int MIN_WEIGHT_PERCENT = 13;

  /**
   * The initial time without a symptom after which a weight doubles, and between two reductions.
   */
  private static final long STEP_INTERVAL_MS = 10_000;

  private static final long MAX_EVACUATION_MS = 80_000;

  private static final long MAX_REFILL_INTERVAL_MS = 640_000;

  private record BrokerKey(int brokerId) {}

  private static final class Timers {
    /** The time of the first report of the current symptom. */
    @Nullable Long symptomStartMs;

    /** The last symptom or change of weight. */
    long stepStartMs;

    long nextReductionMs = Long.MIN_VALUE;

    /**
     * Doubles if a latency symptom returns after an increase, so a slow broker does not oscillate.
     */
    long refillIntervalMs = STEP_INTERVAL_MS;

    /** The time of the last increase, or null if a latency symptom has followed it. */
    @Nullable Long increaseTimeMs;

    /** Doubles with each evacuation until the broker has its full weight again. */
    long evacuationMs;
  }

  private final LeaderContext context;
  private final FailureDetector failures;
  private final TakeoverPlanner takeovers;
  private final SlowVolumeServices slowServices;
  private final DegradationDetector detector;
  private final FleetSlowdown slowdown;
  private final long confirmationMs;
  private final Map<Integer, Timers> timersByBrokerId = new HashMap<>();
  private Map<Integer, Symptom> symptoms = Map.of();

  DegradationManager(
      LeaderContext context,
      FailureDetector failures,
      LoadTracker loads,
      TakeoverPlanner takeovers,
      SlowVolumeServices slowServices) {
    this.context = context;
    this.failures = failures;
    this.takeovers = takeovers;
    this.slowServices = slowServices;
    detector = new DegradationDetector(context, loads);
    slowdown = new FleetSlowdown(context, loads);
    confirmationMs = 2L * context.settings.getValue(SupervisorSettings.SUSPICION_TIMEOUT_MS);
  }

  /**
   * Must be called when a WAL is retired for being slow, whether its writer or this class asked.
   */
  void onSlowWalRetired(long walEpoch) {
    Wal wal = requireNonNull(context.getFleet().findWal(walEpoch));
    slowServices.recordSlowWal(wal);
    Broker writer = context.getFleet().getHolder(wal);
    context.scheduleMs(0, () -> setWeight(writer, Cause.SLOW_VOLUME, MIN_WEIGHT_PERCENT));
  }

  /** Returns whether a writer's request to retire its slow WAL should be submitted. */
  boolean admitRetirement(long walEpoch) {
    Wal wal = context.getFleet().findWal(walEpoch);
    return wal == null || slowdown.admitRetirement(wal.holderBrokerId());
  }

  void reconcileDegradations() {
    long nowMs = context.getTimeMs();
    slowdown.updateObservations();
    symptoms = detector.findSymptoms();
    timersByBrokerId.keySet().removeIf(brokerId -> context.getFleet().findBroker(brokerId) == null);
    for (Broker broker : context.getFleet().getBrokers()) {
      // A symptom continues across a fence, which a lossy network may cause first.
      if (!broker.isRunning() || context.isPending(new BrokerKey(broker.brokerId()))) {
        continue;
      }
      Timers timers = getTimers(broker);
      Symptom symptom = symptoms.get(broker.brokerId());
      if (symptom == null) {
        timers.symptomStartMs = null;
      } else {
        timers.stepStartMs = nowMs;
        timers.symptomStartMs = requireNonNullElse(timers.symptomStartMs, symptom.reportTimeMs());
        if (symptom.reportTimeMs() - timers.symptomStartMs >= confirmationMs
            && !broker.isEvacuated()) {
          reduceLoad(broker, symptom.cause(), timers);
        }
      }
      if (broker.degradation() != null) {
        restoreLoad(broker, broker.degradation(), timers);
      }
    }
  }

  /** A handoff needs the network, so a broker with a network fault is fenced and taken over. */
  private void reduceLoad(Broker broker, Cause cause, Timers timers) {
    if (cause == Cause.CLIENT_NETWORK || cause == Cause.PEER_NETWORK) {
      if (canEvacuate(broker)) {
        timers.evacuationMs =
            Math.clamp(2 * timers.evacuationMs, STEP_INTERVAL_MS, MAX_EVACUATION_MS);
        setWeight(broker, cause, 0);
      }
    } else if (context.getTimeMs() >= timers.nextReductionMs && !slowdown.isFleetSlow()) {
      if (timers.increaseTimeMs != null) {
        boolean recurring = context.getTimeMs() - timers.increaseTimeMs < MAX_REFILL_INTERVAL_MS;
        timers.refillIntervalMs =
            recurring
                ? Math.min(MAX_REFILL_INTERVAL_MS, 2 * timers.refillIntervalMs)
                : STEP_INTERVAL_MS;
        timers.increaseTimeMs = null;
      }
      if (cause == Cause.SLOW_VOLUME) {
        timers.nextReductionMs = context.getTimeMs() + confirmationMs;
        context.submitCommand(
            new BrokerCommand.RetireSlowWal(
                requireNonNull(context.getFleet().findOpenWal(broker.brokerId())).walEpoch()));
      } else {
        timers.nextReductionMs = context.getTimeMs() + STEP_INTERVAL_MS;
        setWeight(broker, cause, Math.max(MIN_WEIGHT_PERCENT, (int) (50 * broker.getWeight())));
      }
    }
  }

  /** At most a third of the fleet is evacuated, and none if most brokers have a symptom. */
  private boolean canEvacuate(Broker broker) {
    FleetTable fleet = context.getFleet();
    List<Broker> brokers = fleet.getActiveBrokers();
    long evacuatedCount =
        fleet.getBrokers().stream()
            .filter(
                other -> other.isEvacuated() || context.isPending(new BrokerKey(other.brokerId())))
            .count();
    Wal wal = fleet.findOpenWal(broker.brokerId());
    return 2 * symptoms.size() <= brokers.size()
        && evacuatedCount < Math.max(1, brokers.size() / 3)
        && (wal == null || fleet.getStandbys(wal).stream().anyMatch(this::isHealthy))
        && context
            .getPlacement()
            .canHoldAllPartitions(
                brokers.stream()
                    .filter(
                        other -> isHealthy(other) && fleet.findOpenWal(other.brokerId()) != null)
                    .toList());
  }

  private boolean isHealthy(Broker broker) {
    return failures.isResponsive(broker)
        && !broker.isEvacuated()
        && !symptoms.containsKey(broker.brokerId());
  }

  private void restoreLoad(Broker broker, Degradation degradation, Timers timers) {
    long nowMs = context.getTimeMs();
    if (broker.isEvacuated()) {
      if (nowMs - timers.stepStartMs >= Math.max(STEP_INTERVAL_MS, timers.evacuationMs)
          || isCapacityMissing()) {
        setWeight(broker, degradation.cause(), MIN_WEIGHT_PERCENT);
      }
    } else if (degradation.cause() == Cause.SLOW_VOLUME && slowdown.isFleetSlow()) {
      setWeight(broker, degradation.cause(), 100); // Its volume was only the first to be slow.
    } else if (context.getFleet().findOpenWal(broker.brokerId()) == null) {
      timers.stepStartMs = nowMs;
    } else if (nowMs - timers.stepStartMs >= timers.refillIntervalMs) {
      timers.increaseTimeMs = nowMs;
      setWeight(broker, degradation.cause(), Math.min(100, 2 * degradation.weightPercent()));
    }
  }

  /**
   * Returns whether partitions would stay offline, or a drain would wait, without evacuated
   * brokers.
   */
  private boolean isCapacityMissing() {
    return takeovers.hasUnplacedPartitions()
        || !context
            .getPlacement()
            .canHoldAllPartitions(
                context.getFleet().getActiveBrokers().stream()
                    .filter(broker -> !broker.isEvacuated())
                    .toList());
  }

  private void setWeight(Broker broker, Cause cause, int weightPercent) {
    Timers timers = getTimers(broker);
    timers.stepStartMs = context.getTimeMs();
    timers.evacuationMs = weightPercent == 100 ? 0 : timers.evacuationMs;
    Degradation degradation = weightPercent == 100 ? null : new Degradation(cause, weightPercent);
    if (!Objects.equals(degradation, broker.degradation())) {
      LOG.atLevel(weightPercent < 100 * broker.getWeight() ? Level.WARN : Level.INFO)
          .log(
              "Setting weightPercent={} for brokerId={} with cause={}",
              weightPercent,
              broker.brokerId(),
              cause);
      context.submitCommand(
          new BrokerKey(broker.brokerId()),
          new SupervisorCommand.SetDegradation(
              broker.brokerId(), broker.brokerEpoch(), degradation));
    }
  }

  private Timers getTimers(Broker broker) {
    return timersByBrokerId.computeIfAbsent(
        broker.brokerId(),
        _ -> {
          var timers = new Timers();
          timers.stepStartMs = context.getTimeMs();
          return timers;
        });
  }
}
