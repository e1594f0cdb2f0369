package io.tidelog.broker.group;

import io.tidelog.broker.control.TopicLookup;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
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
  static RequestedTopic resolve(ClusterView view, boolean byId, String name, Uuid topicId) {
    Topic topic =
        byId
            ? view.topicsById().get(TopicLookup.fromKafkaId(topicId))
            : view.topicsByName().get(name);
    return topic == null
        ? new RequestedTopic(
            name, topicId, 0, byId ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION)
        : new RequestedTopic(
            topic.name(),
            TopicLookup.toKafkaId(topic.topicId()),
            topic.partitionCount(),
            Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }

  /**
   * Returns the partitions that exist, and passes the index of each other one to {@code onMissing}.
   */
  <P> List<P> selectExisting(List<P> partitions, ToIntFunction<P> getIndex, IntConsumer onMissing) {
    List<P> existing = new ArrayList<>(partitions.size());
    for (P partition : partitions) {
      int index = getIndex.applyAsInt(partition);
      if (index >= 0 && index < partitionCount) {
        existing.add(partition);
      } else {
        onMissing.accept(index);
      }
    }
    return existing;
  }
}
