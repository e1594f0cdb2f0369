package io.tidelog.broker.share;

import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCounted;
import io.tidelog.broker.partition.AbortedBatches;
import io.tidelog.history.api.RecordBatches;
import java.util.List;

/**
 * One batch in the hot cache or in the result of a cold read.
 *
 * @param owner keeps {@code buffer} valid while it is retained
 * @param deliverable false for a marker, an empty batch, and an aborted one that the group may not
 *     see
 */
record StoredBatch(
    ReferenceCounted owner,
    ByteBuf buffer,
    int index,
    int sizeBytes,
    long baseOffset,
    long endOffset,
    boolean deliverable) {
  static StoredBatch parseBatch(
      ReferenceCounted owner, ByteBuf buffer, int index, AbortedBatches aborted) {
    return new StoredBatch(
        owner,
        buffer,
        index,
        RecordBatches.getSizeBytes(buffer, index),
        RecordBatches.getBaseOffset(buffer, index),
        RecordBatches.getEndOffset(buffer, index),
        !RecordBatches.isControl(buffer, index)
            && buffer.getInt(index + RecordBatches.RECORD_COUNT_OFFSET) > 0
            && !aborted.hasAbortedRecords(buffer, index));
  }

  /**
   * The batches from some offset. Offsets below {@code nextOffset} that they omit have no record.
   */
  record Sequence(List<StoredBatch> batches, long nextOffset) {}
}
