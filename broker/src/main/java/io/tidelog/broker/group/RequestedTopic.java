package io.tidelog.broker.group;

import io.tidelog.broker.control.TopicLookup;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;

/**
 * A topic that an offset request names, or from some version identifies by id, resolved against the
 * view. The coordinator needs both the name and the id.
 *
 * @param partitionCount 0 if the topic is unknown
 * @param missingError the error for a partition that does not exist
 */
record RequestedTopic(String name, Uuid topicId, int partitionCount, Errors missingError) {
  /** The signature of {@code addPartition} in Kafka's response builders. */
  @FunctionalInterface
  interface ErrorSink {
    void addError(Uuid topicId, String topicName, int partitionIndex, Errors error);
  }

  static RequestedTopic resolveTopic(ClusterView view, boolean byId, String name, Uuid topicId) {
    Topic topic =
        byId
            ? view.topicsById().get(TopicLookup.fromKafkaId(topicId))
            : view.topicsByName().get(name);
    return topic == null || topic.isDeleting()
        ? new RequestedTopic(
            name, topicId, 0, byId ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION)
        : new RequestedTopic(
            topic.name(),
            TopicLookup.toKafkaId(topic.topicId()),
            topic.partitionCount(),
            Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }

  /** Removes the partitions that do not exist, and adds an error for each to {@code errors}. */
  <P> void removeMissingPartitions(
      List<P> partitions, ToIntFunction<P> getIndex, ErrorSink errors) {
    IntPredicate isMissing = index -> index < 0 || index >= partitionCount;
    partitions.stream()
        .mapToInt(getIndex)
        .filter(isMissing)
        .forEach(index -> errors.addError(topicId, name, index, missingError));
    partitions.removeIf(partition -> isMissing.test(getIndex.applyAsInt(partition)));
  }
}
