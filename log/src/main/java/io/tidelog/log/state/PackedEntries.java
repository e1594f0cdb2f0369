package io.tidelog.log.state;

import io.tidelog.wal.CorruptWalException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/// The stored form of {@link ProducerEntries}. Each of an entry's eight little-endian words is
/// combined by XOR with the same word of the previous entry, and loses its leading zero bytes:
///
///     size    field
///     4       the size of each word in 4 bits, the first word's in the lowest
///     0 to 64 the remaining bytes of the words
///
/// Eight zero bytes follow the last entry, so that every word is accessed as a long.
public final class PackedEntries {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  public static final int WORDS_PER_ENTRY = ProducerEntries.ENTRY_SIZE_BYTES / Long.BYTES;

  /** How far from its start an entry may be read or written. */
  public static final int MAX_ACCESSED_BYTES =
      Integer.BYTES + ProducerEntries.ENTRY_SIZE_BYTES + Long.BYTES;

  private static final int SIZE_BIT_COUNT = 4;
  private static final int SIZE_MASK = (1 << SIZE_BIT_COUNT) - 1;

  /** The mask of the lowest bytes of a word, by their count. */
  private static final long[] WORD_MASKS =
      IntStream.rangeClosed(0, Long.BYTES)
          .mapToLong(size -> size == 0 ? 0 : -1L >>> (Long.SIZE - size * Byte.SIZE))
          .toArray();

  private PackedEntries() {}

  /** Packs the {@code entryCount} entries of {@code slots} whose first word is not 0. */
  static byte[] packEntries(ByteBuffer slots, int entryCount) {
    var packed = new byte[entryCount * (ProducerEntries.ENTRY_SIZE_BYTES / 4) + MAX_ACCESSED_BYTES];
    var words = new long[WORDS_PER_ENTRY];
    var previousWords = new long[WORDS_PER_ENTRY];
    int index = 0;
    for (int slot = 0; slot < slots.capacity(); slot += ProducerEntries.ENTRY_SIZE_BYTES) {
      if (slots.getLong(slot) != 0) {
        if (packed.length - index < MAX_ACCESSED_BYTES) {
          packed = Arrays.copyOf(packed, 2 * packed.length);
        }
        for (int word = 0; word < WORDS_PER_ENTRY; word++) {
          words[word] = slots.getLong(slot + word * Long.BYTES);
        }
        index = packEntry(words, previousWords, packed, index);
      }
    }
    return Arrays.copyOf(packed, index + Long.BYTES);
  }

  /** Throws CorruptWalException unless {@code packed} has exactly {@code entryCount} entries. */
  static void verifyEntries(byte[] packed, int entryCount) {
    int endIndex = packed.length - Long.BYTES;
    int index = 0;
    int foundCount = 0;
    for (; index < endIndex && hasValidSizes(packed, index); foundCount++) {
      int sizes = (int) INTS.get(packed, index);
      int pairSums = (sizes & 0x0F0F_0F0F) + ((sizes >>> SIZE_BIT_COUNT) & 0x0F0F_0F0F);
      index += Integer.BYTES + ((pairSums * 0x0101_0101) >>> 24);
    }
    if (index != endIndex || foundCount != entryCount) {
      throw new CorruptWalException(
          "entryCount=%d does not match sizeBytes=%d", entryCount, packed.length);
    }
  }

  /** Returns whether no word of the entry at {@code index} exceeds 8 bytes. */
  public static boolean hasValidSizes(byte[] packed, int index) {
    int sizes = (int) INTS.get(packed, index);
    // A size above 8 has its highest bit and another one set.
    return (sizes & ((sizes & 0x7777_7777) + 0x7777_7777) & 0x8888_8888) == 0;
  }

  /**
   * Replaces the previous entry in {@code words} with the one at {@code index}, and returns the
   * index of the next.
   */
  public static int unpackEntry(byte[] packed, int index, long[] words) {
    int sizes = (int) INTS.get(packed, index);
    int wordIndex = index + Integer.BYTES;
    for (int word = 0; word < WORDS_PER_ENTRY; word++) {
      int sizeBytes = (sizes >>> (word * SIZE_BIT_COUNT)) & SIZE_MASK;
      words[word] ^= (long) LONGS.get(packed, wordIndex) & WORD_MASKS[sizeBytes];
      wordIndex += sizeBytes;
    }
    return wordIndex;
  }

  /**
   * Packs {@code words} at {@code index}, copies them to {@code previousWords}, and returns the
   * next index.
   */
  public static int packEntry(long[] words, long[] previousWords, byte[] packed, int index) {
    int sizes = 0;
    int wordIndex = index + Integer.BYTES;
    for (int word = 0; word < WORDS_PER_ENTRY; word++) {
      long difference = words[word] ^ previousWords[word];
      previousWords[word] = words[word];
      int sizeBytes = Long.BYTES - (Long.numberOfLeadingZeros(difference) >>> 3);
      LONGS.set(packed, wordIndex, difference);
      sizes |= sizeBytes << (word * SIZE_BIT_COUNT);
      wordIndex += sizeBytes;
    }
    INTS.set(packed, index, sizes);
    return wordIndex;
  }
}
