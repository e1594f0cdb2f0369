package io.tidelog.history.api;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Decompresses one raw Snappy block incrementally. It retains only as much output as the block's
 * copy elements refer to, which is 64 KiB with the reference compressor. Not thread-safe.
 */
final class SnappyBlockReader {
  private static final int LITERAL = 0;
  private static final int COPY_1_BYTE_DISTANCE = 1;
  private static final int COPY_2_BYTE_DISTANCE = 2;
  private static final int MAX_INLINE_LITERAL_BYTES = 60;

  private final ByteBuffer input;

  /** The declared output that follows the current element. */
  private long remainingBlockBytes;

  private long outputBytes;
  private long remainingElementBytes;

  /** The distance of the current copy element, or 0 for a literal. */
  private int copyDistance;

  private int windowIndex;

  SnappyBlockReader(ByteBuffer block) {
    input = block.duplicate();
    remainingBlockBytes = Integer.toUnsignedLong(ByteUtils.readUnsignedVarint(input));
  }

  /** Returns the uncompressed size that {@code block} declares. */
  static long getUncompressedBytes(ByteBuffer block) {
    return new SnappyBlockReader(block).remainingBlockBytes;
  }

  /** Validates {@code block}, and returns the size of the window that reading it needs. */
  static int measureWindowBytes(ByteBuffer block) throws IOException {
    var reader = new SnappyBlockReader(block);
    int windowBytes = 1;
    while (reader.advanceElement()) {
      windowBytes = Math.max(windowBytes, reader.copyDistance);
      if (reader.copyDistance == 0) {
        reader.input.position(reader.input.position() + (int) reader.remainingElementBytes);
      }
    }
    return windowBytes;
  }

  /**
   * Returns the number of bytes read, which is below {@code length} only at the block's end.
   *
   * @param window a ring buffer of at least {@link #measureWindowBytes}, the same in each call
   */
  int readBytes(byte[] window, byte[] target, int offset, int length) throws IOException {
    int count = 0;
    while (count < length && (remainingElementBytes > 0 || advanceElement())) {
      int sourceIndex = windowIndex - copyDistance;
      byte value =
          copyDistance == 0
              ? input.get()
              : window[sourceIndex < 0 ? sourceIndex + window.length : sourceIndex];
      window[windowIndex] = value;
      windowIndex = windowIndex + 1 == window.length ? 0 : windowIndex + 1;
      target[offset + count++] = value;
      remainingElementBytes--;
    }
    return count;
  }

  /** Reads the header of the next element. Returns false at the end of the block. */
  private boolean advanceElement() throws IOException {
    if (remainingBlockBytes == 0 && !input.hasRemaining()) {
      return false;
    }
    int tag = (int) readLittleEndian(1);
    int type = tag & 3;
    long length = (tag >>> 2) + 1L;
    long distance = 0;
    if (type == COPY_1_BYTE_DISTANCE) {
      length = ((tag >>> 2) & 7) + 4L;
      distance = ((tag >>> 5) << 8) | readLittleEndian(1);
    } else if (type != LITERAL) {
      distance = readLittleEndian(type == COPY_2_BYTE_DISTANCE ? 2 : 4);
    } else if (length > MAX_INLINE_LITERAL_BYTES) {
      length = readLittleEndian((int) length - MAX_INLINE_LITERAL_BYTES) + 1;
    }
    boolean hasSource =
        type == LITERAL
            ? length <= input.remaining()
            : distance > 0 && distance <= Math.min(outputBytes, Integer.MAX_VALUE);
    if (!hasSource || length > remainingBlockBytes) {
      throw new IOException(
          "Invalid Snappy element with length=%d and distance=%d after outputBytes=%d"
              .formatted(length, distance, outputBytes));
    }
    copyDistance = (int) distance;
    remainingElementBytes = length;
    remainingBlockBytes -= length;
    outputBytes += length;
    return true;
  }

  private long readLittleEndian(int sizeBytes) throws IOException {
    if (input.remaining() < sizeBytes) {
      throw new IOException("Truncated Snappy block after outputBytes=" + outputBytes);
    }
    long value = 0;
    for (int index = 0; index < sizeBytes; index++) {
      value |= Byte.toUnsignedLong(input.get()) << (index * Byte.SIZE);
    }
    return value;
  }
}
