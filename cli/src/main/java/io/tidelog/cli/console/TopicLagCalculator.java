package io.tidelog.cli.console;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.inspection.BrokerInspection.OffsetRange;
import io.tidelog.cli.console.OffsetSampler.GroupRow;
import io.tidelog.metadata.model.Partition;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes a group's lag in one topic. The time is proportional to the group's committed offsets,
 * not to the topic's partitions. Immutable.
 */
final class TopicLagCalculator {
  private final int partitionCount;

  /** The ranges that the brokers reported, by partition id, in descending order of size. */
  private final Map<Long, OffsetRange> sortedRanges = new LinkedHashMap<>();

  private final long recordCount;

  TopicLagCalculator(List<Partition> partitions, Map<Long, OffsetRange> ranges) {
    partitionCount = partitions.size();
    partitions.stream()
        .map(Partition::partitionId)
        .filter(ranges::containsKey)
        .sorted(Comparator.comparingLong(id -> -requireNonNull(ranges.get(id)).countOffsets(0)))
        .forEachOrdered(id -> sortedRanges.put(id, requireNonNull(ranges.get(id))));
    recordCount = sortedRanges.values().stream().mapToLong(range -> range.countOffsets(0)).sum();
  }

  /** {@code offsetByPartitionId} has the group's committed offsets in this topic. */
  GroupRow summarizeGroup(String groupId, Map<Long, Long> offsetByPartitionId) {
    if (sortedRanges.size() < partitionCount) {
      return new GroupRow(groupId, partitionCount, null, null);
    }
    long lag = recordCount;
    long maxLag =
        sortedRanges.entrySet().stream()
            .filter(range -> !offsetByPartitionId.containsKey(range.getKey()))
            .mapToLong(range -> range.getValue().countOffsets(0))
            .findFirst()
            .orElse(0);
    for (Map.Entry<Long, Long> offset : offsetByPartitionId.entrySet()) {
      OffsetRange range = sortedRanges.get(offset.getKey());
      if (range != null) {
        long partitionLag = range.countOffsets(offset.getValue());
        lag += partitionLag - range.countOffsets(0);
        maxLag = Math.max(maxLag, partitionLag);
      }
    }
    return new GroupRow(groupId, partitionCount, lag, maxLag);
  }
}
