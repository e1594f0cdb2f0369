package io.tidelog.history.cleaner;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Maps keys to their latest offset in 24 bytes per slot, with linear probing. A key is represented
 * by 128 bits of its SHA-256, so a producer cannot construct a collision. Not thread-safe.
 */
final class OffsetMap {
  static final long ABSENT = -1;

  private static final int SLOT_LONG_COUNT = 3;
  private static final double MAX_LOAD_FACTOR = 0.8;

  /** Each slot has the two halves of a hash, and the offset plus one, which is 0 in a free slot. */
  private final long[] slots;

  private final int slotCount;
  private int keyCount;

  /** Creates a map for {@code maxKeyCount} keys, or for as many as {@code maxBytes} can hold. */
  OffsetMap(long maxKeyCount, int maxBytes) {
    slotCount =
        (int)
            Math.min(
                maxBytes / (SLOT_LONG_COUNT * Long.BYTES),
                (long) ((double) maxKeyCount / MAX_LOAD_FACTOR) + 2);
    slots = new long[slotCount * SLOT_LONG_COUNT];
  }

  /** Returns false, and changes nothing, if the key is new and the map is full. */
  boolean putOffset(ByteBuffer hash, long offset) {
    int index = findSlot(hash);
    if (slots[index + 2] == 0) {
      if (keyCount + 1 > MAX_LOAD_FACTOR * slotCount) {
        return false;
      }
      keyCount++;
      slots[index] = hash.getLong(0);
      slots[index + 1] = hash.getLong(Long.BYTES);
    }
    slots[index + 2] = offset + 1;
    return true;
  }

  /** Returns the key's offset, or {@link #ABSENT}. */
  long getOffset(ByteBuffer hash) {
    return slots[findSlot(hash) + 2] + ABSENT;
  }

  void clearKeys() {
    Arrays.fill(slots, 0);
    keyCount = 0;
  }

  private int findSlot(ByteBuffer hash) {
    long high = hash.getLong(0);
    long low = hash.getLong(Long.BYTES);
    int index = Math.floorMod(high, slotCount) * SLOT_LONG_COUNT;
    while (slots[index + 2] != 0 && (slots[index] != high || slots[index + 1] != low)) {
      index = (index + SLOT_LONG_COUNT) % slots.length;
    }
    return index;
  }
}
