package io.tidelog.controller.supervisor;

import static io.tidelog.controller.supervisor.DegradationTimers.MIN_UNHEALTHY_REFILL_INTERVAL_MS;
import static io.tidelog.controller.supervisor.DegradationTimers.STEP_INTERVAL_MS;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidelog.controller.supervisor.DegradationDetector.Symptom;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterSettings;
import io.tidelog.metadata.model.Degradation;
import io.tidelog.metadata.model.Degradation.Cause;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.state.FleetTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Takes load from a broker whose symptom persists, and returns it in steps once the symptom has
 * ended. See journal/decisions/degraded-brokers.md. Confined to the supervisor's scheduler.
 */
final class DegradationManager {
  private static final Logger LOG = LoggerFactory.getLogger(DegradationManager.class);
  private static final int MIN_WEIGHT_PERCENT = 13;

  /** The time in which the moves of a shedding end, and the queue before them drains. */
  private static final long SHEDDING_INTERVAL_MS = 1_500;

  private static final double MAX_STARVED_WEIGHT = 0.25;

  /** The time in which reports may still have the latency of a WAL that has been replaced. */
  private static final long REPLACEMENT_GRACE_MS = 4_000;

  /** The longest that a reduction waits for the moves of the previous one. */
  private static final long MAX_SHEDDING_MS = 20_000;

  /** The time after an increase in which a volume that cannot carry it becomes slow. */
  private static final long SATURATION_DELAY_MS = 20_000;

  /** The longest wait for the reports that show whether the other WALs stall too. */
  private static final long STALL_COMPARISON_TIMEOUT_MS = 1_500;

  private static final long STALL_COMPARISON_INTERVAL_MS = 100;

  /** A new leader has no reports yet, and receives retries from stalls that have ended. */
  private static final long STALL_HANDLING_DELAY_MS = 2_000;

  /** The default of the brokers' wal.stall.timeout.ms. */
  private static final long STALL_LATENCY_MS = 1_500;

  /**
   * A load that saturates no machine is not the cause of a latency, so moving it helps only if the
   * cause outlasts a cold start or a slow period of all machines. Such a symptom must last this
   * many times longer.
   */
  private static final int LIGHT_LOAD_CONFIRMATION_FACTOR = 8;

  private record BrokerKey(int brokerId) {}

  private final LeaderContext context;
  private final FailureDetector failures;
  private final TakeoverPlanner takeovers;
  private final DegradationDetector detector;
  private final FleetSlowdown slowdown;
  private final SlowWalPolicy slowWals;
  private final StealTracker stealTimes;
  private final CongestionDetector congestion;
  private final LoadShedder shedder;
  private final WeightBudget budget;
  private final long stallHandlingStartMs;
  private final long confirmationMs;
  private final Map<Integer, DegradationTimers> timersByBrokerId = new HashMap<>();

  DegradationManager(
      LeaderContext context,
      FailureDetector failures,
      FleetSlowdown slowdown,
      DegradationDetector detector,
      TakeoverPlanner takeovers,
      SlowWalPolicy slowWals,
      StealTracker stealTimes,
      CongestionDetector congestion,
      LoadShedder shedder) {
    this.congestion = congestion;
    this.shedder = shedder;
    this.stealTimes = stealTimes;
    this.context = context;
    this.failures = failures;
    this.takeovers = takeovers;
    this.detector = detector;
    this.slowdown = slowdown;
    this.slowWals = slowWals;
    budget = new WeightBudget(context, this::getCarriedWeight);
    stallHandlingStartMs = context.getTimeMs() + STALL_HANDLING_DELAY_MS;
    confirmationMs = 2L * context.settings.getValue(SupervisorSettings.SUSPICION_TIMEOUT_MS);
  }

  /** Must be called when a WAL is retired for being slow. */
  void onSlowWalRetired(long walEpoch) {
    Wal wal = requireNonNull(context.getFleet().findWal(walEpoch));
    slowWals.recordReplacement(wal);
    Broker writer = context.getFleet().getHolder(wal);
    context.scheduleMs(
        0, () -> setWeight(writer, Cause.SLOW_VOLUME, getTrialWeightPercent(writer)));
  }

