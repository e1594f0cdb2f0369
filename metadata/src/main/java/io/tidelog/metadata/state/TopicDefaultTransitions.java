package io.tidelog.metadata.state;

import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicDefaultEntries;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps each topic's copy of the cluster's topic defaults equal to the {@link TopicDefaultEntries}.
 */
final class TopicDefaultTransitions {
  private final Tables tables;

  TopicDefaultTransitions(Tables tables) {
    this.tables = tables;
  }

  void replaceEntries(Map<String, byte[]> entries) {
    tables.topics.replaceEntries(entries);
    Map<String, String> defaults = TopicDefaultEntries.resolveDefaults(entries);
    for (Topic topic : List.copyOf(tables.topics.getTopics())) {
      if (!topic.defaultConfigs().equals(defaults)) {
        tables.replaceTopic(topic, topic.withConfigs(topic.configs(), defaults));
      }
    }
  }

  /**
   * Adopts the topic defaults of the brokers' settings once all registered brokers have the same,
   * so that one broker with an outdated settings file cannot shorten the retention of every topic.
   */
  void adoptStaticDefaults() {
    List<Map<String, String>> candidates =
        tables.fleet.getBrokers().stream()
            .map(broker -> broker.configuration().topicDefaults())
            .distinct()
            .toList();
    if (candidates.size() != 1
        || candidates
            .getFirst()
            .equals(
                TopicDefaultEntries.readDefaults(
                    tables.topics.getEntries(), TopicDefaultEntries.STATIC_PRECEDENCE))) {
      return;
    }
    String prefix = TopicDefaultEntries.getKeyPrefix(TopicDefaultEntries.STATIC_PRECEDENCE);
    Map<String, byte[]> entries = new TreeMap<>(tables.topics.getEntries());
    entries.keySet().removeIf(key -> key.startsWith(prefix));
    candidates
        .getFirst()
        .forEach((key, value) -> entries.put(prefix + key, value.getBytes(StandardCharsets.UTF_8)));
    replaceEntries(entries);
  }
}
