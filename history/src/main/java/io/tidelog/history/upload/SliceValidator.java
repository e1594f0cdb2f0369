package io.tidelog.history.upload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.api.TailSlice;
import io.tidelog.metadata.history.CorruptDataException;
import java.util.zip.CRC32C;

/** Checks a slice before it replaces the WAL's copy. */
public final class SliceValidator {
  private static final int CHUNK_BYTES = 16 << 10;

  private SliceValidator() {}

  /**
   * Throws {@link CorruptDataException} unless the batches have valid checksums and cover the
   * slice's offsets once.
   */
  public static void validateSlice(TailSlice slice) {
    byte[] chunk =
        new byte[Math.clamp(slice.getSizeBytes(), RecordBatches.HEADER_SIZE_BYTES, CHUNK_BYTES)];
    ByteBuf header = Unpooled.wrappedBuffer(chunk);
    var checksum = new CRC32C();
    long expectedOffset = slice.getStartOffset();
    for (int batchIndex = 0; batchIndex < slice.getBatchCount(); batchIndex++) {
      int sizeBytes = slice.getBatchSizeBytes(batchIndex);
      int position = Math.min(sizeBytes, chunk.length);
      slice.copyBatch(batchIndex, 0, chunk, 0, position);
      long baseOffset = RecordBatches.getBaseOffset(header, 0);
      long endOffset = RecordBatches.getEndOffset(header, 0);
      // DeleteRecords can make a slice start within its first batch.
      if ((batchIndex == 0 ? baseOffset > expectedOffset : baseOffset != expectedOffset)
          || endOffset <= expectedOffset
          || baseOffset != slice.getBatchBaseOffset(batchIndex)
          || sizeBytes != RecordBatches.getSizeBytes(header, 0)) {
        throw createViolation(
            slice,
            expectedOffset,
            "has a batch of the offsets [%d, %d) and sizeBytes=%d"
                .formatted(baseOffset, endOffset, sizeBytes));
      }
      int expectedChecksum = header.getInt(RecordBatches.CHECKSUM_OFFSET);
      checksum.reset();
      checksum.update(
          chunk, RecordBatches.ATTRIBUTES_OFFSET, position - RecordBatches.ATTRIBUTES_OFFSET);
      for (; position < sizeBytes; position += chunk.length) {
        int length = Math.min(sizeBytes - position, chunk.length);
        slice.copyBatch(batchIndex, position, chunk, 0, length);
        checksum.update(chunk, 0, length);
      }
      if ((int) checksum.getValue() != expectedChecksum) {
        throw createViolation(slice, expectedOffset, "has a batch with a wrong checksum");
      }
      expectedOffset = endOffset;
    }
    if (expectedOffset != slice.getEndOffset()) {
      throw createViolation(
          slice, expectedOffset, "declares endOffset=" + slice.getEndOffset() + " but ends");
    }
  }

  private static CorruptDataException createViolation(
      TailSlice slice, long offset, String violation) {
    return new CorruptDataException(
        "The flush of partitionId=%d, leaderEpoch=%d %s at offset=%d"
            .formatted(slice.getPartitionId(), slice.getLeaderEpoch(), violation, offset));
  }
}
