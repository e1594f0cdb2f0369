package io.tidelog.broker.partition;

import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.storage.internals.log.LogConfig;

/**
 * The settings of a topic that Produce and Fetch read. Every broker has one for every topic, and a
 * {@link LogConfig} takes several KB.
 */
public record BatchConfig(
    int maxMessageSize,
    long maxDecompressedMessageBytes,
    Optional<Compression> compression,
    boolean compact,
    TimestampType messageTimestampType,
    long messageTimestampBeforeMaxMs,
    long messageTimestampAfterMaxMs) {
  private static final List<String> KEY_PREFIXES =
      List.of(
          "max.message.bytes",
          "max.decompressed.message.bytes",
          "compression.",
          "cleanup.policy",
          "message.timestamp.");

  public static BatchConfig parseConfig(Map<String, String> configs) {
    var config = new LogConfig(configs);
    return new BatchConfig(
        config.maxMessageSize(),
        config.maxDecompressedMessageBytes(),
        config.compression,
        config.compact,
        config.messageTimestampType,
        config.messageTimestampBeforeMaxMs,
        config.messageTimestampAfterMaxMs);
  }

  /** Returns the topic's effective configs on which {@link #parseConfig} depends. */
  static Map<String, String> selectConfigs(Topic topic) {
    Map<String, String> configs = new HashMap<>(topic.resolveConfigs());
    configs.keySet().removeIf(key -> KEY_PREFIXES.stream().noneMatch(key::startsWith));
    return configs;
  }

  /** Returns the {@code max.message.bytes} of the partition's topic, or 0 if it does not exist. */
  public static int findMaxMessageSize(ClusterView view, long partitionId) {
    Topic topic = view.findTopic(partitionId);
    return topic == null ? 0 : parseConfig(selectConfigs(topic)).maxMessageSize();
  }
}
