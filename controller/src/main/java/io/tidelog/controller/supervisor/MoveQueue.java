package io.tidelog.controller.supervisor;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterSettings;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand.Move;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Begins planned moves in rounds. Each broker sends and receives a bounded number at a time. Manual
 * reassignments go first. Confined to the supervisor's scheduler.
 */
final class MoveQueue {
  /**
   * No source begins a round while this many moves are in progress. A partition is paused until its
   * commit, so further moves should wait here and not in the leader's queue.
   */
  private static final int MAX_FLEET_MOVE_COUNT = 1_024;

  /**
   * A source runs these transfers at once. With many more targets, its pauses would follow each
   * other without a gap, and each pipelined request of a client would wait for another one.
   */
  private static final int MAX_ROUND_TARGET_COUNT = 3;

  /**
   * The moves in progress from one broker, and to one. Their partitions stay paused for as long as
   * the controllers have no leader, because a source cannot withdraw a commit.
   */
  private static final int ROUND_MOVE_COUNT = 32;

  /** A round may move 1/64 of its source's partitions, which bounds the rounds of a drain. */
  private static final int ROUND_SHARE_DIVISOR = 64;

  /**
   * The round to a successor. Its partitions stay writable, so their first batches unpack all their
   * producer tables in one task of the log's thread, which delays every acknowledgement.
   */
  private static final int SUCCESSOR_ROUND_MOVE_COUNT = 8;

  /** The time between the rounds to a successor, in which the paused consumers catch up. */
  private static final long SUCCESSOR_ROUND_GAP_MS = 20;

  private static final int MAX_EXAMINED_TARGET_COUNT = 16;

  private static final long MIN_RETRY_DELAY_MS = 2_000;
  private static final long MAX_RETRY_DELAY_MS = 30_000;

  /**
   * Each attempt pauses its partition and occupies its source, so retries back off exponentially.
   */
  private record Retry(int leaderEpoch, long timeMs, long delayMs) {}

  /** The moves from one WAL. A busy target costs a round one test, however many moves it has. */
  private static final class SourceQueue {
    final SequencedMap<Long, Deque<Move>> movesByTarget = new LinkedHashMap<>();

    /** The time between the end of a round and the next. */
    long gapMs;

    /** Long.MAX_VALUE from the start of a round until its end has been noticed. */
    long nextRoundTimeMs = Long.MIN_VALUE;

    void addMove(Move move) {
      movesByTarget.computeIfAbsent(move.targetWalEpoch(), _ -> new ArrayDeque<>()).add(move);
    }
  }

  private final LeaderContext context;
  private final FailureDetector detector;
  private final DegradationDetector symptoms;
  private final HandoffAttemptMonitor attempts;
  private int movesPerBroker;
  private final Map<Long, SourceQueue> manualMovesBySource = new TreeMap<>();
  private final Map<Long, SourceQueue> plannedMovesBySource = new TreeMap<>();
  private final Map<Long, SourceQueue> successorMovesBySource = new TreeMap<>();
  private final Map<Move, Retry> retriesByManualMove = new HashMap<>();

  MoveQueue(
      LeaderContext context,
      FailureDetector detector,
      DegradationDetector symptoms,
      HandoffAttemptMonitor attempts) {
    this.context = context;
    this.detector = detector;
    this.symptoms = symptoms;
    this.attempts = attempts;
    refreshSettings();
  }

  /** Must be called when the entries have changed. */
  void refreshSettings() {
    movesPerBroker = context.dynamicSettings.getValue(ClusterSettings.MOVES_PER_BROKER);
  }

  /** Returns whether no planned move is queued or in progress. */
  boolean isIdle() {
    return plannedMovesBySource.isEmpty()
        && successorMovesBySource.isEmpty()
        && attempts.isIdle()
        && !context.isPending(this);
  }

  void replacePlannedMoves(List<Move> moves) {
    replaceMoves(plannedMovesBySource, moves);
  }

  /** Returns whether moves to the WAL would be dropped unless their source drains. */
  boolean hasSymptom(Wal target) {
    return symptoms.findSymptom(target.holderBrokerId()) != null;
  }

  /** Returns whether a planned move has yet to begin. */
  boolean hasPlannedMoves() {
    return !plannedMovesBySource.isEmpty();
  }

  /** Queues a move for each partition of a WAL that is being replaced, unless some are queued. */
  void queueSuccessorMoves(long walEpoch, long successorWalEpoch, Comparator<Long> partitionOrder) {
    successorMovesBySource.computeIfAbsent(
        walEpoch,
        _ -> {
          var queue = new SourceQueue();
          queue.gapMs = isGrowing(walEpoch, successorWalEpoch) ? 0 : SUCCESSOR_ROUND_GAP_MS;
          context.getPartitions().getOwnedIds(walEpoch).stream()
              .sorted(partitionOrder)
              .forEachOrdered(
                  partitionId -> queue.addMove(new Move(partitionId, walEpoch, successorWalEpoch)));
          return queue;
        });
  }

