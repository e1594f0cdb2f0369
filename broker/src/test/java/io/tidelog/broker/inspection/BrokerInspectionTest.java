package io.tidelog.broker.inspection;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.broker.control.TopicLookup;
import io.tidelog.log.api.KeyedRecord;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.junit.jupiter.api.Test;

class BrokerInspectionTest {
  private static final Topic TOPIC = new Topic(2, new UUID(1, 2), "events", 1, Map.of());
  private static final ClusterView VIEW =
      new ClusterView(
          1,
          "cluster",
          Map.of(),
          Map.of(),
          Map.of(),
          Map.of(TOPIC.name(), TOPIC),
          Map.of(TOPIC.topicId(), TOPIC),
          Map.of());

  @Test
  void omitsTheOffsetOfADeletedTopicWithTheSameName() {
    assertEquals(Map.of(), collectOffsets(createOffsetRecord(new Uuid(1, 1))));
  }

  @Test
  void reportsAnOffsetWithTheCurrentTopicIdOrWithoutOne() {
    var expected = Map.of("group", Map.of(PartitionIds.of(2, 0), 1000L));

    assertEquals(
        expected, collectOffsets(createOffsetRecord(TopicLookup.toKafkaId(TOPIC.topicId()))));
    assertEquals(expected, collectOffsets(createOffsetRecord(Uuid.ZERO_UUID)));
  }

  @Test
  void skipsARecordOfATypeThatKafkaDoesNotDefine() {
    byte[] key = {0x7f, 0};

    assertEquals(Map.of(), collectOffsets(new KeyedRecord(0, -1, (short) -1, key, new byte[2])));
  }

  private static Map<String, Map<Long, Long>> collectOffsets(KeyedRecord record) {
    var offsets = new BrokerInspection.Offsets(new HashMap<>(), new HashMap<>());
    BrokerInspection.addCommittedOffset(record, VIEW, offsets);
    return offsets.committedOffsets();
  }

  private static KeyedRecord createOffsetRecord(Uuid topicId) {
    var serde = new GroupCoordinatorRecordSerde();
    var record =
        CoordinatorRecord.record(
            new OffsetCommitKey().setGroup("group").setTopic(TOPIC.name()).setPartition(0),
            new ApiMessageAndVersion(
                new OffsetCommitValue().setOffset(1000).setTopicId(topicId), (short) 4));
    return new KeyedRecord(
        0, -1, (short) -1, serde.serializeKey(record), serde.serializeValue(record));
  }
}
