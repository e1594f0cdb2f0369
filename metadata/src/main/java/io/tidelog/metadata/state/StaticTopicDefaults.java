package io.tidelog.metadata.state;

import io.tidelog.metadata.history.DefaultCandidates;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.TopicDefaultEntries;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers queries about the topic defaults in the brokers' settings, which may disagree. */
final class StaticTopicDefaults {
  private final ChangeTracker changes;
  private final FleetTable fleet;
  private final TopicTable topics;
  private @Nullable DefaultCandidates cachedCandidates;
  private long cachedVersion;

  StaticTopicDefaults(ChangeTracker changes, FleetTable fleet, TopicTable topics) {
    this.changes = changes;
    this.fleet = fleet;
    this.topics = topics;
  }

  DefaultCandidates getCandidates() {
    if (cachedCandidates == null || cachedVersion != changes.getBroadcastVersion()) {
      cachedCandidates =
          resolveWithAdopted(
              fleet.getBrokers().stream().map(StaticTopicDefaults::getDefaults).toList());
      cachedVersion = changes.getBroadcastVersion();
    }
    return cachedCandidates;
  }

  /**
   * Returns whether a stopped broker must stay registered, because the others' settings would
   * shorten a retention without it. A drain may shorten it if at least two brokers remain. The last
   * registration always stays, or the next broker to start would set the defaults alone.
   */
  boolean isRegistrationRequired(Broker stopped) {
    List<Map<String, String>> remaining =
        fleet.getBrokers().stream()
            .filter(broker -> broker.brokerId() != stopped.brokerId())
            .map(StaticTopicDefaults::getDefaults)
            .toList();
    if (remaining.isEmpty()) {
      return true;
    }
    if (remaining.contains(getDefaults(stopped))
        || (stopped.phase() == Broker.Phase.DRAINED && remaining.size() > 1)) {
      return false;
    }
    boolean unanimous = remaining.stream().distinct().count() == 1;
    return getCandidates()
        .keepsMoreThan(
            unanimous
                ? DefaultCandidates.resolveCandidates(topics.getEntries(), remaining)
                : resolveWithAdopted(remaining));
  }

  List<String> listWarnings() {
    if (!getCandidates().hasConflict()) {
      return List.of();
    }
    Map<Map<String, String>, List<Integer>> brokerIdsByDefaults =
        fleet.getBrokers().stream()
            .collect(
                Collectors.groupingBy(
                    StaticTopicDefaults::getDefaults,
                    LinkedHashMap::new,
                    Collectors.mapping(Broker::brokerId, Collectors.toList())));
    return List.of(
        "The topic defaults differ, so records are kept until all of them would remove them: the cluster has %s; the settings of %s. Correct those settings, or set the defaults with kafka-configs.sh --entity-type brokers --entity-default."
            .formatted(
                getAdoptedDefaults(),
                brokerIdsByDefaults.entrySet().stream()
                    .map(group -> "brokers " + group.getValue() + " have " + group.getKey())
                    .collect(Collectors.joining("; "))));
  }

  private DefaultCandidates resolveWithAdopted(List<Map<String, String>> brokerDefaults) {
    return DefaultCandidates.resolveCandidates(
        topics.getEntries(),
        Stream.concat(Stream.of(getAdoptedDefaults()), brokerDefaults.stream()).toList());
  }

  private static Map<String, String> getDefaults(Broker broker) {
    return broker.configuration().topicDefaults();
  }

  private Map<String, String> getAdoptedDefaults() {
    return TopicDefaultEntries.readDefaults(
        topics.getEntries(), TopicDefaultEntries.STATIC_PRECEDENCE);
  }
}
