package io.tidelog.metadata.state;

import io.tidelog.metadata.model.Topic;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The topics and the key-value entries. Only commands mutate. */
final class TopicTable {
  /** The contents of the table. */
  record Snapshot(int lastTopicNumber, List<Topic> topics, Map<String, byte[]> entries) {}

  private final ChangeTracker changes;
  private final Map<Integer, Topic> topicsByNumber = new TreeMap<>();
  private final Map<UUID, Topic> topicsById = new HashMap<>();
  private final Set<String> names = new HashSet<>();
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

  boolean hasName(String name) {
    return names.contains(name);
  }

  int allocateTopicNumber() {
    return ++lastTopicNumber;
  }

  void putTopic(Topic topic) {
    topicsByNumber.put(topic.topicNumber(), topic);
    topicsById.put(topic.topicId(), topic);
    names.add(topic.name());
    changes.recordTopicChange(topic.topicNumber());
  }

  void removeTopic(Topic topic) {
    topicsByNumber.remove(topic.topicNumber());
    topicsById.remove(topic.topicId());
    names.remove(topic.name());
    changes.recordTopicChange(topic.topicNumber());
  }

  /** Returns an immutable map. */
  Map<String, byte[]> getEntries() {
    return entries;
  }

  void replaceEntries(Map<String, byte[]> newEntries) {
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
