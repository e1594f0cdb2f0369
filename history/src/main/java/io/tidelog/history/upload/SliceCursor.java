package io.tidelog.history.upload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.api.TailSlice;
import io.tidelog.history.format.BlockPayload;
import io.tidelog.metadata.history.CorruptDataException;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Copies a slice's batches, and checks each one's offsets and checksum while its bytes are in the
 * CPU's cache. It never returns the last byte of an invalid batch, so no object is completed with
 * one.
 */
final class SliceCursor implements BlockPayload.Cursor {
  private final TailSlice slice;
  private final Consumer<CorruptDataException> onViolation;
  private final ByteBuf header = Unpooled.wrappedBuffer(new byte[RecordBatches.HEADER_SIZE_BYTES]);
  private final CRC32C checksum = new CRC32C();
  private int batchIndex;
  private int batchPosition;

  SliceCursor(TailSlice slice, int startIndex, Consumer<CorruptDataException> onViolation) {
    this.slice = slice;
    this.onViolation = onViolation;
    batchIndex = startIndex;
  }

  @Override
  public void copyNext(byte[] target, int targetIndex, int length) {
    for (int index = targetIndex; index < targetIndex + length; ) {
      int sizeBytes = slice.getBatchSizeBytes(batchIndex);
      int count = Math.min(targetIndex + length - index, sizeBytes - batchPosition);
      slice.copyBatch(batchIndex, batchPosition, target, index, count);
      if (batchPosition < header.capacity()) {
        header.setBytes(
            batchPosition, target, index, Math.min(count, header.capacity() - batchPosition));
      }
      int uncoveredBytes =
          Math.clamp((long) RecordBatches.ATTRIBUTES_OFFSET - batchPosition, 0, count);
      checksum.update(target, index + uncoveredBytes, count - uncoveredBytes);
      index += count;
      batchPosition += count;
      if (batchPosition == sizeBytes) {
        validateBatch(sizeBytes);
        checksum.reset();
        batchIndex++;
        batchPosition = 0;
      }
    }
  }

  private void validateBatch(int sizeBytes) {
    long baseOffset = slice.getBatchBaseOffset(batchIndex);
    long endOffset =
        batchIndex + 1 < slice.getBatchCount()
            ? slice.getBatchBaseOffset(batchIndex + 1)
            : slice.getEndOffset();
    boolean checksumValid =
        (int) checksum.getValue() == header.getInt(RecordBatches.CHECKSUM_OFFSET)
            && RecordBatches.getSizeBytes(header, 0) == sizeBytes;
    // DeleteRecords can make a slice start within its first batch.
    if (checksumValid
        && RecordBatches.getBaseOffset(header, 0) == baseOffset
        && RecordBatches.getEndOffset(header, 0) == endOffset
        && (batchIndex > 0 || baseOffset <= slice.getStartOffset())) {
      return;
    }
    var violation =
        new CorruptDataException(
            "The flush of partitionId=%d, leaderEpoch=%d expects the offsets [%d, %d), but has a batch of [%d, %d) with checksumValid=%b"
                .formatted(
                    slice.getPartitionId(),
                    slice.getLeaderEpoch(),
                    batchIndex == 0 ? slice.getStartOffset() : baseOffset,
                    endOffset,
                    RecordBatches.getBaseOffset(header, 0),
                    RecordBatches.getEndOffset(header, 0),
                    checksumValid));
    onViolation.accept(violation);
    throw new ObjectStoreException(
        ObjectStoreException.Kind.UNAVAILABLE, "The upload was aborted", violation);
  }
}
