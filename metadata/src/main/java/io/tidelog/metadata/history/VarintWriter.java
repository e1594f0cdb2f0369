package io.tidelog.metadata.history;

import java.util.Arrays;

/** Appends base-128 integers, least significant group first, to a growing array. */
public final class VarintWriter {
  private static final int MAX_VARINT_SIZE_BYTES = 10;

  private byte[] bytes;
  private int sizeBytes;

  public VarintWriter() {
    this(256);
  }

  public VarintWriter(int initialCapacityBytes) {
    bytes = new byte[initialCapacityBytes];
  }

  public void writeUnsigned(long value) {
    ensureCapacity(MAX_VARINT_SIZE_BYTES);
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      bytes[sizeBytes++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    bytes[sizeBytes++] = (byte) remaining;
  }

  /** Writes a zigzag-encoded value. */
  public void writeSigned(long value) {
    writeUnsigned(value << 1 ^ value >> 63);
  }

  /** Writes the length of {@code array}, then its content. */
  public void writeBytes(byte[] array) {
    writeUnsigned(array.length);
    ensureCapacity(array.length);
    System.arraycopy(array, 0, bytes, sizeBytes, array.length);
    sizeBytes += array.length;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, sizeBytes);
  }

  private void ensureCapacity(int additionalBytes) {
    if (sizeBytes + additionalBytes > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length + additionalBytes);
    }
  }
}
