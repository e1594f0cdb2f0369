package io.tidelog.log.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.wal.CorruptWalException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedEntriesTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 1000})
  void restoresWordsOfEverySize(int entryCount) {
    ProducerEntries entries = createEntries(entryCount);

    ProducerEntries copy = ProducerEntries.decodeEntries(entryCount, entries.encodeEntries());

    entries.forEachEntry(
        entry ->
            assertEquals(
                entries.getBuffer().slice(entry, ProducerEntries.ENTRY_SIZE_BYTES),
                copy.getBuffer()
                    .slice(
                        copy.findEntry(entries.getProducerId(entry)),
                        ProducerEntries.ENTRY_SIZE_BYTES)));
    assertEquals(entryCount, copy.getEntryCount());
  }

  @Test
  void forwardsAnUnusedTableWithoutDecodingIt() {
    byte[] packed = createEntries(100).encodeEntries();

    ProducerEntries copy = ProducerEntries.decodeEntries(100, packed);

    assertEquals(0, copy.prefetchEntry(1));
    assertArrayEquals(packed, copy.encodeEntries());
    assertEquals(packed.length, copy.getMemoryBytes());
  }

  /** The first use runs on the new owner's log thread, where an exception halts the process. */
  @Test
  void rejectsDamageBeforeTheFirstUseOrToleratesIt() {
    var random = new SplittableRandom(1);
    byte[] packed = createEntries(3).encodeEntries();
    int rejectedCount = 0;
    for (int index = 0; index < 5_000; index++) {
      byte[] damaged = packed.clone();
      damaged[random.nextInt(damaged.length)] =
          (byte) (random.nextBoolean() ? 0 : random.nextInt());
      ProducerEntries copy;
      try {
        copy = ProducerEntries.decodeEntries(3, damaged);
      } catch (CorruptWalException e) {
        rejectedCount++;
        continue;
      }
      var _ = copy.findEntry(1);
      PackedEntries.verifyEntries(copy.encodeEntries(), copy.getEntryCount());
    }
    assertTrue(rejectedCount > 0);
  }

  private static ProducerEntries createEntries(int entryCount) {
    var random = new SplittableRandom(entryCount);
    var entries = new ProducerEntries();
    for (int producerId = 0; producerId < entryCount; producerId++) {
      int entry = entries.addEntry(producerId);
      for (int word = 1; word < PackedEntries.WORDS_PER_ENTRY; word++) {
        entries
            .getBuffer()
            .putLong(entry + word * Long.BYTES, random.nextLong() >>> random.nextInt(Long.SIZE));
      }
    }
    return entries;
  }
}
