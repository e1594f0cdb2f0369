package io.tidelog.metadata.history;

import java.util.Arrays;

/**
 * Reads what {@link VarintWriter} wrote. Throws {@link CorruptDataException} on any other input.
 */
public final class VarintReader {
  private final byte[] bytes;
  private int position;

  public VarintReader(byte[] bytes) {
    this.bytes = bytes;
  }

  public boolean hasRemaining() {
    return position < bytes.length;
  }

  /** Reads a value in [0, maxValue]. */
  public long readUnsigned(long maxValue) {
    long value = readBits();
    if (value < 0 || value > maxValue) {
      throw new CorruptDataException(
          "Varint value=%d before position=%d is not in [0, %d]"
              .formatted(value, position, maxValue));
    }
    return value;
  }

  /** Reads a value in [0, Integer.MAX_VALUE]. */
  public int readSize() {
    return (int) readUnsigned(Integer.MAX_VALUE);
  }

  public long readSigned() {
    long bits = readBits();
    return bits >>> 1 ^ -(bits & 1);
  }

  public byte[] readBytes() {
    int length = readSize();
    if (length > bytes.length - position) {
      throw new CorruptDataException(
          "Array length=%d at position=%d exceeds sizeBytes=%d"
              .formatted(length, position, bytes.length));
    }
    position += length;
    return Arrays.copyOfRange(bytes, position - length, position);
  }

  private long readBits() {
    long bits = 0;
    for (int shift = 0; shift < Long.SIZE && position < bytes.length; shift += 7) {
      byte group = bytes[position++];
      bits |= (group & 0x7FL) << shift;
      if (group >= 0) {
        return bits;
      }
    }
    throw new CorruptDataException("Unterminated varint before position=" + position);
  }
}
