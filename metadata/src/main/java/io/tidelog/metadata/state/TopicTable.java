package io.tidelog.metadata.state;

import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The topics and the key-value entries. Only commands mutate. */
final class TopicTable {
  /** The contents of the table. */
  record Snapshot(int lastTopicNumber, List<Topic> topics, Map<String, byte[]> entries) {}

  private final ChangeTracker changes;
  private final Map<Integer, Topic> topicsByNumber = new TreeMap<>();
  private final Map<UUID, Topic> topicsById = new HashMap<>();
  private final Map<String, Topic> topicsByName = new HashMap<>();
  private Map<String, byte[]> entries = Map.of();
  private int lastTopicNumber;

  TopicTable(ChangeTracker changes) {
    this.changes = changes;
  }

  Collection<Topic> getTopics() {
    return Collections.unmodifiableCollection(topicsByNumber.values());
  }

  @Nullable Topic findTopic(int topicNumber) {
    return topicsByNumber.get(topicNumber);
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

  boolean hasName(String name) {
    return topicsByName.containsKey(name);
  }

  int allocateTopicNumber() {
    return ++lastTopicNumber;
  }

  void putTopic(Topic topic) {
    topicsByNumber.put(topic.topicNumber(), topic);
    topicsById.put(topic.topicId(), topic);
    topicsByName.put(topic.name(), topic);
    changes.recordTopicChange(topic.topicNumber());
  }

  void removeTopic(Topic topic) {
    topicsByNumber.remove(topic.topicNumber());
    topicsById.remove(topic.topicId());
    topicsByName.remove(topic.name());
    changes.recordTopicChange(topic.topicNumber());
  }

  /** Returns an immutable map. */
  Map<String, byte[]> getEntries() {
    return entries;
  }

  void replaceEntries(Map<String, byte[]> newEntries) {
    ActiveFeatureLevel.requireSupported(newEntries);
    entries = Collections.unmodifiableMap(new TreeMap<>(newEntries));
    changes.recordEntriesChange();
  }

  Snapshot createSnapshot() {
    return new Snapshot(lastTopicNumber, List.copyOf(getTopics()), entries);
  }

  void loadSnapshot(Snapshot snapshot) {
    lastTopicNumber = snapshot.lastTopicNumber();
    snapshot.topics().forEach(this::putTopic);
    replaceEntries(snapshot.entries());
  }
}
