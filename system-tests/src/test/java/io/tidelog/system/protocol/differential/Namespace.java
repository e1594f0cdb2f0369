package io.tidelog.system.protocol.differential;

import java.util.List;
import java.util.Map;

/** The names that one sequence of requests uses. No other sequence shares them. */
public record Namespace(String prefix, long baseTimestampMs) {
  /** The configs of the topics that exist at the start. Requests create and delete two more. */
  static final List<Map<String, String>> TOPIC_CONFIGS =
      List.of(
          Map.of(),
          Map.of("cleanup.policy", "compact"),
          Map.of("message.timestamp.type", "LogAppendTime"),
          Map.of("compression.type", "lz4", "max.message.bytes", "2000"));

  static final int TOPIC_COUNT = TOPIC_CONFIGS.size() + 2;
  static final int PARTITION_COUNT = 2;
  static final int NAME_COUNT = 2;

  public String getTopic(int index) {
    return prefix + "topic" + index;
  }

  public String getGroup(int index) {
    return prefix + "group" + index;
  }

  public String getTransactionalId(int index) {
    return prefix + "transaction" + index;
  }

  String getUser(int index) {
    return prefix + "user" + index;
  }
}
