package io.tidelog.metadata.model;

import java.util.Map;
import java.util.UUID;

/**
 * A topic.
 *
 * @param topicNumber positive and never reused; the prefix of its {@link PartitionIds}
 * @param configs the settings that override the cluster's defaults, under Kafka's names
 */
public record Topic(
    int topicNumber, UUID topicId, String name, int partitionCount, Map<String, String> configs) {
  public static final String CONSUMER_OFFSETS = "__consumer_offsets";
  public static final String TRANSACTION_STATE = "__transaction_state";

  /**
   * Returns whether a coordinator writes this topic, whose partition state then has its records.
   */
  public boolean isInternal() {
    return isInternalName(name);
  }

  public static boolean isInternalName(String name) {
    return name.equals(CONSUMER_OFFSETS) || name.equals(TRANSACTION_STATE);
  }
}
