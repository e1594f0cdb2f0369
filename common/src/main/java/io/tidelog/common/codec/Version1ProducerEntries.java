package io.tidelog.common.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Converts the producer entries of format version 1, which are varints, to the packed entries of
 * version 2. A producer id and a newest offset are differences from the preceding entry, if that
 * has a batch.
 */
final class Version1ProducerEntries {
  static final String SNAPSHOT_TYPE_NAME = "ProducerTable$Snapshot";

  private static final int MIN_ENCODED_ENTRY_BYTES = 6;
  private static final int ENTRY_SIZE_BYTES = 64;
  private static final int MAX_BATCH_COUNT = 5;
  private static final int OFFSET_BIT_COUNT = 36;
  private static final int FULL_WORD_SIZES = 0x8888_8888;

  private Version1ProducerEntries() {}

  /** Writes the four components of a producer table's snapshot. */
  static void transcodeSnapshot(CodedInputStream input, CodedOutputStream output)
      throws IOException {
    int timeSeconds = Math.toIntExact(input.readSInt64());
    long maxExpiredProducerId = input.readSInt64();
    int entryCount = Math.toIntExact(input.readSInt64());
    byte[] encoded = input.readRawBytes(Math.toIntExact(input.readSInt64()));
    if (entryCount < 0 || entryCount > encoded.length / MIN_ENCODED_ENTRY_BYTES) {
      throw new CodecException(
          "entryCount=%d does not fit into sizeBytes=%d".formatted(entryCount, encoded.length));
    }
    output.writeSInt64(1, timeSeconds);
    output.writeSInt64(2, maxExpiredProducerId);
    output.writeSInt64(3, entryCount);
    output.writeByteArray(
        4, readEntries(entryCount, CodedInputStream.newInstance(encoded), timeSeconds));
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
    return packEntries(output);
  }

  /** Combines each word by XOR with that of the previous entry, and keeps all its bytes. */
  private static byte[] packEntries(ByteBuffer entries) {
    int entryCount = entries.capacity() / ENTRY_SIZE_BYTES;
    var packed =
        ByteBuffer.allocate(entryCount * (Integer.BYTES + ENTRY_SIZE_BYTES) + Long.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    for (int index = 0; index < entries.capacity(); index += Long.BYTES) {
      if (index % ENTRY_SIZE_BYTES == 0) {
        packed.putInt(FULL_WORD_SIZES);
      }
      long previousWord = index < ENTRY_SIZE_BYTES ? 0 : entries.getLong(index - ENTRY_SIZE_BYTES);
      packed.putLong(entries.getLong(index) ^ previousWord);
    }
    return packed.array();
  }
}
