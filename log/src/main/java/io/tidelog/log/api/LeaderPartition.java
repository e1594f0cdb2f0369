package io.tidelog.log.api;

import io.netty.buffer.ByteBuf;
import io.tidelog.metadata.model.OpenTransaction;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The operations of a {@link ReadablePartition} that only the log's thread may call. */
public interface LeaderPartition extends ReadablePartition {

  /** Returns the bytes of this leader epoch that are not yet in objects. */
  long getUnuploadedBytes();

  /**
   * Returns whether the partition is ACTIVE, or PAUSED for a handoff within this broker, which
   * delays only reads, markers and the coordinators' batches.
   */
  default boolean acceptsProducerBatches() {
    return getStatus() == Status.ACTIVE;
  }

  /**
   * Checks the producer's epoch and sequence, assigns offsets and copies one validated batch of
   * format 2, setting its base offset and leader epoch. The status must be ACTIVE, except as {@link
   * #acceptsProducerBatches} allows. A control batch ends the producer's transaction. Overwrites
   * {@code result}, and allocates nothing while ACTIVE. It may raise the LogAppendTime in {@code
   * source}.
   *
   * @param oldest whether the batch is known to be its producer's oldest unacknowledged one
   * @param digest see {@link BatchDigests}
   */
  void appendBatch(
      ByteBuf source,
      int batchIndex,
      int batchSizeBytes,
      boolean oldest,
      long digest,
      AppendResult result);

  /** Appends a batch that does not come from a client's connection. */
  default void appendBatch(
      ByteBuf source, int batchIndex, int batchSizeBytes, AppendResult result) {
    appendBatch(source, batchIndex, batchSizeBytes, false, BatchDigests.NONE, result);
  }

  /** Returns null unless the topic has an unpromoted link, which alone may then append. */
  @Nullable MirroredPartition findMirror();

  /**
   * Appends what must follow a link's copy after its promotion, as {@link #appendBatch} does first.
   * Returns whether local batches may follow: false before the promotion, or if the WAL is full.
   * The status must be ACTIVE.
   */
  boolean finishPromotion();

  /** Returns whether this producer epoch has appended to a transaction that has no marker yet. */
  boolean hasOpenTransaction(long producerId, short producerEpoch);

  /** Returns the producer's latest epoch on this partition, markers included, or -1. */
  short getProducerEpoch(long producerId);

  /** Returns the coordinator epoch of the producer's latest marker, confirmed or not, or -1. */
  int getCoordinatorEpoch(long producerId);

  List<ProducerDescription> describeProducers();

  /** Returns the transactions that have no marker yet, oldest first. */
  List<OpenTransaction> listOpenTransactions();

  /**
   * For an internal topic, returns in offset order the latest committed record of each key and the
   * records of open transactions, below the high watermark. Tombstoned keys are absent.
   */
  default List<KeyedRecord> getKeyedRecords() {
    return copyKeyedRecords().get();
  }

  /** Copies the bytes of {@link #getKeyedRecords}. The result decodes them, on any thread. */
  Supplier<List<KeyedRecord>> copyKeyedRecords();

  /** Returns the size of {@link #getKeyedRecords}. */
  long getKeyedSizeBytes();

  /** Returns the status, except that the topic's deletion does not make it CLOSED. */
  default Status getMarkerStatus() {
    return getStatus();
  }
}
