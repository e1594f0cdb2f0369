package io.tidelog.metadata.state;

import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicDefaultEntries;
import java.util.List;
import java.util.Map;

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
}
