package io.tidelog.broker.produce;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.partition.WireTopic;
import io.tidelog.log.api.AppendResult.DuplicateEvidence;
import io.tidelog.log.state.RetryTracker;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One partition of a Produce request and its outcome. Reused with its {@link ProduceOperation}. */
final class ProduceEntry {
  /** The result of comparing {@link #duplicateBatch} with the stored batch. */
  enum ContentComparison {
    /** None is needed, or the stored records are deleted or compacted. */
    NONE,
    /** In a resolved request, the read has failed or timed out. */
    PENDING,
    EQUAL,
    DIFFERENT
  }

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

  /** The result of {@link RetryTracker#recordAttempt}. */
  boolean oldest;

  /** {@code AppendResult.isResumed}, if the batch has no error. */
  boolean resumed;

  /** Whether the status was REUSED_SEQUENCE, which takes precedence over a later error. */
  boolean reusedSequence;

  DuplicateEvidence duplicateEvidence = DuplicateEvidence.NONE;

  long baseTimestamp;

  /** See {@link BatchValidator#getRecordsChecksum}. */
  int recordsChecksum;

  /** Whether {@link AppendTimeLookups} has yet to compare the batch with the stored one. */
  boolean needsRecordComparison;

  /** A copy of an apparent duplicate that is compared with the stored batch without timestamps. */
  byte @Nullable [] duplicateBatch;

  ContentComparison contentComparison = ContentComparison.NONE;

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

  /** Whether the batch is a duplicate on a LogAppendTime topic. See {@link AppendTimeLookups}. */
  boolean needsStoredAppendTime;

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
    reusedSequence = false;
    duplicateEvidence = DuplicateEvidence.NONE;
    transactional = false;
    verifiedLeaderEpoch = RetryTracker.NO_LEADER_EPOCH;
    error = Errors.NONE;
    rejection = null;
    commitSequence = NO_COMMIT;
    baseOffset = -1;
    logAppendTimeMs = -1;
    needsStoredAppendTime = false;
    needsRecordComparison = false;
    duplicateBatch = null;
    contentComparison = ContentComparison.NONE;
    logStartOffset = -1;
  }

  void setError(Errors error) {
    this.error = error;
    decided = true;
    duplicateEvidence = DuplicateEvidence.NONE;
    baseOffset = -1;
    logAppendTimeMs = -1;
    needsStoredAppendTime = false;
    needsRecordComparison = false;
    duplicateBatch = null;
    contentComparison = ContentComparison.NONE;
  }

  boolean needsStoredBatch() {
    return needsStoredAppendTime || needsRecordComparison || duplicateBatch != null;
  }

  void rejectBatch(BatchRejectedException rejection) {
    this.rejection = rejection;
    setError(rejection.getError());
  }
}
