package io.tidelog.log.state;

import io.tidelog.metadata.history.VarintReader;
import io.tidelog.wal.CorruptWalException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Converts the producer entries of format version 1, which are varints, to the 64-byte entries of
 * version 2. A producer id and a newest offset are differences from the preceding entry, if that
 * has a batch.
 */
final class Version1ProducerEntries {
  private static final int MIN_ENCODED_ENTRY_BYTES = 6;
  private static final int ENTRY_SIZE_BYTES = 64;
  private static final int MAX_BATCH_COUNT = 5;
  private static final int OFFSET_BIT_COUNT = 36;

  private Version1ProducerEntries() {}

  static byte[] convertEntries(int entryCount, byte[] encoded, int timeSeconds) {
    if (entryCount < 0 || entryCount > encoded.length / MIN_ENCODED_ENTRY_BYTES) {
      throw new CorruptWalException(
          "entryCount=%d does not fit into sizeBytes=%d", entryCount, encoded.length);
    }
    var reader = new VarintReader(encoded);
    var output = ByteBuffer.allocate(entryCount * ENTRY_SIZE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    long previousProducerId = 0;
    long previousOffset = 0;
    for (int index = 0; index < entryCount; index++) {
      long producerId = previousProducerId + reader.readSigned();
      int epochAndResumedFlag = (int) reader.readSigned();
      int nextSequence = ((int) reader.readSigned() + 1) & Integer.MAX_VALUE;
      output
          .position(index * ENTRY_SIZE_BYTES)
          .putLong(~producerId)
          .putInt(nextSequence | ((epochAndResumedFlag >> Short.SIZE) << (Integer.SIZE - 1)))
          .putInt(timeSeconds - (int) reader.readSigned())
          .putInt((int) reader.readSigned())
          .putShort((short) epochAndResumedFlag);
      long offset = previousOffset;
      previousProducerId = 0;
      previousOffset = 0;
      for (int batchIndex = 0; batchIndex < MAX_BATCH_COUNT; batchIndex++) {
        long offsetCount = reader.readSigned();
        if (offsetCount == 0) {
          break;
        }
        offset += reader.readSigned();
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
