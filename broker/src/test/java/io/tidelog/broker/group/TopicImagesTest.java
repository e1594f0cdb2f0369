package io.tidelog.broker.group;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.tidelog.metadata.model.Topic;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.common.runtime.KRaftCoordinatorMetadataDelta;
import org.apache.kafka.coordinator.common.runtime.KRaftCoordinatorMetadataImage;
import org.apache.kafka.image.MetadataImage;
import org.junit.jupiter.api.Test;

class TopicImagesTest {
  @Test
  void showsTheCoordinatorGrownAndRecreatedTopics() {
    var first = new TopicImages(MetadataImage.EMPTY);
    first.updateTopic(createTopic(1, "grown", 2));
    first.updateTopic(createTopic(2, "recreated", 3));
    MetadataImage previous = first.buildImage(1);

    var second = new TopicImages(previous);
    second.updateTopic(createTopic(1, "grown", 2));
    assertNull(second.getDelta().topicsDelta());
    second.removeTopic(previous.topics().getTopic("recreated"));
    // An image with an object for each of these would exceed the heap.
    second.updateTopic(createTopic(1, "grown", 1_000_000_000));
    second.updateTopic(createTopic(3, "recreated", 1));

    var delta = new KRaftCoordinatorMetadataDelta(second.getDelta());
    assertEquals(Set.of(new Uuid(7, 2)), delta.deletedTopicIds());
    assertEquals(Set.of(new Uuid(7, 1), new Uuid(7, 3)), Set.copyOf(delta.changedTopicIds()));
    var image = new KRaftCoordinatorMetadataImage(second.buildImage(2));
    assertEquals(2, image.version());
    assertEquals(1_000_000_000, image.topicMetadata("grown").orElseThrow().partitionCount());
    assertEquals(List.of(), image.topicMetadata("grown").orElseThrow().partitionRacks(5));
    assertEquals(new Uuid(7, 3), image.topicMetadata("recreated").orElseThrow().id());
    assertEquals(Set.of(new Uuid(7, 1), new Uuid(7, 3)), image.topicIds());
  }

  private static Topic createTopic(int number, String name, int partitionCount) {
    return new Topic(number, new UUID(7, number), name, partitionCount, Map.of());
  }
}
