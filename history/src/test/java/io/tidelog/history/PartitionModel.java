package io.tidelog.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.api.TailSlice;
import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Everything that was appended to one partition. */
final class PartitionModel {
  final long partitionId;
  final List<ByteBuf> batches = new ArrayList<>();
  final List<AbortedTransaction> aborted = new ArrayList<>();
  final Map<Long, Long> openTransactions = new TreeMap<>();
  long endOffset;
  long deletedOffset;

  PartitionModel(long partitionId) {
    this.partitionId = partitionId;
  }

  void appendRecords(Compression compression, SimpleRecord... records) {
    appendBatch(MemoryRecords.withRecords(endOffset, compression, 0, records));
  }

  void appendTransactional(long producerId, SimpleRecord... records) {
    openTransactions.putIfAbsent(producerId, endOffset);
    appendBatch(
        MemoryRecords.withTransactionalRecords(
            endOffset, Compression.NONE, producerId, (short) 0, 0, 0, records));
  }

  void appendMarker(long producerId, boolean commits, long timestamp) {
    Long firstOffset = openTransactions.remove(producerId);
    if (firstOffset != null && !commits) {
      aborted.add(new AbortedTransaction(producerId, firstOffset, endOffset));
    }
    appendBatch(
        MemoryRecords.withEndTransactionMarker(
            endOffset,
            timestamp,
            0,
            producerId,
            (short) 0,
            new EndTransactionMarker(
                commits ? ControlRecordType.COMMIT : ControlRecordType.ABORT, 0)));
  }

  /** Returns the batches that overlap [startOffset, limitOffset). */
  List<ByteBuf> getBatches(long startOffset, long limitOffset) {
    return batches.stream()
        .filter(
            batch ->
                RecordBatches.getEndOffset(batch, 0) > startOffset
                    && RecordBatches.getBaseOffset(batch, 0) < limitOffset)
        .toList();
  }

  TailSlice createSlice(int leaderEpoch, long startOffset, long limitOffset) {
    return new BatchSlice(
        partitionId, leaderEpoch, getBatches(startOffset, limitOffset), List.copyOf(aborted));
  }

  /** Searches by a scan of every record. */
  Optional<TimestampedOffset> findOffset(long timestamp, long startOffset, long limitOffset) {
    List<TimestampedOffset> records = new ArrayList<>();
    for (ByteBuf batch : getBatches(startOffset, limitOffset)) {
      RecordBatches.wrapBatch(batch, 0)
          .forEach(
              record -> records.add(new TimestampedOffset(record.offset(), record.timestamp(), 0)));
    }
    Stream<TimestampedOffset> candidates =
        records.stream()
            .filter(record -> record.offset() >= startOffset && record.timestamp() >= timestamp);
    return timestamp == RecordBatches.HIGHEST_TIMESTAMP
        ? candidates.reduce((best, next) -> next.timestamp() > best.timestamp() ? next : best)
        : candidates.findFirst();
  }

  private void appendBatch(MemoryRecords records) {
    batches.add(Unpooled.wrappedBuffer(records.buffer()));
    endOffset = RecordBatches.getEndOffset(batches.getLast(), 0);
  }

  void appendEmptyBatch(int offsetCount) {
    batches.add(RecordBatches.createEmptyBatch(endOffset, endOffset + offsetCount, 0));
    endOffset += offsetCount;
  }
}
