package io.tidelog.link.control;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.LinkEntries;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicLink;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Time;
import org.jspecify.annotations.Nullable;

/**
 * Copies the positions of the groups that this broker coordinates from one link's source.
 * Thread-safe. Calls block. A group's copies run one at a time, so that an earlier reading never
 * replaces a later one.
 */
public final class PositionCopier {
  /** This broker's group coordinator. */
  @FunctionalInterface
  public interface PositionStore {
    /**
     * Stores each position unless the group has committed one of its own here. With {@code
     * replacesOwnPositions}, it also replaces those that are not higher. Returns the partitions in
     * which a lower one stays. Throws {@link LinkException}.
     */
    List<TopicPartition> storePositions(
        String groupId, Map<TopicPartition, Position> positions, boolean replacesOwnPositions);
  }

  /** Longer than the failover of a coordinator on the source. */
  static final Duration MAX_REFUSAL_TIME = Duration.ofSeconds(30);

  private static final Duration CONSUMER_TIMEOUT = Duration.ofSeconds(2);

  /** While the source does not answer, one listing of a group in this time waits for it. */
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(10);

  /** An interval in which every call of the source has failed. */
  private record Outage(long startNs, long lastFailureNs) {
    static Outage extendOutage(@Nullable Outage previous, long nowNs) {
      return new Outage(
          previous != null && previous.isRecent(nowNs) ? previous.startNs : nowNs, nowNs);
    }

    static boolean isLong(@Nullable Outage outage) {
      return outage != null && outage.lastFailureNs - outage.startNs >= MAX_REFUSAL_TIME.toNanos();
    }

    boolean isRecent(long nowNs) {
      return nowNs - lastFailureNs < MAX_REFUSAL_TIME.toNanos();
    }
  }

  private final String linkName;
  private final SourceCluster source;
  private final Supplier<ClusterView> getView;
  private final PositionStore store;
  private final Time time;

  @GuardedBy("this")
  private final Set<String> busyGroupIds = new HashSet<>();

  /** A group's coordinator may fail while the source's other brokers answer. */
  private final Map<String, Outage> outagesByGroupId = new ConcurrentHashMap<>();

  /** Of the whole source. */
  private volatile @Nullable Outage outage;

  private volatile boolean sourceVerified;

  public PositionCopier(
      String linkName,
      SourceCluster source,
      Supplier<ClusterView> getView,
      PositionStore store,
      Time time) {
    this.linkName = linkName;
    this.source = source;
    this.getView = getView;
    this.store = store;
    this.time = time;
  }

  public static boolean copiesPositions(Link link) {
    return link.phase() != Link.Phase.FAILED_OVER
        && !link.options().excludedSubjects().contains(Link.Subject.POSITIONS);
  }

  /** Returns whether the topic's offsets name the same records as on its link's source. */
  public static boolean hasSourceOffsets(Topic topic) {
    TopicLink link = topic.link();
    return link != null
        && (link.isCopied() || (link.promotion() != null && !link.promotion().wasForced()));
  }

  /** Copies all positions of the groups, and returns the problems by group id. */
  public Map<String, String> copyGroups(Collection<String> groupIds, boolean replacesOwnPositions) {
    return copyGroups(groupIds, replacesOwnPositions, SourceCluster.DEFAULT_TIMEOUT);
  }

  /** Copies a group before all its positions are listed, unless the source does not answer. */
  public void refreshGroup(String groupId) {
    if (!hasFailedRecently(outage) && !hasFailedRecently(outagesByGroupId.get(groupId))) {
      var _ = copyGroups(List.of(groupId), /* replacesOwnPositions= */ false, CONSUMER_TIMEOUT);
    }
  }

