package io.tidelog.link.control;

import io.tidelog.link.PartitionProgress;
import io.tidelog.link.control.LinkStatus.TopicStatus;
import io.tidelog.link.control.SourceCluster.OffsetKind;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicLink;
import io.tidelog.metadata.protocol.TopicCommand;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Compares the partitions' offsets in both clusters, and copies the log start offsets. It keeps the
 * last known offsets for the time in which a cluster does not answer. Thread-safe.
 */
final class OffsetMonitor {
  /** {@code sourceError} is empty if the source has answered. */
  record Sample(List<TopicStatus> topics, int unknownPartitionCount, String sourceError) {}

  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_OFFSETS_PER_COMMAND = 10_000;

  // By partition id. Offsets only rise.
  private final Map<Long, Long> sourceStarts = new ConcurrentHashMap<>();
  private final Map<Long, Long> sourceEnds = new ConcurrentHashMap<>();
  private final Map<Long, Long> localEnds = new ConcurrentHashMap<>();

  /** Returns the highest end that the source has reported to this broker or to an owner, or -1. */
  long getSourceEnd(long partitionId) {
    return sourceEnds.getOrDefault(partitionId, -1L);
  }

  /** Reads the source first, so that a lag of 0 covers every write from before the call. */
  Sample measureOffsets(LinkContext context) {
    List<Topic> topics = context.listTopics();
    Map<Long, Long> currentEnds = Map.of();
    String sourceError = "";
    try {
      context.verifySource(TIMEOUT);
      currentEnds = readSourceOffsets(context, topics, OffsetKind.HIGH_WATERMARK, sourceEnds);
    } catch (LinkException e) {
      sourceError = e.getMessage();
    }
    Map<Long, PartitionProgress> progress = readProgress(context, topics);
    Set<Long> partitionIds = LinkContext.listPartitions(topics).keySet();
    Stream.of(sourceStarts, sourceEnds, localEnds)
        .forEach(offsets -> offsets.keySet().retainAll(partitionIds));
    Set<Long> unknownIds = new HashSet<>(LinkContext.listPartitions(selectCopied(topics)).keySet());
    unknownIds.removeAll(
        currentEnds.keySet().stream().filter(progress::containsKey).collect(Collectors.toSet()));
    for (Topic topic : topics) {
      TopicLink.Promotion promotion = LinkContext.getTopicLink(topic).promotion();
      for (int index = 0; promotion != null && index < promotion.endOffsets().size(); index++) {
        long partitionId = PartitionIds.of(topic.topicNumber(), index);
        if (!currentEnds.containsKey(partitionId)) {
          unknownIds.add(partitionId);
        }
      }
    }
    return new Sample(
        topics.stream()
            .sorted(Comparator.comparing(Topic::name))
            .map(topic -> describeTopic(topic, progress))
            .toList(),
        unknownIds.size(),
        sourceError);
  }

