package io.tidelog.history.cleaner;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.format.BlockPayload;
import io.tidelog.history.format.PendingExtent;
import io.tidelog.history.io.BlockReader;
import io.tidelog.metadata.history.Extent;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.OptionalLong;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Removes the records below a partition's logStartOffset from the extent that contains it. */
public final class ExtentTrimmer {
  private ExtentTrimmer() {}

  /**
   * Returns {@code extent} if {@code payload} has no deleted record, and otherwise its replacement
   * in {@code output}.
   */
  public static Extent trimExtent(
      long partitionId, Extent extent, ByteBuf payload, long logStartOffset, CleanedOutput output) {
    Extent clipped = extent.clipStart(logStartOffset);
    if (RecordBatches.getBaseOffset(payload, 0) >= logStartOffset) {
      return extent;
    }
    ByteBuf batches = BlockReader.skipBatchesBelow(payload, logStartOffset);
    RecordBatch first = RecordBatches.wrapBatch(batches, 0);
    ByteBuffer source = batches.readSlice(first.sizeInBytes()).nioBuffer().slice();
    var rewriter = new BatchRewriter();
    BitSet retained =
        rewriter.selectRecords(first, source, cursor -> cursor.getOffset() >= logStartOffset);
    ByteBuf trimmed =
        Unpooled.wrappedBuffer(
            rewriter.rewriteBatch(first, source, retained, OptionalLong.empty()),
            batches.nioBuffer());
    return output.addExtent(
        new PendingExtent(
            partitionId,
            clipped.startOffset(),
            clipped.endOffset(),
            computeMaxTimestamp(trimmed, clipped.maxTimestamp()),
            clipped.abortedTransactions(),
            BlockPayload.wrapBytes(BlockReader.consumeBytes(trimmed))));
  }

  /** A batch without a timestamp counts with {@code defaultTimestamp}. */
  private static long computeMaxTimestamp(ByteBuf batches, long defaultTimestamp) {
    long maxTimestamp = 0;
    for (int index = 0;
        index < batches.writerIndex();
        index += RecordBatches.getSizeBytes(batches, index)) {
      long timestamp = RecordBatches.getMaxTimestamp(batches, index);
      maxTimestamp = Math.max(maxTimestamp, timestamp < 0 ? defaultTimestamp : timestamp);
    }
    return maxTimestamp;
  }
}