  /** Records a writer's report of a stall, which it repeats every second while the stall lasts. */
  void onStallReported(long walEpoch) {
    Wal wal = context.getFleet().findWal(walEpoch);
    if (wal == null || !wal.isWritable()) {
      return;
    }
    slowdown.recordStall(walEpoch);
    detector.recordStall(wal.holderBrokerId());
    if (context.getTimeMs() >= stallHandlingStartMs) {
      compareStall(walEpoch, context.getTimeMs());
    }
  }

  void reconcileDegradations() {
    long nowMs = context.getTimeMs();
    slowdown.updateObservations();
    detector.updateSymptoms();
    stealTimes.updateEstimates();
    congestion.updateObservations();
    timersByBrokerId.keySet().removeIf(brokerId -> context.getFleet().findBroker(brokerId) == null);
    for (Broker broker : context.getFleet().getBrokers()) {
      if (context.isPending(new BrokerKey(broker.brokerId())) || relieveCongestion(broker)) {
        continue;
      }
      DegradationTimers timers = getTimers(broker);
      if (broker.degradation() == null && !detector.hasAwaitedHosts(broker.brokerId())) {
        timers.evacuationMs = 0;
      }
      Symptom symptom = detector.findSymptom(broker.brokerId());
      if (symptom == null) {
        timers.symptomStartMs = null;
      } else {
        timers.stepStartMs = nowMs;
        timers.symptomStartMs =
            Math.min(
                requireNonNullElse(timers.symptomStartMs, Long.MAX_VALUE), symptom.startTimeMs());
        if (symptom.endTimeMs() - timers.symptomStartMs >= confirmationMs
            && !broker.isEvacuated()) {
          reduceLoad(broker, symptom, timers);
        }
      }
      if (broker.isRunning() && !context.isPending(new BrokerKey(broker.brokerId()))) {
        applyStealLimit(broker, timers);
      }
      if (broker.isRunning() && broker.degradation() != null) {
        restoreLoad(broker, broker.degradation(), timers);
      }
    }
  }

  /**
   * Acts within a second on the delays in the heartbeats, and returns whether it has. It never
   * fences the broker, which would leave its requests unanswered. See
   * journal/decisions/congestion-relief.md.
   */
  private boolean relieveCongestion(Broker broker) {
    Wal wal = context.getFleet().findOpenWal(broker.brokerId());
    if (wal == null) {
      return false;
    }
    boolean starved = congestion.isStarved(wal);
    boolean congested = congestion.isCongested(broker);
    if (!starved && !congested) {
      return false;
    }
    long nowMs = context.getTimeMs();
    DegradationTimers timers = getTimers(broker);
    timers.stepStartMs = nowMs;
    // With little load, a starved broker delays its clients less than further moves would.
    starved &= broker.getWeight() > MAX_STARVED_WEIGHT;
    if ((!starved && !congested)
        || broker.phase() != Broker.Phase.ACTIVE
        || !context.dynamicSettings.getValue(ClusterSettings.BALANCER_ENABLED)
        || !shedder.hasSignificantLoad(wal)
        || detector.isFleetNetworkSlow()
        || slowdown.isFleetSlow()) {
      return false;
    }
    boolean severe = starved || congestion.hasSevereDelay(broker);
    if (context.getFleet().getWritableWals(broker.brokerId()).size() > 1
        || (!severe
            && !stealTimes.isStealTimeHigh(broker)
            && (slowWals.isReplacingWal(broker) || slowWals.mayBenefitFromSuccessor(wal)))) {
      return false;
    }
    Symptom symptom = detector.findSymptom(broker.brokerId());
    if (congestion.hasLastingSevereDelay(broker)
        && symptom != null
        && symptom.cause() == Cause.SLOW_VOLUME
        && !stealTimes.isStealTimeHigh(broker)
        && !shedder.hasOversizedPartition(wal)
        && budget.allowsReduction(broker, MIN_WEIGHT_PERCENT)
        && slowWals.retireCongestedWal(wal)) {
      return true;
    }
    return nowMs - SHEDDING_INTERVAL_MS >= timers.sheddingTimeMs && shedLoad(broker, wal, severe);
  }

