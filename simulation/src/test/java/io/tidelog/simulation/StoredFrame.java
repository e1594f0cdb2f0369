package io.tidelog.simulation;

import io.tidelog.wal.Frames;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** A block of a volume, read as the start of a WAL frame whether or not it is one. */
record StoredFrame(byte[] block) {
  private static final int CHECKSUM_SIZE_BYTES = 4;
  private static final int SEED_OFFSET = 8;
  private static final int POSITION_OFFSET = 16;
  private static final int PAYLOAD_SIZE_OFFSET = 32;

  long getChecksumSeed() {
    return ByteBuffer.wrap(block).getLong(SEED_OFFSET);
  }

  long getPosition() {
    return ByteBuffer.wrap(block).getLong(POSITION_OFFSET);
  }

  /** Returns the size of the header and of the part of the payload that is in this block. */
  int getUsedBytes() {
    return Math.clamp(
        Frames.HEADER_SIZE_BYTES + (long) ByteBuffer.wrap(block).getInt(PAYLOAD_SIZE_OFFSET),
        Frames.HEADER_SIZE_BYTES,
        block.length);
  }

  /** The checksum is valid if the frame has only this block. */
  void updateChecksum() {
    var checksum = new CRC32C();
    checksum.update(block, CHECKSUM_SIZE_BYTES, getUsedBytes() - CHECKSUM_SIZE_BYTES);
    ByteBuffer.wrap(block).putInt(0, (int) checksum.getValue());
  }
}
