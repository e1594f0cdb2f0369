package io.tidelog.broker.group;

import io.tidelog.broker.control.TopicLookup;
import io.tidelog.metadata.model.Topic;
import java.util.AbstractMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.image.TopicsImage;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.server.immutable.ImmutableMap;
import org.jspecify.annotations.Nullable;

/**
 * Builds the next image of the topics for Kafka's coordinator, and its delta. The coordinator reads
 * only names, ids and partition counts, so the image takes no memory for each partition. Not
 * thread-safe.
 */
final class TopicImages {
  /** The indexes below {@code partitionCount}, each with the same registration. */
  private static final class Partitions extends AbstractMap<Integer, PartitionRegistration> {
    private static final PartitionRegistration REGISTRATION =
        new PartitionRegistration(new PartitionRecord());

    private final int partitionCount;

    Partitions(int partitionCount) {
      this.partitionCount = partitionCount;
    }

    @Override
    public int size() {
      return partitionCount;
    }

    @Override
    public boolean containsKey(Object key) {
      return key instanceof Integer index && index >= 0 && index < partitionCount;
    }

    @Override
    public @Nullable PartitionRegistration get(Object key) {
      return containsKey(key) ? REGISTRATION : null;
    }

    @Override
    public Set<Entry<Integer, PartitionRegistration>> entrySet() {
      return IntStream.range(0, partitionCount)
          .mapToObj(index -> Map.entry(index, REGISTRATION))
          .collect(Collectors.toSet());
    }
  }

  private final MetadataDelta delta;
  private ImmutableMap<Uuid, TopicImage> topicsById;
  private ImmutableMap<String, TopicImage> topicsByName;

  TopicImages(MetadataImage previous) {
    delta = new MetadataDelta.Builder().setImage(previous).build();
    topicsById = previous.topics().topicsById();
    topicsByName = previous.topics().topicsByName();
  }

  /** Must precede the addition of a topic with the same name. */
  void removeTopic(TopicImage topic) {
    delta.replay(new RemoveTopicRecord().setTopicId(topic.id()));
    topicsById = topicsById.removed(topic.id());
    topicsByName = topicsByName.removed(topic.name());
  }

  /** Adds {@code topic} or its new partitions, if any. */
  void updateTopic(Topic topic) {
    Uuid topicId = TopicLookup.toKafkaId(topic.topicId());
    TopicImage known = topicsById.get(topicId);
    if (known == null) {
      delta.replay(new TopicRecord().setName(topic.name()).setTopicId(topicId));
    } else if (known.partitions().size() < topic.partitionCount()) {
      // The coordinator asks only which topics have changed.
      delta.replay(
          new PartitionRecord().setTopicId(topicId).setPartitionId(topic.partitionCount() - 1));
    } else {
      return;
    }
    var image = new TopicImage(topic.name(), topicId, new Partitions(topic.partitionCount()));
    topicsById = topicsById.updated(topicId, image);
    topicsByName = topicsByName.updated(topic.name(), image);
  }

  MetadataDelta getDelta() {
    return delta;
  }

  /** Subscriptions by regular expression use {@code version}. */
  MetadataImage buildImage(long version) {
    MetadataImage empty = MetadataImage.EMPTY;
    return new MetadataImage(
        new MetadataProvenance(version, 0, 0, true),
        empty.features(),
        empty.cluster(),
        new TopicsImage(topicsById, topicsByName),
        empty.configs(),
        empty.clientQuotas(),
        empty.producerIds(),
        empty.acls(),
        empty.scram(),
        empty.delegationTokens());
  }
}
