package io.tidelog.link.control;

import io.tidelog.link.PartitionProgress;
import io.tidelog.link.control.LinkStatus.TopicStatus;
import io.tidelog.link.control.SourceCluster.OffsetKind;
import io.tidelog.link.control.SourceCluster.TopicLayout;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicLink;
import io.tidelog.metadata.protocol.TopicCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * Compares the partitions' offsets in both clusters, and copies the log start offsets. It keeps the
 * last known offsets for the time in which a cluster does not answer. Thread-safe.
 */
final class OffsetMonitor {
  /**
   * The offsets at one time.
   *
   * @param unansweredPartitions exist on the source, whose current leaders have not reported an end
   * @param unlinkedCounts by name: the offsets of the source's topics from after a promotion
   * @param sourceError empty if the source has answered
   */
  record Sample(
      List<TopicStatus> topics,
      Set<TopicPartition> unansweredPartitions,
      Map<String, Long> unlinkedCounts,
      String sourceError) {}

  private record Reading(
      Map<String, TopicLayout> layouts,
      Set<Long> answeredIds,
      Set<TopicPartition> unansweredPartitions) {}

  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_OFFSETS_PER_COMMAND = 10_000;

  // By partition id. The source's end falls if an election discards uncommitted records.
  private final Map<Long, Long> sourceStarts = new ConcurrentHashMap<>();
  private final Map<Long, Long> sourceEnds = new ConcurrentHashMap<>();
  private final Map<Long, Long> localEnds = new ConcurrentHashMap<>();

  private final Map<Long, Long> localStarts = new ConcurrentHashMap<>();

  private volatile List<String> incompleteProblems = List.of();

  /** By topic number. A promoted topic does not follow them. */
  private final Map<Integer, Integer> sourcePartitionCounts = new ConcurrentHashMap<>();

  /** Returns the last end that the source has reported to this broker or to an owner, or -1. */
  long getSourceEnd(long partitionId) {
    return sourceEnds.getOrDefault(partitionId, -1L);
  }

  /** Reads the source first, so that a lag of 0 covers every write from before the call. */
  Sample measureOffsets(LinkContext context) {
    List<Topic> topics = context.listTopics();
    Reading ends = new Reading(Map.of(), Set.of(), Set.of());
    Map<String, Long> unlinkedCounts = Map.of();
    String sourceError = "";
    try {
      context.verifySource(TIMEOUT);
      ends = readSourceOffsets(context, topics, OffsetKind.LOG_END, sourceEnds);
      unlinkedCounts = countUnlinkedOffsets(context, ends.layouts());
    } catch (LinkException e) {
      sourceError = e.getMessage();
    }
    Map<Long, PartitionProgress> progress = readProgress(context, topics);
    Set<Integer> topicNumbers = topics.stream().map(Topic::topicNumber).collect(Collectors.toSet());
    sourcePartitionCounts.keySet().retainAll(topicNumbers);
    Stream.of(sourceStarts, sourceEnds, localEnds, localStarts)
        .forEach(
            offsets ->
                offsets
                    .keySet()
                    .removeIf(id -> !topicNumbers.contains(PartitionIds.getTopicNumber(id))));
    Set<Long> answeredIds = ends.answeredIds();
    return new Sample(
        topics.stream()
            .sorted(Comparator.comparing(Topic::name))
            .map(topic -> describeTopic(topic, answeredIds, progress))
            .toList(),
        ends.unansweredPartitions(),
        unlinkedCounts,
        sourceError);
  }

  /** Deletes what the source has deleted or the link has skipped, up to the copy's end. */
  void copyLogStarts(LinkContext context) {
    List<Topic> topics = selectCopied(context.listTopics());
    Map<Long, Long> copyStarts = Map.copyOf(localStarts);
    Set<Long> answeredIds =
        readSourceOffsets(context, topics, OffsetKind.LOG_START, sourceStarts).answeredIds();
    incompleteProblems =
        listIncompleteCopies(
            topics,
            id -> answeredIds.contains(id) ? copyStarts.getOrDefault(id, 0L) : 0,
            sourceStarts);
    Map<Long, Long> starts = new HashMap<>();
    for (Topic topic : topics) {
      for (int index = 0; index < topic.partitionCount(); index++) {
        long partitionId = PartitionIds.of(topic.topicNumber(), index);
        starts.put(
            partitionId,
            Math.min(getCopyStart(topic, index), localEnds.getOrDefault(partitionId, 0L)));
      }
    }
    submitLogStarts(context.target(), starts);
  }

  /** Returns the result of {@link #listIncompleteCopies} in the last {@link #copyLogStarts}. */
  List<String> getIncompleteProblems() {
    return incompleteProblems;
  }

  /** {@code getCopyStart} must be older than {@code sourceStarts}, which the copy follows. */
  static List<String> listIncompleteCopies(
      List<Topic> topics, LongUnaryOperator getCopyStart, Map<Long, Long> sourceStarts) {
    List<TopicPartition> incomplete = new ArrayList<>();
    for (Topic topic : topics) {
      for (int index = 0; index < topic.partitionCount(); index++) {
        long partitionId = PartitionIds.of(topic.topicNumber(), index);
        if (getCopyStart.applyAsLong(partitionId)
            > Math.max(
                LinkContext.getTopicLink(topic).getStartOffset(index),
                sourceStarts.getOrDefault(partitionId, 0L))) {
          incomplete.add(new TopicPartition(topic.name(), index));
        }
      }
    }
    return incomplete.isEmpty()
        ? List.of()
        : List.of(
            "The copy of %s starts after the source's log. Delete the topic here to copy it anew, or delete those records on the source."
                .formatted(Phrases.abbreviateList(incomplete)));
  }

