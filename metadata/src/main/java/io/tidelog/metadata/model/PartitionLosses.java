package io.tidelog.metadata.model;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the abandoned WALs that had a tail of each partition. Each such WAL has a cluster entry
 * that lists its partitions, and that is never changed. Unlike the number of lost ranges, a count
 * therefore never decreases, and every broker receives it. Not thread-safe.
 */
public final class PartitionLosses {
  private static final String KEY_PREFIX = "lost-wal/";

  /** All entries share 4 MiB, so a longer list is replaced by {@link #ALL_PARTITIONS}. */
  private static final int MAX_LISTED_COUNT = 4096;

  private static final long ALL_PARTITIONS = -1;

  private Map<String, byte[]> decodedEntries = Map.of();
  private final Map<Long, Integer> countsByPartitionId = new HashMap<>();

  public static String getKey(long walEpoch) {
    return KEY_PREFIX + walEpoch;
  }

  /** Returns whether all of {@code updates}, and at least one, are entries of this class. */
  public static boolean isLossUpdate(Map<String, byte[]> updates) {
    return !updates.isEmpty()
        && updates.keySet().stream().allMatch(key -> key.startsWith(KEY_PREFIX));
  }

  /** A list that does not fit beside {@code entries} is replaced by {@link #ALL_PARTITIONS} too. */
  public static byte[] encodeValue(List<Partition> partitions, Map<String, byte[]> entries) {
    long freeBytes = EntrySizes.MAX_GRANTING_BYTES - EntrySizes.sumSizes(entries, "");
    if (partitions.size() > Math.min(MAX_LISTED_COUNT, freeBytes / Long.BYTES)) {
      return ByteBuffer.allocate(Long.BYTES).putLong(ALL_PARTITIONS).array();
    }
    ByteBuffer value = ByteBuffer.allocate(Long.BYTES * partitions.size());
    partitions.forEach(partition -> value.putLong(partition.partitionId()));
    return value.array();
  }

  /** {@code entries} are decoded again only if they are another instance than in the last call. */
  @SuppressWarnings("ReferenceEquality") // A view keeps the instance until an entry changes.
  public int getLossCount(Map<String, byte[]> entries, long partitionId) {
    if (entries != decodedEntries) {
      decodedEntries = entries;
      countsByPartitionId.clear();
      entries.forEach(
          (key, value) -> {
            if (key.startsWith(KEY_PREFIX)) {
              for (ByteBuffer ids = ByteBuffer.wrap(value); ids.hasRemaining(); ) {
                countsByPartitionId.merge(ids.getLong(), 1, Integer::sum);
              }
            }
          });
    }
    return countsByPartitionId.getOrDefault(partitionId, 0)
        + countsByPartitionId.getOrDefault(ALL_PARTITIONS, 0);
  }
}
