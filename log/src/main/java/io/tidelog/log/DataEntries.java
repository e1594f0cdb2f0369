package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.tidelog.common.NativeMemory;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.BatchDigests;
import io.tidelog.log.state.TailRow;
import io.tidelog.wal.CorruptWalException;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The payload of a data frame: entries of an optional 8-byte {@link BatchDigests digest}, an 8-byte
 * partition id and a record batch, whose header has its size, offsets and leader epoch.
 */
final class DataEntries {
  /** Receives the batch at {@code batchIndex}. */
  interface EntryVisitor {
    void visitEntry(TailKey key, ByteBuf buffer, int batchIndex, long digest);
  }

  static final int HEADER_SIZE_BYTES = Long.BYTES;
  static final int MAX_HEADER_SIZE_BYTES = HEADER_SIZE_BYTES + Long.BYTES;

  private DataEntries() {}

  static int getHeaderSizeBytes(long digest) {
    return digest == BatchDigests.NONE ? HEADER_SIZE_BYTES : MAX_HEADER_SIZE_BYTES;
  }

  /** A digest is negative, and a partition id is not. */
  static long getDigest(ByteBuf buffer, int entryIndex) {
    return Math.min(buffer.getLong(entryIndex), BatchDigests.NONE);
  }

  /** Writes an entry and returns the index of its batch. */
  static int writeEntry(
      ByteBuf target,
      int index,
      long digest,
      long partitionId,
      ByteBuf source,
      int sourceIndex,
      int batchSizeBytes) {
    if (digest != BatchDigests.NONE) {
      target.setLong(index, digest);
    }
    int batchIndex = index + getHeaderSizeBytes(digest);
    target
        .setLong(batchIndex - HEADER_SIZE_BYTES, partitionId)
        .setBytes(batchIndex, source, sourceIndex, batchSizeBytes);
    return batchIndex;
  }

  /** Writes the entry of a batch at the row's end offset. The caller has checked both ranges. */
  static void writeRegularEntry(long batchAddress, TailRow row, long sourceAddress, int sizeBytes) {
    NativeMemory.putLong(batchAddress - HEADER_SIZE_BYTES, row.getField(TailRow.PARTITION_ID));
    NativeMemory.copyBytes(sourceAddress, batchAddress, sizeBytes);
    NativeMemory.putLong(batchAddress, row.getField(TailRow.END_OFFSET));
    NativeMemory.putInt(
        batchAddress + RecordBatches.LEADER_EPOCH_OFFSET, (int) row.getField(TailRow.LEADER_EPOCH));
  }

  static TailKey getKey(ByteBuf buffer, int batchIndex) {
    return new TailKey(
        buffer.getLong(batchIndex - HEADER_SIZE_BYTES),
        RecordBatches.getLeaderEpoch(buffer, batchIndex));
  }

  static void visitEntries(
      ByteBuf buffer, int payloadIndex, int payloadSizeBytes, EntryVisitor visitor) {
    for (int index = payloadIndex; index < payloadIndex + payloadSizeBytes; ) {
      long digest = getDigest(buffer, index);
      int batchIndex = index + getHeaderSizeBytes(digest);
      int sizeBytes = RecordBatches.getSizeBytes(buffer, batchIndex);
      if (sizeBytes < RecordBatches.HEADER_SIZE_BYTES
          || sizeBytes > payloadIndex + payloadSizeBytes - batchIndex) {
        throw new CorruptWalException(
            "Batch of sizeBytes=%d in a frame of payloadSizeBytes=%d", sizeBytes, payloadSizeBytes);
      }
      visitor.visitEntry(getKey(buffer, batchIndex), buffer, batchIndex, digest);
      index = batchIndex + sizeBytes;
    }
  }

  /** Detects a batch that changed before the checksum of its frame was computed. */
  static void verifyBatch(ByteBuf buffer, int batchIndex) {
    if (buffer.getByte(batchIndex + RecordBatches.MAGIC_OFFSET) != RecordBatch.MAGIC_VALUE_V2
        || !RecordBatches.wrapBatch(buffer, batchIndex).isValid()) {
      throw new CorruptWalException(
          "Batch of %s at baseOffset=%d has an invalid magic byte or checksum",
          getKey(buffer, batchIndex), RecordBatches.getBaseOffset(buffer, batchIndex));
    }
  }
}