  /**
   * Halves the weight. A severe delay shows that half is still too much, unless the broker carried
   * it before its last increase.
   */
  private boolean shedLoad(Broker broker, Wal wal, boolean severe) {
    long nowMs = context.getTimeMs();
    DegradationTimers timers = getTimers(broker);
    int previousPercent = getWeightPercent(broker);
    if (budget.awaitsRefills(broker, previousPercent / 2)) {
      return false;
    }
    timers.sheddingTimeMs = nowMs;
    int divisor = severe && timers.getIncreaseAgeMs(nowMs) > SATURATION_DELAY_MS ? 4 : 2;
    for (int weightPercent =
            Math.min(
                Math.max(MIN_WEIGHT_PERCENT, previousPercent / divisor),
                stealTimes.getWeightLimitPercent(broker));
        weightPercent < previousPercent;
        weightPercent *= 2) {
      if (budget.allowsReduction(broker, weightPercent)) {
        timers.recordLatencyReduction(nowMs, slowWals.isFleetHealthy(wal));
        timers.reliefTimeMs = nowMs;
        Degradation previous = broker.degradation();
        setWeight(broker, previous == null ? Cause.SLOW_REQUESTS : previous.cause(), weightPercent);
        shedder.shedLoad(wal, weightPercent / 100.0);
        return true;
      }
    }
    // The balancer's rounds may not have reached an earlier weight yet.
    if (broker.degradation() != null) {
      shedder.shedLoad(wal, broker.getWeight());
    }
    return false;
  }

  /**
   * Lowers the weight to its limit, or as far as the fleet's limit allows. Steal time only predicts
   * saturation, so a broker with a light load keeps its weight.
   */
  private void applyStealLimit(Broker broker, DegradationTimers timers) {
    Wal wal = context.getFleet().findOpenWal(broker.brokerId());
    if (wal == null || !slowdown.hasProgress(wal) || !shedder.hasSignificantLoad(wal)) {
      return;
    }
    for (int weightPercent = stealTimes.getWeightLimitPercent(broker);
        weightPercent < getWeightPercent(broker);
        weightPercent *= 2) {
      if (budget.allowsReduction(broker, weightPercent)) {
        timers.recordLatencyReduction(context.getTimeMs(), false);
        timers.nextReductionMs = context.getTimeMs() + STEP_INTERVAL_MS;
        Degradation previous = broker.degradation();
        setWeight(broker, previous == null ? Cause.SLOW_REQUESTS : previous.cause(), weightPercent);
        return;
      }
      budget.recordShortage();
    }
  }

  private static int getWeightPercent(Broker broker) {
    return broker.degradation() == null ? 100 : broker.degradation().weightPercent();
  }

  /** Returns the weight of a broker that starts again with a new WAL. */
  private int getTrialWeightPercent(Broker broker) {
    return Math.min(MIN_WEIGHT_PERCENT, stealTimes.getWeightLimitPercent(broker));
  }

  private void compareStall(long walEpoch, long reportTimeMs) {
    context.scheduleMs(
        STALL_COMPARISON_INTERVAL_MS,
        () -> {
          if (slowdown.areOthersFastSince(reportTimeMs)
              || context.getTimeMs() - reportTimeMs >= STALL_COMPARISON_TIMEOUT_MS) {
            handleStall(walEpoch);
          } else {
            compareStall(walEpoch, reportTimeMs);
          }
        });
  }

  /** The writer's network or its busy threads may be the cause, which a new volume would keep. */
  private void handleStall(long walEpoch) {
    Wal wal = context.getFleet().findWal(walEpoch);
    // WalReplacer retires a stalled predecessor or empty successor, whose broker keeps its weight.
    if (wal == null
        || !wal.isWritable()
        || context.getFleet().findSuccessor(wal) != null
        || context.isEmptySuccessor(wal)
        || detector.isFleetNetworkSlow()) {
      return;
    }
    Broker writer = context.getFleet().getHolder(wal);
    Symptom symptom = detector.findSymptom(writer.brokerId());
    if (symptom != null && symptom.isNetworkFault() && !symptom.partial() && canEvacuate(writer)) {
      reduceLoad(writer, symptom, getTimers(writer));
    } else if (!context.isPending(new BrokerKey(writer.brokerId()))
        && (!detector.isCpuBound(writer, STALL_LATENCY_MS) || !slowdown.hasProgress(wal))
        && !slowWals.retireStalledWal(wal)
        && !writer.isEvacuated()) {
      reduceLatency(writer, Cause.SLOW_VOLUME, getTimers(writer));
    }
  }

