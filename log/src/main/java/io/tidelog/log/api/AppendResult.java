package io.tidelog.log.api;

import org.apache.kafka.common.protocol.Errors;

/**
 * The outcome of {@link LeaderPartition#appendBatch}. Mutable, so that one instance serves a
 * thread.
 */
public final class AppendResult {
  /** The class of an outcome. */
  public enum Status {
    APPENDED(Errors.NONE),
    /** Stored earlier; the offsets are the original ones. */
    DUPLICATE(Errors.NONE),
    /** Stored earlier, at an offset that is no longer known. */
    OLD_DUPLICATE(Errors.DUPLICATE_SEQUENCE_NUMBER),
    OUT_OF_ORDER_SEQUENCE(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER),
    /**
     * A transactional batch has an earlier sequence and is not stored in the open transaction. Its
     * error must not be retriable, because the producer's next batch may be appended.
     */
    REUSED_SEQUENCE(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER),
    /**
     * The partition has no sequence of the producer, and the batch is not known to be its oldest.
     */
    UNKNOWN_SEQUENCE(Errors.UNKNOWN_PRODUCER_ID),
    /** A new producer or transaction does not fit, and no producer can be evicted yet. */
    PRODUCER_STATE_FULL(Errors.NOT_ENOUGH_REPLICAS),
    INVALID_PRODUCER_EPOCH(Errors.INVALID_PRODUCER_EPOCH),
    /** A marker from a coordinator epoch below the latest one. */
    COORDINATOR_FENCED(Errors.TRANSACTION_COORDINATOR_FENCED),
    /** A non-transactional batch from a producer that has an open transaction. */
    INVALID_TRANSACTION_STATE(Errors.INVALID_TXN_STATE),
    /** Nothing was stored. Retry after {@link Log.Listener#onCapacityAvailable}. */
    WAL_FULL(Errors.NOT_ENOUGH_REPLICAS);

    private final Errors error;

    Status(Errors error) {
      this.error = error;
    }

    /** Returns the error for a coordinator's batch. A producer's depends on its client. */
    public Errors getError() {
      return error;
    }
  }

  /**
   * How a batch with an earlier sequence compares with the stored one. Only sequence 0 has a
   * checksum, which covers the base timestamp. Records are compared if both batches have a {@link
   * BatchDigests digest}.
   */
  public enum DuplicateEvidence {
    /** The batch is no duplicate. */
    NONE,
    SAME_CHECKSUM,
    /** The records are equal, and no checksum is known. */
    SAME_RECORDS,
    /** One of the producer's last five batches has equal records and another checksum. */
    NEW_TIMESTAMPS,
    DIFFERENT_RECORDS,
    /** One of the producer's last five batches has the same sequences. Nothing else is known. */
    RECENT_SEQUENCE,
    /** As RECENT_SEQUENCE, but that batch has another checksum. */
    DIFFERENT_CHECKSUM,
    /** Its sequences precede the producer's last five batches. */
    OLD_SEQUENCE
  }

  private Status status = Status.WAL_FULL;
  private DuplicateEvidence duplicateEvidence = DuplicateEvidence.NONE;
  private long baseOffset;
  private long commitSequence;
  private long appendTimeMs;
  private boolean resumed;

  public void setOutcome(Status status, long baseOffset, long commitSequence) {
    this.status = status;
    this.baseOffset = baseOffset;
    this.commitSequence = commitSequence;
  }

  public void setDuplicateEvidence(DuplicateEvidence duplicateEvidence) {
    this.duplicateEvidence = duplicateEvidence;
  }

  public DuplicateEvidence getDuplicateEvidence() {
    return duplicateEvidence;
  }

  /** {@code appendTimeMs} is 0 if the batch has none. */
  public void setAppendTimeMs(long appendTimeMs) {
    this.appendTimeMs = appendTimeMs;
  }

  /** Returns the stored batch's LogAppendTime for APPENDED and DUPLICATE, or -1 if it has none. */
  public long getAppendTimeMs() {
    return appendTimeMs == 0 ? -1 : appendTimeMs;
  }

  public void setResumed(boolean resumed) {
    this.resumed = resumed;
  }

  /**
   * Returns whether the partition accepted the producer's epoch from a sequence above 0. A success
   * then does not imply that the producer's earlier batches are stored.
   */
  public boolean isResumed() {
    return resumed;
  }

  public Status getStatus() {
    return status;
  }

  /** Returns the base offset for APPENDED and DUPLICATE, and otherwise -1. */
  public long getBaseOffset() {
    return baseOffset;
  }

  /** Returns the commit to await before reporting any status other than WAL_FULL. */
  public long getCommitSequence() {
    return commitSequence;
  }
}
