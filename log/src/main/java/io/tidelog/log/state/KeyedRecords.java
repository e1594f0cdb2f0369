package io.tidelog.log.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.KeyedRecord;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Bytes;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * The latest committed record of each key of an internal partition, and the records of its open
 * transactions, so that a coordinator loads without reading a log. A batch takes effect when it is
 * confirmed.
 */
public final class KeyedRecords {
  /**
   * The stored form.
   *
   * @param records the confirmed records that are not in {@code committedRecords}
   */
  record Snapshot(
      List<KeyedRecord> records, List<byte[]> unconfirmedBatches, byte[] committedRecords) {
    /** Returns the confirmed records in offset order. */
    List<KeyedRecord> decodeRecords() {
      List<KeyedRecord> decoded = CommittedRecords.decodeRecords(committedRecords);
      decoded.addAll(records);
      decoded.sort(Comparator.comparingLong(KeyedRecord::offset));
      return decoded;
    }
  }

  private static final long COMMITTED = -1;

  /** The heap of a transaction's record, as a multiple of its size. */
  private static final int PENDING_MEMORY_FACTOR = 3;

  private final CommittedRecords committed;
  private final Map<Long, Map<Bytes, KeyedRecord>> transactionsByProducerId = new HashMap<>();
  private final ArrayDeque<byte[]> unconfirmedBatches = new ArrayDeque<>();
  private long pendingBytes;

  public KeyedRecords() {
    this(new byte[0]);
  }

  private KeyedRecords(byte[] committedRecords) {
    committed = new CommittedRecords(committedRecords);
  }

  static KeyedRecords fromSnapshot(Snapshot snapshot) {
    var keyedRecords = new KeyedRecords(snapshot.committedRecords());
    snapshot.records().forEach(keyedRecords::putRecord);
    keyedRecords.unconfirmedBatches.addAll(snapshot.unconfirmedBatches());
    return keyedRecords;
  }

  Snapshot toSnapshot() {
    return new Snapshot(
        transactionsByProducerId.values().stream()
            .flatMap(records -> records.values().stream())
            .toList(),
        List.copyOf(unconfirmedBatches),
        committed.encodeRecords());
  }

  long getSizeBytes() {
    return committed.getSizeBytes() + pendingBytes;
  }

  long getMemoryBytes() {
    return committed.getMemoryBytes() + PENDING_MEMORY_FACTOR * pendingBytes;
  }

  /** Returns the size of the key's latest committed value, or -1 if it has none. */
  void releaseRecords() {
    committed.close();
  }

  void recordBatch(ByteBuf buffer, int index) {
    unconfirmedBatches.add(
        ByteBufUtil.getBytes(buffer, index, RecordBatches.getSizeBytes(buffer, index)));
  }

  /** Applies the next uploaded batch, of which key compaction may have removed every record. */
  public void replayBatch(ByteBuf buffer, int index) {
    RecordBatch batch = RecordBatches.wrapBatch(buffer, index);
    if (batch.iterator().hasNext()) {
      applyBatch(batch);
    }
  }

  void confirmOffsets(long highWatermark) {
    while (!unconfirmedBatches.isEmpty()) {
      ByteBuf batch = Unpooled.wrappedBuffer(unconfirmedBatches.getFirst());
      if (RecordBatches.getBaseOffset(batch, 0) >= highWatermark) {
        return;
      }
      unconfirmedBatches.removeFirst();
      applyBatch(RecordBatches.wrapBatch(batch, 0));
    }
  }

  /** Discards the unconfirmed batches. */
  void truncateUnconfirmed() {
    unconfirmedBatches.clear();
  }

  private void applyBatch(RecordBatch batch) {
    if (batch.isControlBatch()) {
      endTransaction(batch.producerId(), RecordBatches.isAbortMarker(batch));
      return;
    }
    long producerId = batch.isTransactional() ? batch.producerId() : COMMITTED;
    for (Record record : batch) {
      if (record.hasKey()) {
        byte[] key = Utils.toArray(record.key());
        if (producerId == COMMITTED && !record.hasValue()) {
          // As in Kafka's coordinator, a tombstone also cancels the key's pending commits.
          transactionsByProducerId
              .values()
              .forEach(transaction -> subtractSize(transaction.remove(Bytes.wrap(key))));
        }
        putRecord(
            new KeyedRecord(
                record.offset(),
                producerId,
                batch.producerEpoch(),
                key,
                Utils.toNullableArray(record.value())));
      }
    }
  }

  private void endTransaction(long producerId, boolean aborted) {
    Map<Bytes, KeyedRecord> transaction = transactionsByProducerId.remove(producerId);
    if (transaction == null) {
      return;
    }
    transaction.forEach(
        (_, record) -> {
          subtractSize(record);
          if (!aborted && committed.findOffset(record.key()) < record.offset()) {
            putRecord(
                new KeyedRecord(
                    record.offset(), COMMITTED, (short) -1, record.key(), record.value()));
          }
        });
  }

  private void putRecord(KeyedRecord record) {
    if (record.producerId() == COMMITTED) {
      committed.putRecord(record.offset(), record.key(), record.value());
      return;
    }
    subtractSize(
        transactionsByProducerId
            .computeIfAbsent(record.producerId(), _ -> new HashMap<>())
            .put(Bytes.wrap(record.key()), record));
    pendingBytes += getRecordSizeBytes(record);
  }

  private void subtractSize(@Nullable KeyedRecord removed) {
    pendingBytes -= removed == null ? 0 : getRecordSizeBytes(removed);
  }

  private static int getRecordSizeBytes(KeyedRecord record) {
    return CommittedRecords.HEADER_SIZE_BYTES
        + record.key().length
        + (record.value() == null ? 0 : record.value().length);
  }
}
