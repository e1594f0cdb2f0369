package io.tidelog.controller.supervisor;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand.Move;
import io.tidelog.metadata.state.CoordinatorCapacity;
import io.tidelog.metadata.state.PartitionTable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the partitions of RETIRED and REVOKED WALs over all targets at once. They are not
 * writable, so only the capacity of the targets limits these moves, and the cost depends only on
 * that WAL's partitions. Confined to the supervisor's scheduler.
 */
final class TakeoverPlanner {
  /** Of one command. A WAL has fewer than twice as many in progress. */
  private static final int MAX_ATTEMPT_COUNT = 10_000;

  /** The interval between a WAL's plans. It doubles while they only repeat failed attempts. */
  private static final long MIN_PLAN_INTERVAL_MS = 100;

  private static final long MAX_PLAN_INTERVAL_MS = 3_200;

  /**
   * While most ACTIVE brokers are not targets after a restart of the fleet, a target takes at most
   * twice an even share or this many partitions.
   */
  private static final int MIN_STARTUP_PARTITION_LIMIT = 600;

  /** How long a WAL's partitions wait for those brokers before only capacity limits the targets. */
  private static final long STARTUP_TIMEOUT_MS = 60_000;

  private static final int MAX_COMPARED_TARGET_COUNT = 64;

  /** Below this normalized rate, partitions count as interchangeable. */
  private static final double MAX_LIGHT_RATE = 0.02;

  private record SourceKey(long walEpoch) {}

  /** A WAL's last plan, and the state in which it was made. */
  private record Plan(
      long timeMs, long intervalMs, long holderEpoch, int ownedCount, long maxTargetWalEpoch) {}

  private record Candidate(long partitionId, Load load) {}

  private final LeaderContext context;
  private final FailureDetector detector;
  private final DegradationDetector symptoms;
  private final LoadTracker loads;
  private final HandoffAttemptMonitor attempts;
  private final CapacityEstimator capacities;
  private final HomePlanner homes;
  private final RestartedWriters restartedWriters = new RestartedWriters();

  /** Since when each WAL has had partitions for which its plans found no target. */
  private final Map<Long, Long> unplacedTimeMsByWalEpoch = new HashMap<>();

  private final Map<Long, Plan> lastPlansByWalEpoch = new HashMap<>();

  /** The moves of each source's pending command, which the state may not show yet. */
  private final Map<SourceKey, List<Move>> pendingMovesBySource = new LinkedHashMap<>();

  TakeoverPlanner(
      LeaderContext context,
      FailureDetector detector,
      DegradationDetector symptoms,
      LoadTracker loads,
      HandoffAttemptMonitor attempts,
      CapacityEstimator capacities,
      HomePlanner homes) {
    this.homes = homes;
    this.capacities = capacities;
    this.context = context;
    this.detector = detector;
    this.symptoms = symptoms;
    this.loads = loads;
    this.attempts = attempts;
  }

  boolean hasUnplacedPartitions(long walEpoch) {
    return unplacedTimeMsByWalEpoch.containsKey(walEpoch);
  }

  boolean hasUnplacedPartitions() {
    return !unplacedTimeMsByWalEpoch.isEmpty();
  }

  /** Ignores the attempts of stalled takeovers if they can be repeated with another target. */
  boolean isAwaitedAsTarget(long walEpoch) {
    int ignoredCount =
        context.getFleet().getTargetWals().isEmpty()
            ? 0
            : attempts.countStalledAttemptsByTarget().getOrDefault(walEpoch, 0);
    return context.getPartitions().getIncomingIds(walEpoch).size() > ignoredCount;
  }

  void reconcileTakeovers() {
    long nowMs = context.getTimeMs();
    lastPlansByWalEpoch.keySet().removeIf(walEpoch -> context.getFleet().findWal(walEpoch) == null);
    unplacedTimeMsByWalEpoch
        .keySet()
        .removeIf(walEpoch -> context.getPartitions().getOwnedIds(walEpoch).isEmpty());
    pendingMovesBySource.keySet().removeIf(key -> !context.isPending(key));
    restartedWriters.trackTakeovers(context);
    List<Wal> sources = context.getFleet().getWals().stream().filter(this::needsAttempts).toList();
    if (sources.isEmpty()) {
      return;
    }
    List<Wal> targetWals =
        context.getFleet().getWals().stream()
            .filter(wal -> wal.phase() == Wal.Phase.OPEN && detector.isHolderResponsive(wal))
            .filter(wal -> context.getFleet().findSuccessor(wal) == null)
            .toList();
    Load unit = loads.computeUnit(Math.max(1, targetWals.size()));
    List<WalLoad> targets = capacities.createTargets(targetWals);
    long partitionLimit = computeStartupLimit(targetWals, nowMs);
    Map<Long, List<Move>> pendingMovesByTarget = groupPendingMovesByTarget();
    for (WalLoad target : targets) {
      Load load = getExpectedLoad(target.walEpoch);
      target.load = load.divideByUnit(unit);
      target.freeCount = Math.min(target.freeCount, partitionLimit - (long) load.partitions());
      for (Move move : pendingMovesByTarget.getOrDefault(target.walEpoch, List.of())) {
        target.addPartition(loads.getPartitionLoad(move.partitionId()).divideByUnit(unit));
      }
    }
    for (Wal source : sources) {
      List<Move> moves = planMoves(source, targets, unit);
      if (!targets.isEmpty()) {
        recordPlan(source, moves);
      }
      if (!moves.isEmpty()) {
        var key = new SourceKey(source.walEpoch());
        pendingMovesBySource.put(key, moves);
        context.submitCommand(key, new SupervisorCommand.BeginHandoffs(moves));
      }
    }
  }

