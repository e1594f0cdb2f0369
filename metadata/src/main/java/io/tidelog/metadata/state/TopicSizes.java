package io.tidelog.metadata.state;

import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicDefaultEntries;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.LinkCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Bounds the size of all topics, which every broker receives in one message and keeps in its heap.
 */
final class TopicSizes {
  /** The leader admits no growth beyond this. */
  static final long MAX_TOTAL_BYTES = 64 << 20;

  /** Leaves 48 MiB of an RPC message for the partitions and the entries. */
  private static final long MAX_UPDATE_BYTES = 80 << 20;

  private static final int TOPIC_OVERHEAD_BYTES = 256;
  private static final int CONFIG_OVERHEAD_BYTES = 128;
  private static final Pattern LEADING_ZEROS = Pattern.compile("^([+-]?)0+(?=\\d)");

  private TopicSizes() {}

  /** Estimates the heap of a decoded topic, which exceeds its encoded size. */
  static long computeSizeBytes(Topic topic) {
    return computeSizeBytes(topic.name(), topic.configs(), topic.defaultConfigs());
  }

  /** Returns by how much {@code command} may enlarge the topics. Internal topics are exempt. */
  static long computeGrowthBytes(TopicTable topics, Command command) {
    return switch (command) {
      case TopicCommand.CreateTopics create -> {
        Map<String, String> defaults = TopicDefaultEntries.resolveDefaults(topics.getEntries());
        yield create.topics().stream()
            .filter(topic -> !Topic.isInternalName(topic.name()))
            .mapToLong(topic -> computeSizeBytes(topic.name(), topic.configs(), defaults))
            .sum();
      }
      case LinkCommand.MirrorTopics mirror -> {
        Map<String, String> defaults = TopicDefaultEntries.resolveDefaults(topics.getEntries());
        yield mirror.topics().stream()
            .mapToLong(
                source -> {
                  Topic topic = topics.findTopicById(source.topicId());
                  return topic == null
                      ? computeSizeBytes(source.name(), source.configs(), defaults)
                      : computeGrowthBytes(topic.configs(), source.configs());
                })
            .sum();
      }
      case TopicCommand.AlterTopicConfigs alter -> {
        Topic topic = topics.findTopicById(alter.topicId());
        yield topic == null
            ? 0
            : computeGrowthBytes(
                topic.configs(),
                TopicTransitions.mergeMaps(topic.configs(), alter.updates(), alter.removedKeys()));
      }
      case TopicCommand.UpdateEntries update
          when ConflictKey.listWrittenKeys(update).contains(ConflictKey.TOPIC_DEFAULTS) ->
          topics.getTopics().size()
              * computeGrowthBytes(
                  TopicDefaultEntries.resolveDefaults(topics.getEntries()),
                  TopicDefaultEntries.resolveDefaults(
                      TopicTransitions.mergeMaps(
                          topics.getEntries(), update.updates(), update.removedKeys())));
      default -> 0;
    };
  }

  /**
   * Returns {@code topics} if they fit in an update. Otherwise shortens their configs to values
   * with the same effect, so that brokers start with any stored topics, and can delete them.
   */
  static List<Topic> fitIntoUpdate(List<Topic> topics) {
    if (topics.stream().mapToLong(TopicSizes::computeSizeBytes).sum() <= MAX_UPDATE_BYTES) {
      return topics;
    }
    Map<Map<String, String>, Map<String, String>> shortenedConfigs = new HashMap<>();
    return topics.stream()
        .map(
            topic ->
                topic.withConfigs(
                    shortenedConfigs.computeIfAbsent(topic.configs(), TopicSizes::shortenConfigs),
                    shortenedConfigs.computeIfAbsent(
                        topic.defaultConfigs(), TopicSizes::shortenConfigs)))
        .toList();
  }

  static List<String> listWarnings(TopicTable topics) {
    return topics.getTotalSizeBytes() <= MAX_UPDATE_BYTES
        ? List.of()
        : List.of(
            "The topics and their configs take %d bytes, and the limit is %d. Brokers may describe the configs without padding and without throttled replicas. Delete topics or configs."
                .formatted(topics.getTotalSizeBytes(), MAX_TOTAL_BYTES));
  }

  private static Map<String, String> shortenConfigs(Map<String, String> configs) {
    Map<String, String> shortened = new TreeMap<>(configs);
    shortened.replaceAll(TopicSizes::shortenValue);
    return shortened;
  }

  /** A broker has validated {@code value} with Kafka's parser, which trims it. */
  private static String shortenValue(String key, String value) {
    return switch (key) {
      // These have no effect. The key stays, so that AlterConfigs removes the stored list.
      case "leader.replication.throttled.replicas", "follower.replication.throttled.replicas" -> "";
      case "min.cleanable.dirty.ratio" -> Double.valueOf(value).toString();
      case "cleanup.policy" ->
          Arrays.stream(value.split(",", -1))
              .map(String::trim)
              .distinct()
              .collect(Collectors.joining(","));
      default -> LEADING_ZEROS.matcher(value.trim()).replaceFirst("$1");
    };
  }

  private static long computeGrowthBytes(Map<String, String> before, Map<String, String> after) {
    return Math.max(0, sumConfigBytes(after) - sumConfigBytes(before));
  }

  private static long computeSizeBytes(
      String name, Map<String, String> configs, Map<String, String> defaults) {
    return TOPIC_OVERHEAD_BYTES
        + sumConfigBytes(configs)
        + sumConfigBytes(defaults)
        + name.length();
  }

  private static long sumConfigBytes(Map<String, String> configs) {
    return configs.entrySet().stream()
        .mapToLong(
            config -> CONFIG_OVERHEAD_BYTES + config.getKey().length() + config.getValue().length())
        .sum();
  }
}
