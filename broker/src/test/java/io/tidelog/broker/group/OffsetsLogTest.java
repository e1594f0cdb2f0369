package io.tidelog.broker.group;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.log.api.KeyedRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorPlayback;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.Group.GroupType;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.ShardFixture;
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
            new Playback(replayed::add));

    assertEquals(List.of(commit), replayed);
    assertEquals(Map.of(topicId, "topic"), topicNamesById);
  }

  @Test
  void loadsTheLatestTypeOfAGroupThatWasConvertedWithoutTombstones() {
    var consumer = new ShardFixture();
    consumer.commitOffset(7, -1);
    consumer.sendHeartbeat(GroupType.CONSUMER, 0);
    var streams = new ShardFixture();
    streams.sendHeartbeat(GroupType.STREAMS, 0);
    var loaded = new ShardFixture();

    replayRecords(
        Stream.concat(consumer.records.stream(), streams.records.stream()).toList(),
        record -> loaded.shard.replay(0, -1, (short) -1, record));

    assertEquals(7, loaded.fetchOffset());
    assertEquals(
        "streams",
        loaded.shard.listGroups(List.of(), List.of(), Long.MAX_VALUE).getFirst().groupType());
  }

  @Test
  void skipsAMembershipRecordThatFailsButNoOffset() {
    var fixture = new ShardFixture();
    fixture.sendHeartbeat(GroupType.CONSUMER, 0);
    fixture.sendHeartbeat(GroupType.CONSUMER, -1);
    fixture.commitOffset(7, -1);

    var failure =
        assertThrows(
            IllegalStateException.class,
            () ->
                replayRecords(
                    fixture.records,
                    record -> {
                      throw new IllegalStateException(record.key().getClass().getSimpleName());
                    }));

    assertEquals("OffsetCommitKey", failure.getMessage());
  }

  private static void replayRecords(
      List<CoordinatorRecord> records, Consumer<CoordinatorRecord> shard) {
    var serde = new GroupCoordinatorRecordSerde();
    var _ =
        OffsetsLog.replayRecords(
            new TopicPartition("offsets", 0),
            records.stream()
                .map(
                    record ->
                        new KeyedRecord(
                            0,
                            -1,
                            (short) -1,
                            serde.serializeKey(record),
                            serde.serializeValue(record)))
                .toList(),
            new Playback(shard));
  }

  private record Playback(Consumer<CoordinatorRecord> shard)
      implements CoordinatorPlayback<CoordinatorRecord> {
    @Override
    public void replay(
        long offset, long producerId, short producerEpoch, CoordinatorRecord record) {
      shard.accept(record);
    }

    @Override
    public void replayEndTransactionMarker(
        long producerId, short producerEpoch, TransactionResult result) {}

    @Override
    public void updateLastWrittenOffset(long offset) {}

    @Override
    public void updateLastCommittedOffset(long offset) {}
  }
}
