package io.tidelog.broker.produce;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of one batch, either in place or through a fixed window over a decompressing
 * stream. Reusable and not thread-safe.
 */
final class RecordCursor {
  private static final int WINDOW_BYTES = 16 << 10;

  private final ByteBuffer streamWindow = ByteBuffer.allocate(WINDOW_BYTES);
  private ByteBuffer window = streamWindow;
  private @Nullable InputStream stream;
  private int index;
  private int endIndex;

  /** The position, within the records, that corresponds to index 0 of the window. */
  private long windowPosition;

  void wrapBuffer(ByteBuffer records) {
    window = records;
    stream = null;
    index = records.position();
    endIndex = records.limit();
    windowPosition = -index;
  }

  void wrapStream(InputStream records) {
    window = streamWindow;
    stream = records;
    index = 0;
    endIndex = 0;
    windowPosition = 0;
  }

  long getPosition() {
    return windowPosition + index;
  }

  boolean isAtEnd() throws IOException {
    return index == endIndex && !refillWindow();
  }

  int readVarint() throws IOException {
    int value = (int) readUnsigned(Integer.SIZE);
    return (value >>> 1) ^ -(value & 1);
  }

  long readVarlong() throws IOException {
    long value = readUnsigned(Long.SIZE);
    return (value >>> 1) ^ -(value & 1);
  }

  void skipBytes(int length) throws IOException {
    int remaining = length;
    while (remaining > endIndex - index) {
      remaining -= endIndex - index;
      index = endIndex;
      requireMoreBytes();
    }
    index += remaining;
  }

  private long readUnsigned(int bitCount) throws IOException {
    long value = 0;
    for (int shift = 0; shift < bitCount; shift += 7) {
      if (index == endIndex) {
        requireMoreBytes();
      }
      byte next = window.get(index++);
      // Clients disagree on the meaning of excess bits in the last byte.
      if (shift + 7 > bitCount && next >>> (bitCount - shift) != 0) {
        break;
      }
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new BatchRejectedException(
        Errors.INVALID_RECORD, "A varint exceeds " + bitCount + " bits");
  }

  private void requireMoreBytes() throws IOException {
    if (!refillWindow()) {
      throw new BatchRejectedException(
          Errors.INVALID_RECORD,
          "The batch ends within a record, after " + getPosition() + " bytes of records");
    }
  }

  private boolean refillWindow() throws IOException {
    if (stream == null) {
      return false;
    }
    windowPosition += endIndex;
    index = 0;
    endIndex = stream.readNBytes(streamWindow.array(), 0, WINDOW_BYTES);
    return endIndex > 0;
  }
}