  /** No offset may exceed its partition's confirmed end. */
  static void submitLogStarts(TargetCluster target, Map<Long, Long> startsById) {
    ClusterView view = target.getView();
    new TreeMap<>(startsById)
        .entrySet().stream()
            .filter(
                start -> {
                  Partition partition = view.findPartition(start.getKey());
                  return partition != null && start.getValue() > partition.logStartOffset();
                })
            .gather(Gatherers.windowFixed(MAX_OFFSETS_PER_COMMAND))
            .map(
                entries ->
                    entries.stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)))
            .forEach(
                offsets -> target.submitCommand(new TopicCommand.AdvanceLogStartOffsets(offsets)));
  }

  /** The link will never copy a topic that is newer than its own or its namesake's promotion. */
  private static Map<String, Long> countUnlinkedOffsets(
      LinkContext context, Map<String, TopicLayout> layouts) {
    Link link = context.link();
    Predicate<String> pattern = LinkNames.compilePattern(link.options().topicPattern());
    Map<String, Topic> topicsByName = context.target().getView().topicsByName();
    List<TopicPartition> partitions = new ArrayList<>();
    layouts.forEach(
        (name, layout) -> {
          Topic topic = topicsByName.get(name);
          boolean isUnlinked =
              (topic != null && topic.isLinkedBy(link.name()))
                  ? !topic.isUnpromoted() && !topic.topicId().equals(layout.topicId())
                  : link.isPromoted()
                      && pattern.test(name)
                      && !link.promotedTopicIds().contains(layout.topicId());
          for (int index = 0; isUnlinked && index < layout.partitionCount(); index++) {
            partitions.add(new TopicPartition(name, index));
          }
        });
    Map<String, Long> counts = new TreeMap<>();
    if (!partitions.isEmpty()) {
      context
          .source()
          .listOffsets(partitions, OffsetKind.LOG_END, TIMEOUT)
          .values()
          .forEach((partition, end) -> counts.merge(partition.topic(), end.offset(), Long::sum));
    }
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  private Map<Long, PartitionProgress> readProgress(LinkContext context, List<Topic> topics) {
    Map<Long, PartitionProgress> progress =
        topics.stream().anyMatch(Topic::isUnpromoted)
            ? context.target().readProgress(context.link().name(), /* minVersion= */ 0, TIMEOUT)
            : Map.of();
    progress.forEach(
        (partitionId, partition) -> {
          localEnds.merge(partitionId, partition.endOffset(), Math::max);
          if (partition.evidence() != null) {
            localStarts.put(partitionId, partition.evidence().logStartOffset());
          }
          // An owner's value may be newer than this broker's, and is only needed without the
          // source.
          sourceEnds.merge(partitionId, partition.sourceEndOffset(), Math::max);
        });
    return progress;
  }

  /**
   * Adds the offsets to {@code knownOffsets}. They are requested by topic name, so the topic's id
   * is checked before and afterwards.
   */
  private Reading readSourceOffsets(
      LinkContext context, List<Topic> topics, OffsetKind kind, Map<Long, Long> knownOffsets) {
    List<Topic> existing = selectExisting(context.source().listTopics(TIMEOUT), topics);
    existing.forEach(
        topic -> sourcePartitionCounts.put(topic.topicNumber(), topic.partitionCount()));
    var results =
        context.source().listOffsets(LinkContext.listPartitions(existing).values(), kind, TIMEOUT);
    Map<String, TopicLayout> layouts = context.source().listTopics(TIMEOUT);
    Set<Long> answeredIds = new HashSet<>();
    LinkContext.listPartitions(selectExisting(layouts, existing))
        .forEach(
            (partitionId, partition) -> {
              SourceCluster.EpochOffset result = results.values().get(partition);
              if (result != null) {
                answeredIds.add(partitionId);
                knownOffsets.put(partitionId, result.offset());
              }
            });
    return new Reading(layouts, answeredIds, results.failures().keySet());
  }

  /** Returns the topics that the source has, with its partition counts. */
  private static List<Topic> selectExisting(Map<String, TopicLayout> layouts, List<Topic> topics) {
    List<Topic> existing = new ArrayList<>();
    for (Topic topic : topics) {
      TopicLayout layout = layouts.get(topic.name());
      if (layout != null && layout.topicId().equals(topic.topicId())) {
        existing.add(topic.withPartitionCount(layout.partitionCount()));
      }
    }
    return existing;
  }

  private static List<Topic> selectCopied(List<Topic> topics) {
    return topics.stream().filter(topic -> LinkContext.getTopicLink(topic).isCopied()).toList();
  }

  private long getCopyStart(Topic topic, int partitionIndex) {
    return Math.max(
        LinkContext.getTopicLink(topic).getStartOffset(partitionIndex),
        sourceStarts.getOrDefault(PartitionIds.of(topic.topicNumber(), partitionIndex), 0L));
  }

  private TopicStatus describeTopic(
      Topic topic, Set<Long> answeredIds, Map<Long, PartitionProgress> progress) {
    TopicLink link = LinkContext.getTopicLink(topic);
    TopicLink.Promotion promotion = link.promotion();
    long missingCount = 0;
    int unknownCount = 0;
    String error = link.failure();
    int sourceCount =
        Math.max(
            promotion == null ? topic.partitionCount() : promotion.endOffsets().size(),
            sourcePartitionCounts.getOrDefault(topic.topicNumber(), 0));
    for (int index = 0; index < sourceCount; index++) {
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
      if (!answeredIds.contains(partitionId) || (promotion == null && partition == null)) {
        unknownCount++;
      }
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
        promotion == null ? List.of() : promotion.endOffsets(),
        unknownCount);
  }
}
