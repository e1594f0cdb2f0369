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
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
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

  /** While the source does not answer, one request in this time waits for it. */
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(10);

  /** An interval in which every call of the source has failed. */
  private record Outage(long startNs, long lastFailureNs) {}

  private final String linkName;
  private final SourceCluster source;
  private final Supplier<ClusterView> getView;
  private final PositionStore store;
  private final Time time;

  @GuardedBy("this")
  private final Set<String> busyGroupIds = new HashSet<>();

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
    if (!hasFailedRecently()) {
      var _ = copyGroups(List.of(groupId), /* replacesOwnPositions= */ false, CONSUMER_TIMEOUT);
    }
  }

  /**
   * Copies the positions at which a consumer is about to start, which it may have committed on the
   * source a moment ago. Throws a retriable {@link LinkException} while they are unknown. A source
   * that has not answered for {@link #MAX_REFUSAL_TIME} counts as lost, and the last copy applies.
   */
  public void refreshPositions(String groupId, Collection<TopicPartition> partitions) {
    boolean isPromoted =
        partitions.stream()
            .map(this::findTopic)
            .noneMatch(topic -> topic != null && topic.isUnpromoted());
    if ((isPromoted || isSourceLost()) && hasFailedRecently()) {
      return;
    }
    lockGroups(List.of(groupId));
    try {
      Map<TopicPartition, Optional<Position>> positions;
      try {
        verifySource(CONSUMER_TIMEOUT);
        positions = source.readPositions(groupId, partitions, CONSUMER_TIMEOUT);
        outage = null;
      } catch (LinkException e) {
        // A refusal means that the link may not read this group.
        if (!e.isRetriable()) {
          return;
        }
        recordFailure();
        if (isPromoted || isSourceLost()) {
          return;
        }
        throw e;
      }
      Map<TopicPartition, Position> present = new HashMap<>();
      positions.forEach(
          (partition, position) -> position.ifPresent(value -> present.put(partition, value)));
      storePositions(groupId, present, /* replacesOwnPositions= */ false);
      if (!isPromoted && !positions.keySet().containsAll(partitions)) {
        throw LinkException.createRetriable(
            "A transaction on the source has offsets of group " + groupId);
      }
    } finally {
      unlockGroups(List.of(groupId));
    }
  }

  private Map<String, String> copyGroups(
      Collection<String> groupIds, boolean replacesOwnPositions, Duration timeout) {
    Map<String, String> problems = new HashMap<>();
    lockGroups(groupIds);
    try {
      verifySource(timeout);
      var results = source.readAllPositions(groupIds, timeout);
      results.failures().forEach((groupId, failure) -> problems.put(groupId, failure.getMessage()));
      if (!results.values().isEmpty()) {
        outage = null;
      } else if (results.failures().values().stream().anyMatch(LinkException::isRetriable)) {
        recordFailure();
      }
      results
          .values()
          .forEach(
              (groupId, positions) -> {
                try {
                  List<TopicPartition> overtaken =
                      storePositions(groupId, positions, replacesOwnPositions);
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
      recordFailure();
      groupIds.forEach(groupId -> problems.put(groupId, e.getMessage()));
    } finally {
      unlockGroups(groupIds);
    }
    return problems;
  }

  /** Before a promotion, a position may exceed the copy's end: its consumer waits for the copy. */
  @CanIgnoreReturnValue
  private List<TopicPartition> storePositions(
      String groupId, Map<TopicPartition, Position> positions, boolean replacesOwnPositions) {
    Map<TopicPartition, Position> linked = new HashMap<>();
    positions.forEach(
        (partition, position) -> {
          Topic topic = findTopic(partition);
          if (topic != null) {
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
    if (!sourceVerified) {
      Link link = LinkEntries.findLink(getView.get().entries(), linkName);
      if (link == null || !source.readClusterId(timeout).equals(link.sourceClusterId())) {
        throw LinkException.createRefusal("The link's address belongs to another cluster.");
      }
      sourceVerified = true;
    }
  }

  private void recordFailure() {
    long nowNs = time.nanoseconds();
    Outage previous = outage;
    boolean continues =
        previous != null && nowNs - previous.lastFailureNs() < MAX_REFUSAL_TIME.toNanos();
    outage = new Outage(previous != null && continues ? previous.startNs() : nowNs, nowNs);
    sourceVerified = false;
  }

  private boolean hasFailedRecently() {
    Outage current = outage;
    return current != null
        && time.nanoseconds() - current.lastFailureNs() < PROBE_INTERVAL.toNanos();
  }

  private boolean isSourceLost() {
    Outage current = outage;
    return current != null
        && current.lastFailureNs() - current.startNs() >= MAX_REFUSAL_TIME.toNanos();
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
