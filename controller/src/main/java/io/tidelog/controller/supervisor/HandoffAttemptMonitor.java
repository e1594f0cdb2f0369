package io.tidelog.controller.supervisor;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.Attempt;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.BrokerCommand.Handoff;
import io.tidelog.metadata.protocol.SupervisorCommand.Move;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the attempts in progress, aborts those that are stuck, and remembers recent failures.
 * Confined to the supervisor's scheduler.
 */
final class HandoffAttemptMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(HandoffAttemptMonitor.class);

  /** How long a batch may go without a commit. A live source abandons an attempt sooner. */
  private static final long TIMEOUT_MS = 4_000;

  private static final long MAX_TAKEOVER_TIMEOUT_MS = 32_000;

  /** How long after its first attempt, or its last commit, a takeover may delay planned moves. */
  private static final long TAKEOVER_PRIORITY_MS = 3_000;

  /** How long after an abort its source begins no planned move, so that pauses do not add up. */
  private static final long SOURCE_BACKOFF_MS = 1_000;

  /**
   * After a takeover's last commit, its clients send their backlog before other partitions pause.
   */
  private static final long CATCH_UP_MS = 750;

  private record AbortKey(long sourceWalEpoch) {}

  private record PendingAttempt(long partitionId, Attempt attempt) {}

  /** The attempts from one WAL, until it has none. */
  private static final class Batch {
    final List<PendingAttempt> attempts = new ArrayList<>();
    final ProgressTimer timer;
    long holderEpoch;
    long startTimeMs;
    int committedCount;

    Batch(ProgressTimer timer) {
      this.timer = timer;
    }
  }

  /** All attempts from one WAL that is not writable. It outlives their batches and recoverers. */
  private static final class Takeover {
    final long startTimeMs;
    long progressTimeMs;

    /** Whether an attempt has been aborted since the last commit. */
    boolean failing;

    /** The time from the last commit to the last abort after it, or 0. */
    long stalledMs;

    Takeover(long startTimeMs) {
      this.startTimeMs = startTimeMs;
      progressTimeMs = startTimeMs;
    }
  }

  private final LeaderContext context;
  private final EventLog events;
  private final ProgressTimer.Clock clock;
  private final Predicate<Wal> isImpaired;
  private final Map<Long, Batch> batchesBySourceWalEpoch = new TreeMap<>();
  private final Map<Long, Takeover> takeoversByWalEpoch = new HashMap<>();
  private final TargetFailures takeoverTargetFailures = new TargetFailures();

  /** Omits the repeated aborts of a takeover, whose cause may be the source. */
  private final TargetFailures moveTargetFailures = new TargetFailures();

  /** The aborts from each slow WAL, which count against their targets only for that source. */
  private final Map<Long, TargetFailures> failuresBySlowSource = new HashMap<>();

  private final Map<Long, Long> backoffEndMsBySource = new HashMap<>();

  HandoffAttemptMonitor(
      LeaderContext context,
      EventLog events,
      ProgressTimer.Clock clock,
      Predicate<Wal> isImpaired) {
    this.isImpaired = isImpaired;
    this.clock = clock;
    this.context = context;
    this.events = events;
  }

  /** Adopts the attempts that an earlier leader began. */
  void trackExistingAttempts() {
    context
        .getFleet()
        .getWals()
        .forEach(
            wal ->
                context.getPartitions().getIncomingIds(wal.walEpoch()).forEach(this::trackAttempt));
  }

  void trackMoves(List<Move> moves) {
    moves.forEach(move -> trackAttempt(move.partitionId()));
  }

  /** Adopts the attempts that a topic's restoration began. */
  void trackTopic(Topic topic) {
    Set<Long> trackedIds =
        batchesBySourceWalEpoch.values().stream()
            .flatMap(batch -> batch.attempts.stream())
            .map(PendingAttempt::partitionId)
            .collect(Collectors.toSet());
    IntStream.range(0, topic.partitionCount())
        .mapToLong(index -> PartitionIds.of(topic.topicNumber(), index))
        .filter(partitionId -> !trackedIds.contains(partitionId))
        .forEach(this::trackAttempt);
  }

  int getAttemptCount(long sourceWalEpoch) {
    Batch batch = batchesBySourceWalEpoch.get(sourceWalEpoch);
    return batch == null ? 0 : batch.attempts.size();
  }

  /** Returns the attempts in progress whose source is writable. */
  int countPlannedAttempts() {
    return context.getFleet().getWals().stream()
        .filter(Wal::isWritable)
        .mapToInt(wal -> getAttemptCount(wal.walEpoch()))
        .sum();
  }

  /** Returns the number of attempts that stalled takeovers have with each target walEpoch. */
  Map<Long, Integer> countStalledAttemptsByTarget() {
    Map<Long, Integer> counts = new HashMap<>();
    batchesBySourceWalEpoch.forEach(
        (walEpoch, batch) -> {
          if (isTakeoverStalled(walEpoch)) {
            batch.attempts.forEach(
                pending -> counts.merge(pending.attempt().targetWalEpoch(), 1, Integer::sum));
          }
        });
    return counts;
  }

  private boolean isTakeoverStalled(long walEpoch) {
    Takeover takeover = takeoversByWalEpoch.get(walEpoch);
    return takeover != null
        && context.getTimeMs() - takeover.progressTimeMs >= TAKEOVER_PRIORITY_MS;
  }

  /**
   * Returns whether a plan would see settled loads. Ignores reassignments, stalled takeovers and
   * WALs that are not recovered yet, since they may never complete.
   */
  boolean isIdle() {
    Set<Long> pinnedIds = context.getPartitions().getPinnedBrokerIds().keySet();
    return batchesBySourceWalEpoch.entrySet().stream()
        .allMatch(
            entry -> {
              Wal source = context.getFleet().findWal(entry.getKey());
              return source == null
                  || source.awaitsRecovery()
                  || isTakeoverStalled(entry.getKey())
                  || entry.getValue().attempts.stream()
                      .allMatch(pending -> pinnedIds.contains(pending.partitionId()));
            });
  }

  TargetFailures getTakeoverTargetFailures() {
    return takeoverTargetFailures;
  }

  boolean hasTargetFailedRepeatedly(long walEpoch) {
    return moveTargetFailures.hasFailedRepeatedly(walEpoch);
  }

  boolean isTargetBackedOff(long walEpoch) {
    return moveTargetFailures.isBackedOff(walEpoch);
  }

  boolean hasTargetFailedRecently(long walEpoch) {
    return moveTargetFailures.hasFailedRecently(walEpoch);
  }

  /** Returns the targets to which a move from this WAL has recently failed while it was slow. */
  Set<Long> getFailedTargets(long sourceWalEpoch) {
    TargetFailures failures = failuresBySlowSource.get(sourceWalEpoch);
    return failures == null ? Set.of() : failures.getFailedWalEpochs();
  }

  /** Returns whether the partitions of a WAL without a writer have just begun to move, or moved. */
  boolean hasRecentTakeover() {
    long nowMs = context.getTimeMs();
    return takeoversByWalEpoch.entrySet().stream()
        .anyMatch(
            entry ->
                (getAttemptCount(entry.getKey()) > 0
                        || nowMs - entry.getValue().progressTimeMs < CATCH_UP_MS)
                    && nowMs - entry.getValue().startTimeMs < TAKEOVER_PRIORITY_MS);
  }

  boolean isSourceBackedOff(long walEpoch) {
    return backoffEndMsBySource.containsKey(walEpoch);
  }

  void reconcileAttempts() {
    long nowMs = context.getTimeMs();
    takeoverTargetFailures.removeExpiredFailures(nowMs);
    moveTargetFailures.removeExpiredFailures(nowMs);
    failuresBySlowSource.values().forEach(failures -> failures.removeExpiredFailures(nowMs));
    failuresBySlowSource
        .keySet()
        .removeIf(walEpoch -> context.getFleet().findWal(walEpoch) == null);
    takeoversByWalEpoch.keySet().removeIf(walEpoch -> context.getFleet().findWal(walEpoch) == null);
    backoffEndMsBySource.values().removeIf(endMs -> endMs <= nowMs);
    batchesBySourceWalEpoch.forEach((walEpoch, batch) -> reconcileBatch(walEpoch, batch, nowMs));
    batchesBySourceWalEpoch.values().removeIf(batch -> batch.attempts.isEmpty());
  }

  private void trackAttempt(long partitionId) {
    Partition partition = context.getPartitions().findPartition(partitionId);
    if (partition != null && partition.attempt() != null) {
      Batch batch =
          batchesBySourceWalEpoch.computeIfAbsent(
              partition.walEpoch(), _ -> new Batch(new ProgressTimer(clock)));
      if (batch.attempts.isEmpty()) {
        batch.startTimeMs = context.getTimeMs();
        batch.timer.restartTimer();
      }
      Wal source = requireNonNull(context.getFleet().findWal(partition.walEpoch()));
      if (!source.isWritable()) {
        takeoversByWalEpoch.computeIfAbsent(
            source.walEpoch(), _ -> new Takeover(context.getTimeMs()));
      }
      batch.holderEpoch = source.holderEpoch();
      batch.attempts.add(new PendingAttempt(partitionId, partition.attempt()));
    }
  }

  private void reconcileBatch(long sourceWalEpoch, Batch batch, long nowMs) {
    Wal source = context.getFleet().findWal(sourceWalEpoch);
    boolean holderChanged = source == null || source.holderEpoch() != batch.holderEpoch;
    Takeover takeover = takeoversByWalEpoch.get(sourceWalEpoch);
    int previousCommittedCount = batch.committedCount;
    int abortedCount = 0;
    List<PendingAttempt> remaining = new ArrayList<>();
    for (PendingAttempt pending : batch.attempts) {
      Partition partition = context.getPartitions().findPartition(pending.partitionId());
      if (partition == null) {
        continue;
      }
      if (pending.attempt().equals(partition.attempt())) {
        remaining.add(pending);
      } else if (partition.leaderEpoch() >= pending.attempt().leaderEpoch()) {
        batch.committedCount++;
        takeoverTargetFailures.recordSuccess(pending.attempt().targetWalEpoch());
        moveTargetFailures.recordSuccess(pending.attempt().targetWalEpoch());
        context.metrics.committedHandoffs.inc();
      } else {
        abortedCount++;
        if (!holderChanged && isSuspectedCause(requireNonNull(source), pending.attempt())) {
          failuresBySlowSource
              .computeIfAbsent(sourceWalEpoch, _ -> new TargetFailures())
              .recordFailure(pending.attempt().targetWalEpoch(), nowMs);
        } else if (!holderChanged) {
          takeoverTargetFailures.recordFailure(pending.attempt().targetWalEpoch(), nowMs);
          if (takeover == null || !takeover.failing) {
            moveTargetFailures.recordFailure(pending.attempt().targetWalEpoch(), nowMs);
          }
        }
      }
    }
    if (batch.committedCount > previousCommittedCount) {
      batch.timer.restartTimer();
    }
    if (takeover != null && batch.committedCount > previousCommittedCount) {
      takeover.progressTimeMs = nowMs;
      takeover.failing = false;
      takeover.stalledMs = 0;
    } else if (takeover != null && abortedCount > 0) {
      takeover.failing = true;
      takeover.stalledMs = nowMs - takeover.progressTimeMs;
    }
    batch.attempts.clear();
    batch.attempts.addAll(remaining);
    if (abortedCount > 0) {
      LOG.info("Aborted attemptCount={} from walEpoch={}", abortedCount, sourceWalEpoch);
      context.metrics.abortedHandoffs.inc(abortedCount);
      backoffEndMsBySource.put(sourceWalEpoch, nowMs + SOURCE_BACKOFF_MS);
    }
    if (source == null) {
      return;
    }
    if (remaining.isEmpty()) {
      if (source.isWritable() && batch.committedCount > 0) {
        events.recordEvent(
            ClusterStatus.EventType.MOVE,
            batch.startTimeMs,
            source.holderBrokerId(),
            batch.committedCount);
        delayNextBatch(sourceWalEpoch, batch, nowMs);
      }
    } else if (source.awaitsRecovery()) {
      batch.timer.restartTimer(); // RecoveryManager has the timeout for a recovery.
    } else if (batch.timer.measureElapsedMs(source.holderBrokerId()) > computeTimeoutMs(takeover)) {
      context.submitCommand(
          new AbortKey(sourceWalEpoch),
          new BrokerCommand.AbortHandoffs(
              remaining.stream()
                  .map(
                      pending ->
                          new Handoff(pending.partitionId(), pending.attempt().leaderEpoch(), 0))
                  .toList()));
    }
  }

  /** Returns whether the writer of {@code source} is slow, and the attempt's target is not. */
  private boolean isSuspectedCause(Wal source, Attempt attempt) {
    Wal target = context.getFleet().findWal(attempt.targetWalEpoch());
    return source.isWritable()
        && target != null
        && isImpaired.test(source)
        && !isImpaired.test(target);
  }

  /**
   * A takeover's timeout grows with the time since its last commit, as that of the source's
   * transfers does. Transfers that are merely slow therefore complete.
   */
  private static long computeTimeoutMs(@Nullable Takeover takeover) {
    return takeover == null
        ? TIMEOUT_MS
        : Math.min(TIMEOUT_MS + takeover.stalledMs, MAX_TAKEOVER_TIMEOUT_MS);
  }

  /** Gives the source half a batch's duration to answer the requests that have been waiting. */
  private void delayNextBatch(long sourceWalEpoch, Batch batch, long nowMs) {
    long delayMs = Math.min(SOURCE_BACKOFF_MS, (nowMs - batch.startTimeMs) / 2);
    backoffEndMsBySource.merge(sourceWalEpoch, nowMs + delayMs, Math::max);
    context.scheduleMs(delayMs, context::requestReconciliation);
  }
}
