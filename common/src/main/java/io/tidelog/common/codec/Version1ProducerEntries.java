package io.tidelog.common.codec;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Converts the producer entries of format version 1, which are varints, to the 64-byte entries of
 * version 2. A producer id and a newest offset are differences from the preceding entry, if that
 * has a batch.
 */
public final class Version1ProducerEntries {
  private static final int MIN_ENCODED_ENTRY_BYTES = 6;
  private static final int ENTRY_SIZE_BYTES = 64;
  private static final int MAX_BATCH_COUNT = 5;
  private static final int OFFSET_BIT_COUNT = 36;

  private Version1ProducerEntries() {}

  public static byte[] convertEntries(int entryCount, byte[] encoded, int timeSeconds) {
    if (entryCount < 0 || entryCount > encoded.length / MIN_ENCODED_ENTRY_BYTES) {
      throw new CodecException(
          "entryCount=%d does not fit into sizeBytes=%d".formatted(entryCount, encoded.length));
    }
    try {
      return readEntries(entryCount, CodedInputStream.newInstance(encoded), timeSeconds);
    } catch (IOException e) {
      throw new CodecException("Invalid version 1 producer entries: " + e.getMessage(), e);
    }
  }

  private static byte[] readEntries(int entryCount, CodedInputStream reader, int timeSeconds)
      throws IOException {
    var output = ByteBuffer.allocate(entryCount * ENTRY_SIZE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    long previousProducerId = 0;
    long previousOffset = 0;
    for (int index = 0; index < entryCount; index++) {
      long producerId = previousProducerId + reader.readSInt64();
      int epochAndResumedFlag = (int) reader.readSInt64();
      int nextSequence = ((int) reader.readSInt64() + 1) & Integer.MAX_VALUE;
      output
          .position(index * ENTRY_SIZE_BYTES)
          .putLong(~producerId)
          .putInt(nextSequence | ((epochAndResumedFlag >> Short.SIZE) << (Integer.SIZE - 1)))
          .putInt(timeSeconds - (int) reader.readSInt64())
          .putInt((int) reader.readSInt64())
          .putShort((short) epochAndResumedFlag);
      long offset = previousOffset;
      previousProducerId = 0;
      previousOffset = 0;
      for (int batchIndex = 0; batchIndex < MAX_BATCH_COUNT; batchIndex++) {
        long offsetCount = reader.readSInt64();
        if (offsetCount == 0) {
          break;
        }
        offset += reader.readSInt64();
        if (batchIndex == 0) {
          previousProducerId = producerId;
          previousOffset = offset;
          output.putChar((char) (offset >>> OFFSET_BIT_COUNT));
        }
        output.putLong(
            (offsetCount << OFFSET_BIT_COUNT) | (offset & ((1L << OFFSET_BIT_COUNT) - 1)));
      }
    }
    return output.array();
  }
}
