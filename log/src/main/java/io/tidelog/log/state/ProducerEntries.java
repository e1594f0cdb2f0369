package io.tidelog.log.state;

import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An off-heap hash table by producer id with linear probing. Each slot is one entry and one cache
 * line, so a lookup that finds its first slot costs one cache miss. An entry is named by its byte
 * position in {@link #getBuffer}; both are valid until an entry is added or removed.
 *
 * <p>Entries that were loaded from a snapshot stay {@link PackedEntries packed} until their first
 * use, so that a table which is only followed or forwarded is never decoded.
 */
final class ProducerEntries implements AutoCloseable {
  static final int NO_ENTRY = -1;

  /** The first 8 bytes are the complement of the producer id, or 0 in an empty slot. */
  static final int ENTRY_SIZE_BYTES = OffHeapBlock.CACHE_LINE_BYTES;

  /** Ids that were not chosen to collide reach this with a probability below 1e-8. */
  private static final int MAX_PROBE_COUNT = 512;

  static final long DEFAULT_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  private OffHeapBlock block = OffHeapBlock.EMPTY;
  private ByteBuffer buffer = block.getBuffer();
  private int entryCount;

  /** Replaces the table until its first use. */
  private byte @Nullable [] packed;

  private long hashMultiplier = DEFAULT_MULTIPLIER;

  /** Has the table's address. */
  private @Nullable TailRow row;

  static ProducerEntries decodeEntries(int entryCount, byte[] bytes) {
    PackedEntries.verifyEntries(bytes, entryCount);
    var entries = new ProducerEntries();
    if (entryCount > 0) {
      entries.packed = bytes;
      entries.entryCount = entryCount;
    }
    return entries;
  }

  /** Returns the packed entries, which the caller must not modify. */
  byte[] encodeEntries() {
    try {
      return packed != null ? packed : PackedEntries.packEntries(buffer, entryCount);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  ByteBuffer getBuffer() {
    if (packed != null) {
      unpackEntries(packed);
    }
    return buffer;
  }

  /** Returns false while the entries are packed or absent. */
  boolean hasSlots() {
    return buffer.capacity() > 0;
  }

  int getMemoryBytes() {
    return packed != null ? packed.length : buffer.capacity();
  }

  int getEntryCount() {
    return entryCount;
  }

  long getProducerId(int entry) {
    return ~buffer.getLong(entry);
  }

  /** Returns the producer's entry, or {@link #NO_ENTRY}. */
  int findEntry(long producerId) {
    if (entryCount == 0) {
      return NO_ENTRY;
    }
    if (packed != null) {
      unpackEntries(packed);
    }
    int slot = findSlot(producerId);
    return buffer.getLong(slot) == 0 ? NO_ENTRY : slot;
  }

  /** Loads the slot that {@link #findEntry} probably needs, without a branch on its contents. */
  long prefetchEntry(long producerId) {
    return buffer.capacity() == 0 ? 0 : buffer.getLong(getFirstSlot(producerId));
  }

  /**
   * Stores the table's address in {@code target}, until the table moves. Returns whether {@link
   * RegularProducers} can search it.
   */
  boolean shareTable(TailRow target) {
    row = target;
    target.setField(TailRow.PRODUCERS_ADDRESS, block.getAddress());
    target.setField(TailRow.PRODUCER_SLOT_COUNT, buffer.capacity() / ENTRY_SIZE_BYTES);
    return hashMultiplier == DEFAULT_MULTIPLIER;
  }

  /** Adds a zeroed entry for a producer that {@link #findEntry} has not found. */
  int addEntry(long producerId) {
    if ((entryCount + 1L) * ENTRY_SIZE_BYTES * 4 > buffer.capacity() * 3L) {
      rebuildTable(entryCount + entryCount / 6 + 1);
    }
    int slot = findSlot(producerId);
    if (Math.floorMod(slot - getFirstSlot(producerId), buffer.capacity())
        > MAX_PROBE_COUNT * ENTRY_SIZE_BYTES) {
      hashMultiplier = ThreadLocalRandom.current().nextLong() | 1;
      rebuildTable(entryCount + 1);
      slot = findSlot(producerId);
    }
    buffer.putLong(slot, ~producerId);
    entryCount++;
    return slot;
  }

  /** Removes the entries that match, and shrinks the table to the others. */
  void removeEntries(IntPredicate condition) {
    int previousCount = entryCount;
    forEachEntry(
        entry -> {
          if (condition.test(entry)) {
            buffer.putLong(entry, 0);
            entryCount--;
          }
        });
    if (entryCount == 0) {
      close();
    } else if (entryCount < previousCount) {
      rebuildTable(entryCount);
    }
  }

  void forEachEntry(IntConsumer action) {
    try {
      for (int slot = 0; slot < getBuffer().capacity(); slot += ENTRY_SIZE_BYTES) {
        if (buffer.getLong(slot) != 0) {
          action.accept(slot);
        }
      }
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /** Removes every entry. */
  @Override
  public void close() {
    unshareTable();
    block.close();
    block = OffHeapBlock.EMPTY;
    buffer = block.getBuffer();
    packed = null;
    entryCount = 0;
  }

  private void unshareTable() {
    if (row != null) {
      row.disableRow();
      row.setField(TailRow.PRODUCER_SLOT_COUNT, 0);
    }
  }

  private void unpackEntries(byte[] bytes) {
    int packedCount = entryCount;
    packed = null;
    entryCount = 0;
    rebuildTable(packedCount);
    var words = new long[PackedEntries.WORDS_PER_ENTRY];
    for (int count = 0, index = 0; count < packedCount; count++) {
      index = PackedEntries.unpackEntry(bytes, index, words);
      int slot = findSlot(~words[0]);
      // Only a corrupt snapshot has an empty or repeated key, which must not falsify entryCount.
      if (buffer.getLong(slot) != words[0]) {
        entryCount++;
        for (int word = 0; word < words.length; word++) {
          buffer.putLong(slot + word * Long.BYTES, words[word]);
        }
      }
    }
  }

  /** Moves the entries to a table that holds {@code minEntryCount} at a load factor of 3/4. */
  private void rebuildTable(int minEntryCount) {
    unshareTable();
    var newBlock =
        new OffHeapBlock(
            OffHeapBlock.roundUpSize(Math.ceilDiv(minEntryCount * 4, 3) * ENTRY_SIZE_BYTES));
    try (OffHeapBlock previous = block) {
      ByteBuffer source = previous.getBuffer();
      block = newBlock;
      buffer = newBlock.getBuffer();
      for (int slot = 0; slot < source.capacity(); slot += ENTRY_SIZE_BYTES) {
        if (source.getLong(slot) != 0) {
          buffer.put(findSlot(~source.getLong(slot)), source, slot, ENTRY_SIZE_BYTES);
        }
      }
    }
  }

  /** Returns the producer's slot, or the empty slot that ends its probe sequence. */
  private int findSlot(long producerId) {
    int slot = getFirstSlot(producerId);
    for (long key; (key = buffer.getLong(slot)) != ~producerId && key != 0; ) {
      slot = slot + ENTRY_SIZE_BYTES == buffer.capacity() ? 0 : slot + ENTRY_SIZE_BYTES;
    }
    return slot;
  }

  private int getFirstSlot(long producerId) {
    return getFirstSlot(producerId, hashMultiplier, buffer.capacity() / ENTRY_SIZE_BYTES);
  }

  static int getFirstSlot(long producerId, long multiplier, int slotCount) {
    return (int) Math.unsignedMultiplyHigh(producerId * multiplier, slotCount) * ENTRY_SIZE_BYTES;
  }
}
