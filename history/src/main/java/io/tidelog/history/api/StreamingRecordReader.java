package io.tidelog.history.api;

import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the records of a batch in constant memory. Kafka's iterator allocates each record's
 * key, value and headers, which in a compressed batch can take gigabytes. Not thread-safe.
 */
public final class StreamingRecordReader implements AutoCloseable {
  private static final int CHUNK_BYTES = 4096;

  private final BufferSupplier buffers = BufferSupplier.create();
  private final byte[] chunk = new byte[CHUNK_BYTES];
  private final DigestOutputStream keyDigest =
      new DigestOutputStream(OutputStream.nullOutputStream(), createSha256());
  private InputStream input = InputStream.nullInputStream();
  private long baseOffset;
  private long baseTimestamp;
  private int remainingCount;

  /** The unread bytes of the current record. */
  private int remainingBytes;

  private int attributes;
  private long timestamp;
  private int offsetDelta;
  private boolean hasValue;

  /**
   * Positions the cursor before the first record of {@code batch}, whose bytes are {@code source}.
   */
  public void openBatch(RecordBatch batch, ByteBuffer source) throws IOException {
    input.close();
    input = RecordStreams.openStream(batch, source, buffers, Integer.MAX_VALUE);
    baseOffset = batch.baseOffset();
    baseTimestamp = source.getLong(RecordBatches.BASE_TIMESTAMP_OFFSET);
    remainingCount = source.getInt(RecordBatches.RECORD_COUNT_OFFSET);
    remainingBytes = 0;
  }

  /** Reads the next record up to its key. Returns false at the end of the batch. */
  public boolean advanceRecord() throws IOException {
    if (remainingCount-- <= 0) {
      return false;
    }
    input.skipNBytes(remainingBytes);
    remainingBytes = ByteUtils.readVarint(input);
    attributes = readByte();
    timestamp = baseTimestamp + readVarlong();
    offsetDelta = (int) readVarlong();
    return true;
  }

  public long getOffset() {
    return baseOffset + offsetDelta;
  }

  public long getTimestamp() {
    return timestamp;
  }

  /**
   * Returns the SHA-256 of the record's key, or null if it has none. Called at most once for a
   * record.
   */
  public @Nullable ByteBuffer readKeyHash() throws IOException {
    int keyBytes = (int) readVarlong();
    copyBytes(keyBytes, keyDigest);
    hasValue = readVarlong() >= 0;
    return keyBytes < 0 ? null : ByteBuffer.wrap(keyDigest.getMessageDigest().digest());
  }

  /** Valid after {@link #readKeyHash}. */
  public boolean hasValue() {
    return hasValue;
  }

  /** Writes the record, whose key has not been read, for a batch with {@code newBaseTimestamp}. */
  public void copyRecord(DataOutputStream output, long newBaseTimestamp) throws IOException {
    long timestampDelta = timestamp - newBaseTimestamp;
    ByteUtils.writeVarint(
        1
            + ByteUtils.sizeOfVarlong(timestampDelta)
            + ByteUtils.sizeOfVarint(offsetDelta)
            + remainingBytes,
        output);
    output.write(attributes);
    ByteUtils.writeVarlong(timestampDelta, output);
    ByteUtils.writeVarint(offsetDelta, output);
    copyBytes(remainingBytes, output);
  }

  /** Frees the decompressor. The cursor can open another batch afterwards. */
  @Override
  public void close() throws IOException {
    input.close();
    input = InputStream.nullInputStream();
  }

  /** Counts the bytes that it reads, since a producer may pad a varint. */
  private long readVarlong() throws IOException {
    int length = 0;
    do {
      chunk[length] = (byte) readByte();
    } while (chunk[length++] < 0);
    return ByteUtils.readVarlong(ByteBuffer.wrap(chunk, 0, length));
  }

  private int readByte() throws IOException {
    int value = input.read();
    if (value < 0 || --remainingBytes < 0) {
      throw createTruncationError();
    }
    return value;
  }

  private void copyBytes(int sizeBytes, OutputStream output) throws IOException {
    for (int copiedBytes = 0; copiedBytes < sizeBytes; copiedBytes += CHUNK_BYTES) {
      int length = Math.min(CHUNK_BYTES, sizeBytes - copiedBytes);
      if (input.readNBytes(chunk, 0, length) < length) {
        throw createTruncationError();
      }
      remainingBytes -= length;
      output.write(chunk, 0, length);
    }
  }

  private EOFException createTruncationError() {
    return new EOFException("Truncated record in the batch with baseOffset=" + baseOffset);
  }

  private static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK provides SHA-256", e);
    }
  }
}
