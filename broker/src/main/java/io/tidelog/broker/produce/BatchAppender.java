package io.tidelog.broker.produce;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.partition.PartitionDirectory;
import io.tidelog.broker.partition.ServedPartition;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.log.state.RetryTracker;
import org.apache.kafka.common.protocol.Errors;

/**
 * Appends the validated batches of one connection. Runs on its event loop, under the log's lock.
 */
final class BatchAppender {
  /** The result of {@link #appendEntry}. */
  enum Outcome {
    DECIDED,
    /** Its partition is paused, at most for another {@link #getRemainingPauseNs}. */
    PAUSED,
    WAL_FULL,
    /** The transaction coordinator must be asked first. */
    UNVERIFIED
  }

  private final PartitionDirectory directory;
  private final RetryTracker retries = new RetryTracker();
  private final AppendResult result = new AppendResult();
  private long remainingPauseNs;

  @SuppressWarnings("UnusedVariable") // See LeaderPartition.prefetchState.
  private long prefetchResult;

  BatchAppender(PartitionDirectory directory) {
    this.directory = directory;
  }

  long getRemainingPauseNs() {
    return remainingPauseNs;
  }

  /** Records the arrival of a validated request's batches, and prefetches their state. */
  void recordAttempts(ProduceRequest request) {
    for (int index = 0; index < request.entryCount; index++) {
      ProduceEntry entry = request.entries[index];
      ServedPartition partition = directory.findPartition(entry.partitionId);
      if (partition != null) {
        prefetchResult += partition.getLeader().prefetchState(entry.producerId);
        entry.leaderEpoch = partition.getLeader().getLeaderEpoch();
      }
      entry.oldest =
          retries.recordAttempt(
              entry.partitionId,
              entry.leaderEpoch,
              entry.producerId,
              entry.producerEpoch,
              entry.baseSequence);
    }
  }

  /** Sets the error that the client receives. Call it in the order of the responses. */
  void recordOutcome(ProduceEntry entry) {
    entry.error =
        retries.recordOutcome(
            entry.partitionId,
            entry.leaderEpoch,
            entry.producerId,
            entry.producerEpoch,
            entry.baseSequence,
            entry.oldest,
            entry.error);
  }

  Outcome appendEntry(ProduceEntry entry, ByteBuf buffer, int batchIndex, int sizeBytes) {
    ServedPartition partition = directory.findPartition(entry.partitionId);
    if (partition == null) {
      return refuseEntry(entry, Errors.NOT_LEADER_OR_FOLLOWER);
    }
    LeaderPartition leader = partition.getLeader();
    if (leader.getStatus() != LeaderPartition.Status.ACTIVE) {
      remainingPauseNs = directory.getRemainingPauseNs(partition);
      return remainingPauseNs > 0
          ? Outcome.PAUSED
          : refuseEntry(entry, Errors.NOT_LEADER_OR_FOLLOWER);
    }
    entry.oldest &= entry.leaderEpoch == leader.getLeaderEpoch();
    entry.leaderEpoch = leader.getLeaderEpoch();
    if (RecordBatches.isTransactional(buffer, batchIndex) && !isVerified(entry, partition)) {
      entry.verifiedPartition = partition;
      entry.verifiedCoordinatorEpoch = leader.getCoordinatorEpoch(entry.producerId);
      return Outcome.UNVERIFIED;
    }
    leader.appendBatch(buffer, batchIndex, sizeBytes, entry.oldest, result);
    if (result.getStatus() == AppendResult.Status.WAL_FULL) {
      return Outcome.WAL_FULL;
    }
    if (result.getStatus() == AppendResult.Status.APPENDED) {
      partition.recordAppend(sizeBytes);
    }
    if (result.getStatus().getError() == Errors.NONE) {
      entry.decided = true;
      entry.baseOffset = result.getBaseOffset();
      if (entry.logAppendTimeMs >= 0) {
        entry.logAppendTimeMs = RecordBatches.getMaxTimestamp(buffer, batchIndex);
      }
    } else {
      entry.setError(result.getStatus().getError());
    }
    entry.ticket = result.getTicket();
    entry.logStartOffset = leader.getLogStartOffset();
    return Outcome.DECIDED;
  }

  /**
   * A verification is invalid once a marker has ended the transaction, or the partition has moved.
   */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isVerified(ProduceEntry entry, ServedPartition partition) {
    LeaderPartition leader = partition.getLeader();
    return leader.hasOpenTransaction(entry.producerId, entry.producerEpoch)
        || (entry.verifiedPartition == partition
            && entry.verifiedCoordinatorEpoch == leader.getCoordinatorEpoch(entry.producerId));
  }

  private static Outcome refuseEntry(ProduceEntry entry, Errors error) {
    entry.setError(error);
    return Outcome.DECIDED;
  }
}
