package io.tidelog.broker.group;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.log.api.KeyedRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorPlayback;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.junit.jupiter.api.Test;

class OffsetsLogTest {
  @Test
  void skipsRecordsOfUnknownTypeOrVersion() {
    var serde = new GroupCoordinatorRecordSerde();
    var topicId = new Uuid(1, 2);
    var commit =
        CoordinatorRecord.record(
            new OffsetCommitKey().setGroup("group").setTopic("topic"),
            new ApiMessageAndVersion(
                new OffsetCommitValue().setOffset(60).setTopicId(topicId), (short) 4));
    byte[] key = serde.serializeKey(commit);
    byte[] value = serde.serializeValue(commit);
    byte[] unknown = {100, 0};
    List<CoordinatorRecord> replayed = new ArrayList<>();

    Map<Uuid, String> topicNamesById =
        OffsetsLog.replayRecords(
            new TopicPartition("offsets", 0),
            List.of(
                new KeyedRecord(0, -1, (short) -1, unknown, value),
                new KeyedRecord(1, -1, (short) -1, key, unknown),
                new KeyedRecord(2, -1, (short) -1, key, value)),
            new CoordinatorPlayback<>() {
              @Override
              public void replay(
                  long offset, long producerId, short producerEpoch, CoordinatorRecord record) {
                replayed.add(record);
              }

              @Override
              public void replayEndTransactionMarker(
                  long producerId, short producerEpoch, TransactionResult result) {}

              @Override
              public void updateLastWrittenOffset(long offset) {}

              @Override
              public void updateLastCommittedOffset(long offset) {}
            });

    assertEquals(List.of(commit), replayed);
    assertEquals(Map.of(topicId, "topic"), topicNamesById);
  }
}