  private Map<Long, List<Move>> groupPendingMovesByTarget() {
    PartitionTable partitions = context.getPartitions();
    return pendingMovesBySource.values().stream()
        .flatMap(List::stream)
        .filter(move -> partitions.getOwnedIds(move.sourceWalEpoch()).contains(move.partitionId()))
        .filter(move -> partitions.getPartition(move.partitionId()).attempt() == null)
        .collect(Collectors.groupingBy(Move::targetWalEpoch));
  }

  private boolean needsAttempts(Wal wal) {
    return !wal.isWritable()
        && wal.holderBrokerId() != Broker.NO_BROKER
        && attempts.getAttemptCount(wal.walEpoch())
            < Math.min(
                MAX_ATTEMPT_COUNT, context.getPartitions().getOwnedIds(wal.walEpoch()).size())
        && !context.isPending(new SourceKey(wal.walEpoch()))
        && isPlanDue(wal);
  }

  /** A new target ends the backoff. */
  private boolean isPlanDue(Wal wal) {
    Plan plan = lastPlansByWalEpoch.get(wal.walEpoch());
    return plan == null
        || plan.holderEpoch() != wal.holderEpoch()
        || context.getTimeMs() - plan.timeMs() >= plan.intervalMs()
        || plan.maxTargetWalEpoch() < findMaxTargetWalEpoch();
  }

  private void recordPlan(Wal source, List<Move> moves) {
    Plan previous = lastPlansByWalEpoch.get(source.walEpoch());
    int ownedCount = context.getOwnedCount(source);
    TargetFailures failures = attempts.getTakeoverTargetFailures();
    long intervalMs =
        previous != null
                && previous.ownedCount() == ownedCount
                && !moves.isEmpty()
                && moves.stream()
                    .allMatch(move -> failures.hasFailedRecently(move.targetWalEpoch()))
            ? Math.min(MAX_PLAN_INTERVAL_MS, 2 * previous.intervalMs())
            : MIN_PLAN_INTERVAL_MS;
    lastPlansByWalEpoch.put(
        source.walEpoch(),
        new Plan(
            context.getTimeMs(),
            intervalMs,
            source.holderEpoch(),
            ownedCount,
            findMaxTargetWalEpoch()));
  }

  private long findMaxTargetWalEpoch() {
    return context.getFleet().getTargetWals().stream().mapToLong(Wal::walEpoch).max().orElse(0);
  }

  private long computeStartupLimit(List<Wal> targetWals, long nowMs) {
    int targetCount = targetWals.size();
    int brokerCount = context.getFleet().getActiveBrokers().size();
    boolean timedOut =
        unplacedTimeMsByWalEpoch.values().stream()
            .anyMatch(timeMs -> nowMs - timeMs > STARTUP_TIMEOUT_MS);
    return timedOut
            || 2 * targetCount >= brokerCount
            || !restartedWriters.isFleetRestarting(context.getFleet(), targetWals)
        ? Long.MAX_VALUE
        : Math.max(
            MIN_STARTUP_PARTITION_LIMIT,
            2L * context.getPartitions().getPartitionCount() / brokerCount);
  }

  /**
   * A target is used only if all targets of a lower rank are full. The successor of a RETIRED WAL
   * is first, which keeps the load on its broker.
   */
  private int computeRank(Wal source, WalLoad target) {
    Wal wal = requireNonNull(context.getFleet().findWal(target.walEpoch));
    TargetFailures failures = attempts.getTakeoverTargetFailures();
    if (source.phase() == Wal.Phase.RETIRED
        && source.holderBrokerId() == wal.holderBrokerId()
        && context.getFleet().isHolderInPhase(wal, Broker.Phase.ACTIVE)
        && !failures.hasFailedRecently(target.walEpoch)) {
      return -1;
    }
    return (failures.isBackedOff(target.walEpoch) ? 4 : 0)
        + (failures.hasFailedRecently(target.walEpoch)
                || symptoms.findSymptom(wal.holderBrokerId()) != null
            ? 2
            : 0)
        + (context.getFleet().isHolderInPhase(wal, Broker.Phase.ACTIVE) ? 0 : 1);
  }

