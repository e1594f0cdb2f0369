package io.tidelog.link.control;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Link;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.TopicLink;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Time;

/** What the parts of one link's management share. Thread-safe. */
record LinkContext(Link link, SourceCluster source, TargetCluster target, Time time) {

  /** Returns the link's topics in every state, without those that are being deleted. */
  List<Topic> listTopics() {
    return listTopics(target.getView(), link.name());
  }

  static List<Topic> listTopics(ClusterView view, String linkName) {
    return view.topicsByName().values().stream()
        .filter(topic -> topic.isLinkedBy(linkName) && !topic.isDeleting())
        .toList();
  }

  /** Returns the partitions of {@code topics} by partition id. */
  static Map<Long, TopicPartition> listPartitions(Collection<Topic> topics) {
    Map<Long, TopicPartition> partitions = new LinkedHashMap<>();
    for (Topic topic : topics) {
      for (int index = 0; index < topic.partitionCount(); index++) {
        partitions.put(
            PartitionIds.of(topic.topicNumber(), index), new TopicPartition(topic.name(), index));
      }
    }
    return partitions;
  }

  static TopicLink getTopicLink(Topic topic) {
    return requireNonNull(topic.link());
  }

  /** Throws unless the source answers, and is the cluster for which the link was created. */
  void verifySource(Duration timeout) {
    String clusterId = source.readClusterId(timeout);
    if (!clusterId.equals(link.sourceClusterId())) {
      throw LinkException.createRefusal(
          "The cluster at %s has the id %s, but link '%s' copies from the cluster %s."
              .formatted(
                  link.options().bootstrapServers(),
                  clusterId,
                  link.name(),
                  link.sourceClusterId()));
    }
  }

  boolean copiesSubject(Link.Subject subject) {
    return !link.options().excludedSubjects().contains(subject);
  }
}
