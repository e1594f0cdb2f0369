package io.tidelog.metadata.model;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PartitionLossesTest {
  private final PartitionLosses losses = new PartitionLosses();

  @Test
  void countsTheWalsThatListAPartition() {
    var entries =
        Map.of(
            PartitionLosses.getKey(7),
            encodeIds(1, 3),
            PartitionLosses.getKey(8),
            encodeIds(2, 4),
            "other",
            new byte[3]);

    assertEquals(List.of(0, 1, 2, 1, 0), listCounts(entries));
    assertEquals(List.of(0, 0, 0, 0, 0), listCounts(Map.of()));
  }

  @Test
  void countsAWalWithVeryManyPartitionsForAll() {
    byte[] value = encodeIds(100, 300_000);

    assertEquals(Long.BYTES, value.length);
    assertEquals(List.of(1, 1, 1, 1, 1), listCounts(Map.of(PartitionLosses.getKey(7), value)));
  }

  private List<Integer> listCounts(Map<String, byte[]> entries) {
    return LongStream.range(0, 5).mapToObj(id -> losses.getLossCount(entries, id)).toList();
  }

  private static byte[] encodeIds(long startId, long endId) {
    return PartitionLosses.encodeValue(
        LongStream.range(startId, endId)
            .mapToObj(id -> new Partition(id, 0, 7, null, 0, List.of()))
            .toList(),
        Map.of());
  }
}
