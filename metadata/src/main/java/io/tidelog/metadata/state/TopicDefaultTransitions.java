package io.tidelog.metadata.state;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.history.DefaultCandidates;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicDefaultEntries;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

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
   * Adopts the topic defaults of the brokers' settings once all registered brokers have the same.
   * Even then the files may be outdated, so they never shorten the retention of an existing topic.
   */
  void adoptStaticDefaults() {
    List<Map<String, String>> candidates =
        tables.fleet.getBrokers().stream()
            .map(broker -> broker.configuration().topicDefaults())
            .distinct()
            .toList();
    if (candidates.size() != 1) {
      return;
    }
    Map<String, String> adopted =
        TopicDefaultEntries.readDefaults(
            tables.topics.getEntries(), TopicDefaultEntries.STATIC_PRECEDENCE);
    Map<String, String> defaults =
        ActiveFeatureLevel.getLevel(tables.topics.getEntries())
                    >= FeatureLevel.PROTECTED_TOPIC_DEFAULTS
                && tables.topics.hasUserTopic()
            ? applySafeChanges(adopted, candidates.getFirst())
            : candidates.getFirst();
    if (defaults.equals(adopted)) {
      return;
    }
    String prefix = TopicDefaultEntries.getKeyPrefix(TopicDefaultEntries.STATIC_PRECEDENCE);
    Map<String, byte[]> entries = new TreeMap<>(tables.topics.getEntries());
    entries.keySet().removeIf(key -> key.startsWith(prefix));
    defaults.forEach(
        (key, value) -> entries.put(prefix + key, value.getBytes(StandardCharsets.UTF_8)));
    replaceEntries(entries);
  }

  /** Returns {@code proposed}, with the adopted value of each key whose change removes records. */
  private Map<String, String> applySafeChanges(
      Map<String, String> adopted, Map<String, String> proposed) {
    Set<String> keys = new TreeSet<>(adopted.keySet());
    keys.addAll(proposed.keySet());
    Map<String, String> accepted = adopted;
    for (String key : keys) {
      Map<String, String> changed = new TreeMap<>(accepted);
      changed.compute(key, (_, _) -> proposed.get(key));
      if (!changed.equals(accepted)
          && !resolveDefaults(accepted).keepsMoreThan(resolveDefaults(changed))) {
        accepted = changed;
      }
    }
    return accepted;
  }

  private DefaultCandidates resolveDefaults(Map<String, String> staticDefaults) {
    return DefaultCandidates.resolveCandidates(tables.topics.getEntries(), List.of(staticDefaults));
  }
}
