package io.tidelog.history;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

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
  void acceptsEveryCommandASecondTimeAndChangesNothing() {
    fixture.controller.setCommandListener(commands::add);
    PartitionModel model = fixture.createPartition(Map.of("retention.bytes", "20000"));
    for (int round = 0; round < 12; round++) {
      fixture.appendBatches(model, round % 6 == 0 ? 100 : 1, 200);
      fixture.uploadFlush();
    }
    fixture.scheduler.runFor(60_000);
    fixture.members.getFirst().history().close();
    fixture.scheduler.runFor(10_000);
    List<Command> commits =
        commands.stream()
            .filter(command -> command.getClass().getSimpleName().startsWith("Commit"))
            .toList();
    assertEquals(3, commits.stream().map(Object::getClass).distinct().count());
    byte[] snapshot = fixture.controller.encodeSnapshot();
    Partition partition = fixture.getPartition(model);

    for (Command command : commits.reversed()) {
      assertEquals(
          CommandResult.Status.OK,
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
    fixture.controller.setCommandListener(commands::add);
    fixture.store.setLatencyMs(1, 1);

    fixture.appendBatches(model, 50, 200);
    fixture.uploadFlush();
    fixture.scheduler.runFor(30_000);

    assertEquals(
        List.of(HistoryCommand.CommitFlush.class, HistoryCommand.CommitCompaction.class),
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

    large.controller.setCommandListener(commands::add);

    large.controller.deleteTopic(PartitionIds.getTopicNumber(model.partitionId));
    large.scheduler.runFor(600_000);

    assertTrue(objectCount > 55_000, "objectCount=" + objectCount);
    assertTrue(
        large.store.getKeys().size() <= Shards.COUNT,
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
}