  /**
   * Copies the positions at which a consumer is about to start, which it may have committed on the
   * source a moment ago. Throws a retriable {@link LinkException} while they are unknown. The last
   * copy applies once the source, or the group's coordinator there, has failed for {@link
   * #MAX_REFUSAL_TIME}.
   */
  public void refreshPositions(String groupId, Collection<TopicPartition> partitions) {
    lockGroups(List.of(groupId));
    try {
      Map<TopicPartition, Optional<Position>> positions;
      Set<String> currentNames;
      try {
        positions = readPositions(groupId, partitions);
        currentNames = selectCurrentTopics(partitions.stream(), CONSUMER_TIMEOUT);
        outagesByGroupId.remove(groupId);
      } catch (LinkException e) {
        recordFailures(List.of(groupId));
        if (Outage.isLong(outage) || Outage.isLong(outagesByGroupId.get(groupId))) {
          return;
        }
        throw LinkException.createRetriable(e.getMessage());
      }
      Map<TopicPartition, Position> present = new HashMap<>();
      positions.forEach(
          (partition, position) -> position.ifPresent(value -> present.put(partition, value)));
      storePositions(groupId, present, currentNames, /* replacesOwnPositions= */ false);
      // The source also omits the partitions of a topic that it hides from the link.
      if (partitions.stream()
          .anyMatch(
              partition ->
                  currentNames.contains(partition.topic()) && !positions.containsKey(partition))) {
        throw LinkException.createRetriable(
            "A transaction on the source has offsets of group " + groupId);
      }
    } finally {
      unlockGroups(List.of(groupId));
    }
  }

  /**
   * Throws {@link LinkException} if the source has a position of the group in {@code partitions},
   * whose next copy would undo a deletion here. It is retriable while the source does not answer.
   */
  public void checkDeletion(String groupId, Collection<TopicPartition> partitions) {
    Map<TopicPartition, Optional<Position>> positions;
    Set<String> currentNames;
    // A copy in progress may still store what the source has deleted since.
    lockGroups(List.of(groupId));
    try {
      positions = readPositions(groupId, partitions);
      currentNames = selectCurrentTopics(partitions.stream(), CONSUMER_TIMEOUT);
    } catch (LinkException e) {
      recordFailures(List.of(groupId));
      throw LinkException.createRetriable(
          "The source of link '%s' may have positions of group '%s'. %s"
              .formatted(linkName, groupId, e.getMessage()));
    } finally {
      unlockGroups(List.of(groupId));
    }
    List<TopicPartition> copied =
        partitions.stream()
            .filter(partition -> currentNames.contains(partition.topic()))
            // An omitted partition has a position in an open transaction.
            .filter(partition -> !Optional.empty().equals(positions.get(partition)))
            .toList();
    if (!copied.isEmpty()) {
      throw LinkException.createRefusal(
          "Link '%s' would copy the positions of group '%s' in %s again. Delete them on the source first, or delete the link."
              .formatted(linkName, groupId, Phrases.abbreviateList(copied)));
    }
  }

  /** A group that the link may not read has no positions. */
  private Map<TopicPartition, Optional<Position>> readPositions(
      String groupId, Collection<TopicPartition> partitions) {
    verifySource(CONSUMER_TIMEOUT);
    try {
      return source.readPositions(groupId, partitions, CONSUMER_TIMEOUT);
    } catch (LinkException e) {
      if (e.isRetriable()) {
        throw e;
      }
      // This throws if the source refuses the link's credentials, and not only this group.
      sourceVerified = false;
      verifySource(CONSUMER_TIMEOUT);
      return partitions.stream()
          .collect(Collectors.toMap(partition -> partition, _ -> Optional.empty()));
    }
  }

  /**
   * Returns the names whose topic on the source is the linked one. Positions are requested by name,
   * so this follows each reading.
   */
  private Set<String> selectCurrentTopics(Stream<TopicPartition> partitions, Duration timeout) {
    Map<String, UUID> linkedIds = new HashMap<>();
    partitions
        .map(this::findTopic)
        .filter(Objects::nonNull)
        .forEach(topic -> linkedIds.put(topic.name(), topic.topicId()));
    linkedIds.entrySet().retainAll(source.findTopicIds(linkedIds.keySet(), timeout).entrySet());
    return linkedIds.keySet();
  }

  private Map<String, String> copyGroups(
      Collection<String> groupIds, boolean replacesOwnPositions, Duration timeout) {
    Map<String, String> problems = new HashMap<>();
    lockGroups(groupIds);
    try {
      verifySource(timeout);
      var results = source.readAllPositions(groupIds, timeout);
      Set<String> currentNames =
          selectCurrentTopics(
              results.values().values().stream().flatMap(positions -> positions.keySet().stream()),
              timeout);
      results.failures().forEach((groupId, failure) -> problems.put(groupId, failure.getMessage()));
      results.values().keySet().forEach(outagesByGroupId::remove);
      recordFailures(
          results.failures().entrySet().stream()
              .filter(failure -> failure.getValue().isRetriable())
              .map(Map.Entry::getKey)
              .toList());

      results
          .values()
          .forEach(
              (groupId, positions) -> {
                try {
                  List<TopicPartition> overtaken =
                      storePositions(groupId, positions, currentNames, replacesOwnPositions);
                  if (!overtaken.isEmpty()) {
                    problems.put(
                        groupId,
                        "It keeps what it has committed here in %s, although it is further on the source."
                            .formatted(Phrases.abbreviateList(overtaken)));
                  }
                  describeSkippedRecords(positions)
                      .ifPresent(problem -> problems.put(groupId, problem));
                } catch (LinkException e) {
                  problems.put(groupId, e.getMessage());
                }
              });
    } catch (LinkException e) {
      recordFailures(groupIds);
      groupIds.forEach(groupId -> problems.put(groupId, e.getMessage()));
    } finally {
      unlockGroups(groupIds);
    }
    return problems;
  }

