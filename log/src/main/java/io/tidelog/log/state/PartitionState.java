package io.tidelog.log.state;

import io.netty.buffer.ByteBuf;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.common.codec.Stored;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.KeyedRecord;
import io.tidelog.log.api.ProducerDescription;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a new owner of a partition needs. Live appends and recovery both change it
 * through {@link #applyBatch}. Not thread-safe.
 */
public final class PartitionState {
  /** The stored and transferred form. The WAL's frames and the RPC carry its version. */
  @Stored("partition-state")
  record Snapshot(
      long endOffset,
      ProducerTable.Snapshot producers,
      TransactionIndex.Snapshot transactions,
      KeyedRecords.@Nullable Snapshot keyedRecords) {}

  /** What undoes a marker in the producer table. */
  private record UnconfirmedMarker(long offset, long producerId, int[] previousEntry) {}

  private static final RecordCodec<Snapshot> CODEC = RecordCodec.of(Snapshot.class);
  private static final int FIXED_SIZE_BYTES = 64;

  private final TransactionIndex transactions;
  private ProducerTable producers;
  private @Nullable KeyedRecords keyedRecords;

  /** In offset order, and null instead of empty. */
  private @Nullable ArrayDeque<UnconfirmedMarker> unconfirmedMarkers;

  private long endOffset;
  private long highWatermark;

  private PartitionState(
      long endOffset,
      ProducerTable producers,
      TransactionIndex transactions,
      @Nullable KeyedRecords keyedRecords) {
    this.endOffset = endOffset;
    this.producers = producers;
    this.transactions = transactions;
    this.keyedRecords = keyedRecords;
    confirmOffsets(endOffset);
  }

  /** Creates the state of a partition without records. An internal one keeps its keyed records. */
  public static PartitionState createEmpty(long endOffset, boolean internal) {
    return new PartitionState(
        endOffset,
        new ProducerTable(),
        new TransactionIndex(),
        internal ? new KeyedRecords() : null);
  }

  /** Decodes a state, all of whose batches are known to be durable. */
  public static PartitionState decodeState(byte[] bytes) {
    Snapshot snapshot = CODEC.decodeValue(bytes);
    return new PartitionState(
        snapshot.endOffset(),
        ProducerTable.fromSnapshot(snapshot.producers()),
        TransactionIndex.fromSnapshot(snapshot.transactions()),
        snapshot.keyedRecords() == null
            ? null
            : KeyedRecords.fromSnapshot(snapshot.keyedRecords()));
  }

  /** Encodes the state as of {@link #getEndOffset}. */
  public byte[] encodeState() {
    return CODEC.encodeValue(
        new Snapshot(
            endOffset,
            producers.toSnapshot(),
            transactions.toSnapshot(),
            keyedRecords == null ? null : keyedRecords.toSnapshot()));
  }

  /** Returns an estimate of the encoded size. */
  public long getSizeBytes() {
    return FIXED_SIZE_BYTES
        + getProducerSizeBytes()
        + transactions.getSizeBytes()
        + getKeyedSizeBytes();
  }

  public long getProducerSizeBytes() {
    return producers.getSizeBytes();
  }

  public long getEndOffset() {
    return endOffset;
  }

  public long getHighWatermark() {
    return highWatermark;
  }

  public long getLastStableOffset() {
    return transactions.getLastStableOffset(highWatermark);
  }

  /** Returns whether {@link #applyBatch} reads more of this batch than its header. */
  public boolean needsRecords(ByteBuf buffer, int index) {
    return keyedRecords != null || RecordBatches.isControl(buffer, index);
  }

  /** Sets {@code result} to APPENDED if the batch may be appended, and otherwise to the answer. */
  public void checkBatch(ByteBuf buffer, int index, AppendResult result) {
    long producerId = RecordBatches.getProducerId(buffer, index);
    result.setOutcome(AppendResult.Status.APPENDED, -1, 0);
    if (producerId < 0) {
      return;
    }
    int entry = producers.findEntry(producerId);
    short epoch = RecordBatches.getProducerEpoch(buffer, index);
    if (epoch < producers.getEpoch(entry)) {
      result.setOutcome(AppendResult.Status.INVALID_PRODUCER_EPOCH, -1, 0);
    } else if (RecordBatches.isControl(buffer, index)) {
      if (getCoordinatorEpoch(RecordBatches.wrapBatch(buffer, index))
          < producers.getCoordinatorEpoch(entry)) {
        result.setOutcome(AppendResult.Status.COORDINATOR_FENCED, -1, 0);
      }
    } else if (keyedRecords == null) { // A coordinator's batches carry no sequence of their own.
      producers.checkSequence(
          entry,
          producerId,
          epoch,
          RecordBatches.getBaseSequence(buffer, index),
          RecordBatches.getOffsetCount(buffer, index),
          result);
      if (result.getStatus() == AppendResult.Status.APPENDED
          && transactions.getOpenStartOffset(producerId) >= 0
          && !RecordBatches.isTransactional(buffer, index)) {
        result.setOutcome(AppendResult.Status.INVALID_TRANSACTION_STATE, -1, 0);
      }
    }
  }

  /** Applies the batch whose base offset is {@link #getEndOffset}. */
  public void applyBatch(ByteBuf buffer, int index) {
    long baseOffset = endOffset;
    int offsetCount = RecordBatches.getOffsetCount(buffer, index);
    endOffset += offsetCount;
    if (keyedRecords != null) {
      keyedRecords.recordBatch(buffer, index);
    }
    long producerId = RecordBatches.getProducerId(buffer, index);
    if (producerId < 0) {
      return;
    }
    short epoch = RecordBatches.getProducerEpoch(buffer, index);
    if (RecordBatches.isControl(buffer, index)) {
      RecordBatch marker = RecordBatches.wrapBatch(buffer, index);
      int[] previousEntry = producers.recordMarker(producerId, epoch, getCoordinatorEpoch(marker));
      if (unconfirmedMarkers == null) {
        unconfirmedMarkers = new ArrayDeque<>(1);
      }
      unconfirmedMarkers.add(new UnconfirmedMarker(baseOffset, producerId, previousEntry));
      transactions.recordMarker(producerId, baseOffset, RecordBatches.isAbortMarker(marker));
      return;
    }
    producers.recordBatch(
        producerId, epoch, RecordBatches.getBaseSequence(buffer, index), baseOffset, offsetCount);
    if (RecordBatches.isTransactional(buffer, index)) {
      transactions.recordBatch(producerId, baseOffset);
    }
  }

  /** Raises the high watermark. */
  public void confirmOffsets(long confirmedOffset) {
    highWatermark = confirmedOffset;
    transactions.confirmOffsets(confirmedOffset);
    while (unconfirmedMarkers != null && unconfirmedMarkers.getFirst().offset() < confirmedOffset) {
      unconfirmedMarkers.removeFirst();
      if (unconfirmedMarkers.isEmpty()) {
        unconfirmedMarkers = null;
      }
    }
    if (keyedRecords != null) {
      keyedRecords.confirmOffsets(confirmedOffset);
    }
  }

  /** Undoes every batch from the high watermark. */
  public void truncateUnconfirmed() {
    if (endOffset > highWatermark) {
      endOffset = highWatermark;
      // A marker's epochs would make the next owner ignore its repetition.
      if (unconfirmedMarkers != null) {
        unconfirmedMarkers
            .reversed()
            .forEach(marker -> producers.undoMarker(marker.producerId(), marker.previousEntry()));
        unconfirmedMarkers = null;
      }
      producers.truncateBatches(highWatermark);
      transactions.truncateBatches(highWatermark);
      if (keyedRecords != null) {
        keyedRecords.truncateUnconfirmed();
      }
    }
  }

  /** Frees what only an owner needs. A sealed tail still uploads its aborted transactions. */
  public void releaseOwnerState() {
    producers = new ProducerTable();
    keyedRecords = null;
  }

  public boolean hasOpenTransaction(long producerId, short producerEpoch) {
    return transactions.getOpenStartOffset(producerId) >= 0
        && getProducerEpoch(producerId) == producerEpoch;
  }

  public short getProducerEpoch(long producerId) {
    return producers.getEpoch(producers.findEntry(producerId));
  }

  public int getCoordinatorEpoch(long producerId) {
    return producers.getCoordinatorEpoch(producers.findEntry(producerId));
  }

  public List<ProducerDescription> describeProducers(long wallTimeMs) {
    return producers.describeProducers(wallTimeMs, transactions::getOpenStartOffset);
  }

  public long getKeyedSizeBytes() {
    return keyedRecords == null ? 0 : keyedRecords.getSizeBytes();
  }

  public int getKeyedValueSizeBytes(byte[] key) {
    return keyedRecords == null ? -1 : keyedRecords.getValueSizeBytes(key);
  }

  /** Returns the confirmed keyed records in offset order. */
  public List<KeyedRecord> getKeyedRecords() {
    return keyedRecords == null
        ? List.of()
        : keyedRecords.getRecords().stream()
            .sorted(Comparator.comparingLong(KeyedRecord::offset))
            .toList();
  }

  /** Returns the aborted transactions that overlap [startOffset, endOffset). */
  public List<AbortedTransaction> getAbortedTransactions(long startOffset, long rangeEndOffset) {
    return transactions.getAborted(startOffset, rangeEndOffset);
  }

  /** Forgets the aborted transactions whose marker is below {@code offset}. */
  public void removeAbortedTransactions(long offset) {
    transactions.removeAborted(offset);
  }

  /** Accepts any first sequence from now on, because the producers' state has been lost. */
  public void acceptUnknownProducers() {
    producers.markAllExpired();
  }

  /** Adds to the idle time of every producer. */
  public void advanceTime(int elapsedSeconds) {
    producers.advanceTime(elapsedSeconds);
  }

  public int getMedianProducerIdleSeconds() {
    return producers.getMedianIdleSeconds();
  }

  /** Forgets the producers that have been idle for {@code idleSeconds} and have no transaction. */
  public void expireProducers(int idleSeconds) {
    producers.expireProducers(
        idleSeconds, producerId -> transactions.getOpenStartOffset(producerId) >= 0);
  }

  private static int getCoordinatorEpoch(RecordBatch marker) {
    return EndTransactionMarker.deserialize(marker.iterator().next()).coordinatorEpoch();
  }
}
