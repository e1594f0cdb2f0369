package io.tidelog.broker.produce;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of one batch, either in place or through a fixed window over a decompressing
 * stream. Reusable and not thread-safe.
 */
final class RecordCursor {
  private static final int WINDOW_BYTES = 16 << 10;

  private final ByteBuffer streamWindow = ByteBuffer.allocate(WINDOW_BYTES);

  /** A CRC would be equal for all values that end with their own. */
  private final MessageDigest sha256 = createSha256();

  private final ByteBuffer hashBytes = ByteBuffer.allocate(sha256.getDigestLength());
  private boolean hashEnabled;

  /** The index from which the window has yet to be hashed, or -1 outside a hashed range. */
  private int hashIndex;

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

  /** Precedes a batch. Without {@code enabled}, its hashed ranges are ignored. */
  void resetHash(boolean enabled) {
    hashEnabled = enabled;
    hashIndex = -1;
    if (enabled) {
      sha256.reset();
    }
  }

  void beginHashedRange() {
    hashIndex = hashEnabled ? index : -1;
  }

  void endHashedRange() {
    updateHash();
    hashIndex = -1;
  }

  /** Returns 32 bits of the hash of the ranges since {@link #resetHash}. */
  int computeHash() {
    try {
      sha256.digest(hashBytes.array(), 0, hashBytes.capacity());
    } catch (DigestException e) {
      throw new IllegalStateException(e);
    }
    return hashBytes.getInt(0);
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
    updateHash();
    hashIndex = Math.min(hashIndex, 0);
    windowPosition += endIndex;
    index = 0;
    endIndex = stream.readNBytes(streamWindow.array(), 0, WINDOW_BYTES);
    return endIndex > 0;
  }

  private void updateHash() {
    if (hashIndex >= 0) {
      int limit = window.limit();
      sha256.update(window.limit(index).position(hashIndex));
      window.limit(limit);
    }
  }

  private static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
