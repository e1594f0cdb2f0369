package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.JobInputs;
import io.tidelog.metadata.history.JobKey;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.Shards;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Commands that arrive twice or late, and the bounds on their size. */
class HistoryCommitTest {
  private final HistoryFixture fixture = new HistoryFixture(1, 1, Map.of());
  private final List<Command> commands = new ArrayList<>();

  @Test
  void changesNothingWhenACommandIsRepeated() {
    fixture.controller.setCommandListener(commands::add);
    PartitionModel model = fixture.createPartition(Map.of("retention.bytes", "20000"));
    for (int round = 0; round < 12; round++) {
      fixture.appendBatches(model, round % 6 == 0 ? 100 : 1, 200);
      fixture.uploadFlush();
    }
    fixture.scheduler.runFor(60_000);
    fixture.members.getFirst().history().close();
    fixture.scheduler.runFor(10_000);
    List<Command> commits = List.copyOf(commands);
    assertEquals(3, commits.stream().map(Object::getClass).distinct().count());
    byte[] snapshot = fixture.controller.encodeSnapshot();
    Partition partition = fixture.getPartition(model);

    for (Command command : commits.reversed()) {
      assertEquals(
          command instanceof HistoryCommand.StartJob
              ? CommandResult.Status.UNAVAILABLE
              : CommandResult.Status.OK,
          fixture.scheduler.awaitResult(fixture.controller.submitCommand(command)).status());
    }

    assertArrayEquals(snapshot, fixture.controller.encodeSnapshot());
    assertEquals(partition, fixture.getPartition(model));
  }

  @Test
  void keepsTheExtentsThatWereCommittedDuringACompaction() {
    PartitionModel model = fixture.createPartition(Map.of());
    fixture.store.setLatencyMs(5000, 5000);
    for (int round = 0; round < 4; round++) {
      fixture.appendBatches(model, 1, 100);
      fixture.uploadFlush();
    }
    fixture.scheduler.runUntil(() -> fixture.store.getCounters().getCount() > 0, 60_000);
    fixture.controller.setCommandListener(this::recordCommit);
    fixture.store.setLatencyMs(1, 1);

    fixture.appendBatches(model, 50, 200);
    fixture.uploadFlush();
    fixture.scheduler.runFor(30_000);

    assertEquals(
        List.of(HistoryCommand.CommitFlush.class, HistoryCommand.CommitMerge.class),
        commands.stream()
            .map(Object::getClass)
            .filter(type -> type.getSimpleName().startsWith("Commit"))
            .limit(2)
            .toList());
    assertEquals(model.endOffset, fixture.getUploadedOffset(model));
    fixture.verifyPartition(model);
    fixture.verifyBucket();
  }

  @Test
  void deletesATopicOfManyObjectsInCommandsOfBoundedSize() {
    var large =
        new HistoryFixture(
            1,
            1,
            Map.of(
                "history.object.bytes",
                "4096",
                "history.extent.bytes",
                "1024",
                "history.index.page.extent.count",
                "256"));
    PartitionModel model = large.createPartition(Map.of());
    for (int round = 0; round < 24; round++) {
      large.appendBatches(model, 2500, 4000);
      large.uploadFlush();
      model.batches.clear();
    }
    large.scheduler.runFor(60_000);
    int objectCount = large.store.getKeys().size();

    large.controller.setCommandListener(this::recordCommit);

    large.controller.deleteTopic(PartitionIds.getTopicNumber(model.partitionId));
    large.scheduler.runFor(600_000);

    assertTrue(objectCount > 55_000, "objectCount=" + objectCount);
    assertTrue(
        large.store.getKeys().size() <= Shards.MIN_COUNT,
        "objectCount=" + large.store.getKeys().size());
    assertEquals(
        2,
        commands.stream()
            .filter(
                command ->
                    command instanceof HistoryCommand.CommitIndex index
                        && !index.partitions().isEmpty())
            .count());
    assertTrue(
        large.controller.getMaxCommandSizeBytes() < 2 << 20,
        "sizeBytes=" + large.controller.getMaxCommandSizeBytes());
  }

  private void recordCommit(Command command) {
    commands.add(
        command instanceof HistoryCommand.FinishJob finish && finish.result() != null
            ? finish.result()
            : command);
  }

  @Test
  void refusesARootThatOmitsOffsets() {
    PartitionModel model = fixture.createPartition(Map.of());
    fixture.appendBatches(model, 5, 100);
    fixture.uploadFlush();
    var attemptId = new ObjectId(fixture.controller.registerBroker(9), 0);
    assertEquals(
        CommandResult.Status.OK,
        fixture
            .controller
            .applyUncheckedCommand(
                new HistoryCommand.StartJob(
                    attemptId, 1, JobInputs.of(JobKey.Kind.KEY_COMPACTION, model.partitionId)))
            .status());
    var result =
        new HistoryCommand.CommitKeyCompaction(
            new HistoryCommand.IndexChange(model.partitionId, null, 5, 0), List.of(), 0, 0);
    assertTrue(
        fixture
            .controller
            .applyUncheckedCommand(new HistoryCommand.FinishJob(attemptId, 1, 1, result, ""))
            .message()
            .contains("needs the offsets [0, 5)"));
    fixture.verifyPartition(model);
  }

  @Test
  void refusesAFlushWithAGap() {
    PartitionModel model = fixture.createPartition(Map.of());
    long walEpoch = fixture.members.getFirst().walEpoch();
    var location = new BlockLocation(new ObjectId(walEpoch, 0), 0, 105);
    byte[] extents =
        IndexCodec.encodeEntries(
            List.of(
                new Extent(location, 0, 5, 0, List.of(), 100),
                new Extent(location, 6, 9, 0, List.of(), 100)));
    assertEquals(
        CommandResult.Status.INVALID,
        fixture
            .controller
            .applyUncheckedCommand(
                new HistoryCommand.CommitFlush(
                    walEpoch,
                    walEpoch,
                    1,
                    List.of(new HistoryCommand.NewObject(location.objectId(), 300, false, 210)),
                    List.of(
                        new HistoryCommand.TailExtents(model.partitionId, 0, extents, List.of())),
                    1,
                    32))
            .status());
    assertEquals(0, fixture.getUploadedOffset(model));
  }
}
