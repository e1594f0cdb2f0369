package io.tidelog.metadata.collections;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortedLongMapTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 10, 300, 5_000})
  void equalsATreeMapAndNeverChangesASnapshot(int keyCount) {
    var random = new SplittableRandom(keyCount);
    var map = new SortedLongMap<Integer>();
    var expected = new TreeMap<Long, Integer>();
    List<Map.Entry<SortedLongMap<Integer>, Map<Long, Integer>>> snapshots = new ArrayList<>();
    for (int round = 0; round < 200; round++) {
      // Ascending, descending and random runs, of mostly insertions or mostly removals.
      int stride = random.nextInt(-1, 2);
      double removalProbability = random.nextInt(3) / 2.0;
      long key = random.nextInt(keyCount);
      for (int count = random.nextInt(600); count > 0; count--) {
        key = stride == 0 ? random.nextInt(keyCount) : key + stride;
        if (random.nextDouble() < removalProbability) {
          assertEquals(expected.remove(key), map.removeKey(key));
        } else {
          int value = random.nextInt();
          assertEquals(expected.put(key, value), map.putValue(key, value));
        }
      }
      if (random.nextBoolean()) {
        snapshots.add(Map.entry(map.getSnapshot(), new TreeMap<>(expected)));
      }
    }
    snapshots.add(Map.entry(map, expected));

    for (var snapshot : snapshots) {
      SortedLongMap<Integer> actual = snapshot.getKey();
      assertEquals(List.copyOf(snapshot.getValue().keySet()), List.copyOf(actual.getKeys()));
      assertEquals(List.copyOf(snapshot.getValue().values()), List.copyOf(actual.getValues()));
      for (long key = -600; key < keyCount + 600; key++) {
        assertEquals(snapshot.getValue().get(key), actual.findValue(key));
      }
    }
  }

  @Test
  void refusesAWriteToASnapshot() {
    SortedLongMap<String> snapshot = new SortedLongMap<String>().getSnapshot();

    assertThrows(IllegalStateException.class, () -> snapshot.putValue(1, "value"));
  }
}