  /** Deletes what the source has deleted or the link has skipped, up to the copy's end. */
  void copyLogStarts(LinkContext context) {
    List<Topic> topics = selectCopied(context.listTopics());
    readSourceOffsets(context, topics, OffsetKind.LOG_START, sourceStarts);
    ClusterView view = context.target().getView();
    Map<Long, Long> newStarts = new TreeMap<>();
    for (Topic topic : topics) {
      for (int index = 0; index < topic.partitionCount(); index++) {
        long partitionId = PartitionIds.of(topic.topicNumber(), index);
        long startOffset =
            Math.min(getCopyStart(topic, index), localEnds.getOrDefault(partitionId, 0L));
        Partition partition = view.findPartition(partitionId);
        if (partition != null && startOffset > partition.logStartOffset()) {
          newStarts.put(partitionId, startOffset);
        }
      }
    }
    newStarts.entrySet().stream()
        .gather(Gatherers.windowFixed(MAX_OFFSETS_PER_COMMAND))
        .map(
            entries ->
                entries.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)))
        .forEach(
            offsets ->
                context.target().submitCommand(new TopicCommand.AdvanceLogStartOffsets(offsets)));
  }

  private Map<Long, PartitionProgress> readProgress(LinkContext context, List<Topic> topics) {
    Map<Long, PartitionProgress> progress =
        topics.stream().anyMatch(Topic::isUnpromoted)
            ? context.target().readProgress(context.link().name(), /* minVersion= */ 0, TIMEOUT)
            : Map.of();
    progress.forEach(
        (partitionId, partition) -> {
          localEnds.merge(partitionId, partition.endOffset(), Math::max);
          // An owner's value may be newer than this broker's, and is only needed without the
          // source.
          sourceEnds.merge(partitionId, partition.sourceEndOffset(), Math::max);
        });
    return progress;
  }

  /**
   * Returns the offsets by partition id, and adds them to {@code knownOffsets}. Offsets are
   * requested by topic name, so the topic's id is checked before and afterwards.
   */
  private static Map<Long, Long> readSourceOffsets(
      LinkContext context, List<Topic> topics, OffsetKind kind, Map<Long, Long> knownOffsets) {
    List<Topic> existing = selectExisting(context, topics);
    var results =
        context.source().listOffsets(LinkContext.listPartitions(existing).values(), kind, TIMEOUT);
    Map<Long, Long> offsets = new HashMap<>();
    LinkContext.listPartitions(selectExisting(context, existing))
        .forEach(
            (partitionId, partition) -> {
              SourceCluster.EpochOffset result = results.values().get(partition);
              if (result != null) {
                offsets.put(partitionId, result.offset());
                knownOffsets.merge(partitionId, result.offset(), Math::max);
              }
            });
    return offsets;
  }

  /** Omits the partitions that were added here after a promotion. */
  private static List<Topic> selectExisting(LinkContext context, List<Topic> topics) {
    Map<String, UUID> sourceIds = context.source().listTopicIds(TIMEOUT);
    return topics.stream()
        .filter(topic -> topic.topicId().equals(sourceIds.get(topic.name())))
        .map(
            topic -> {
              TopicLink.Promotion promotion = LinkContext.getTopicLink(topic).promotion();
              return promotion == null
                  ? topic
                  : topic.withPartitionCount(promotion.endOffsets().size());
            })
        .toList();
  }

  private static List<Topic> selectCopied(List<Topic> topics) {
    return topics.stream().filter(topic -> LinkContext.getTopicLink(topic).isCopied()).toList();
  }

  private long getCopyStart(Topic topic, int partitionIndex) {
    return Math.max(
        LinkContext.getTopicLink(topic).getStartOffset(partitionIndex),
        sourceStarts.getOrDefault(PartitionIds.of(topic.topicNumber(), partitionIndex), 0L));
  }

  private TopicStatus describeTopic(Topic topic, Map<Long, PartitionProgress> progress) {
    TopicLink link = LinkContext.getTopicLink(topic);
    TopicLink.Promotion promotion = link.promotion();
    long missingCount = 0;
    String error = link.failure();
    for (int index = 0; index < topic.partitionCount(); index++) {
      long partitionId = PartitionIds.of(topic.topicNumber(), index);
      long copiedEnd =
          promotion != null
              ? promotion.getEndOffset(index)
              : localEnds.getOrDefault(partitionId, 0L);
      long skippedCount = Math.max(0, getCopyStart(topic, index) - copiedEnd);
      // The skipped offsets count as one until the owner has passed them.
      missingCount +=
          Math.max(0, getSourceEnd(partitionId) - copiedEnd - Math.max(0, skippedCount - 1));
      PartitionProgress partition = progress.get(partitionId);
      if (error.isEmpty() && partition != null && !partition.error().isEmpty()) {
        error = "Partition " + index + ": " + partition.error();
      }
    }
    return new TopicStatus(
        topic.name(),
        link.state(),
        topic.partitionCount(),
        promotion == null ? missingCount : 0,
        promotion == null ? 0 : missingCount,
        error,
        promotion == null ? List.of() : promotion.endOffsets());
  }
}
