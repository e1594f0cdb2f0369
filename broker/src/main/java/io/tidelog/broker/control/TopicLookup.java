package io.tidelog.broker.control;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Resolves Kafka's topic names and ids against a view. */
public final class TopicLookup {
  public static final long NO_PARTITION = -1;

  private TopicLookup() {}

  public static Uuid toKafkaId(UUID id) {
    return new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits());
  }

  public static UUID fromKafkaId(Uuid id) {
    return new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits());
  }

  /** Returns the topic, or throws {@link UnknownTopicOrPartitionException}. */
  public static Topic getTopic(ClusterView view, String name) {
    Topic topic = view.topicsByName().get(name);
    if (topic == null) {
      throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception();
    }
    return topic;
  }

  /** Returns the topic's id, or {@link Uuid#ZERO_UUID}. */
  public static Uuid findTopicId(ClusterView view, String name) {
    Topic topic = view.topicsByName().get(name);
    return topic == null ? Uuid.ZERO_UUID : toKafkaId(topic.topicId());
  }

  /** Returns the partition's id, or {@link #NO_PARTITION}. */
  public static long findPartitionId(ClusterView view, String topicName, int partitionIndex) {
    return findPartitionId(view.topicsByName().get(topicName), partitionIndex);
  }

  /** Returns the partition's id, or {@link #NO_PARTITION}. */
  public static long findPartitionId(ClusterView view, Uuid topicId, int partitionIndex) {
    return findPartitionId(view.topicsById().get(fromKafkaId(topicId)), partitionIndex);
  }

  private static long findPartitionId(@Nullable Topic topic, int partitionIndex) {
    return topic != null && partitionIndex >= 0 && partitionIndex < topic.partitionCount()
        ? PartitionIds.of(topic.topicNumber(), partitionIndex)
        : NO_PARTITION;
  }

  public static boolean hasPartition(ClusterView view, String topicName, int partitionIndex) {
    return findPartitionId(view, topicName, partitionIndex) != NO_PARTITION;
  }

  /** Returns the partition's id, or throws {@link UnknownTopicOrPartitionException}. */
  public static long getPartitionId(ClusterView view, String topicName, int partitionIndex) {
    long partitionId = findPartitionId(view, topicName, partitionIndex);
    if (partitionId == NO_PARTITION) {
      throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception();
    }
    return partitionId;
  }

  /** Returns the broker that leads the partition, or null if it is unknown or has no leader. */
  public static @Nullable Broker findLeader(ClusterView view, long partitionId) {
    Partition partition = partitionId == NO_PARTITION ? null : view.findPartition(partitionId);
    return partition == null ? null : view.brokers().get(view.getLeaderId(partition));
  }

  /** Groups partition ids by topic name, in the order given, and omits those of deleted topics. */
  public static Map<String, List<Long>> groupByTopicName(
      ClusterView view, Collection<Long> partitionIds) {
    Map<String, List<Long>> idsByName = new LinkedHashMap<>();
    for (long partitionId : partitionIds) {
      Topic topic = view.findTopic(partitionId);
      if (topic != null) {
        idsByName.computeIfAbsent(topic.name(), _ -> new ArrayList<>()).add(partitionId);
      }
    }
    return idsByName;
  }
}
