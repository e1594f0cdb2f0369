package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterSettings;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.SupervisorCommand.Move;
import io.tidelog.metadata.state.CoordinatorCapacity;
import io.tidelog.metadata.state.FleetTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when to plan moves: at once for a drain, soon after the targets or their degradations
 * change, and otherwise only for an imbalance that persists and that a plan clearly reduces. A
 * change of the targets ends the current plan. Confined to the supervisor's scheduler.
 */
final class Balancer {
  private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);

  /** A plan is discarded unless it changes some broker's load by this fraction of the mean. */
  private static final double MIN_LOAD_CHANGE = 0.06;

  private static final long PERSISTENCE_MS = 5_000;
  private static final long URGENT_PLAN_INTERVAL_MS = 2_000;
  private static final long FOLLOW_UP_MS = 30_000;

  /**
   * The time in which a new leader learns the loads and speeds that explain the current placement.
   */
  private static final long MEASUREMENT_MS = 10_000;

  private static final long REJECTED_PLAN_DELAY_MS = 15_000;

  /** The longest that a full plan waits for joining brokers, so that partitions move only once. */
  private static final long MAX_JOIN_DELAY_MS = 60_000;

  /** The same while a broker is slow. It waits only if over a fifth of the fleet is joining. */
  private static final long PRESSURE_JOIN_DELAY_MS = 10_000;

  /**
   * The longest that a plan waits for silent brokers and for moves in progress. A large fleet
   * always has some, so the plan then omits those brokers, and assumes that those moves succeed.
   */
  private static final long SETTLING_TIMEOUT_MS = 2_000;

  /**
   * The time after its protection at which a plan ends, so that one slow source blocks no other.
   */
  private static final long PLAN_LIFETIME_MS = 10_000;

  /** The time after the last registration from which empty targets get their final share. */
  private static final long FILL_DELAY_MS = 2_000;

  /** The longest that a drain waits for the others of the same step of the autoscaler. */
  private static final long DRAIN_DELAY_MS = 1_500;

  private static final long FILL_INTERVAL_MS = 1_000;
  private static final long COORDINATOR_PLAN_INTERVAL_MS = 5_000;

  /** The wait ends earlier if the targets have not changed for this time. */
  private static final long JOIN_TIMEOUT_MS = 5_000;

  /** The time for which a plan runs, beyond twice its computation, despite changes. */
  private static final long MIN_RESIZE_PLAN_MS = 1_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final LeaderContext context;
  private final FailureDetector detector;
  private final LoadTracker loads;
  private final HandoffAttemptMonitor attempts;
  private final MoveQueue queue;
  private final CapacityEstimator capacities;
  private final ImbalanceDetector imbalances;
  private final HomePlanner homes;
  private final FleetSlowdown slowdown;
  private final FleetOutlook outlook;

  /** Of the targets. A successor WAL is no change, because it receives the same partitions. */
  private Map<Integer, Double> knownWeightsByBrokerId = Map.of();

  /** Whether a broker has joined or left the targets since the last full plan. */
  private boolean resized;

  /** Whether a target has lost weight since the last full plan. */
  private boolean weightLowered;

  private long drainStartMs = NEVER;
  private @Nullable BalancePlanner runningPlanner;

  /** Whether the targets have changed since the current plan began. */
  private boolean planOutdated;

  /** Until when an outdated plan continues. Otherwise a series of joins or drains would starve. */
  private long planProtectionEndMs;

  private long planExpiryMs = NEVER;

  /** Since when some target has not been ready, or some move in progress. */
  private long unsettledTimeMs = NEVER;

  private final long balancingStartMs;

  /** Until when an imbalance needs no confirmation, because it is the remainder of a resize. */
  private long followUpEndMs = Long.MIN_VALUE;

  /** When the targets first differed from those of the last plan. */
  private long targetChangeTimeMs = NEVER;

  private long lastTargetChangeTimeMs;
  private int activeBrokerCount;
  private long nextFillTimeMs;
  private long nextUrgentPlanTimeMs = Long.MIN_VALUE;
  private long nextCoordinatorPlanTimeMs;
  private long imbalanceDeadlineMs = NEVER;

  Balancer(
      LeaderContext context,
      FailureDetector detector,
      LoadTracker loads,
      HandoffAttemptMonitor attempts,
      MoveQueue queue,
      CapacityEstimator capacities,
      HomePlanner homes,
      FleetSlowdown slowdown,
      FleetOutlook outlook) {
    this.outlook = outlook;
    this.slowdown = slowdown;
    this.homes = homes;
    this.context = context;
    this.detector = detector;
    this.loads = loads;
    this.attempts = attempts;
    this.queue = queue;
    this.capacities = capacities;
    imbalances = new ImbalanceDetector(context, loads);
    balancingStartMs =
        context.getTimeMs()
            + (context.getPartitions().getPartitionCount() == 0 ? 0 : MEASUREMENT_MS);
  }

  void reconcileLoad() {
    FleetTable fleet = context.getFleet();
    long nowMs = context.getTimeMs();
    List<Wal> targetWals = fleet.getTargetWals();
    trackTargetChanges(targetWals, nowMs);
    List<Long> draining = listDrainingWalEpochs(targetWals);
    List<Wal> workingWals =
        excludeFailingTargets(
            targetWals,
            draining.isEmpty()
                ? attempts::hasTargetFailedRepeatedly
                : attempts::hasTargetFailedRecently);
    boolean balancing =
        context.dynamicSettings.getValue(ClusterSettings.BALANCER_ENABLED)
            && nowMs >= balancingStartMs;
    drainStartMs = draining.isEmpty() ? NEVER : Math.min(drainStartMs, nowMs);
    var shares = new Shares(0);
    ImbalanceDetector.Imbalance imbalance =
        balancing ? imbalances.updateImbalance(createTargets(workingWals), shares) : null;
    List<Wal> readyWals = targetWals.stream().filter(this::isReady).toList();
    boolean settled = readyWals.size() == targetWals.size() && queue.isIdle();
    unsettledTimeMs = settled ? NEVER : Math.min(unsettledTimeMs, nowMs);
    List<WalLoad> targets = createTargets(workingWals.stream().filter(this::isReady).toList());
    if (targets.isEmpty()
        || 2 * readyWals.size() <= targetWals.size()
        || (outlook.awaitsDrains()
            && !draining.isEmpty()
            && nowMs - drainStartMs < DRAIN_DELAY_MS)) {
      return;
    }
    if (draining.isEmpty() && queue.hasPlannedMoves() && nowMs >= planExpiryMs) {
      planOutdated = true;
      targetChangeTimeMs = Math.min(targetChangeTimeMs, nowMs);
    }
    if (planOutdated && nowMs >= planProtectionEndMs) {
      planOutdated = false;
      runningPlanner = null;
      queue.replacePlannedMoves(List.of());
    }
    if (runningPlanner != null
        || queue.hasPlannedMoves()
        || context.isPending(queue)
        || (!settled && !weightLowered && nowMs - unsettledTimeMs < SETTLING_TIMEOUT_MS)) {
      return;
    }
    if (draining.isEmpty() && !isPlanDue(imbalance, nowMs)) {
      if (targetChangeTimeMs != NEVER && nowMs >= nextFillTimeMs) {
        nextFillTimeMs = nowMs + FILL_INTERVAL_MS;
        fillEmptyTargets(readyWals);
      } else if (balancing && nowMs >= nextCoordinatorPlanTimeMs) {
        nextCoordinatorPlanTimeMs = nowMs + COORDINATOR_PLAN_INTERVAL_MS;
        correctCoordinators(
            targets.stream().filter(wal -> wal.sourceWalEpochs.size() == 1).toList());
      }
      return;
    }
    followUpEndMs = resized || !draining.isEmpty() ? nowMs + FOLLOW_UP_MS : followUpEndMs;
    clearTargetChanges();
    nextUrgentPlanTimeMs = nowMs + URGENT_PLAN_INTERVAL_MS;
    startPlanner(
        new BalancePlanner(
            context,
            loads,
            targets,
            draining.stream().map(walEpoch -> createDrainingWal(walEpoch, workingWals)).toList(),
            shares,
            balancing),
        planCoordinatorDrains(draining, targets),
        draining,
        imbalance);
  }

  private void clearTargetChanges() {
    targetChangeTimeMs = NEVER;
    imbalanceDeadlineMs = NEVER;
    resized = false;
    weightLowered = false;
  }

  /** A lost weight lowers only the share of the rates, unless those are too low to plan with. */
  private List<WalLoad> createTargets(List<Wal> wals) {
    List<WalLoad> targets = capacities.createTargets(wals);
    boolean weighsCounts = !loads.areRatesSignificant(Math.max(1, wals.size()));
    for (int index = 0; index < wals.size(); index++) {
      Wal wal = wals.get(index);
      WalLoad target = targets.get(index);
      target.sourceWalEpochs =
          context.getFleet().getWritableWals(wal.holderBrokerId()).stream()
              .filter(held -> held.phase() == Wal.Phase.OPEN)
              .map(Wal::walEpoch)
              .toList();
      target.degraded = context.getFleet().getHolder(wal).getWeight() < 1;
      target.symptomatic = queue.hasSymptom(wal);
      target.avoidedWalEpochs = listAvoidedTargets(target.sourceWalEpochs.getFirst(), wals);
      target.receivesCount = weighsCounts || !target.degraded;
    }
    return targets;
  }

  private WalLoad createDrainingWal(long walEpoch, List<Wal> workingWals) {
    var wal = new WalLoad(walEpoch, 1, 0);
    wal.draining = true;
    wal.avoidedWalEpochs = listAvoidedTargets(walEpoch, workingWals);
    return wal;
  }

  /** If moves to over half of the other targets have failed, the source is the cause. */
  private Set<Long> listAvoidedTargets(long sourceWalEpoch, List<Wal> wals) {
    Set<Long> failed = attempts.getFailedTargets(sourceWalEpoch);
    return failed.isEmpty()
            || 2L * failed.size()
                > wals.stream().filter(wal -> wal.walEpoch() != sourceWalEpoch).count()
        ? Set.of()
        : failed;
  }

  /**
   * The load of a silent broker, or of one whose retired WAL has partitions, is about to change.
   */
  private boolean isReady(Wal target) {
    return detector.isHolderResponsive(target)
        && context.getFleet().getHeldWals(target.holderBrokerId()).stream()
            .noneMatch(wal -> wal.phase() == Wal.Phase.RETIRED && context.getOwnedCount(wal) > 0);
  }

  /** Returns whether a broker is slow or has lost weight, so that a delayed plan harms clients. */
  private boolean isUnderPressure() {
    return context.getFleet().getTargetWals().stream()
        .anyMatch(wal -> slowdown.isSlow(wal) || context.getFleet().getHolder(wal).getWeight() < 1);
  }

  /** Waits for joining brokers, which may be the ones that should have the coordinators. */
  private void correctCoordinators(List<WalLoad> targets) {
    if (context.getTimeMs() - lastTargetChangeTimeMs >= JOIN_TIMEOUT_MS) {
      List<Move> moves = new CoordinatorPlacement(context, homes, targets).planCorrections();
      if (!moves.isEmpty()) {
        LOG.info("Planned moveCount={} for the coordinators", moves.size());
        queue.replacePlannedMoves(moves);
      }
    }
  }

  private List<Move> planCoordinatorDrains(List<Long> draining, List<WalLoad> targets) {
    var placement = new CoordinatorPlacement(context, homes, targets);
    List<Move> moves = new ArrayList<>();
    for (long source : draining) {
      for (long partitionId : context.getInternalIdsByWalEpoch().getOrDefault(source, List.of())) {
        moves.add(new Move(partitionId, source, placement.assignTarget(partitionId).walEpoch));
      }
    }
    return moves;
  }

  /** Overlaps a growth's moves with the attachments of the brokers that are still joining. */
  private void fillEmptyTargets(List<Wal> readyWals) {
    List<Wal> wals = excludeFailingTargets(readyWals, attempts::hasTargetFailedRecently);
    boolean takingOver =
        context.getFleet().getWals().stream()
            .anyMatch(wal -> !wal.isWritable() && context.getOwnedCount(wal) > 0);
    if (!takingOver) {
      var shares = new Shares(activeBrokerCount - knownWeightsByBrokerId.size());
      startPlanner(
          new BalancePlanner(context, loads, createTargets(wals), List.of(), shares, true),
          List.of(),
          List.of(),
          null);
    }
  }

  private void trackTargetChanges(List<Wal> targetWals, long nowMs) {
    int brokerCount = context.getFleet().getActiveBrokers().size();
    if (brokerCount != activeBrokerCount) {
      activeBrokerCount = brokerCount;
      nextFillTimeMs = nowMs + FILL_DELAY_MS;
    }
    Map<Integer, Double> weights = new HashMap<>();
    for (Wal wal : targetWals) {
      double weight = context.getFleet().getHolder(wal).getWeight();
      weights.put(wal.holderBrokerId(), weight);
      weightLowered |= weight < knownWeightsByBrokerId.getOrDefault(wal.holderBrokerId(), 0.0);
    }
    if (!weights.equals(knownWeightsByBrokerId)) {
      resized |= !weights.keySet().equals(knownWeightsByBrokerId.keySet());
      knownWeightsByBrokerId = weights;
      planOutdated = true;
      lastTargetChangeTimeMs = nowMs;
      targetChangeTimeMs = Math.min(targetChangeTimeMs, nowMs);
    }
  }

  /** Returns none while all targets are full. */
  private List<Long> listDrainingWalEpochs(List<Wal> targetWals) {
    FleetTable fleet = context.getFleet();
    return fleet.getWals().stream()
        .filter(
            wal ->
                wal.phase() == Wal.Phase.OPEN
                    && fleet.isHolderInPhase(wal, Broker.Phase.DRAINING)
                    && detector.isHolderResponsive(wal)
                    && context.getOwnedCount(wal) > 0
                    && hasFreeCapacity(targetWals))
        .map(Wal::walEpoch)
        .toList();
  }

  /** A target that refuses handoffs has the least load, so every plan would choose it. */
  private List<Wal> excludeFailingTargets(List<Wal> targetWals, LongPredicate isFailing) {
    List<Wal> workingWals =
        targetWals.stream().filter(wal -> !isFailing.test(wal.walEpoch())).toList();
    return hasFreeCapacity(workingWals) ? workingWals : targetWals;
  }

  private boolean hasFreeCapacity(List<Wal> wals) {
    return wals.stream().anyMatch(wal -> context.getPlacement().getFreeCount(wal) > 0);
  }

  private boolean isPlanDue(ImbalanceDetector.@Nullable Imbalance imbalance, long nowMs) {
    if (imbalance == null) {
      clearTargetChanges();
      return false;
    }
    if (targetChangeTimeMs != NEVER) {
      int joiningCount = activeBrokerCount - knownWeightsByBrokerId.size();
      long delayMs = nowMs - targetChangeTimeMs;
      return joiningCount == 0
          || weightLowered
          || nowMs - lastTargetChangeTimeMs >= JOIN_TIMEOUT_MS
          || delayMs >= MAX_JOIN_DELAY_MS
          || ((5 * joiningCount <= activeBrokerCount || delayMs >= PRESSURE_JOIN_DELAY_MS)
              && isUnderPressure());
    }
    if (imbalance.urgent() && nowMs >= nextUrgentPlanTimeMs) {
      return true;
    }
    imbalanceDeadlineMs =
        imbalanceDeadlineMs == NEVER ? nowMs + PERSISTENCE_MS : imbalanceDeadlineMs;
    return nowMs >= imbalanceDeadlineMs
        && (imbalance.sustained() || imbalance.isDominatedByCount() || nowMs < followUpEndMs);
  }

  /** {@code imbalance} is null in a fill. */
  private void startPlanner(
      BalancePlanner planner,
      List<Move> coordinatorMoves,
      List<Long> draining,
      ImbalanceDetector.@Nullable Imbalance imbalance) {
    long startTimeMs = context.getTimeMs();
    boolean urgent = !draining.isEmpty() || imbalance == null || isUnderPressure();
    runningPlanner = planner;
    planOutdated = false;
    planProtectionEndMs = urgent ? NEVER : startTimeMs;
    runPlanner(
        planner,
        () -> {
          long nowMs = context.getTimeMs();
          if (urgent) {
            planProtectionEndMs = nowMs + MIN_RESIZE_PLAN_MS + 2 * (nowMs - startTimeMs);
          }
          planExpiryMs = nowMs + PLAN_LIFETIME_MS + 2 * (nowMs - startTimeMs);
          queueMoves(planner, coordinatorMoves, draining, imbalance);
        });
  }

  @SuppressWarnings("ReferenceEquality") // Another instance has replaced an outdated planner.
  private void runPlanner(BalancePlanner planner, Runnable onCompletion) {
    if (planner != runningPlanner) {
      return;
    }
    if (planner.runStep()) {
      runningPlanner = null;
      onCompletion.run();
    } else {
      // The delay lets the event loop poll its sockets between steps.
      context.scheduleMs(1, () -> runPlanner(planner, onCompletion));
    }
  }

  private void queueMoves(
      BalancePlanner planner,
      List<Move> coordinatorMoves,
      List<Long> draining,
      ImbalanceDetector.@Nullable Imbalance imbalance) {
    List<Move> moves =
        new ArrayList<>(
            new CoordinatorCapacity(context.getFleet(), context.getPartitions())
                .fitMoves(
                    coordinatorMoves,
                    context.getFleet().getTargetWals().stream().map(Wal::walEpoch).toList()));
    moves.addAll(planner.getMoves());
    if (!moves.isEmpty()
        && (!draining.isEmpty() || planner.computeMaxLoadChange() >= MIN_LOAD_CHANGE)) {
      LOG.info(
          "Planned moveCount={} for drainingWalCount={} and imbalance={}",
          moves.size(),
          draining.size(),
          imbalance);
      queue.replacePlannedMoves(moves);
      if (planner.isTruncated()) {
        targetChangeTimeMs = Math.min(targetChangeTimeMs, context.getTimeMs());
      }
    } else {
      imbalanceDeadlineMs = context.getTimeMs() + REJECTED_PLAN_DELAY_MS;
    }
  }
}
