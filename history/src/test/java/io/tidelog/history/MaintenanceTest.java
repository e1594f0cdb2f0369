package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.object.FakeObjectStore;
import io.tidelog.common.settings.Settings;
import io.tidelog.history.format.ObjectKeys;
import io.tidelog.history.inspect.BucketVerifier;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MaintenanceTest {
  private final HistoryFixture fixture = new HistoryFixture(1, 2, Map.of());

  @Test
  void mergesSmallExtents() {
    List<PartitionModel> models = fixture.createTopic(10, Map.of());
    for (int round = 0; round < 4; round++) {
      models.forEach(model -> fixture.appendBatches(model, 1, 100));
      fixture.uploadFlush();
    }
    fixture.scheduler.runFor(10_000);
    assertEquals(10, fixture.verifyBucket().extentCount());
    assertEquals(1, fixture.store.getKeys().size());
    models.forEach(fixture::verifyPartition);
  }

  /** No object size may be too large for one kind of compaction and too small to be final. */
  @ParameterizedTest
  @ValueSource(ints = {1, 400, 950, 1100, 3900})
  void accumulatesNoSmallObjects(int valueSizeBytes) {
    PartitionModel model = fixture.createPartition(Map.of());
    for (int round = 0; round < 200; round++) {
      fixture.appendBatches(model, 1, valueSizeBytes);
      fixture.uploadFlush();
      fixture.scheduler.runFor(3000);
    }
    fixture.scheduler.runFor(30_000);
    long smallCount =
        fixture.store.getKeys().stream()
            .filter(
                key ->
                    fixture.readFooter(key).kind().name().endsWith("DATA")
                        && fixture.store.getContent(key).length < 4096)
            .count();
    assertTrue(smallCount <= 4, "smallCount=" + smallCount);
    fixture.verifyPartition(model);
  }

  @Test
  void expiresByTimeAndDeletesTheObjects() {
    PartitionModel model = fixture.createPartition(Map.of("retention.ms", "60000"));
    fixture.appendBatches(model, 300, 200);
    fixture.uploadFlush();
    fixture.scheduler.runFor(50_000);
    fixture.appendBatches(model, 100, 200);
    fixture.uploadFlush();
    assertEquals(0, fixture.getPartition(model).logStartOffset());

    fixture.scheduler.runFor(35_000);
    assertEquals(300, fixture.getPartition(model).logStartOffset());
    assertTrue(
        fixture.store.getStoredBytes() < 30_000, "storedBytes=" + fixture.store.getStoredBytes());
    fixture.verifyPartition(model);
  }

  /** Retention keeps every shard within history.index.interval.ms of its latest update. */
  @Test
  void deletesAnObjectOneToTwoMinutesAfterItsLastReference() {
    var defaults =
        new HistoryFixture(
            1,
            2,
            new Settings(
                Map.of("history.small.extent.bytes", "0", "history.object.bytes", "4096")));
    List<PartitionModel> models = defaults.createTopic(64, Map.of("retention.ms", "400000"));
    Map<String, BooleanSupplier> expiryConditionsByKey = new HashMap<>();
    Map<String, Integer> releaseSecondsByKey = new HashMap<>();
    var delaysSeconds = new IntSummaryStatistics();
    for (int second = 0; second < 3000; second++) {
      if (second < 2000 && second % 2 == 0) {
        PartitionModel model = models.get(defaults.random.nextInt(models.size()));
        defaults.appendBatches(model, 1, 1000);
        long endOffset = model.endOffset;
        defaults.controller.setCommandListener(
            command -> {
              if (command instanceof HistoryCommand.CommitFlush flush) {
                expiryConditionsByKey.put(
                    ObjectKeys.formatKey("test-cluster", flush.objects().getFirst().objectId()),
                    () -> defaults.getPartition(model).logStartOffset() >= endOffset);
              }
            });
        long startTimeMs = defaults.scheduler.getWallTimeMs();
        defaults.uploadFlush();
        defaults.scheduler.runFor(startTimeMs + 1000 - defaults.scheduler.getWallTimeMs());
      } else {
        defaults.scheduler.runFor(1000);
      }

      Set<String> storedKeys = Set.copyOf(defaults.store.getKeys());
      for (String key : List.copyOf(expiryConditionsByKey.keySet())) {
        if (expiryConditionsByKey.get(key).getAsBoolean()) {
          releaseSecondsByKey.putIfAbsent(key, second);
        }
        if (!storedKeys.contains(key)) {
          delaysSeconds.accept(second - releaseSecondsByKey.getOrDefault(key, second));
          expiryConditionsByKey.remove(key);
        }
      }
    }

    assertTrue(
        delaysSeconds.getMin() >= 59 && delaysSeconds.getMax() <= 120, delaysSeconds.toString());
    assertEquals(1000, delaysSeconds.getCount());
    defaults.verifyBucket();
    // Records expire in 8 intervals, and an update that only merges releases causes no other.
    long updateCount =
        defaults.members.stream()
            .mapToLong(member -> HistoryFixture.getCounter(member, "jobs", "IndexUpdate"))
            .sum();
    assertTrue(updateCount <= 2 * 8 * 32, "updateCount=" + updateCount);
  }

  @Test
  void keepsAtLeastRetentionBytes() {
    PartitionModel model = fixture.createPartition(Map.of("retention.bytes", "20000"));
    fixture.appendBatches(model, 500, 200);
    fixture.uploadFlush();
    fixture.scheduler.runFor(30_000);
    long dataBytes = fixture.verifyBucket().dataBytes();
    assertTrue(dataBytes >= 20_000 && dataBytes < 22_048, "dataBytes=" + dataBytes);
    fixture.verifyPartition(model);
  }

  @Test
  void expiresNothingBeyondATailThatIsNotUploaded() {
    PartitionModel model = fixture.createPartition(Map.of("retention.ms", "1000"));
    fixture.appendBatches(model, 200, 200);
    fixture.controller.movePartition(model.partitionId, fixture.members.getLast().walEpoch(), 100);
    fixture.uploadFlush(fixture.members.getLast());
    fixture.scheduler.runFor(60_000);
    assertEquals(0, fixture.getPartition(model).logStartOffset());
    fixture.uploadFlush();
    fixture.scheduler.runFor(60_000);
    assertEquals(200, fixture.getPartition(model).logStartOffset());
  }

  @Test
  void keepsAnObjectThatAnotherTopicStillUses() {
    PartitionModel deleted = fixture.createPartition(Map.of());
    PartitionModel kept = fixture.createPartition(Map.of());
    fixture.appendBatches(deleted, 20, 200);
    fixture.appendBatches(kept, 100, 200);
    fixture.uploadFlush();
    fixture.controller.deleteTopic(PartitionIds.getTopicNumber(deleted.partitionId));
    fixture.scheduler.runFor(300_000);
    assertEquals(1, fixture.verifyBucket().partitionCount());
    fixture.verifyPartition(kept);
  }

  @Test
  void deletesOrphansButNeitherCommittableNorForeignObjects() {
    long walEpoch = fixture.members.getFirst().walEpoch();
    String committable = putObject(new ObjectId(walEpoch, 1000));
    String ofFutureEpoch = putObject(new ObjectId(1000, 0));
    String foreign = ObjectKeys.formatPrefix("test-cluster", 0) + "notes.txt";
    fixture.scheduler.awaitResult(fixture.store.putObject(foreign, new ByteArrayBody(new byte[1])));
    fixture.scheduler.runFor(200_000);
    assertEquals(Set.of(committable, ofFutureEpoch, foreign), Set.copyOf(fixture.store.getKeys()));

    fixture.controller.revokeWal(walEpoch, 1);
    fixture.scheduler.runFor(200_000);
    assertEquals(Set.of(ofFutureEpoch, foreign), Set.copyOf(fixture.store.getKeys()));
  }

  @Test
  void deletesNothingWhileTheUsageTablesAreUnreadable() {
    for (PartitionModel model : fixture.createTopic(200, Map.of())) {
      fixture.appendBatches(model, 80, 200);
    }
    fixture.uploadFlush();
    fixture.scheduler.runFor(60_000);
    fixture
        .controller
        .createSnapshot()
        .shards()
        .forEach(
            shard ->
                fixture.store.corruptObject(
                    ObjectKeys.formatKey("test-cluster", shard.usageTable().objectId()),
                    shard.usageTable().position()));
    List<String> keys = fixture.store.getKeys();
    fixture.scheduler.runFor(400_000);
    assertEquals(keys, fixture.store.getKeys());
    assertTrue(
        HistoryFixture.getCounter(fixture.members.getFirst(), "jobs", "OrphanScan", "failed") > 0);
  }

  @Test
  void continuesToCompactAfterACorruptSmallExtentObject() {
    PartitionModel model = fixture.createPartition(Map.of());
    fixture.appendBatches(model, 1, 100);
    fixture.uploadFlush();
    fixture.store.corruptObject(fixture.store.getKeys().getFirst(), 0);
    for (int round = 0; round < 11; round++) {
      fixture.appendBatches(model, 1, 100);
      fixture.uploadFlush();
      fixture.scheduler.runFor(2000);
    }
    fixture.scheduler.runFor(30_000);
    BucketVerifier.Report report = fixture.runVerifier();
    assertEquals(1, report.problemCount(), report.toString());
    assertTrue(report.extentCount() <= 7, report.toString());
  }

  @Test
  void makesOneQueryPerPollAndNoWriteWhenIdle() {
    // No index reaches half of this delay, the age at which its owner refreshes it.
    var slowDeletion = new HistoryFixture(1, 2, Map.of("history.delete.delay.ms", "600000"));
    // Each of the 2 brokers sends one FindJob per second.
    verifyIdleCost(slowDeletion, 2 * 50);
  }

  @Test
  void makesTwoQueriesPerPollAndNoWriteWhenIdle() {
    // With a delay of 100 ms, each broker also refreshes its indexes once per second.
    verifyIdleCost(fixture, 2 * 2 * 50);
  }

  private static void verifyIdleCost(HistoryFixture fixture, int maxQueryCount) {
    PartitionModel model = fixture.createPartition(Map.of());
    fixture.appendBatches(model, 300, 200);
    fixture.uploadFlush();
    fixture.scheduler.runFor(60_000);
    FakeObjectStore.Counters counters = fixture.store.getCounters();
    long queryCount = fixture.controller.getQueryCount();
    fixture.scheduler.runFor(50_000);
    assertEquals(counters, fixture.store.getCounters());
    long idleQueryCount = fixture.controller.getQueryCount() - queryCount;
    assertTrue(idleQueryCount <= maxQueryCount, "idleQueryCount=" + idleQueryCount);
  }

  private String putObject(ObjectId objectId) {
    String key = ObjectKeys.formatKey("test-cluster", objectId);
    fixture.scheduler.awaitResult(fixture.store.putObject(key, new ByteArrayBody(new byte[1])));
    return key;
  }
}
