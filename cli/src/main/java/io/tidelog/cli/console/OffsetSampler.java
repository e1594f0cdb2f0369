package io.tidelog.cli.console;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.inspection.BrokerInspection;
import io.tidelog.broker.inspection.BrokerInspection.OffsetRange;
import io.tidelog.cli.http.HttpException;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicView;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Derives the topics' sizes and rates, and the groups' lag, from the brokers' offsets, on request.
 * A figure is null if it depends on a partition whose owner did not answer. Thread-safe: every
 * entry point holds the monitor.
 */
final class OffsetSampler {
  private static final long MIN_INTERVAL_MS = 2000;
  private static final long MAX_RATE_INTERVAL_MS = 30_000;

  /** {@code hasAllGroups} is false if a group coordinator did not answer. */
  record Summary(long timeMs, List<TopicRow> topics, List<GroupRow> groups, boolean hasAllGroups) {}

  /**
   * {@code recordCount} counts offsets, so it includes transaction markers and compacted records.
   */
  record TopicRow(
      String name,
      int partitionCount,
      @Nullable Long recordCount,
      @Nullable Double recordsPerSecond) {}

  record GroupRow(
      String name, @Nullable Integer partitionCount, @Nullable Long lag, @Nullable Long maxLag) {}

  /** {@code settings} are those that the topic overrides. */
  record TopicDetails(Map<String, String> settings, List<PartitionRow> partitions) {}

  record PartitionRow(
      int index, int leaderId, @Nullable Long startOffset, @Nullable Long endOffset) {}

  record LagRow(
      String topic,
      int index,
      @Nullable Long committedOffset,
      @Nullable Long endOffset,
      @Nullable Long lag) {}

  record TopicLag(String groupId, String topic, long lag) {}

  private final ConsoleBackend backend;
  private final InstantSource clock;
  private final Map<String, Map<Long, Long>> committedOffsets = new TreeMap<>();
  private Map<Long, OffsetRange> ranges = Map.of();
  private ClusterView view = ClusterView.EMPTY;
  private Summary summary = new Summary(0, List.of(), List.of(), false);
  private final List<TopicLag> topicLags = new ArrayList<>();
  private long refreshEndTimeMs;

  OffsetSampler(ConsoleBackend backend, InstantSource clock) {
    this.backend = backend;
    this.clock = clock;
  }

  static TopicView requireTopic(ClusterView view, String topicName) {
    Topic topic = view.topicsByName().get(topicName);
    if (topic == null) {
      throw new HttpException(404, "The topic does not exist.");
    }
    return requireNonNull(view.topicsByNumber().get(topic.topicNumber()));
  }

  synchronized Summary getSummary() {
    refreshSample();
    return summary;
  }

  synchronized TopicDetails describeTopic(String topicName) {
    refreshSample();
    TopicView topic = requireTopic(view, topicName);
    List<PartitionRow> rows = new ArrayList<>();
    for (Partition partition : topic.partitions()) {
      OffsetRange range = ranges.get(partition.partitionId());
      rows.add(
          new PartitionRow(
              rows.size(),
              view.getLeaderId(partition),
              range == null ? null : range.startOffset(),
              range == null ? null : range.endOffset()));
    }
    return new TopicDetails(topic.topic().configs(), rows);
  }

  synchronized List<LagRow> describeGroup(String groupId) {
    refreshSample();
    Map<Long, Long> offsets = committedOffsets.get(groupId);
    if (offsets == null) {
      throw new HttpException(
          404, "The group has no committed offset, or its coordinator does not answer.");
    }
    return listLagRows(offsets);
  }

  /** Returns the largest lags of a group in a topic. It omits those that are not fully known. */
  synchronized List<TopicLag> listTopicLags(int maxCount) {
    refreshSample();
    return topicLags.stream()
        .sorted(Comparator.comparingLong(TopicLag::lag).reversed())
        .limit(maxCount)
        .toList();
  }

  private void refreshSample() {
    if (Math.abs(clock.millis() - refreshEndTimeMs) < MIN_INTERVAL_MS) {
      return;
    }
    view = backend.fetchView();
    long nowMs = clock.millis();
    long intervalMs = nowMs - summary.timeMs();
    Map<Long, OffsetRange> previousRanges = ranges;
    ranges = new HashMap<>();
    committedOffsets.clear();
    for (BrokerInspection.Offsets offsets : backend.fetchOffsets(view.brokers().values())) {
      ranges.putAll(offsets.rangeByPartitionId());
      committedOffsets.putAll(offsets.committedOffsets());
    }
    List<TopicRow> topics =
        view.streamVisibleTopics()
            .map(topic -> summarizeTopic(topic, previousRanges, intervalMs))
            .toList();
    boolean hasAllGroups =
        topics.stream()
            .noneMatch(
                topic ->
                    topic.name().equals(Topic.CONSUMER_OFFSETS) && topic.recordCount() == null);
    List<GroupRow> groups = refreshLags();
    if (!hasAllGroups) {
      summary.groups().stream()
          .filter(group -> !committedOffsets.containsKey(group.name()))
          .forEach(group -> groups.add(new GroupRow(group.name(), null, null, null)));
    }
    summary = new Summary(nowMs, topics, groups, hasAllGroups);
    refreshEndTimeMs = clock.millis();
  }

