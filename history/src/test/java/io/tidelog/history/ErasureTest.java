package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.object.FakeObjectStore;
import io.tidelog.common.ExpectedFailure;
import io.tidelog.history.format.BlockPayload;
import io.tidelog.history.format.ObjectBuilder;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.ObjectKeys;
import io.tidelog.history.format.UsageTable;
import io.tidelog.history.inspect.BucketVerifier;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.HistorySnapshot;
import io.tidelog.metadata.history.JobKey;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.ShardHeader;
import io.tidelog.metadata.history.SmallExtentObject;
import io.tidelog.metadata.history.UsageEntry;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ErasureTest {
  private static final long DEADLINE_MS = 600_000;

  private final HistoryFixture fixture =
      new HistoryFixture(
          1,
          2,
          Map.of(
              "history.erase.deadline.ms",
              "" + DEADLINE_MS,
              "history.index.interval.ms",
              "300000",
              "history.compaction.interval.ms",
              "300000",
              "history.delete.delay.ms",
              "60000",
              "history.poll.interval.ms",
              "15000"));
  private final PartitionModel before = fixture.createPartition(Map.of());
  private final PartitionModel deleted = fixture.createPartition(Map.of());
  private final PartitionModel after = fixture.createPartition(Map.of());

  /** One batch stays in a staged object, and more go to a final one. */
  @ParameterizedTest
  @CsvSource({
    "topic, 1",
    "topic, 40",
    "records, 1",
    "records, 40",
    "retention, 1",
    "retention, 40",
    "key, 1",
    "key, 40"
  })
  void removesDeletedBytesFromASharedObjectByTheDeadline(String cause, int batchCount) {
    SimpleRecord secret = createKeyedRecord();
    SimpleRecord successor = createKeyedRecord();
    deleted.appendRecords(Compression.NONE, secret, successor);
    fixture.appendBatches(deleted, batchCount - 1, 1000);
    fixture.appendJsonBatches(before, batchCount, 5);
    fixture.appendJsonBatches(after, batchCount, 10);
    fixture.uploadFlush();
    fixture.scheduler.runFor(DEADLINE_MS);
    assertTrue(isStored(secret));
    long storedBytes = fixture.store.getStoredBytes();

    switch (cause) {
      case "topic" -> fixture.controller.deleteTopic(2);
      case "records" -> fixture.controller.advanceLogStartOffset(deleted.partitionId, 1);
      case "retention" -> fixture.controller.putTopic(2, "topic-2", Map.of("retention.ms", "1"));
      default ->
          fixture.controller.putTopic(
              2, "topic-2", Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "1"));
    }
    fixture.scheduler.runFor(DEADLINE_MS);

    assertFalse(isStored(secret));
    assertEquals(cause.equals("records") || cause.equals("key"), isStored(successor));
    assertTrue(
        batchCount == 1
            || cause.equals("records")
            || fixture.store.getStoredBytes() < storedBytes / 2);
    fixture.verifyPartition(after);
    fixture.verifyPartition(before);
    assertEquals(0, HistoryFixture.getCounter(fixture.members.getLast(), "corrupt_blocks"));
    fixture.verifyBucket();
    long putCount = fixture.store.getCounters().putCount();
    fixture.scheduler.runFor(2 * DEADLINE_MS);
    assertEquals(putCount, fixture.store.getCounters().putCount());
  }

  /** Release 0.1.0 lowered an object's liveBytes without counting releasedBytes. */
  @ParameterizedTest
  @CsvSource({"staged, 1", "unstaged, 1", "final, 40"})
  void erasesBlocksWhoseReleaseWasNotCounted(String objectState, int batchCount) {
    SimpleRecord secret = createKeyedRecord();
    deleted.appendRecords(Compression.NONE, secret);
    fixture.appendBatches(deleted, batchCount - 1, 100);
    fixture.appendBatches(after, batchCount, 900);
    fixture.uploadFlush();
    fixture.controller.deleteTopic(2);
    fixture.scheduler.runUntil(
        () -> fixture.controller.createSnapshot().partitions().size() == 1, DEADLINE_MS);
    fixture.controller.loadSnapshot(
        clearReleasedBytes(fixture.controller.createSnapshot(), objectState.equals("unstaged")));
    List.copyOf(fixture.controller.getBrokers())
        .forEach(broker -> fixture.restartMember(broker.brokerEpoch()));
    long walEpoch = fixture.getPartition(after).tails().getFirst().walEpoch();
    fixture.controller.revokeWal(walEpoch, 0);
    assertTrue(isStored(secret));

    fixture.scheduler.runFor(DEADLINE_MS);
    assertFalse(isStored(secret));
    assertEquals(0, fixture.getPartition(after).logStartOffset());
    fixture.verifyPartition(after);
    fixture.verifyBucket();

    long putCount = fixture.store.getCounters().putCount();
    fixture.scheduler.runFor(2 * DEADLINE_MS);
    assertEquals(putCount, fixture.store.getCounters().putCount());
  }

  /** The previous release moved such an object into a usage table, and did not compare it. */
  @Test
  void erasesUncountedBlocksOfAnObjectThatIsAlreadyInAUsageTable() {
    SimpleRecord secret = createKeyedRecord();
    deleted.appendRecords(Compression.NONE, secret);
    fixture.appendBatches(deleted, 39, 100);
    fixture.appendBatches(after, 40, 900);
    fixture.uploadFlush();
    fixture.controller.deleteTopic(2);
    fixture.scheduler.runUntil(
        () -> fixture.controller.createSnapshot().partitions().size() == 1, DEADLINE_MS);
    fixture.controller.loadSnapshot(
        storePreviousUsageTables(clearReleasedBytes(fixture.controller.createSnapshot(), true)));
    List.copyOf(fixture.controller.getBrokers())
        .forEach(broker -> fixture.restartMember(broker.brokerEpoch()));
    fixture.controller.revokeWal(fixture.getPartition(after).tails().getFirst().walEpoch(), 0);
    assertTrue(isStored(secret));

    fixture.scheduler.runFor(DEADLINE_MS);
    assertFalse(isStored(secret));
    fixture.verifyPartition(after);
    fixture.verifyBucket();

    long putCount = fixture.store.getCounters().putCount();
    fixture.scheduler.runFor(2 * DEADLINE_MS);
    assertEquals(putCount, fixture.store.getCounters().putCount());
  }

  /** One rewrite at a time on each broker would take about twice the deadline. */
  @Test
  void rewritesObjectsConcurrentlyIfTheDeadlineRequiresIt() {
    uploadSharedObjects(3000);

    fixture.controller.deleteTopic(2);
    fixture.scheduler.runFor(DEADLINE_MS * 3 / 4);

    assertEquals(0, countObjects(deleted));
    assertEquals(3000, countObjects(after));
    fixture.verifyBucket();
  }

  @ParameterizedTest
  @CsvSource({"INDEX_UPDATE", "ERASURE"})
  void meetsTheDeadlineDespiteAnOutageAndFourCrashesOfAJob(JobKey.Kind kind) {
    SimpleRecord secret = uploadSharedObject();
    List<JobKey> crashedKeys = new ArrayList<>();
    // A crashed worker sends no PUT.
    fixture.store.setReplacementGate(CompletableFuture::new);
    fixture.controller.setCommandListener(
        command -> {
          if (command instanceof HistoryCommand.StartJob start
              && start.inputs().key().kind() == kind
              && crashedKeys.size() < 4) {
            crashedKeys.add(start.inputs().key());
            fixture.scheduler.scheduleMs(
                10, () -> fixture.restartMember(start.attemptId().writerEpoch()));
          }
        });

    fixture.controller.advanceLogStartOffset(deleted.partitionId, 1);
    long deadlineMs = fixture.scheduler.getWallTimeMs() + DEADLINE_MS;
    fixture.scheduler.runUntil(() -> crashedKeys.size() == 4, DEADLINE_MS);
    fixture.scheduler.runFor(5000);
    fixture.store.setReplacementGate(() -> CompletableFuture.completedFuture(null));
    fixture.store.setUnavailable(true);
    fixture.scheduler.runFor(DEADLINE_MS / 8);
    assertTrue(isStored(secret));
    fixture.store.clearFaults();
    fixture.scheduler.runFor(deadlineMs - fixture.scheduler.getWallTimeMs());

    assertEquals(1, Set.copyOf(crashedKeys).size());
    assertFalse(isStored(secret));
    assertEquals(List.of(), fixture.controller.listJobProblems());
  }

  @Test
  void reportsAFailedErasureOnlyWhileItsObjectHasReleasedBlocks() {
    var _ = uploadSharedObject();
    fixture.store.setReplacementGate(
        () -> CompletableFuture.failedFuture(new IllegalStateException("injected")));
    fixture.controller.deleteTopic(2);
    fixture.scheduler.runFor(DEADLINE_MS);
    assertTrue(fixture.controller.listJobProblems().toString().contains("ERASURE"));

    fixture.controller.deleteTopic(1);
    fixture.controller.deleteTopic(3);
    fixture.scheduler.runFor(DEADLINE_MS);

    assertEquals(List.of(), fixture.controller.listJobProblems());
  }

  @Test
  void refusesTheRewriteOfAPausedBrokerAfterALaterErasure() {
    SimpleRecord secret = uploadSharedObject();
    var paused = new CompletableFuture<Void>();
    var resumed = new CompletableFuture<Void>();
    fixture.store.setReplacementGate(() -> paused.complete(null) ? resumed : paused);
    fixture.controller.deleteTopic(1);
    fixture.scheduler.runUntil(paused::isDone, DEADLINE_MS);
    IntStream.range(0, 2)
        .forEach(brokerId -> fixture.members.set(brokerId, fixture.startMember(brokerId)));
    fixture.controller.deleteTopic(2);
    fixture.scheduler.runFor(DEADLINE_MS);
    assertFalse(isStored(secret));

    resumed.complete(null);
    fixture.scheduler.runFor(DEADLINE_MS);

    assertFalse(isStored(secret));
    fixture.verifyPartition(after);
  }

  /** Each PUT's first attempt takes effect up to ten minutes late, and erasure runs after 15 s. */
  @Test
  void refusesALatePutOfAnUploadAfterAnErasure() {
    var quick = new HistoryFixture(1, 2, Map.of("history.erase.deadline.ms", "60000"));
    PartitionModel erased = quick.createPartition(Map.of());
    PartitionModel retained = quick.createPartition(Map.of());
    for (int round = 0; round < 5; round++) {
      quick.partitions.forEach(model -> quick.appendBatches(model, 10, 500));
      quick.store.setFaultProbability(FakeObjectStore.Fault.LATE_PUT, 1);
      quick.scheduler.scheduleMs(1000, quick.store::clearFaults);
      quick.uploadFlush();
    }

    quick.controller.deleteTopic(1);
    quick.scheduler.runFor(700_000);

    assertEquals(
        List.of(),
        quick.store.getKeys().stream()
            .filter(
                key -> quick.readFooter(key).entriesByPartitionId().containsKey(erased.partitionId))
            .toList());
    quick.verifyPartition(retained);
  }

  /** The backup has the object's first release, which makes the erasure due, but not the second. */
  @Test
  void erasesNoBlockThatWasReleasedAfterTheLatestBackup() {
    SimpleRecord secret = uploadSharedObject();
    fixture.controller.deleteTopic(1);
    fixture.scheduler.runFor(DEADLINE_MS / 8);

    fixture.controller.setBackupsPaused(true);
    fixture.controller.deleteTopic(2);
    fixture.scheduler.runFor(DEADLINE_MS);
    assertTrue(isStored(secret));

    fixture.controller.setBackupsPaused(false);
    fixture.scheduler.runFor(DEADLINE_MS / 4);
    assertFalse(isStored(secret));
    fixture.verifyPartition(after);
  }

  /** Most groups have one object, and one group at a time would take three times the deadline. */
  @Test
  void runsSeveralGroupsAtOnceIfTheDeadlineRequiresIt() {
    uploadSharedObjects(300);
    fixture.store.setLatencyMs(2000, 2000);

    fixture.controller.deleteTopic(2);
    fixture.scheduler.runFor(DEADLINE_MS);

    assertEquals(0, countObjects(deleted));
  }

  @Test
  void reportsABacklogThatEndangersTheDeadline() {
    uploadSharedObjects(300);
    fixture.store.setLatencyMs(4000, 4000);

    fixture.controller.deleteTopic(2);
    fixture.scheduler.runFor(DEADLINE_MS / 2);
    assertEquals(List.of(), fixture.controller.listJobProblems());
    fixture.scheduler.runFor(DEADLINE_MS / 2);
    assertTrue(fixture.controller.listJobProblems().getFirst().startsWith("Erasure has used"));

    fixture.store.setLatencyMs(50, 200);
    fixture.scheduler.runFor(DEADLINE_MS);
    assertEquals(0, countObjects(deleted));
    assertEquals(List.of(), fixture.controller.listJobProblems());
  }

  @Test
  @ExpectedFailure(bug = "J55")
  void meetsTheDeadlineWithABacklogBeyondTheRateOfTheStore() {
    uploadSharedObjects(300);
    fixture.store.setLatencyMs(4000, 4000);
    fixture.controller.deleteTopic(2);
    fixture.scheduler.runFor(DEADLINE_MS);
    assertEquals(0, countObjects(deleted));
  }

  /** With {@code unstages}, the staged objects become pending, as the inputs of a merge do. */
  private static HistorySnapshot clearReleasedBytes(HistorySnapshot snapshot, boolean unstages) {
    UnaryOperator<UsageEntry> clear =
        usage -> new UsageEntry(usage.objectId(), usage.sizeBytes(), usage.liveBytes(), 0);
    HistorySnapshot.ObjectTable objects = snapshot.objects();
    List<UsageEntry> changes = new ArrayList<>(objects.usageChanges().stream().map(clear).toList());
    List<SmallExtentObject> stagedObjects = new ArrayList<>();
    for (SmallExtentObject staged : objects.smallExtentObjects()) {
      UsageEntry usage = clear.apply(staged.usage());
      if (unstages) {
        changes.add(usage);
      } else {
        stagedObjects.add(
            new SmallExtentObject(
                usage,
                staged.brokerId(),
                staged.createdTimeMs(),
                staged.merged(),
                staged.partitionIds()));
      }
    }
    return new HistorySnapshot(
        snapshot.shards(),
        snapshot.partitions(),
        new HistorySnapshot.ObjectTable(
            changes, stagedObjects, objects.unlinkedObjects(), objects.commitBoundaries()),
        snapshot.jobs());
  }

  /** Moves the pending changes into usage tables, as the previous release's index update did. */
  private HistorySnapshot storePreviousUsageTables(HistorySnapshot snapshot) {
    HistorySnapshot.ObjectTable objects = snapshot.objects();
    List<ShardHeader> shards = new ArrayList<>(snapshot.shards());
    long sequence = 1000;
    for (UsageEntry change : objects.usageChanges()) {
      int shard = change.objectId().getShard(shards.size());
      assertNull(shards.get(shard).usageTable());
      UsageTable table = UsageTable.EMPTY.applyChanges(List.of(change), 0, _ -> {});
      var objectId = new ObjectId(change.objectId().writerEpoch(), sequence++);
      var builder = new ObjectBuilder(objectId, ObjectFooter.Kind.ROOT_PAGES);
      BlockLocation location = builder.addBlock(BlockPayload.wrapBytes(table.payload()));
      fixture.scheduler.awaitResult(
          fixture.store.putObject(
              ObjectKeys.formatKey("test-cluster", objectId), builder.finishObject().openBody()));
      shards.set(
          shard,
          shards
              .get(shard)
              .withUsageTable(location)
              .withReleaseTimes(table.computeReleaseTimes(shards.size())));
    }
    return new HistorySnapshot(
        shards,
        snapshot.partitions(),
        new HistorySnapshot.ObjectTable(
            List.of(), List.of(), objects.unlinkedObjects(), objects.commitBoundaries()),
        snapshot.jobs());
  }

  private void uploadSharedObjects(int objectCount) {
    for (int round = 0; round < objectCount; round++) {
      fixture.appendBatches(deleted, 1, 2000);
      fixture.appendBatches(after, 2, 1500);
      fixture.uploadFlush();
      fixture.partitions.forEach(model -> model.batches.clear());
    }
    assertEquals(objectCount, countObjects(deleted));
  }

  /**
   * Uploads one object with all three partitions, and returns the first record of {@link #deleted}.
   */
  private SimpleRecord uploadSharedObject() {
    SimpleRecord secret = createKeyedRecord();
    deleted.appendRecords(Compression.NONE, secret);
    fixture.partitions.forEach(model -> fixture.appendBatches(model, 10, 500));
    fixture.uploadFlush();
    return secret;
  }

  private long countObjects(PartitionModel model) {
    return fixture.listKeys(ObjectFooter.Kind.DATA).stream()
        .filter(
            key -> fixture.readFooter(key).entriesByPartitionId().containsKey(model.partitionId))
        .count();
  }

  @Test
  void verifiesARewrittenObjectAlthoughResponsesAreDamaged() {
    fixture.appendBatches(deleted, 40, 1000);
    fixture.appendJsonBatches(before, 40, 5);
    fixture.appendJsonBatches(after, 40, 10);
    fixture.uploadFlush();
    fixture.scheduler.runFor(DEADLINE_MS);
    fixture.controller.deleteTopic(2);
    fixture.scheduler.runFor(DEADLINE_MS);

    fixture.store.setFaultProbability(FakeObjectStore.Fault.CORRUPT_READ, 0.03);
    for (int run = 0; run < 100; run++) {
      var verifier = new BucketVerifier(fixture.createContext(), fixture.store, true);
      assertEquals(List.of(), fixture.scheduler.awaitResult(verifier.verifyBucket()).problems());
    }
  }

  private SimpleRecord createKeyedRecord() {
    return new SimpleRecord(
        fixture.scheduler.getWallTimeMs(),
        ByteBuffer.allocate(1),
        fixture.createRecord(400).value());
  }

  /** A random value is stored literally, also in a compressed block. */
  private boolean isStored(SimpleRecord record) {
    return fixture.store.getKeys().stream()
        .anyMatch(
            key ->
                ByteBufUtil.indexOf(
                        Unpooled.wrappedBuffer(record.value()),
                        Unpooled.wrappedBuffer(fixture.store.getContent(key)))
                    >= 0);
  }
}