  private Load getExpectedLoad(long walEpoch) {
    return context.getPartitions().getIncomingIds(walEpoch).stream()
        .map(loads::getPartitionLoad)
        .reduce(loads.getWalLoad(walEpoch), Load::addLoad);
  }

  private List<Move> planMoves(Wal source, List<WalLoad> targets, Load unit) {
    Collection<List<WalLoad>> targetsByRank =
        targets.stream()
            .collect(
                Collectors.groupingBy(
                    target -> computeRank(source, target), TreeMap::new, Collectors.toList()))
            .values();
    long freeCount = targets.stream().mapToLong(target -> Math.max(0, target.freeCount)).sum();
    // One candidate more than fits shows that the WAL has unplaced partitions.
    List<Candidate> candidates =
        listCandidates(source, unit, Math.min(MAX_ATTEMPT_COUNT, freeCount + 1));
    List<Long> internalIds =
        context.getInternalIdsByWalEpoch().getOrDefault(source.walEpoch(), List.of()).stream()
            .filter(this::hasNoAttempt)
            .toList();
    List<Move> moves = new ArrayList<>(internalIds.size() + candidates.size());
    if (!targets.isEmpty() && !internalIds.isEmpty()) {
      var placement = new CoordinatorPlacement(context, homes, targetsByRank.iterator().next());
      for (long partitionId : internalIds) {
        WalLoad target = placement.assignTarget(partitionId);
        target.addPartition(
            loads.getPartitionLoad(partitionId).withPartitions(0).divideByUnit(unit));
        moves.add(new Move(partitionId, source.walEpoch(), target.walEpoch));
      }
    }
    List<Integer> lightIndexes = new ArrayList<>();
    for (Candidate candidate : candidates) {
      for (List<WalLoad> rankTargets : targetsByRank) {
        WalLoad target = chooseTarget(rankTargets, candidate.load(), moves.size());
        if (target != null) {
          target.addPartition(candidate.load());
          if (candidate.load().computeMaxRate() < MAX_LIGHT_RATE) {
            lightIndexes.add(moves.size());
          }
          moves.add(new Move(candidate.partitionId(), source.walEpoch(), target.walEpoch));
          break;
        }
      }
    }
    groupByRange(moves, lightIndexes);
    moves =
        new CoordinatorCapacity(context.getFleet(), context.getPartitions())
            .fitMoves(moves, targets.stream().map(target -> target.walEpoch).toList());
    if (moves.size() < internalIds.size() + candidates.size()) {
      unplacedTimeMsByWalEpoch.putIfAbsent(source.walEpoch(), context.getTimeMs());
    } else {
      unplacedTimeMsByWalEpoch.remove(source.walEpoch());
    }
    return moves;
  }

  /**
   * Exchanges the targets of the moves at {@code indexes}, so that each target gets as many as
   * before, but adjacent ones. A consumer with the range assignor then gains few brokers.
   */
  private void groupByRange(List<Move> moves, List<Integer> indexes) {
    long[] targetWalEpochs =
        indexes.stream().mapToLong(index -> moves.get(index).targetWalEpoch()).sorted().toArray();
    var positions = new double[moves.size()];
    indexes.forEach(
        index -> positions[index] = context.computeRangePosition(moves.get(index).partitionId()));
    indexes.sort(Comparator.comparingDouble(index -> positions[index]));
    for (int rank = 0; rank < targetWalEpochs.length; rank++) {
      Move move = moves.get(indexes.get(rank));
      moves.set(
          indexes.get(rank),
          new Move(move.partitionId(), move.sourceWalEpoch(), targetWalEpochs[rank]));
    }
  }

  /** In a large fleet, successive moves compare successive ranges of {@code targets}. */
  private static @Nullable WalLoad chooseTarget(List<WalLoad> targets, Load load, int moveIndex) {
    int rangeCount = Math.ceilDiv(targets.size(), MAX_COMPARED_TARGET_COUNT);
    int range = moveIndex % rangeCount;
    WalLoad target =
        WalLoad.chooseBestFit(
            targets.subList(
                range * targets.size() / rangeCount, (range + 1) * targets.size() / rangeCount),
            load);
    return target == null && rangeCount > 1 ? WalLoad.chooseBestFit(targets, load) : target;
  }

  private boolean hasNoAttempt(long partitionId) {
    return context.getPartitions().getPartition(partitionId).attempt() == null;
  }

  /** Returns up to {@code maxCount} user partitions without an attempt, heaviest first. */
  private List<Candidate> listCandidates(Wal source, Load unit, long maxCount) {
    return context.getPartitions().getOwnedIds(source.walEpoch()).stream()
        .filter(this::hasNoAttempt)
        .filter(partitionId -> !context.isInternalPartition(partitionId))
        .limit(maxCount)
        .map(
            partitionId ->
                new Candidate(partitionId, loads.getPartitionLoad(partitionId).divideByUnit(unit)))
        .sorted(
            Comparator.comparingDouble(
                candidate -> -candidate.load().computeProduct(candidate.load())))
        .toList();
  }
}