  /** Before a promotion, a position may exceed the copy's end: its consumer waits for the copy. */
  @CanIgnoreReturnValue
  private List<TopicPartition> storePositions(
      String groupId,
      Map<TopicPartition, Position> positions,
      Set<String> currentNames,
      boolean replacesOwnPositions) {
    Map<TopicPartition, Position> linked = new HashMap<>();
    positions.forEach(
        (partition, position) -> {
          Topic topic = findTopic(partition);
          if (topic != null && currentNames.contains(topic.name())) {
            TopicLink.Promotion promotion = LinkContext.getTopicLink(topic).promotion();
            if (promotion == null) {
              linked.put(partition, position);
            } else if (!replacesOwnPositions
                && partition.partition() < promotion.endOffsets().size()) {
              // Later offsets name other records here.
              long offset =
                  Math.min(position.offset(), promotion.getEndOffset(partition.partition()));
              linked.put(partition, new Position(offset, position.metadata()));
            }
          }
        });
    return linked.isEmpty()
        ? List.of()
        : store.storePositions(groupId, linked, replacesOwnPositions);
  }

  private Optional<String> describeSkippedRecords(Map<TopicPartition, Position> positions) {
    List<TopicPartition> behind =
        positions.entrySet().stream()
            .filter(
                entry -> {
                  Topic topic = findTopic(entry.getKey());
                  return topic != null
                      && entry.getValue().offset()
                          < LinkContext.getTopicLink(topic)
                              .getStartOffset(entry.getKey().partition());
                })
            .map(Map.Entry::getKey)
            .toList();
    return behind.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "It has not read up to where the copy starts in %s. Let it continue on the source."
                .formatted(Phrases.abbreviateList(behind)));
  }

  /** Returns null unless this link copies the partition's positions. */
  private @Nullable Topic findTopic(TopicPartition partition) {
    Topic topic = getView.get().topicsByName().get(partition.topic());
    return topic != null
            && topic.isLinkedBy(linkName)
            && hasSourceOffsets(topic)
            && partition.partition() < topic.partitionCount()
        ? topic
        : null;
  }

  /**
   * Checks once, and again after each failure, that the address has not passed to another cluster.
   */
  private void verifySource(Duration timeout) {
    if (sourceVerified) {
      return;
    }
    try {
      Link link = LinkEntries.findLink(getView.get().entries(), linkName);
      if (link == null || !source.readClusterId(timeout).equals(link.sourceClusterId())) {
        throw LinkException.createRefusal("The link's address belongs to another cluster.");
      }
    } catch (LinkException e) {
      outage = Outage.extendOutage(outage, time.nanoseconds());
      throw e;
    }
    outage = null;
    sourceVerified = true;
  }

  private void recordFailures(Collection<String> groupIds) {
    long nowNs = time.nanoseconds();
    outagesByGroupId.values().removeIf(previous -> !previous.isRecent(nowNs));
    for (String groupId : groupIds) {
      outagesByGroupId.compute(groupId, (_, previous) -> Outage.extendOutage(previous, nowNs));
      sourceVerified = false;
    }
  }

  private boolean hasFailedRecently(@Nullable Outage current) {
    return current != null
        && time.nanoseconds() - current.lastFailureNs() < PROBE_INTERVAL.toNanos();
  }

  private synchronized void lockGroups(Collection<String> groupIds) {
    while (!Collections.disjoint(busyGroupIds, groupIds)) {
      try {
        wait();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw LinkException.createRetriable("The broker is stopping.");
      }
    }
    busyGroupIds.addAll(groupIds);
  }

  private synchronized void unlockGroups(Collection<String> groupIds) {
    groupIds.forEach(busyGroupIds::remove);
    notifyAll();
  }
}
