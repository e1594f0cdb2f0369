package io.tidelog.log.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.wal.CorruptWalException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommittedRecordsTest {
  private record Value(long offset, String text) {}

  private CommittedRecords records = new CommittedRecords(new byte[0]);

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 2000})
  void behavesLikeMapAcrossSnapshots(int keyCount) {
    var random = new SplittableRandom(keyCount);
    Map<String, Value> expected = new HashMap<>();
    for (long offset = 0; offset < 30_000; offset++) {
      String key = "key-" + random.nextInt(keyCount) * 997;
      boolean shrinking = offset / 5000 % 2 == 1;
      if (random.nextInt(10) < (shrinking ? 9 : 1)) {
        records.putRecord(offset, key.getBytes(UTF_8), null);
        expected.remove(key);
      } else {
        String text = Long.toString(offset % 10).repeat(random.nextInt(3) * 20);
        records.putRecord(offset, key.getBytes(UTF_8), text.getBytes(UTF_8));
        expected.put(key, new Value(offset, text));
      }
      assertEquals(
          expected.containsKey(key) ? offset : -1, records.findOffset(key.getBytes(UTF_8)));
      if (random.nextInt(1000) == 0) {
        records = new CommittedRecords(records.encodeRecords());
        assertEquals(expected, readValues());
      }
    }
    assertEquals(expected, readValues());
  }

  /** One of 50 partitions with 5 million committed offsets. */
  @Test
  void storesCommittedOffsetInUnder200Bytes() {
    int recordCount = 100_000;
    for (int index = 0; index < 3 * recordCount; index++) {
      records.putRecord(
          index, "%040d".formatted(index % recordCount).getBytes(UTF_8), new byte[44]);
    }

    assertEquals(100 * recordCount, records.getSizeBytes());
    assertTrue(
        records.getMemoryBytes() < 200L * recordCount, () -> records.getMemoryBytes() + " bytes");
  }

  @Test
  void refusesTruncatedSnapshot() {
    records.putRecord(0, new byte[3], new byte[5]);
    byte[] encoded = records.encodeRecords();

    for (int sizeBytes = 1; sizeBytes < encoded.length; sizeBytes++) {
      byte[] truncated = Arrays.copyOf(encoded, sizeBytes);
      assertThrows(CorruptWalException.class, () -> new CommittedRecords(truncated));
    }
  }

  private Map<String, Value> readValues() {
    return CommittedRecords.decodeRecords(records.encodeRecords()).stream()
        .collect(
            Collectors.toMap(
                record -> new String(record.key(), UTF_8),
                record -> new Value(record.offset(), new String(record.value(), UTF_8))));
  }
}