  /** A handoff needs the network, so a broker with a network fault is fenced and taken over. */
  private void reduceLoad(Broker broker, Symptom symptom, DegradationTimers timers) {
    Cause cause = symptom.cause();
    if (symptom.isNetworkFault()) {
      if (symptom.partial() && isEvacuationPending()) {
        return;
      }
      if (canEvacuate(broker)) {
        detector.recordEvacuation(broker.brokerId(), cause);
        timers.recordEvacuation(symptom.partial());
        if (cause == Cause.PEER_NETWORK) {
          // A link that saturates is fast again without load, so every trial reaches that load.
          timers.recordFailedIncrease(context.getTimeMs());
        }
        setWeight(broker, cause, 0);
      } else if (!symptom.partial() && countEvacuations() == getMaxEvacuationCount()) {
        endPartialEvacuation();
      }
    } else {
      reduceLatency(broker, cause, timers);
    }
  }

  /** Replaces the broker's WAL if its volumes may be the cause, and otherwise halves its weight. */
  private void reduceLatency(Broker broker, Cause cause, DegradationTimers timers) {
    long nowMs = context.getTimeMs();
    Wal wal = context.getFleet().findOpenWal(broker.brokerId());
    if (slowWals.isReplacingWal(broker)) {
      timers.nextReductionMs = nowMs + REPLACEMENT_GRACE_MS;
    }
    if (wal == null || nowMs < timers.nextReductionMs) {
      return;
    }
    if (nowMs - REPLACEMENT_GRACE_MS < timers.reliefTimeMs) {
      // The report may be from before the shedding, so it counts only together with others.
      if (cause == Cause.SLOW_VOLUME) {
        var _ = slowWals.retireWithService(wal);
      }
      return;
    }
    // A volume that was fast until the last increase is saturated, and so would a new one be.
    if (cause == Cause.SLOW_VOLUME
        && timers.getIncreaseAgeMs(nowMs) > SATURATION_DELAY_MS
        && !stealTimes.isStealTimeHigh(broker)
        && slowWals.replaceSlowWal(wal)) {
      return;
    }
    int previousPercent = getWeightPercent(broker);
    int weightPercent =
        Math.max(Math.min(MIN_WEIGHT_PERCENT, previousPercent), previousPercent / 2);
    boolean awaitsMoves =
        broker.degradation() != null
            && nowMs - MAX_SHEDDING_MS < timers.nextReductionMs
            && slowdown.exceedsShare(wal);
    if (awaitsMoves || slowdown.isFleetSlow() || !mayBenefitFromLowerLoad(wal, timers)) {
      return;
    }
    if (!budget.allowsReduction(broker, weightPercent)) {
      if (broker.degradation() == null) {
        budget.recordShortage();
      }
    } else {
      timers.recordLatencyReduction(nowMs, slowWals.isFleetHealthy(wal));
      timers.nextReductionMs = nowMs + STEP_INTERVAL_MS;
      setWeight(broker, cause, weightPercent);
    }
  }

  private boolean mayBenefitFromLowerLoad(Wal wal, DegradationTimers timers) {
    return shedder.hasSignificantLoad(wal)
        || (timers.symptomStartMs != null
            && context.getTimeMs() - timers.symptomStartMs
                >= LIGHT_LOAD_CONFIRMATION_FACTOR * confirmationMs);
  }

  /** A pending reduction counts at once, and an increase once its moves have had time. */
  private double getCarriedWeight(Broker broker) {
    DegradationTimers timers = getTimers(broker);
    double weight =
        context.isPending(new BrokerKey(broker.brokerId()))
            ? timers.submittedWeightPercent / 100.0
            : broker.getWeight();
    return timers.getIncreaseAgeMs(context.getTimeMs()) < SHEDDING_INTERVAL_MS
        ? weight / 2
        : weight;
  }

  /** At most a third of the fleet is evacuated, and none if most brokers have a symptom. */
  private boolean canEvacuate(Broker broker) {
    FleetTable fleet = context.getFleet();
    List<Broker> brokers = fleet.getActiveBrokers();
    Wal wal = fleet.findOpenWal(broker.brokerId());
    return 2 * detector.getSymptomCount() <= brokers.size()
        && countEvacuations() < getMaxEvacuationCount()
        && (wal == null || fleet.getStandbys(wal).stream().anyMatch(this::isHealthy))
        && context
            .getPlacement()
            .canHoldAllPartitions(
                brokers.stream()
                    .filter(
                        other ->
                            !other.equals(broker)
                                && isHealthy(other)
                                && fleet.findOpenWal(other.brokerId()) != null)
                    .toList());
  }

  private long countEvacuations() {
    return context.getFleet().getBrokers().stream()
        .filter(
            broker -> broker.isEvacuated() || context.isPending(new BrokerKey(broker.brokerId())))
        .count();
  }