  /** Replaces {@link #topicLags}, and returns a row for each group. */
  private List<GroupRow> refreshLags() {
    topicLags.clear();
    Map<Integer, TopicLagCalculator> calculators = new HashMap<>();
    List<GroupRow> groups = new ArrayList<>();
    for (var group : committedOffsets.entrySet()) {
      List<GroupRow> rows = new ArrayList<>();
      for (var offsets : groupByTopicNumber(group.getValue()).entrySet()) {
        TopicView topic = view.topicsByNumber().get(offsets.getKey());
        if (topic == null) {
          continue;
        }
        GroupRow row =
            calculators
                .computeIfAbsent(
                    offsets.getKey(), _ -> new TopicLagCalculator(topic.partitions(), ranges))
                .summarizeGroup(group.getKey(), offsets.getValue());
        rows.add(row);
        if (row.lag() != null) {
          topicLags.add(new TopicLag(group.getKey(), topic.topic().name(), row.lag()));
        }
      }
      groups.add(summarizeGroup(group.getKey(), rows));
    }
    return groups;
  }

  private static Map<Integer, Map<Long, Long>> groupByTopicNumber(
      Map<Long, Long> offsetByPartitionId) {
    return offsetByPartitionId.entrySet().stream()
        .collect(
            Collectors.groupingBy(
                offset -> PartitionIds.getTopicNumber(offset.getKey()),
                Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  private TopicRow summarizeTopic(
      TopicView topicView, Map<Long, OffsetRange> previousRanges, long intervalMs) {
    Topic topic = topicView.topic();
    long recordCount = 0;
    long appendedCount = 0;
    boolean hasRate = intervalMs > 0 && intervalMs <= MAX_RATE_INTERVAL_MS;
    for (Partition partition : topicView.partitions()) {
      OffsetRange range = ranges.get(partition.partitionId());
      if (range == null) {
        return new TopicRow(topic.name(), topic.partitionCount(), null, null);
      }
      OffsetRange previousRange = previousRanges.getOrDefault(partition.partitionId(), range);
      hasRate &= previousRanges.containsKey(partition.partitionId());
      recordCount += range.countOffsets(0);
      appendedCount += range.countOffsets(previousRange.endOffset());
    }
    return new TopicRow(
        topic.name(),
        topic.partitionCount(),
        recordCount,
        hasRate ? appendedCount * 1000.0 / intervalMs : null);
  }

  /** Adds up {@code rows}, which has one row for each topic of the group. */
  private static GroupRow summarizeGroup(String groupId, List<GroupRow> rows) {
    if (rows.isEmpty()) {
      return new GroupRow(groupId, 0, null, null);
    }
    int partitionCount = rows.stream().mapToInt(row -> requireNonNull(row.partitionCount())).sum();
    long lag = 0;
    long maxLag = 0;
    for (GroupRow row : rows) {
      if (row.lag() == null) {
        return new GroupRow(groupId, partitionCount, null, null);
      }
      lag += row.lag();
      maxLag = Math.max(maxLag, requireNonNull(row.maxLag()));
    }
    return new GroupRow(groupId, partitionCount, lag, maxLag);
  }

  /** Lists every partition of the topics in which the group has committed any offset. */
  private List<LagRow> listLagRows(Map<Long, Long> offsetByPartitionId) {
    List<LagRow> rows = new ArrayList<>();
    for (int topicNumber :
        offsetByPartitionId.keySet().stream()
            .map(PartitionIds::getTopicNumber)
            .distinct()
            .toList()) {
      TopicView topic = view.topicsByNumber().get(topicNumber);
      if (topic != null) {
        for (Partition partition : topic.partitions()) {
          long partitionId = partition.partitionId();
          rows.add(createLagRow(topic.topic(), partitionId, offsetByPartitionId.get(partitionId)));
        }
      }
    }
    return rows;
  }

  private LagRow createLagRow(Topic topic, long partitionId, @Nullable Long committedOffset) {
    int index = PartitionIds.getPartitionIndex(partitionId);
    OffsetRange range = ranges.get(partitionId);
    if (range == null) {
      return new LagRow(topic.name(), index, committedOffset, null, null);
    }
    long lag = range.countOffsets(committedOffset == null ? 0 : committedOffset);
    return new LagRow(topic.name(), index, committedOffset, range.endOffset(), lag);
  }
}
