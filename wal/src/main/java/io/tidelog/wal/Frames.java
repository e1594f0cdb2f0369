package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.BlockVolume;
import java.util.zip.CRC32C;

/// The unit of a WAL write: a big-endian header, a payload, and padding to 4 KiB.
///
///     offset  size  field
///          0     4  checksum          CRC32C of bytes [4, 40 + payloadSizeBytes)
///          4     2  formatVersion
///          6     2  flags             bit 0: the next frame starts the next segment
///          8     8  checksumSeed      derived from the volume id, the walEpoch and the ring
///         16     8  position          never wraps
///         24     8  confirmedPosition the ring's confirmed prefix when the frame was submitted
///         32     4  payloadSizeBytes
///         36     4  reserved
public final class Frames {
  public static final int HEADER_SIZE_BYTES = 40;

  private static final short FORMAT_VERSION = 2;
  private static final int VERSION_OFFSET = 4;
  private static final int FLAGS_OFFSET = 6;
  private static final int SEED_OFFSET = 8;
  private static final int POSITION_OFFSET = 16;
  private static final int CONFIRMED_POSITION_OFFSET = 24;
  private static final int PAYLOAD_SIZE_OFFSET = 32;
  private static final int ENDS_SEGMENT_FLAG = 1;

  private Frames() {}

  /** Returns the size of a frame with its padding. */
  public static int getFrameSizeBytes(int payloadSizeBytes) {
    return (HEADER_SIZE_BYTES + payloadSizeBytes + BlockVolume.BLOCK_SIZE_BYTES - 1)
        & -BlockVolume.BLOCK_SIZE_BYTES;
  }

  /** Writes the header and the padding of a frame whose payload is in place at index 40. */
  static void sealFrame(
      ByteBuf frame,
      Ring ring,
      long position,
      long confirmedPosition,
      int payloadSizeBytes,
      boolean endsSegment) {
    int endIndex = HEADER_SIZE_BYTES + payloadSizeBytes;
    frame.setZero(endIndex, getFrameSizeBytes(payloadSizeBytes) - endIndex);
    writeHeader(frame, ring, position, confirmedPosition, payloadSizeBytes, endsSegment);
  }

  /** Equals {@link #sealFrame} for a buffer that ends with the payload. */
  static void writeHeader(
      ByteBuf frame,
      Ring ring,
      long position,
      long confirmedPosition,
      int payloadSizeBytes,
      boolean endsSegment) {
    frame
        .setShort(VERSION_OFFSET, FORMAT_VERSION)
        .setShort(FLAGS_OFFSET, endsSegment ? ENDS_SEGMENT_FLAG : 0)
        .setLong(SEED_OFFSET, ring.checksumSeed())
        .setLong(POSITION_OFFSET, position)
        .setLong(CONFIRMED_POSITION_OFFSET, confirmedPosition)
        .setLong(PAYLOAD_SIZE_OFFSET, (long) payloadSizeBytes << Integer.SIZE)
        .setInt(0, computeChecksum(frame, 0, payloadSizeBytes));
  }

  /** Equals {@link #isComplete}, but throws if the complete frame has an unknown format. */
  static boolean isValid(ByteBuf buffer, int index, Ring ring, long position) {
    boolean complete = isComplete(buffer, index, ring, position);
    if (complete) {
      verifyVersion(buffer, index);
    }
    return complete;
  }

  /** Returns whether the buffer has, at {@code index}, the complete frame of {@code position}. */
  static boolean isComplete(ByteBuf buffer, int index, Ring ring, long position) {
    int payloadSizeBytes = getPayloadSizeBytes(buffer, index);
    return hasHeader(buffer, index, ring, position)
        && payloadSizeBytes >= 0
        && payloadSizeBytes <= buffer.writerIndex() - index - HEADER_SIZE_BYTES
        && buffer.getInt(index) == computeChecksum(buffer, index, payloadSizeBytes);
  }

  static void verifyVersion(ByteBuf buffer, int index) {
    short version = buffer.getShort(index + VERSION_OFFSET);
    if (version < 1 || version > FORMAT_VERSION) {
      throw new CorruptWalException(
          "Frame at position=%d has formatVersion=%d, expected 1 to %d",
          getPosition(buffer, index), version, FORMAT_VERSION);
    }
  }

  /** Returns the header and the payload of the complete frame at {@code index}. */
  static ByteBuf sliceFrame(ByteBuf buffer, int index) {
    return buffer.slice(index, HEADER_SIZE_BYTES + getPayloadSizeBytes(buffer, index));
  }

  /** Returns whether the frame of {@code position} starts at {@code index}, complete or not. */
  static boolean hasHeader(ByteBuf buffer, int index, Ring ring, long position) {
    return buffer.getLong(index + SEED_OFFSET) == ring.checksumSeed()
        && buffer.getLong(index + POSITION_OFFSET) == position;
  }

  static boolean isVersion1(ByteBuf buffer, int index) {
    return buffer.getShort(index + VERSION_OFFSET) == 1;
  }

  static long getPosition(ByteBuf buffer, int index) {
    return buffer.getLong(index + POSITION_OFFSET);
  }

  static int getPayloadSizeBytes(ByteBuf buffer, int index) {
    return buffer.getInt(index + PAYLOAD_SIZE_OFFSET);
  }

  static long getConfirmedPosition(ByteBuf buffer, int index) {
    return buffer.getLong(index + CONFIRMED_POSITION_OFFSET);
  }

  /** Returns the position of the frame that follows the sealed frame at {@code index}. */
  static long getNextPosition(ByteBuf buffer, int index, Ring ring) {
    long position = buffer.getLong(index + POSITION_OFFSET);
    boolean endsSegment = (buffer.getShort(index + FLAGS_OFFSET) & ENDS_SEGMENT_FLAG) != 0;
    long endPosition = position + getFrameSizeBytes(getPayloadSizeBytes(buffer, index));
    return endsSegment ? ring.alignToSegment(endPosition) : endPosition;
  }

  private static int computeChecksum(ByteBuf buffer, int index, int payloadSizeBytes) {
    var checksum = new CRC32C();
    checksum.update(
        buffer.nioBuffer(
            index + VERSION_OFFSET, HEADER_SIZE_BYTES - VERSION_OFFSET + payloadSizeBytes));
    return (int) checksum.getValue();
  }
}
