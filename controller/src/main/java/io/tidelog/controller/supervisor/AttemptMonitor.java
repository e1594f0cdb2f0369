package io.tidelog.controller.supervisor;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.Attempt;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.BrokerCommand.Handoff;
import io.tidelog.metadata.protocol.SupervisorCommand.Move;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the attempts in progress, aborts those that are stuck, and remembers recent failures.
 * Confined to the supervisor's scheduler.
 */
final class AttemptMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(AttemptMonitor.class);

  /** How long a batch may go without a commit. A live source abandons an attempt sooner. */
  private static final long TIMEOUT_MS = 4_000;

  /** How long after an abort its target is avoided. */
  private static final long TARGET_BACKOFF_MS = 2_000;

  /**
   * How long takeovers and drains avoid that target, unless it accepts another handoff. One attempt
   * takes 3 s.
   */
  private static final long FAILURE_EXPIRY_MS = 30_000;

  /** How long a takeover's attempts keep planned moves from competing for their targets. */
  private static final long TAKEOVER_PRIORITY_MS = 3_000;

  /** How long after an abort its source begins no planned move, so that pauses do not add up. */
  private static final long SOURCE_BACKOFF_MS = 1_000;

  private record AbortKey(long sourceWalEpoch) {}

  private record PendingAttempt(long partitionId, Attempt attempt) {}

  /** The attempts from one WAL, until it has none. */
  private static final class Batch {
    final List<PendingAttempt> attempts = new ArrayList<>();
    long holderEpoch;
    long startTimeMs;
    long progressTimeMs;
    int committedCount;
  }

  private final LeaderContext context;
  private final EventLog events;
  private final Map<Long, Batch> batchesBySourceWalEpoch = new TreeMap<>();
  private final Map<Long, Long> failureExpiryMsByWalEpoch = new HashMap<>();
  private final Set<Long> repeatedlyFailedWalEpochs = new HashSet<>();
  private final Map<Long, Long> backoffEndMsByTarget = new HashMap<>();
  private final Map<Long, Long> backoffEndMsBySource = new HashMap<>();

  AttemptMonitor(LeaderContext context, EventLog events) {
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

  /**
   * Returns whether a plan would see settled loads. Ignores reassignments and WALs that are not
   * recovered yet, since either may never complete.
   */
  boolean isIdle() {
    Set<Long> pinnedIds = context.getPartitions().getPinnedBrokerIds().keySet();
    return batchesBySourceWalEpoch.entrySet().stream()
        .allMatch(
            entry -> {
              Wal source = context.getFleet().findWal(entry.getKey());
              return source == null
                  || source.awaitsRecovery()
                  || entry.getValue().attempts.stream()
                      .allMatch(pending -> pinnedIds.contains(pending.partitionId()));
            });
  }

  boolean hasTargetFailedRepeatedly(long walEpoch) {
    return repeatedlyFailedWalEpochs.contains(walEpoch);
  }

  boolean isTargetBackedOff(long walEpoch) {
    return backoffEndMsByTarget.containsKey(walEpoch);
  }

  boolean hasTargetFailedRecently(long walEpoch) {
    return failureExpiryMsByWalEpoch.containsKey(walEpoch);
  }

  /** Returns whether the partitions of a WAL without a writer have just begun to move. */
  boolean hasRecentTakeover() {
    return batchesBySourceWalEpoch.entrySet().stream()
        .anyMatch(
            entry -> {
              Wal source = context.getFleet().findWal(entry.getKey());
              return source != null
                  && !source.isWritable()
                  && context.getTimeMs() - entry.getValue().startTimeMs < TAKEOVER_PRIORITY_MS;
            });
  }

  boolean isSourceBackedOff(long walEpoch) {
    return backoffEndMsBySource.containsKey(walEpoch);
  }

  void reconcileAttempts() {
    long nowMs = context.getTimeMs();
    backoffEndMsByTarget.values().removeIf(endMs -> endMs <= nowMs);
    failureExpiryMsByWalEpoch.values().removeIf(endMs -> endMs <= nowMs);
    repeatedlyFailedWalEpochs.retainAll(failureExpiryMsByWalEpoch.keySet());
    backoffEndMsBySource.values().removeIf(endMs -> endMs <= nowMs);
    batchesBySourceWalEpoch.forEach((walEpoch, batch) -> reconcileBatch(walEpoch, batch, nowMs));
    batchesBySourceWalEpoch.values().removeIf(batch -> batch.attempts.isEmpty());
  }

  private void trackAttempt(long partitionId) {
    Partition partition = context.getPartitions().findPartition(partitionId);
    if (partition != null && partition.attempt() != null) {
      Batch batch = batchesBySourceWalEpoch.computeIfAbsent(partition.walEpoch(), _ -> new Batch());
      if (batch.attempts.isEmpty()) {
        batch.startTimeMs = context.getTimeMs();
        batch.progressTimeMs = batch.startTimeMs;
      }
      batch.holderEpoch =
          requireNonNull(context.getFleet().findWal(partition.walEpoch())).holderEpoch();
      batch.attempts.add(new PendingAttempt(partitionId, partition.attempt()));
    }
  }

  private void reconcileBatch(long sourceWalEpoch, Batch batch, long nowMs) {
    Wal source = context.getFleet().findWal(sourceWalEpoch);
    boolean holderChanged = source == null || source.holderEpoch() != batch.holderEpoch;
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
        failureExpiryMsByWalEpoch.remove(pending.attempt().targetWalEpoch());
        batch.progressTimeMs = nowMs;
        context.metrics.committedHandoffs.inc();
      } else {
        abortedCount++;
        if (!holderChanged) {
          recordTargetFailure(pending.attempt().targetWalEpoch(), nowMs);
        }
      }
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
      batch.progressTimeMs = nowMs; // RecoveryManager has the timeout for a recovery.
    } else if (nowMs - batch.progressTimeMs > TIMEOUT_MS) {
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

  /** The aborts within one backoff count as one failure. */
  private void recordTargetFailure(long walEpoch, long nowMs) {
    if (hasTargetFailedRecently(walEpoch) && !isTargetBackedOff(walEpoch)) {
      repeatedlyFailedWalEpochs.add(walEpoch);
    }
    backoffEndMsByTarget.put(walEpoch, nowMs + TARGET_BACKOFF_MS);
    failureExpiryMsByWalEpoch.put(walEpoch, nowMs + FAILURE_EXPIRY_MS);
  }

  /** Gives the source half a batch's duration to answer the requests that have been waiting. */
  private void delayNextBatch(long sourceWalEpoch, Batch batch, long nowMs) {
    long delayMs = Math.min(SOURCE_BACKOFF_MS, (nowMs - batch.startTimeMs) / 2);
    backoffEndMsBySource.merge(sourceWalEpoch, nowMs + delayMs, Math::max);
    context.scheduleMs(delayMs, context::requestReconciliation);
  }
}
