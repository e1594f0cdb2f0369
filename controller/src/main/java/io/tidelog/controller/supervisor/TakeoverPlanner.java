package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand.Move;
import io.tidelog.metadata.state.FleetTable;
import io.tidelog.metadata.state.PartitionTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Spreads the partitions of RETIRED and REVOKED WALs over all targets at once. They are not
 * writable, so nothing throttles these moves, and the cost depends only on that WAL's partitions.
 * Confined to the supervisor's scheduler.
 */
final class TakeoverPlanner {
  private static final int MAX_ATTEMPT_COUNT = 20_000;

  /** How often a WAL begins attempts while its earlier ones keep being aborted. */
  private static final long RETRY_INTERVAL_MS = 100;

  private record SourceKey(long walEpoch) {}

  private record Candidate(long partitionId, Load load) {}

  private final LeaderContext context;
  private final FailureDetector detector;
  private final LoadTracker loads;
  private final AttemptMonitor attempts;
  private final Map<Long, Long> lastPlanTimeMsByHolderEpoch = new HashMap<>();

  TakeoverPlanner(
      LeaderContext context, FailureDetector detector, LoadTracker loads, AttemptMonitor attempts) {
    this.context = context;
    this.detector = detector;
    this.loads = loads;
    this.attempts = attempts;
  }

  void reconcileTakeovers() {
    long nowMs = context.getTimeMs();
    lastPlanTimeMsByHolderEpoch.values().removeIf(timeMs -> nowMs - timeMs >= RETRY_INTERVAL_MS);
    List<Wal> sources = context.getFleet().getWals().stream().filter(this::needsAttempts).toList();
    List<Wal> targetWals = sources.isEmpty() ? List.of() : chooseTargets();
    if (targetWals.isEmpty()) {
      return;
    }
    Load unit = loads.computeUnit(targetWals.size());
    List<Bin> targets =
        targetWals.stream()
            .map(wal -> new Bin(wal.walEpoch(), getExpectedLoad(wal.walEpoch()).divideByUnit(unit)))
            .toList();
    for (Wal source : sources) {
      lastPlanTimeMsByHolderEpoch.put(source.holderEpoch(), nowMs);
      context.submitCommand(
          new SourceKey(source.walEpoch()),
          new SupervisorCommand.BeginHandoffs(planMoves(source.walEpoch(), targets, unit)));
    }
  }

  private boolean needsAttempts(Wal wal) {
    return !wal.isWritable()
        && wal.holderBrokerId() != Broker.NO_BROKER
        && attempts.getAttemptCount(wal.walEpoch())
            < Math.min(
                MAX_ATTEMPT_COUNT, context.getPartitions().getOwnedIds(wal.walEpoch()).size())
        && !context.isPending(new SourceKey(wal.walEpoch()))
        && !lastPlanTimeMsByHolderEpoch.containsKey(wal.holderEpoch());
  }

  /** Narrows the OPEN WALs of responsive brokers by each preference that leaves a choice. */
  private List<Wal> chooseTargets() {
    FleetTable fleet = context.getFleet();
    List<Wal> targets =
        fleet.getWals().stream()
            .filter(wal -> wal.phase() == Wal.Phase.OPEN && detector.isHolderResponsive(wal))
            .toList();
    List<Predicate<Wal>> preferences =
        List.of(
            wal -> !attempts.isTargetBackedOff(wal.walEpoch()),
            wal -> !attempts.hasTargetFailedRecently(wal.walEpoch()),
            wal -> fleet.isHolderInPhase(wal, Broker.Phase.ACTIVE));
    for (Predicate<Wal> preference : preferences) {
      List<Wal> preferred = targets.stream().filter(preference).toList();
      targets = preferred.isEmpty() ? targets : preferred;
    }
    return targets;
  }

  private Load getExpectedLoad(long walEpoch) {
    return context.getPartitions().getIncomingIds(walEpoch).stream()
        .map(loads::getPartitionLoad)
        .reduce(loads.getWalLoad(walEpoch), Load::addLoad);
  }

  /** Assigns the heaviest partition first, each to its best fit. */
  private List<Move> planMoves(long sourceWalEpoch, List<Bin> targets, Load unit) {
    PartitionTable partitions = context.getPartitions();
    List<Candidate> candidates =
        partitions.getOwnedIds(sourceWalEpoch).stream()
            .filter(partitionId -> partitions.getPartition(partitionId).attempt() == null)
            .limit(MAX_ATTEMPT_COUNT)
            .map(
                partitionId ->
                    new Candidate(
                        partitionId, loads.getPartitionLoad(partitionId).divideByUnit(unit)))
            .sorted(
                Comparator.comparingDouble(
                    candidate -> -candidate.load().computeProduct(candidate.load())))
            .toList();
    List<Move> moves = new ArrayList<>(candidates.size());
    for (Candidate candidate : candidates) {
      Bin target = Bin.chooseBestFit(targets, candidate.load());
      target.load = target.load.addLoad(candidate.load());
      moves.add(new Move(candidate.partitionId(), sourceWalEpoch, target.walEpoch));
    }
    return moves;
  }
}
