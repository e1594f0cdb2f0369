package io.tidelog.history.inspect;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.history.Extent;
import org.apache.kafka.common.KafkaException;

/** Checks that an extent's payload consists of valid batches that end at its endOffset. */
final class ExtentValidator {
  private ExtentValidator() {}

  /** Throws {@link CorruptDataException} unless the readable bytes of {@code batches} are valid. */
  static void validateBatches(Extent extent, ByteBuf batches) {
    long endOffset = Long.MIN_VALUE;
    for (int index = batches.readerIndex();
        index < batches.writerIndex();
        index += RecordBatches.getSizeBytes(batches, index)) {
      if (!isValidBatch(batches, index)
          || RecordBatches.getBaseOffset(batches, index) < endOffset) {
        throw new CorruptDataException(
            "Invalid batch at index=" + index + " in " + extent.location());
      }
      endOffset = RecordBatches.getEndOffset(batches, index);
    }
    if (endOffset != extent.endOffset()) {
      throw new CorruptDataException("The batches end at offset=" + endOffset + " in " + extent);
    }
  }

  private static boolean isValidBatch(ByteBuf batches, int index) {
    int remainingBytes = batches.writerIndex() - index;
    if (remainingBytes < RecordBatches.HEADER_SIZE_BYTES) {
      return false;
    }
    int sizeBytes = RecordBatches.getSizeBytes(batches, index);
    try {
      return sizeBytes >= RecordBatches.HEADER_SIZE_BYTES
          && sizeBytes <= remainingBytes
          && RecordBatches.wrapBatch(batches, index).isValid();
    } catch (KafkaException _) {
      return false;
    }
  }
}
