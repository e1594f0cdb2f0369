package io.tidelog.log.api;

/**
 * The outcome of {@link LeaderPartition#appendBatch}. Mutable, so that one instance serves a
 * thread.
 */
public final class AppendResult {
  /** The class of an outcome. */
  public enum Status {
    APPENDED,
    /** One of the producer's last five batches; the offsets are the original ones. */
    DUPLICATE,
    /** Below the producer's last five batches: stored earlier, at an offset that is unknown. */
    OLD_DUPLICATE,
    OUT_OF_ORDER_SEQUENCE,
    INVALID_PRODUCER_EPOCH,
    /** A marker from a coordinator epoch below the latest one. */
    COORDINATOR_FENCED,
    /** A non-transactional batch from a producer that has an open transaction. */
    INVALID_TRANSACTION_STATE,
    /** Nothing was stored. Retry after {@link Log.Listener#onCapacityAvailable}. */
    WAL_FULL
  }

  private Status status = Status.WAL_FULL;
  private long baseOffset;
  private long ticket;

  public void setOutcome(Status status, long baseOffset, long ticket) {
    this.status = status;
    this.baseOffset = baseOffset;
    this.ticket = ticket;
  }

  public Status getStatus() {
    return status;
  }

  /** Returns the base offset for APPENDED and DUPLICATE, and otherwise -1. */
  public long getBaseOffset() {
    return baseOffset;
  }

  /** Returns the ticket to await before reporting any status other than WAL_FULL. */
  public long getTicket() {
    return ticket;
  }
}
