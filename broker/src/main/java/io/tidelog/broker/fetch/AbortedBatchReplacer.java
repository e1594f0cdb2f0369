package io.tidelog.broker.fetch;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.metadata.model.AbortedTransaction;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Replaces each aborted batch of one partition's response with a batch of the same producer and
 * offsets that has one record without a key. KafkaJS takes any record whose key is four zero bytes
 * for an abort marker, and delivers the rest of its transaction. The batch cannot be omitted or
 * emptied, because that client advances only by records.
 */
final class AbortedBatchReplacer {
  private static final int MAX_REPLACEMENT_BYTES = RecordBatches.HEADER_SIZE_BYTES + 16;
  private static final SimpleRecord EMPTY_RECORD =
      new SimpleRecord(RecordBatch.NO_TIMESTAMP, (byte[]) null, null);

  /** Maps each producer's first offsets to the offsets of their markers. */
  private final Map<Long, NavigableMap<Long, Long>> rangesByProducerId = new HashMap<>();

  AbortedBatchReplacer(List<AbortedTransaction> transactions) {
    for (AbortedTransaction transaction : transactions) {
      rangesByProducerId
          .computeIfAbsent(transaction.producerId(), _ -> new TreeMap<>())
          .put(transaction.firstOffset(), transaction.markerOffset());
    }
  }

  /** Appends the replacement to {@code output}, or returns false if the batch needs none. */
  boolean tryWriteReplacement(ByteBuf buffer, int index, ByteBuf output) {
    if (!hasAbortedRecords(buffer, index)) {
      return false;
    }
    try (var builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(MAX_REPLACEMENT_BYTES),
            RecordBatch.MAGIC_VALUE_V2,
            Compression.NONE,
            TimestampType.CREATE_TIME,
            RecordBatches.getBaseOffset(buffer, index),
            RecordBatch.NO_TIMESTAMP,
            RecordBatches.getProducerId(buffer, index),
            RecordBatches.getProducerEpoch(buffer, index),
            Math.max(0, RecordBatches.getBaseSequence(buffer, index)),
            true,
            RecordBatches.getLeaderEpoch(buffer, index))) {
      builder.appendWithOffset(RecordBatches.getEndOffset(buffer, index) - 1, EMPTY_RECORD);
      output.writeBytes(builder.build().buffer());
    }
    return true;
  }

  private boolean hasAbortedRecords(ByteBuf buffer, int index) {
    NavigableMap<Long, Long> ranges =
        rangesByProducerId.get(RecordBatches.getProducerId(buffer, index));
    long baseOffset = RecordBatches.getBaseOffset(buffer, index);
    Map.Entry<Long, Long> range = ranges == null ? null : ranges.floorEntry(baseOffset);
    return range != null
        && baseOffset < range.getValue()
        && RecordBatches.isTransactional(buffer, index)
        && !RecordBatches.isControl(buffer, index)
        && buffer.getInt(index + RecordBatches.RECORD_COUNT_OFFSET) > 0;
  }
}