  private int getMaxEvacuationCount() {
    return Math.max(1, context.getFleet().getActiveBrokers().size() / 3);
  }

  /** Returns whether a broker whose network fault is not partial still has its WAL. */
  private boolean isEvacuationPending() {
    return context.getFleet().getBrokers().stream()
        .anyMatch(broker -> !broker.isEvacuated() && hasFullNetworkFault(broker));
  }

  /**
   * Returns a broker that can serve some clients, so that one that serves none can be evacuated.
   */
  private void endPartialEvacuation() {
    context.getFleet().getActiveBrokers().stream()
        .filter(
            broker ->
                broker.isEvacuated()
                    && getTimers(broker).partialFault
                    && !hasFullNetworkFault(broker))
        .findFirst()
        .ifPresent(
            broker ->
                setWeight(
                    broker, requireNonNull(broker.degradation()).cause(), MIN_WEIGHT_PERCENT));
  }

  private boolean hasFullNetworkFault(Broker broker) {
    Symptom symptom = detector.findSymptom(broker.brokerId());
    return symptom != null && symptom.isNetworkFault() && !symptom.partial();
  }

  private boolean isHealthy(Broker broker) {
    Symptom symptom = detector.findSymptom(broker.brokerId());
    return failures.isResponsive(broker)
        && !broker.isEvacuated()
        && (symptom == null || symptom.partial());
  }

  private void restoreLoad(Broker broker, Degradation degradation, DegradationTimers timers) {
    long nowMs = context.getTimeMs();
    if (broker.isEvacuated()) {
      if (nowMs - timers.stepStartMs >= Math.max(STEP_INTERVAL_MS, timers.evacuationMs)
          || isCapacityMissing()) {
        setWeight(broker, degradation.cause(), getTrialWeightPercent(broker));
      }
    } else if (context.getFleet().findOpenWal(broker.brokerId()) == null) {
      timers.stepStartMs = nowMs;
    } else if (nowMs - timers.stepStartMs >= getRefillIntervalMs(broker, timers)) {
      int weightPercent =
          Math.min(
              stealTimes.getRefillLimitPercent(broker),
              Math.max(MIN_WEIGHT_PERCENT, 2 * degradation.weightPercent()));
      if (weightPercent > 1.5 * degradation.weightPercent() || weightPercent == 100) {
        timers.increaseTimeMs = nowMs;
        setWeight(broker, degradation.cause(), weightPercent);
      }
    }
  }

  private long getRefillIntervalMs(Broker broker, DegradationTimers timers) {
    if (slowdown.isFleetSlow()
        || (budget.hasUrgentDemand() && !stealTimes.isStealTimeHigh(broker))) {
      return STEP_INTERVAL_MS;
    }
    return budget.hasShortage()
        ? Math.min(timers.refillIntervalMs, MIN_UNHEALTHY_REFILL_INTERVAL_MS)
        : timers.refillIntervalMs;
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
    DegradationTimers timers = getTimers(broker);
    timers.stepStartMs = context.getTimeMs();
    timers.submittedWeightPercent = weightPercent;
    Degradation degradation = weightPercent == 100 ? null : new Degradation(cause, weightPercent);
    if (!Objects.equals(degradation, broker.degradation())) {
      LOG.atLevel(weightPercent < 100 * broker.getWeight() ? Level.WARN : Level.INFO)
          .log(
              "Setting weightPercent={} for brokerId={} with cause={} and stealLimitPercent={}",
              weightPercent,
              broker.brokerId(),
              cause,
              stealTimes.getWeightLimitPercent(broker));
      context.submitCommand(
          new BrokerKey(broker.brokerId()),
          new SupervisorCommand.SetDegradation(
              broker.brokerId(), broker.brokerEpoch(), degradation));
    }
  }

  private DegradationTimers getTimers(Broker broker) {
    return timersByBrokerId.computeIfAbsent(
        broker.brokerId(),
        _ -> {
          var timers = new DegradationTimers();
          timers.stepStartMs = context.getTimeMs();
          // A new leader does not know the backoffs, and would refill all slow brokers at once.
          if (broker.degradation() != null && broker.degradation().isForLatency()) {
            timers.refillIntervalMs = MIN_UNHEALTHY_REFILL_INTERVAL_MS;
          }
          return timers;
        });
  }
}
