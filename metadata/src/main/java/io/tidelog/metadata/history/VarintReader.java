package io.tidelog.metadata.history;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;

/**
 * Reads what {@link VarintWriter} wrote. Throws {@link CorruptDataException} on any other input.
 */
public final class VarintReader {
  private final CodedInputStream input;
  private final int sizeBytes;

  public VarintReader(byte[] bytes) {
    input = CodedInputStream.newInstance(bytes);
    sizeBytes = bytes.length;
  }

  public boolean hasRemaining() {
    return input.getTotalBytesRead() < sizeBytes;
  }

  /** Reads a value in [0, maxValue]. */
  public long readUnsigned(long maxValue) {
    long value = readBits();
    if (value < 0 || value > maxValue) {
      throw new CorruptDataException(
          "Varint value=%d before position=%d is not in [0, %d]"
              .formatted(value, input.getTotalBytesRead(), maxValue));
    }
    return value;
  }

  /** Reads a value in [0, Integer.MAX_VALUE]. */
  public int readSize() {
    return (int) readUnsigned(Integer.MAX_VALUE);
  }

  public long readSigned() {
    return CodedInputStream.decodeZigZag64(readBits());
  }

  public byte[] readBytes() {
    try {
      return input.readRawBytes(readSize());
    } catch (IOException e) {
      throw new CorruptDataException("An array's length exceeds sizeBytes=" + sizeBytes);
    }
  }

  private long readBits() {
    try {
      return input.readRawVarint64();
    } catch (IOException e) {
      throw new CorruptDataException(
          "Unterminated varint before position=" + input.getTotalBytesRead());
    }
  }
}
