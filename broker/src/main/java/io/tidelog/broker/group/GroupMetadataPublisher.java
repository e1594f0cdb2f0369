package io.tidelog.broker.group;

import io.tidelog.broker.control.ConfigEntries;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Topic;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.image.TopicImage;

/**
 * Feeds topics and group configs to Kafka's coordinator. Its image has only the names, ids and
 * partition counts of topics, so ownership changes cost nothing. Confined to one thread of its own,
 * because the coordinator blocks after a topic's deletion until its tombstones are durable.
 */
final class GroupMetadataPublisher {
  private final GroupCoordinator coordinator;
  private final ConfigEntries configEntries = ConfigEntries.createForGroups();
  private MetadataImage image = MetadataImage.EMPTY;
  private Map<String, Map<String, String>> configsByGroup = Map.of();

  GroupMetadataPublisher(GroupCoordinator coordinator) {
    this.coordinator = coordinator;
  }

  /** Returns whether the views differ in anything that is published. Costs O(1). */
  @SuppressWarnings("ReferenceEquality") // A view's unchanged components keep their identity.
  static boolean hasChanges(ClusterView previous, ClusterView current) {
    return previous.topicsById() != current.topicsById() || previous.entries() != current.entries();
  }

  void publishView(ClusterView view) {
    publishConfigs(configEntries.getOverridesByResource(view));
    MetadataDelta delta = new MetadataDelta.Builder().setImage(image).build();
    for (Uuid topicId : image.topics().topicsById().keySet()) {
      if (!view.topicsById().containsKey(TopicLookup.fromKafkaId(topicId))) {
        delta.replay(new RemoveTopicRecord().setTopicId(topicId));
      }
    }
    view.topicsById().values().forEach(topic -> addNewPartitions(delta, topic));
    if (delta.topicsDelta() != null) {
      // Subscriptions by regular expression use the offset as the image's version.
      image = delta.apply(new MetadataProvenance(view.version(), 0, 0, true));
      coordinator.onMetadataUpdate(delta, image);
    }
  }

  private void addNewPartitions(MetadataDelta delta, Topic topic) {
    Uuid topicId = TopicLookup.toKafkaId(topic.topicId());
    TopicImage known = image.topics().getTopic(topicId);
    if (known == null) {
      delta.replay(new TopicRecord().setName(topic.name()).setTopicId(topicId));
    }
    for (int index = known == null ? 0 : known.partitions().size();
        index < topic.partitionCount();
        index++) {
      delta.replay(new PartitionRecord().setTopicId(topicId).setPartitionId(index));
    }
  }

  private void publishConfigs(Map<String, Map<String, String>> current) {
    Set<String> groupIds = new TreeSet<>(configsByGroup.keySet());
    groupIds.addAll(current.keySet());
    for (String groupId : groupIds) {
      if (!Objects.equals(configsByGroup.get(groupId), current.get(groupId))) {
        var properties = new Properties();
        properties.putAll(current.getOrDefault(groupId, Map.of()));
        coordinator.updateGroupConfig(groupId, properties);
      }
    }
    configsByGroup = current;
  }
}
