package io.tidelog.broker.produce;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.partition.WireTopic;
import io.tidelog.log.api.AppendResult.DuplicateEvidence;
import io.tidelog.log.api.AppendResult.Status;
import io.tidelog.log.api.BatchDigests;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One partition of a Produce request and its outcome. Reused with its {@link ProduceOperation}. */
final class ProduceEntry {

  static final long NO_COMMIT = Long.MIN_VALUE;

  WireTopic topic;
  int partitionIndex;
  long partitionId;

  /** The batch's position from the start of the request. */
  int batchPosition;

  int batchSizeBytes;
  int recordCount;

  /** Replaces the batch in the request. */
  @Nullable ByteBuf recompressedBatch;

  /** The charge to the {@link RecompressionBudget}. */
  int recompressionBytes;

  boolean validated;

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

  boolean transactional;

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

  void resetFields(WireTopic topic, int partitionIndex, int batchPosition, int batchSizeBytes) {
    this.topic = topic;
    this.partitionIndex = partitionIndex;
    this.batchPosition = batchPosition;
    this.batchSizeBytes = batchSizeBytes;
    partitionId = topic.getPartitionId(partitionIndex);
    validated = false;
    decided = false;
    producerId = -1;
    leaderEpoch = RetryTracker.NO_LEADER_EPOCH;
    oldest = false;
    status = null;
    duplicateEvidence = DuplicateEvidence.NONE;
    transactional = false;
    verifiedLeaderEpoch = RetryTracker.NO_LEADER_EPOCH;
    error = Errors.NONE;
    rejection = null;
    commitSequence = NO_COMMIT;
    baseOffset = -1;
    logAppendTimeMs = -1;
    logStartOffset = -1;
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