  /** Clients may already be waiting for the space of a larger successor. */
  private boolean isGrowing(long walEpoch, long successorWalEpoch) {
    return requireNonNull(context.getFleet().findWal(successorWalEpoch)).capacityBytes()
        > requireNonNull(context.getFleet().findWal(walEpoch)).capacityBytes();
  }

  /** Queues a move for each reassigned partition that is not yet on its broker. */
  void refreshManualMoves() {
    Map<Integer, Long> walEpochsByBrokerId =
        context.getFleet().getTargetWals().stream()
            .collect(Collectors.toMap(Wal::holderBrokerId, Wal::walEpoch));
    List<Move> moves = new ArrayList<>();
    context
        .getPartitions()
        .getPinnedBrokerIds()
        .forEach(
            (partitionId, brokerId) -> {
              Long target = walEpochsByBrokerId.get(brokerId);
              long source = context.getPartitions().getPartition(partitionId).walEpoch();
              if (target != null && target != source) {
                moves.add(new Move(partitionId, source, target));
              }
            });
    retriesByManualMove.keySet().retainAll(new HashSet<>(moves));
    // A new leader epoch shows that the partition has moved since, so this is another reassignment.
    retriesByManualMove
        .entrySet()
        .removeIf(entry -> entry.getValue().leaderEpoch() != getLeaderEpoch(entry.getKey()));
    moves.removeIf(
        move -> {
          Retry retry = retriesByManualMove.get(move);
          return retry != null && context.getTimeMs() < retry.timeMs();
        });
    replaceMoves(manualMovesBySource, moves);
  }

  void dispatchMoves() {
    if ((manualMovesBySource.isEmpty()
            && successorMovesBySource.isEmpty()
            && plannedMovesBySource.isEmpty())
        || context.isPending(this)
        || attempts.hasRecentTakeover()) {
      return;
    }
    var round = new Round();
    round.takeMoves(manualMovesBySource, false);
    round.moves.forEach(this::delayRetry);
    // A planned move empties a predecessor too, and becomes stale if the successor comes first.
    round.takeMoves(plannedMovesBySource, true);
    round.takeMoves(successorMovesBySource, false);
    if (!round.moves.isEmpty()) {
      context.submitCommand(this, new SupervisorCommand.BeginHandoffs(round.moves));
    }
  }

  /** An evacuated broker already fails its clients, and each of its rounds is slow. */
  private int computeMoveLimit(long sourceWalEpoch, boolean planned) {
    Wal source = requireNonNull(context.getFleet().findWal(sourceWalEpoch));
    if (context.getFleet().getHolder(source).isEvacuated()) {
      return movesPerBroker;
    }
    int partitionCount = context.getPartitions().getOwnedIds(sourceWalEpoch).size();
    Wal successor = planned ? null : context.getFleet().findSuccessor(source);
    int minCount =
        successor == null || isGrowing(sourceWalEpoch, successor.walEpoch())
            ? ROUND_MOVE_COUNT
            : SUCCESSOR_ROUND_MOVE_COUNT;
    int moveLimit =
        Math.min(movesPerBroker, Math.max(minCount, partitionCount / ROUND_SHARE_DIVISOR));
    // The rounds to a successor double from one move: a process's first handoffs are its slowest.
    return successor == null
        ? moveLimit
        : Math.clamp(context.getOwnedCount(successor), 1, moveLimit);
  }

  private void delayRetry(Move move) {
    Retry previous = retriesByManualMove.get(move);
    long delayMs =
        previous == null
            ? MIN_RETRY_DELAY_MS
            : Math.min(MAX_RETRY_DELAY_MS, 2 * previous.delayMs());
    retriesByManualMove.put(
        move, new Retry(getLeaderEpoch(move), context.getTimeMs() + delayMs, delayMs));
  }

  private int getLeaderEpoch(Move move) {
    return context.getPartitions().getPartition(move.partitionId()).leaderEpoch();
  }

  private void replaceMoves(Map<Long, SourceQueue> queues, List<Move> moves) {
    queues.clear();
    moves.forEach(
        move ->
            queues.computeIfAbsent(move.sourceWalEpoch(), _ -> new SourceQueue()).addMove(move));
    if (!moves.isEmpty()) {
      context.requestReconciliation();
    }
  }

  /** The moves of one command. */
  private final class Round {
    final List<Move> moves = new ArrayList<>();
    private final int attemptCount = attempts.countPlannedAttempts();
    private final Set<Long> usedSources = new HashSet<>();
    private final Map<Long, Integer> incomingCounts = new HashMap<>();
    private final Map<Long, Integer> stalledCounts = attempts.countStalledAttemptsByTarget();

