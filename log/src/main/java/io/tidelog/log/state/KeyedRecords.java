package io.tidelog.log.state;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.KeyedRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
final class KeyedRecords {
  /** The stored form. */
  record Snapshot(List<KeyedRecord> records, List<byte[]> unconfirmedBatches) {}

  private static final long COMMITTED = -1;
  private static final int RECORD_OVERHEAD_BYTES = 16;

  private final Map<Bytes, KeyedRecord> committedByKey = new HashMap<>();
  private final Map<Long, Map<Bytes, KeyedRecord>> transactionsByProducerId = new HashMap<>();
  private final ArrayDeque<byte[]> unconfirmedBatches = new ArrayDeque<>();
  private long sizeBytes;

  static KeyedRecords fromSnapshot(Snapshot snapshot) {
    var keyedRecords = new KeyedRecords();
    snapshot.records().forEach(keyedRecords::putRecord);
    keyedRecords.unconfirmedBatches.addAll(snapshot.unconfirmedBatches());
    return keyedRecords;
  }

  Snapshot toSnapshot() {
    return new Snapshot(getRecords(), List.copyOf(unconfirmedBatches));
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the size of the key's latest committed value, or -1 if it has none. */
  int getValueSizeBytes(byte[] key) {
    KeyedRecord record = committedByKey.get(Bytes.wrap(key));
    return record == null || record.value() == null ? -1 : record.value().length;
  }

  /** Returns the confirmed records, in no particular order. */
  List<KeyedRecord> getRecords() {
    List<KeyedRecord> records = new ArrayList<>(committedByKey.values());
    transactionsByProducerId.values().forEach(transaction -> records.addAll(transaction.values()));
    return records;
  }

  void recordBatch(ByteBuf buffer, int index) {
    unconfirmedBatches.add(
        ByteBufUtil.getBytes(buffer, index, RecordBatches.getSizeBytes(buffer, index)));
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
        (key, record) -> {
          subtractSize(record);
          KeyedRecord committed = committedByKey.get(key);
          if (!aborted && (committed == null || committed.offset() < record.offset())) {
            putRecord(
                new KeyedRecord(
                    record.offset(), COMMITTED, (short) -1, record.key(), record.value()));
          }
        });
  }

  private void putRecord(KeyedRecord record) {
    Bytes key = Bytes.wrap(record.key());
    if (record.producerId() == COMMITTED && record.value() == null) {
      subtractSize(committedByKey.remove(key));
      return;
    }
    Map<Bytes, KeyedRecord> records =
        record.producerId() == COMMITTED
            ? committedByKey
            : transactionsByProducerId.computeIfAbsent(record.producerId(), _ -> new HashMap<>());
    subtractSize(records.put(key, record));
    sizeBytes += getRecordSizeBytes(record);
  }

  private void subtractSize(@Nullable KeyedRecord removed) {
    sizeBytes -= removed == null ? 0 : getRecordSizeBytes(removed);
  }

  private static int getRecordSizeBytes(KeyedRecord record) {
    return RECORD_OVERHEAD_BYTES
        + record.key().length
        + (record.value() == null ? 0 : record.value().length);
  }
}
