package org.apache.kafka.coordinator.group;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.KRaftCoordinatorMetadataImage;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard.DeletedTopic;
import org.apache.kafka.image.MetadataImage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OffsetTopicIdMigrationTest {
  private final ShardFixture fixture = new ShardFixture();

  @Test
  void changesOnlyTheTopicId() {
    loadOffsets(1);

    assertEquals(List.of(createRecord(ShardFixture.GROUP, 0, fixture.topicId)), runBatch());
  }

  @Test
  void waitsForSpareCapacity() {
    loadOffsets(1);
    fixture.budget.spareCapacity = false;
    assertEquals(List.of(), runBatch());

    fixture.budget.spareCapacity = true;

    assertEquals(1, runBatch().size());
  }

  @Test
  void keepsANewerCommit() {
    loadOffsets(1);
    fixture.commitOffset(7, -1);

    assertEquals(List.of(), runBatch());
  }

  @Test
  void restoresNoDeletedOffset() {
    loadOffsets(1000);
    assertFalse(runBatch().isEmpty());
    fixture.storeRecords(
        fixture.shard.onTopicsDeleted(
            List.of(new DeletedTopic(fixture.topicId, ShardFixture.TOPIC))));

    assertEquals(List.of(), runBatch());
  }

  @ParameterizedTest
  @CsvSource({"COMMIT,0,7", "ABORT,1,1000"})
  void waitsForAPendingOffset(TransactionResult result, int recordCount, long expectedOffset) {
    loadOffsets(1);
    fixture.sendTransactionalOffset(7);
    assertEquals(List.of(), runBatch());

    fixture.endTransaction(result);

    assertEquals(recordCount, runBatch().size());
    assertEquals(expectedOffset, fixture.fetchOffset());
    fixture.topicId = new Uuid(3, 4);
    assertEquals(-1, fixture.fetchOffset());
  }

  @Test
  void deletesAnOffsetWhoseTopicDidNotExistAtTheLoad() {
    fixture.topicId = Uuid.ZERO_UUID;
    loadOffsets(1);
    fixture.topicId = new Uuid(3, 4);

    assertEquals(1, runBatch().size());
    assertEquals(-1, fixture.fetchOffset());
  }

  @Test
  void repeatsAFailedWrite() {
    loadOffsets(1);
    fixture.snapshots.idempotentCreateSnapshot(1);
    List<CoordinatorRecord> batch = runBatch();
    assertEquals(List.of(), runBatch());

    fixture.snapshots.revertToSnapshot(1);

    assertEquals(batch, runBatch());
  }

  @Test
  void rewritesEachOffsetOnceInBoundedBatchesAndStops() {
    for (int index = 0; index < 3000; index++) {
      fixture.records.add(createRecord("group-" + index, 0, Uuid.ZERO_UUID));
    }
    loadOffsets(5000);

    int recordCount = 0;
    for (int batchIndex = 0; batchIndex < 100; batchIndex++) {
      int batchCount = runBatch().size();
      assertTrue(batchCount <= 256, "batchCount=" + batchCount);
      recordCount += batchCount;
    }

    assertEquals(8000, recordCount);
    assertFalse(fixture.timersByKey.containsKey(OffsetTopicIdMigration.TIMER_KEY));
  }

  /** The image lags the view, and lacks the topic. */
  private void loadOffsets(int partitionCount) {
    for (int partition = 0; partition < partitionCount; partition++) {
      fixture.records.add(createRecord(ShardFixture.GROUP, partition, Uuid.ZERO_UUID));
    }
    fixture.expireOffsets(0);
    fixture.shard.onLoaded(new KRaftCoordinatorMetadataImage(MetadataImage.EMPTY));
  }

  private List<CoordinatorRecord> runBatch() {
    int startIndex = fixture.records.size();
    fixture.runTimer(OffsetTopicIdMigration.TIMER_KEY);
    return List.copyOf(fixture.records.subList(startIndex, fixture.records.size()));
  }

  private static CoordinatorRecord createRecord(String groupId, int partition, Uuid topicId) {
    return GroupCoordinatorRecordHelpers.newOffsetCommitRecord(
        groupId,
        ShardFixture.TOPIC,
        partition,
        new OffsetAndMetadata(
            1000, OptionalInt.empty(), "metadata", 900_000, OptionalLong.of(5_000_000), topicId));
  }
}
