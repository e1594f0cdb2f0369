package io.tidelog.broker.fetch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.List;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Omits the markers, aborted batches and empty batches of one partition's response. kafka-go's
 * Reader delivers the first two as records, and cannot parse consecutive empty batches.
 */
final class CommittedBatchFilter implements BatchReplacer {
  private final AbortedBatchReplacer abortedBatches;

  CommittedBatchFilter(List<AbortedTransaction> transactions) {
    abortedBatches = new AbortedBatchReplacer(transactions);
  }

  /** Consumes {@code read}. The result has one empty batch if no other batch remains. */
  static ReadResult filterResult(ReadResult read) {
    var filter = new CommittedBatchFilter(read.abortedTransactions());
    ByteBuf batches = read.batches();
    int retainedBytes = 0;
    for (int index = batches.readerIndex();
        index < batches.writerIndex();
        index += RecordBatches.getSizeBytes(batches, index)) {
      if (filter.hasCommittedRecords(batches, index)) {
        retainedBytes += RecordBatches.getSizeBytes(batches, index);
      }
    }
    if (retainedBytes == batches.readableBytes()) {
      return read;
    }
    try {
      return new ReadResult(
          retainedBytes > 0
              ? filter.copyBatches(batches, retainedBytes)
              : RecordBatches.createEmptyBatch(
                  RecordBatches.getBaseOffset(batches, batches.readerIndex()),
                  read.nextOffset(),
                  RecordBatch.NO_PARTITION_LEADER_EPOCH),
          read.nextOffset(),
          read.abortedTransactions());
    } finally {
      batches.release();
    }
  }

  boolean hasCommittedRecords(ByteBuf buffer, int index) {
    return buffer.getInt(index + RecordBatches.RECORD_COUNT_OFFSET) > 0
        && !RecordBatches.isControl(buffer, index)
        && !abortedBatches.hasAbortedRecords(buffer, index);
  }

  @Override
  public boolean tryWriteReplacement(ByteBuf buffer, int index, ByteBuf output) {
    return !hasCommittedRecords(buffer, index);
  }

  private ByteBuf copyBatches(ByteBuf batches, int retainedBytes) {
    ByteBuf copy = Unpooled.buffer(retainedBytes);
    for (int index = batches.readerIndex();
        index < batches.writerIndex();
        index += RecordBatches.getSizeBytes(batches, index)) {
      if (hasCommittedRecords(batches, index)) {
        copy.writeBytes(batches, index, RecordBatches.getSizeBytes(batches, index));
      }
    }
    return copy;
  }
}
