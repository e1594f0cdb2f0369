package io.tidelog.log.state;

import io.tidelog.log.api.KeyedRecord;
import io.tidelog.wal.CorruptWalException;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/// The latest value of each key, off the heap. Records are contiguous, and have the same
/// little-endian layout in memory and in a snapshot:
///
///     offset  size  field
///          0     8  offset          REMOVED once the record is replaced or deleted
///          8     4  keySizeBytes
///         12     4  valueSizeBytes
///         16        key, value
///
/// A value of unchanged size, such as a committed offset, is overwritten in place. The hash index
/// has the position plus one of each key's last record, and is built on first use.
final class CommittedRecords implements AutoCloseable {
  static final int HEADER_SIZE_BYTES = 16;

  private static final int KEY_SIZE = 8;
  private static final int VALUE_SIZE = 12;
  private static final long REMOVED = -1;
  private static final int NO_RECORD = -1;
  private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  /** Clients choose the keys. No result depends on the order of the index. */
  private final long hashSeed = ThreadLocalRandom.current().nextLong();

  private OffHeapBlock records;
  private OffHeapBlock index = OffHeapBlock.EMPTY;
  private int endPosition;
  private int liveBytes;
  private int usedSlotCount;

  CommittedRecords(byte[] encoded) {
    validateRecords(wrapBytes(encoded));
    records = new OffHeapBlock(OffHeapBlock.roundUpSize(encoded.length));
    records.getBuffer().put(0, encoded);
    endPosition = encoded.length;
    liveBytes = encoded.length;
  }

  /** Returns a mutable list of the records from {@link #encodeRecords}. */
  static List<KeyedRecord> decodeRecords(byte[] encoded) {
    List<KeyedRecord> decoded = new ArrayList<>();
    for (ByteBuffer input = wrapBytes(encoded); input.hasRemaining(); ) {
      long offset = input.getLong();
      var key = new byte[input.getInt()];
      var value = new byte[input.getInt()];
      input.get(key).get(value);
      decoded.add(new KeyedRecord(offset, -1, (short) -1, key, value));
    }
    return decoded;
  }

  byte[] encodeRecords() {
    var encoded = new byte[liveBytes];
    copyLiveRecords(ByteBuffer.wrap(encoded));
    return encoded;
  }

  int getSizeBytes() {
    return liveBytes;
  }

  long getMemoryBytes() {
    return (long) records.getBuffer().capacity() + index.getBuffer().capacity();
  }

  /** Returns the offset of the key's record, or -1. */
  long findOffset(byte[] key) {
    int position = getLivePosition(findSlot(key));
    return position == NO_RECORD ? -1 : records.getBuffer().getLong(position);
  }

  /** Replaces the key's record, or deletes it if {@code value} is null. */
  void putRecord(long offset, byte[] key, byte @Nullable [] value) {
    int position = getLivePosition(findSlot(key));
    ByteBuffer buffer = records.getBuffer();
    if (position != NO_RECORD) {
      if (value != null && value.length == buffer.getInt(position + VALUE_SIZE)) {
        buffer.putLong(position, offset).put(position + HEADER_SIZE_BYTES + key.length, value);
        return;
      }
      buffer.putLong(position, REMOVED);
      liveBytes -= getRecordSizeBytes(buffer, position);
    }
    int addedBytes = value == null ? 0 : HEADER_SIZE_BYTES + key.length + value.length;
    int requiredBytes = Math.addExact(liveBytes, addedBytes);
    if (addedBytes > buffer.capacity() - endPosition || requiredBytes < endPosition / 2) {
      compactRecords(Math.addExact(requiredBytes, requiredBytes / 4));
    }
    if (value != null) {
      appendRecord(offset, key, value);
    }
  }

  @Override
  public void close() {
    records.close();
    records = OffHeapBlock.EMPTY;
    endPosition = 0;
    liveBytes = 0;
    discardIndex();
  }

  private void appendRecord(long offset, byte[] key, byte[] value) {
    int slot = findSlot(key);
    usedSlotCount += index.getBuffer().getInt(slot) == 0 ? 1 : 0;
    index.getBuffer().putInt(slot, endPosition + 1);
    ByteBuffer output = records.getBuffer().position(endPosition);
    output.putLong(offset).putInt(key.length).putInt(value.length).put(key).put(value);
    liveBytes += output.position() - endPosition;
    endPosition = output.position();
  }

