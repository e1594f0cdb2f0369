package io.tidelog.broker.produce;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.partition.PartitionDirectory;
import io.tidelog.broker.partition.ServedPartition;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.LeaderPartition;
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
  private final ClientState client;
  private final RefusalHistory refusals;
  private final AppendResult result = new AppendResult();
  private long remainingPauseNs;

  @SuppressWarnings("UnusedVariable") // See LeaderPartition.prefetchState.
  private long prefetchResult;

  BatchAppender(PartitionDirectory directory, ClientState client, RefusalHistory refusals) {
    this.client = client;
    this.directory = directory;
    this.refusals = refusals;
  }

  long getRemainingPauseNs() {
    return remainingPauseNs;
  }

  void prefetchPartitions(ProduceRequest request) {
    for (int index = 0; index < request.entryCount; index++) {
      ProduceEntry entry = request.entries[index];
      ServedPartition partition = directory.findPartition(entry.partitionId);
      prefetchResult +=
          partition == null ? 0 : partition.getLeader().prefetchState(entry.producerId);
    }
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
    Errors earlierError = refusals.findEarlierError(entry);
    // The log may accept any sequence from a producer that it does not know.
    if (earlierError != Errors.NONE
        && leader.getProducerEpoch(entry.producerId) != entry.producerEpoch) {
      return refuseEntry(entry, earlierError);
    }
    if (RecordBatches.isTransactional(buffer, batchIndex) && !isVerified(entry, partition)) {
      entry.verifiedPartition = partition;
      entry.verifiedCoordinatorEpoch = leader.getCoordinatorEpoch(entry.producerId);
      return Outcome.UNVERIFIED;
    }
    leader.appendBatch(buffer, batchIndex, sizeBytes, result);
    switch (result.getStatus()) {
      case WAL_FULL -> {
        return Outcome.WAL_FULL;
      }
      case APPENDED -> {
        partition.recordAppend(sizeBytes);
        acceptEntry(entry);
      }
      case DUPLICATE -> acceptEntry(entry);
      case OLD_DUPLICATE -> entry.setError(Errors.DUPLICATE_SEQUENCE_NUMBER);
      case OUT_OF_ORDER_SEQUENCE -> {
        if (earlierError != Errors.NONE) {
          return refuseEntry(entry, earlierError);
        }
        // After a leader change librdkafka can send a batch ahead of one that it is retrying, and
        // before version 2.3 a sequence error is then fatal. It can do so repeatedly, and closes a
        // real gap by a new epoch without being told. Other clients get the error for a repetition.
        if (leader.getLeaderEpoch() > 0
            && (client.isLibrdkafkaClient() || !refusals.hasRefusal(entry))) {
          return refuseEntry(entry, Errors.NOT_ENOUGH_REPLICAS);
        }
        entry.setError(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
      }
      case INVALID_PRODUCER_EPOCH -> entry.setError(Errors.INVALID_PRODUCER_EPOCH);
      case COORDINATOR_FENCED -> entry.setError(Errors.TRANSACTION_COORDINATOR_FENCED);
      case INVALID_TRANSACTION_STATE -> entry.setError(Errors.INVALID_TXN_STATE);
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

  private void acceptEntry(ProduceEntry entry) {
    entry.decided = true;
    entry.baseOffset = result.getBaseOffset();
    refusals.removeRefusal(entry);
  }

  private Outcome refuseEntry(ProduceEntry entry, Errors error) {
    refusals.refuseEntry(entry, error);
    return Outcome.DECIDED;
  }
}
