package io.tidelog.metadata.state;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.collections.SortedLongMap;
import io.tidelog.metadata.model.AclEntries;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The topics and the key-value entries. Only commands mutate. */
final class TopicTable {
  /** The contents of the table. */
  record Snapshot(
      int lastTopicNumber,
      List<Topic> topics,
      Map<String, byte[]> entries,
      Map<Integer, Integer> firstLeaderEpochsByNameHash,
      Set<Integer> nameHashesWithoutEpochZero) {}

  /** Bounds what deleted topics leave behind. A collision only raises a first leader epoch. */
  private static final int NAME_HASH_COUNT = 1 << 16;

  private final ChangeTracker changes;
  private final AclTable acls;
  private final SortedLongMap<Topic> topicsByNumber = new SortedLongMap<>();
  private final Map<UUID, Topic> topicsById = new HashMap<>();
  private final Map<String, Topic> topicsByName = new HashMap<>();
  private Map<String, byte[]> entries = Map.of();
  private final Map<Integer, Integer> firstLeaderEpochsByNameHash = new TreeMap<>();

  /** The keys of that map whose deleted topics have all ignored epoch 0. */
  private final Set<Integer> nameHashesWithoutEpochZero = new TreeSet<>();

  private int lastTopicNumber;
  private long totalSizeBytes;

  TopicTable(ChangeTracker changes, AclTable acls) {
    this.acls = acls;
    this.changes = changes;
  }

  Collection<Topic> getTopics() {
    return topicsByNumber.getValues();
  }

  SortedLongMap<Topic> getTopicSnapshot() {
    return topicsByNumber.getSnapshot();
  }

  @Nullable Topic findTopic(int topicNumber) {
    return topicsByNumber.findValue(topicNumber);
  }

  @Nullable Topic findTopicById(UUID topicId) {
    return topicsById.get(topicId);
  }

  List<Topic> listInternalTopics() {
    return Stream.of(Topic.CONSUMER_OFFSETS, Topic.TRANSACTION_STATE)
        .map(topicsByName::get)
        .filter(Objects::nonNull)
        .toList();
  }

  boolean isInternalPartition(long partitionId) {
    Topic topic = findTopic(PartitionIds.getTopicNumber(partitionId));
    return topic != null && topic.isInternal();
  }

  long getTotalSizeBytes() {
    return totalSizeBytes;
  }

  boolean hasName(String name) {
    return topicsByName.containsKey(name);
  }

  /** Returns the first leader epoch for a new topic of this name. */
  int getFirstLeaderEpoch(String name) {
    return firstLeaderEpochsByNameHash.getOrDefault(
        hashName(name), canIgnoreEpochZero(name) ? 1 : 0);
  }

  /** Returns {@link Topic#ignoresEpochZero} for a new topic of this name. */
  boolean canIgnoreEpochZero(String name) {
    return ActiveFeatureLevel.getLevel(entries) >= FeatureLevel.NONZERO_FIRST_LEADER_EPOCH
        && (!firstLeaderEpochsByNameHash.containsKey(hashName(name))
            || nameHashesWithoutEpochZero.contains(hashName(name)));
  }

  void raiseFirstLeaderEpoch(Topic deleted, int leaderEpoch) {
    int nameHash = hashName(deleted.name());
    if (deleted.ignoresEpochZero() && canIgnoreEpochZero(deleted.name())) {
      nameHashesWithoutEpochZero.add(nameHash);
    } else {
      nameHashesWithoutEpochZero.remove(nameHash);
    }
    firstLeaderEpochsByNameHash.merge(nameHash, leaderEpoch, Math::max);
  }

  int allocateTopicNumber() {
    return ++lastTopicNumber;
  }

  void putTopic(Topic topic) {
    Topic previous = topicsByNumber.putValue(topic.topicNumber(), topic);
    totalSizeBytes +=
        TopicSizes.computeSizeBytes(topic)
            - (previous == null ? 0 : TopicSizes.computeSizeBytes(previous));
    if (previous != null) {
      removeFromIndexes(previous);
    }
    if (!topic.deleted()) {
      topicsById.put(topic.topicId(), topic);
      topicsByName.put(topic.name(), topic);
    }
    changes.recordTopicChange(topic.topicNumber());
  }

  void removeTopic(Topic topic) {
    topicsByNumber.removeKey(topic.topicNumber());
    totalSizeBytes -= TopicSizes.computeSizeBytes(topic);
    removeFromIndexes(topic);
    changes.recordTopicChange(topic.topicNumber());
  }

  /** Another topic may have the name or the id of a deleted one. */
  private void removeFromIndexes(Topic topic) {
    if (!topic.deleted()) {
      topicsById.remove(topic.topicId());
      topicsByName.remove(topic.name());
    }
  }

  /** Omits the deleted topics. */
  int getVisibleCount() {
    return topicsById.size();
  }

  /** Returns an immutable map. */
  Map<String, byte[]> getEntries() {
    return entries;
  }

  void replaceEntries(Map<String, byte[]> newEntries) {
    ActiveFeatureLevel.requireSupported(newEntries);
    Map<String, byte[]> sorted = new TreeMap<>(newEntries);
    if (!hasAclTable() && ActiveFeatureLevel.getLevel(sorted) >= FeatureLevel.ACL_TABLE) {
      acls.loadAcls(AclEntries.readAcls(sorted));
      sorted.keySet().removeIf(AclEntries::isAclKey);
    }
    entries = Collections.unmodifiableMap(sorted);
    changes.recordEntriesChange();
  }

  boolean hasAclTable() {
    return ActiveFeatureLevel.getLevel(entries) >= FeatureLevel.ACL_TABLE;
  }

  void raiseFeatureLevel(int level) {
    if (ActiveFeatureLevel.getLevel(entries) < level) {
      Map<String, byte[]> newEntries = new TreeMap<>(entries);
      newEntries.putAll(ActiveFeatureLevel.createEntry(level));
      replaceEntries(newEntries);
    }
  }

  Map<String, byte[]> selectEntries(Predicate<String> includesKey) {
    Map<String, byte[]> selected = new TreeMap<>(entries);
    selected.keySet().removeIf(includesKey.negate());
    return selected;
  }

  Snapshot createSnapshot(Map<String, byte[]> storedEntries) {
    return new Snapshot(
        lastTopicNumber,
        List.copyOf(getTopics()),
        storedEntries,
        new TreeMap<>(firstLeaderEpochsByNameHash),
        new TreeSet<>(nameHashesWithoutEpochZero));
  }

  void loadSnapshot(Snapshot snapshot) {
    lastTopicNumber = snapshot.lastTopicNumber();
    snapshot.topics().forEach(this::putTopic);
    replaceEntries(snapshot.entries());
    firstLeaderEpochsByNameHash.putAll(snapshot.firstLeaderEpochsByNameHash());
    nameHashesWithoutEpochZero.addAll(snapshot.nameHashesWithoutEpochZero());
  }

  private static int hashName(String name) {
    return Math.floorMod(name.hashCode(), NAME_HASH_COUNT);
  }

  boolean hasUserTopic() {
    return getTopics().stream().anyMatch(topic -> !topic.isInternal());
  }
}