    void takeMoves(Map<Long, SourceQueue> queues, boolean planned) {
      queues.forEach(
          (source, queue) -> {
            if (!isUsable(source)) {
              queue.movesByTarget.clear();
            } else if (attempts.getAttemptCount(source) == 0
                && hasGapEnded(queue)
                && !attempts.isSourceBackedOff(source)
                && attemptCount + moves.size() < MAX_FLEET_MOVE_COUNT
                && !usedSources.contains(source)) {
              int previousCount = moves.size();
              takeSourceMoves(source, queue, planned);
              if (!planned || moves.size() > previousCount) {
                usedSources.add(source);
              }
              queue.nextRoundTimeMs = queue.gapMs > 0 ? Long.MAX_VALUE : Long.MIN_VALUE;
            }
          });
      queues.values().removeIf(queue -> queue.movesByTarget.isEmpty());
    }

    /** Call it only while the source has no attempt. The first call starts the gap. */
    private boolean hasGapEnded(SourceQueue queue) {
      if (queue.nextRoundTimeMs == Long.MAX_VALUE) {
        queue.nextRoundTimeMs = context.getTimeMs() + queue.gapMs;
        context.scheduleMs(queue.gapMs, context::requestReconciliation);
      }
      return context.getTimeMs() >= queue.nextRoundTimeMs;
    }

    /** Takes moves for the first targets that are not busy, and rotates those to the end. */
    private void takeSourceMoves(long source, SourceQueue queue, boolean planned) {
      int moveLimit = computeMoveLimit(source, planned);
      int maxMoveCount = moves.size() + moveLimit;
      boolean balancing =
          planned
              && !context
                  .getFleet()
                  .isHolderInPhase(
                      requireNonNull(context.getFleet().findWal(source)), Broker.Phase.DRAINING);
      int targetCount = 0;
      for (int count = Math.min(queue.movesByTarget.size(), MAX_EXAMINED_TARGET_COUNT);
          count > 0 && moves.size() < maxMoveCount && targetCount < MAX_ROUND_TARGET_COUNT;
          count--) {
        Map.Entry<Long, Deque<Move>> entry = requireNonNull(queue.movesByTarget.pollFirstEntry());
        long target = entry.getKey();
        if (acceptsMoves(target, planned, balancing)) {
          int takenCount =
              takeTargetMoves(
                  entry.getValue(),
                  Math.min(maxMoveCount - moves.size(), moveLimit - getIncomingCount(target)),
                  balancing);
          incomingCounts.merge(target, takenCount, Integer::sum);
          targetCount += Integer.signum(takenCount);
          if (!entry.getValue().isEmpty()) {
            queue.movesByTarget.putLast(target, entry.getValue());
          }
        }
      }
    }

    /** Drops the stale moves that it meets, and returns how many it has taken. */
    private int takeTargetMoves(Deque<Move> queue, int maxCount, boolean skipsPinned) {
      int takenCount = 0;
      while (takenCount < maxCount && !queue.isEmpty()) {
        Move move = queue.removeFirst();
        Partition partition = context.getPartitions().findPartition(move.partitionId());
        if (partition != null
            && partition.walEpoch() == move.sourceWalEpoch()
            && !(skipsPinned
                && context.getPartitions().getPinnedBrokerIds().containsKey(move.partitionId()))) {
          moves.add(move);
          takenCount++;
        }
      }
      return takenCount;
    }

    /** A target that is backed off counts as fully occupied. */
    private int getIncomingCount(long target) {
      return incomingCounts.computeIfAbsent(
          target,
          _ ->
              attempts.isTargetBackedOff(target)
                  ? movesPerBroker
                  : context.getPartitions().getIncomingIds(target).size()
                      - stalledCounts.getOrDefault(target, 0));
    }

    private boolean acceptsMoves(long walEpoch, boolean planned, boolean avoidsSymptoms) {
      Wal target = context.getFleet().findWal(walEpoch);
      return target != null
          && isUsable(walEpoch)
          && context.getFleet().findSuccessor(target) == null
          && context.getFleet().isHolderInPhase(target, Broker.Phase.ACTIVE)
          && !(planned
              && attempts.isTargetBackedOff(walEpoch)
              && attempts.hasTargetFailedRepeatedly(walEpoch))
          && !(avoidsSymptoms && hasSymptom(target));
    }

    private boolean isUsable(long walEpoch) {
      Wal wal = context.getFleet().findWal(walEpoch);
      return wal != null && wal.phase() == Wal.Phase.OPEN && detector.isHolderResponsive(wal);
    }
  }
}
