package io.tidelog.log.api;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One partition during one leader epoch on this broker. Guarded by {@link Log#getLock}. */
public interface LeaderPartition {
  /** What to do with a request for the partition. */
  enum Status {
    /** Serve it. */
    ACTIVE,
    /** A handoff to or from this broker is undecided. Delay it for a bounded time. */
    PAUSED,
    /** Refuse it, with the leader of {@link Log#getView} as the hint. Terminal. */
    CLOSED
  }

  long getPartitionId();

  int getLeaderEpoch();

  Status getStatus();

  long getLogStartOffset();

  /** Returns the end of the confirmed records. */
  long getHighWatermark();

  long getLastStableOffset();

  /** Returns the bytes of this leader epoch that are not yet in objects. */
  long getUnuploadedBytes();

  /** Returns the object that the Kafka listener keeps with this partition. */
  @Nullable Object getAttachment();

  void setAttachment(Object attachment);

  /**
   * Loads what {@link #readHot} needs, and what {@link #appendBatch} needs if {@code producerId} is
   * not -1, into the CPU's cache. The cache misses of a short loop of these calls overlap, whereas
   * those of appends and reads do not. Store the result, so that the compiler keeps the loads.
   */
  long prefetchState(long producerId);

  /**
   * Checks the producer's epoch and sequence, assigns offsets and copies one validated batch of
   * format 2, setting its base offset and leader epoch. The status must be ACTIVE. A control batch
   * ends the producer's transaction. Overwrites {@code result} and allocates nothing. It may raise
   * the LogAppendTime in {@code source}.
   *
   * @param oldest whether the batch is known to be its producer's oldest unacknowledged one
   */
  void appendBatch(
      ByteBuf source, int batchIndex, int batchSizeBytes, boolean oldest, AppendResult result);

  /** Appends a batch that does not come from a client's connection. */
  default void appendBatch(
      ByteBuf source, int batchIndex, int batchSizeBytes, AppendResult result) {
    appendBatch(source, batchIndex, batchSizeBytes, false, result);
  }

  /**
   * Copies whole batches to {@code output} from the hot cache, starting with the one that contains
   * {@code offset}, which is in [logStartOffset, endOffset).
   *
   * @param endOffset the high watermark or the last stable offset
   * @param allowOversize whether to copy the first batch even if it exceeds {@code maxBytes}
   * @return the offset after the last batch copied ({@code offset} if none fits), or -1 if the
   *     offset is not in the hot cache and needs {@link #readCold}
   */
  long readHot(long offset, long endOffset, int maxBytes, boolean allowOversize, ByteBuf output);

  /** Returns the aborted transactions that overlap a range that {@link #readHot} returned. */
  List<AbortedTransaction> getAbortedTransactions(long startOffset, long endOffset);

  /**
   * Reads at least one batch, from a WAL or from objects, and none at or after {@code endOffset}. A
   * failure is retriable, and never means that the offset is out of range.
   */
  CompletableFuture<ReadResult> readCold(long offset, long endOffset, int maxBytes);

  /** Finds the first record in [logStartOffset, highWatermark) at or after {@code timestamp}. */
  CompletableFuture<Optional<TimestampedOffset>> findOffset(long timestamp);

  /** Finds the first record with the highest timestamp in [logStartOffset, highWatermark). */
  CompletableFuture<Optional<TimestampedOffset>> findMaxTimestamp();

  /** Returns whether this producer epoch has appended to a transaction that has no marker yet. */
  boolean hasOpenTransaction(long producerId, short producerEpoch);

  /** Returns the producer's latest epoch on this partition, markers included, or -1. */
  short getProducerEpoch(long producerId);

  /** Returns the coordinator epoch of the producer's latest marker, confirmed or not, or -1. */
  int getCoordinatorEpoch(long producerId);

  List<ProducerDescription> describeProducers();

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

  /** Returns the size of the key's latest committed value, or -1 if it has none. */
  int getKeyedValueSizeBytes(byte[] key);
}
