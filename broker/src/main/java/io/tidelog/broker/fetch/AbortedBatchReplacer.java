package io.tidelog.broker.fetch;

import io.netty.buffer.ByteBuf;
import io.tidelog.broker.partition.AbortedBatches;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.metadata.model.AbortedTransaction;
import java.nio.ByteBuffer;
import java.util.List;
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

  private final AbortedBatches aborted;

  AbortedBatchReplacer(List<AbortedTransaction> transactions) {
    aborted = new AbortedBatches(transactions);
  }

  /** Appends the replacement to {@code output}, or returns false if the batch needs none. */
  boolean tryWriteReplacement(ByteBuf buffer, int index, ByteBuf output) {
    if (!aborted.hasAbortedRecords(buffer, index)) {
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
}