  private void compactRecords(int minCapacityBytes) {
    var compacted = new OffHeapBlock(OffHeapBlock.roundUpSize(minCapacityBytes));
    copyLiveRecords(compacted.getBuffer());
    records.close();
    records = compacted;
    endPosition = liveBytes;
    discardIndex();
  }

  private void copyLiveRecords(ByteBuffer target) {
    ByteBuffer source = records.getBuffer();
    int position = 0;
    int copiedBytes = 0;
    try {
      // After the last removed record, the rest is one copy.
      while (endPosition - position > liveBytes - copiedBytes) {
        int sizeBytes = getRecordSizeBytes(source, position);
        if (source.getLong(position) != REMOVED) {
          target.put(copiedBytes, source, position, sizeBytes);
          copiedBytes += sizeBytes;
        }
        position += sizeBytes;
      }
      target.put(copiedBytes, source, position, endPosition - position);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  private int getLivePosition(int slot) {
    int position = index.getBuffer().getInt(slot) - 1;
    return position == NO_RECORD || records.getBuffer().getLong(position) == REMOVED
        ? NO_RECORD
        : position;
  }

  /** Returns the byte position of the key's slot, or of the empty slot that it would take. */
  private int findSlot(byte[] key) {
    if ((usedSlotCount + 1L) * 2 * Integer.BYTES > index.getBuffer().capacity()) {
      buildIndex();
    }
    return probeIndex(wrapBytes(key));
  }

  private int probeIndex(ByteBuffer key) {
    ByteBuffer slots = index.getBuffer();
    for (int hash = hashKey(key); ; hash++) {
      int slot = (hash * Integer.BYTES) & (slots.capacity() - 1);
      if (slots.getInt(slot) == 0 || getKey(slots.getInt(slot) - 1).equals(key)) {
        return slot;
      }
    }
  }

  private void buildIndex() {
    ByteBuffer buffer = records.getBuffer();
    int recordCount = 0;
    for (int position = 0;
        position < endPosition;
        position += getRecordSizeBytes(buffer, position)) {
      recordCount++;
    }
    discardIndex();
    index = new OffHeapBlock(Integer.highestOneBit(5 * recordCount + 16) * Integer.BYTES);
    for (int position = 0;
        position < endPosition;
        position += getRecordSizeBytes(buffer, position)) {
      if (buffer.getLong(position) != REMOVED) {
        index.getBuffer().putInt(probeIndex(getKey(position)), position + 1);
        usedSlotCount++;
      }
    }
  }

  private void discardIndex() {
    index.close();
    index = OffHeapBlock.EMPTY;
    usedSlotCount = 0;
  }

  private ByteBuffer getKey(int position) {
    ByteBuffer buffer = records.getBuffer();
    return buffer
        .slice(position + HEADER_SIZE_BYTES, buffer.getInt(position + KEY_SIZE))
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  private int hashKey(ByteBuffer key) {
    long hash = hashSeed;
    for (int position = 0; position < key.limit(); ) {
      boolean fullWord = key.limit() - position >= Long.BYTES;
      hash ^= fullWord ? key.getLong(position) : key.get(position);
      hash = (hash * HASH_MULTIPLIER) ^ Math.unsignedMultiplyHigh(hash, HASH_MULTIPLIER);
      position += fullWord ? Long.BYTES : 1;
    }
    return Long.hashCode(hash);
  }

  private static void validateRecords(ByteBuffer input) {
    for (int position = 0;
        position < input.limit();
        position += getRecordSizeBytes(input, position)) {
      int remainingBytes = input.limit() - position - HEADER_SIZE_BYTES;
      if (remainingBytes < 0
          || input.getLong(position) < 0
          || Integer.toUnsignedLong(input.getInt(position + KEY_SIZE))
                  + Integer.toUnsignedLong(input.getInt(position + VALUE_SIZE))
              > remainingBytes) {
        throw new CorruptWalException(
            "The keyed record at position=%d of sizeBytes=%d is malformed",
            position, input.limit());
      }
    }
  }

  private static int getRecordSizeBytes(ByteBuffer buffer, int position) {
    return HEADER_SIZE_BYTES
        + buffer.getInt(position + KEY_SIZE)
        + buffer.getInt(position + VALUE_SIZE);
  }

  private static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
