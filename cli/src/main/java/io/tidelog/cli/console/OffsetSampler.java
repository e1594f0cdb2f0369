package io.tidelog.cli.console;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.inspection.BrokerInspection;
import io.tidelog.broker.inspection.BrokerInspection.OffsetRange;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicView;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Derives the topics' sizes and rates, and the groups' lag, from the brokers' offsets, on request.
 * Thread-safe: every entry point holds the monitor.
 */
final class OffsetSampler {
  private static final long MIN_INTERVAL_MS = 2000;
  private static final long MAX_RATE_INTERVAL_MS = 30_000;
  private static final int PAGE_PARTITION_COUNT = 200;

  record Summary(long timeMs, List<TopicRow> topics, List<GroupRow> groups) {}

  /**
   * {@code recordCount} counts offsets, so it includes transaction markers and compacted records.
   */
  record TopicRow(
      String name, int partitionCount, long recordCount, @Nullable Double recordsPerSecond) {}

  record GroupRow(String name, int partitionCount, long lag, long maxLag) {}

  record PartitionRow(
      String topic,
      int index,
      int leaderId,
      @Nullable Long startOffset,
      @Nullable Long endOffset) {}

  private final ConsoleBackend backend;
  private final InstantSource clock;
  private Map<Long, OffsetRange> ranges = new HashMap<>();
  private @Nullable Summary latest;

  OffsetSampler(ConsoleBackend backend, InstantSource clock) {
    this.backend = backend;
    this.clock = clock;
  }

  synchronized Summary getSummary() {
    long nowMs = clock.millis();
    if (latest != null && Math.abs(nowMs - latest.timeMs()) < MIN_INTERVAL_MS) {
      return latest;
    }
    ClusterView view = backend.fetchView();
    Map<Long, OffsetRange> previousRanges = ranges;
    // A partition that is moving, or whose owner does not answer, keeps its last known range.
    ranges = new HashMap<>(previousRanges);
    ranges.keySet().removeIf(partitionId -> view.findPartition(partitionId) == null);
    Map<String, Map<Long, Long>> committedOffsets = new TreeMap<>();
    for (BrokerInspection.Offsets offsets : backend.fetchOffsets(view.brokers().values())) {
      ranges.putAll(offsets.rangeByPartitionId());
      committedOffsets.putAll(offsets.committedOffsets());
    }
    long intervalMs = latest == null ? 0 : nowMs - latest.timeMs();
    latest =
        new Summary(
            nowMs,
            view.topicsByNumber().values().stream()
                .map(topic -> summarizeTopic(topic, previousRanges, intervalMs))
                .toList(),
            committedOffsets.entrySet().stream()
                .map(group -> summarizeGroup(group.getKey(), group.getValue()))
                .toList());
    return latest;
  }

  /** Returns a page of a topic's partitions, which is empty if there is no such topic. */
  synchronized List<PartitionRow> listPartitions(String topicName, int startIndex) {
    ClusterView view = backend.fetchView();
    Topic topic = view.topicsByName().get(topicName);
    if (topic == null) {
      return List.of();
    }
    return requireNonNull(view.topicsByNumber().get(topic.topicNumber())).partitions().stream()
        .skip(startIndex)
        .limit(PAGE_PARTITION_COUNT)
        .map(
            partition -> {
              OffsetRange range = ranges.get(partition.partitionId());
              return new PartitionRow(
                  topicName,
                  PartitionIds.getPartitionIndex(partition.partitionId()),
                  view.getLeaderId(partition),
                  range == null ? null : range.startOffset(),
                  range == null ? null : range.endOffset());
            })
        .toList();
  }

  private TopicRow summarizeTopic(
      TopicView topic, Map<Long, OffsetRange> previousRanges, long intervalMs) {
    long recordCount = 0;
    long appendedCount = 0;
    for (Partition partition : topic.partitions()) {
      OffsetRange range = ranges.get(partition.partitionId());
      if (range != null) {
        recordCount += range.endOffset() - range.startOffset();
        appendedCount +=
            Math.max(
                0,
                range.endOffset()
                    - previousRanges.getOrDefault(partition.partitionId(), range).endOffset());
      }
    }
    return new TopicRow(
        topic.topic().name(),
        topic.topic().partitionCount(),
        recordCount,
        intervalMs > 0 && intervalMs <= MAX_RATE_INTERVAL_MS
            ? appendedCount * 1000.0 / intervalMs
            : null);
  }

  private GroupRow summarizeGroup(String groupId, Map<Long, Long> offsetByPartitionId) {
    var lags =
        offsetByPartitionId.entrySet().stream()
            .mapToLong(
                entry -> {
                  OffsetRange range = ranges.get(entry.getKey());
                  return range == null ? 0 : Math.max(0, range.endOffset() - entry.getValue());
                })
            .summaryStatistics();
    return new GroupRow(
        groupId, offsetByPartitionId.size(), lags.getSum(), Math.max(0, lags.getMax()));
  }
}
