package io.tidelog.broker.produce;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.partition.WireTopic;
import io.tidelog.log.api.AppendCommands;
import io.tidelog.log.api.AppendResult.DuplicateEvidence;
import io.tidelog.log.api.AppendResult.Status;
import io.tidelog.log.api.BatchDigests;
import io.tidelog.metadata.model.PartitionIds;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** An irregular batch of a {@link ProduceRequest} and its outcome. Reused with the request. */
final class ProduceEntry {

  static final long NO_COMMIT = Long.MIN_VALUE;

  WireTopic topic;
  int partitionIndex;
  long partitionId;

  /** Replaces the batch in the request. */
  @Nullable ByteBuf recompressedBatch;

  /** The charge to the {@link RecompressionBudget}. */
  int recompressionBytes;

  /** Whether the batch has been appended or refused. */
  boolean decided;

  long producerId;
  short producerEpoch;
  int baseSequence;
  int leaderEpoch;

  /** Whether the partition has had no other leader, for OUT_OF_ORDER_SEQUENCE. */
  boolean atFirstLeader;

  /** The result of {@link RetryTracker#recordAttempt}. */
  boolean oldest;

  /** {@code AppendResult.isResumed}, if the batch has no error. */
  boolean resumed;

  /** The outcome in the log, or null if {@link #error} is the response. */
  @Nullable Status status;

  DuplicateEvidence duplicateEvidence = DuplicateEvidence.NONE;

  /** See {@link BatchDigests}. */
  long digest;

  /** See {@link WireTopic#getMinContinuousProducerId}. */
  long minContinuousProducerId;

  boolean transactional;

  /** Whether a home has sent the batch. Is set before the response is chosen. */
  boolean forwarded;

  /** The leader epoch for which the transaction is being verified or has been. */
  int verifiedLeaderEpoch;

  /** The producer's coordinator epoch before the verification. Every marker changes it. */
  int verifiedCoordinatorEpoch;

  Errors error = Errors.NONE;
  @Nullable BatchRejectedException rejection;
  long commitSequence;
  long baseOffset;
  long logAppendTimeMs;

  long logStartOffset;

  ProduceEntry(WireTopic topic) {
    this.topic = topic;
  }

  /** Takes over a command that is pending or appended. */
  void loadCommand(WireTopic topic, AppendCommands commands, int index) {
    this.topic = topic;
    partitionId = commands.getPartitionId(index);
    partitionIndex = PartitionIds.getPartitionIndex(partitionId);
    producerId = commands.getProducerId(index);
    producerEpoch = commands.getProducerEpoch(index);
    baseSequence = commands.getBaseSequence(index);
    decided = commands.isAppended(index);
    status = decided ? Status.APPENDED : null;
    commitSequence = decided ? commands.getCommitSequence(index) : NO_COMMIT;
    baseOffset = decided ? commands.getBaseOffset(index) : -1;
    logStartOffset = decided ? commands.getLogStartOffset(index) : -1;
    digest = BatchDigests.NONE;
    minContinuousProducerId = topic.getMinContinuousProducerId();
    resumed = false;
    leaderEpoch = RetryTracker.NO_LEADER_EPOCH;
    oldest = false;
    duplicateEvidence = DuplicateEvidence.NONE;
    transactional = false;
    verifiedLeaderEpoch = RetryTracker.NO_LEADER_EPOCH;
    error = Errors.NONE;
    rejection = null;
    logAppendTimeMs = -1;
  }

  void setError(Errors error) {
    this.error = error;
    // A reused sequence takes precedence over a later retriable error.
    status = status == Status.REUSED_SEQUENCE ? status : null;
    decided = true;
    duplicateEvidence = DuplicateEvidence.NONE;
    baseOffset = -1;
    logAppendTimeMs = -1;
  }

  void rejectBatch(BatchRejectedException rejection) {
    this.rejection = rejection;
    setError(rejection.getError());
  }
}
