package io.tidelog.broker.share;

import io.tidelog.broker.control.TopicLookup;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** A partition as a share request names it. Comparable, so that hash collisions stay cheap. */
record PartitionKey(Uuid topicId, int partitionIndex) implements Comparable<PartitionKey> {
  @Nullable Topic findTopic(ClusterView view) {
    return view.topicsById().get(TopicLookup.fromKafkaId(topicId));
  }

  /** Returns the partition's id, or {@link TopicLookup#NO_PARTITION}. */
  long findPartitionId(ClusterView view) {
    return TopicLookup.findPartitionId(view, topicId, partitionIndex);
  }

  @Override
  public int compareTo(PartitionKey other) {
    return topicId.equals(other.topicId)
        ? Integer.compare(partitionIndex, other.partitionIndex)
        : topicId.compareTo(other.topicId);
  }
}
