package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.metadata.history.JobKey;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.Precondition;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A topic's settings change while a job that was planned under the earlier ones is running. */
class PolicyChangeTest {
  private static final int RECORD_COUNT = 5;

  private final Scenario scenario =
      new Scenario(
          2,
          1,
          1 << 20,
          Map.of(
              "flush.interval.ms",
              "200",
              "history.poll.interval.ms",
              "200",
              "history.index.interval.ms",
              "200"));
  private final SimulatedCluster cluster = scenario.cluster;

  @ParameterizedTest
  @CsvSource({
    "INDEX_UPDATE, retention.ms, 1, -1",
    "KEY_COMPACTION, cleanup.policy, compact, delete"
  })
  void keepsTheRecordsThatTheNewSettingsKeep(
      JobKey.Kind kind, String key, String plannedValue, String newValue) {
    IntStream.range(0, RECORD_COUNT).forEach(_ -> appendRecord());
    scenario.runUntil(
        () -> scenario.getPartition().tails().getLast().startOffset() == RECORD_COUNT);
    cluster.getScheduler().runFor(20_000);
    var started = new AtomicBoolean();
    cluster
        .getController()
        .addCommandListener(
            command -> {
              if (command instanceof HistoryCommand.StartJob start
                  && start.inputs().key().kind() == kind) {
                started.set(true);
              }
            });
    cluster.getObjects().setLatencyMs(500, 501);
    alterTopic(Map.of(key, plannedValue, "segment.ms", "1"));
    scenario.runUntil(started::get);
    alterTopic(Map.of(key, newValue));
    cluster.getScheduler().runFor(30_000);

    assertEquals(0, scenario.getPartition().logStartOffset());
    var read = getPartition().readCold(0, RECORD_COUNT, 1 << 20);
    scenario.runUntil(read::isDone);
    assertEquals(
        0,
        MemoryRecords.readableRecords(read.join().batches().nioBuffer()).firstBatch().baseOffset());
  }

  @Test
  void anUndoRevealsNoValueThatCompactionHasSuperseded() {
    IntStream.range(0, RECORD_COUNT).forEach(_ -> appendRecord());
    cluster.submitCommand(
        new TopicCommand.AdvanceLogStartOffsets(
            Map.of(scenario.getReference().getPartitionId(), 3L)));
    alterTopic(Map.of("cleanup.policy", "compact,delete", "segment.ms", "1"));
    scenario.runUntilApplied(HistoryCommand.CommitKeyCompaction.class);
    cluster.getScheduler().runFor(10_000);
    assertEquals(3, scenario.getPartition().logStartOffset());
    ClusterQuery.Deletions listing = cluster.getState().runQuery(new ClusterQuery.ListDeletions());
    ClusterQuery.DeletionStatus deletion = listing.deletions().getFirst();

    cluster.submitCommand(
        new OperatorCommand.UndoDeletion(
            deletion.topicNumber(),
            deletion.topicId(),
            deletion.deletionId(),
            listing.version(),
            deletion.topicName(),
            Precondition.NONE));
    scenario.runUntil(() -> getPartition().getLogStartOffset() == 0);

    var read = getPartition().readCold(0, RECORD_COUNT, 1 << 20);
    scenario.runUntil(read::isDone);
    List<Long> offsets = new ArrayList<>();
    MemoryRecords.readableRecords(read.join().batches().nioBuffer())
        .records()
        .forEach(record -> offsets.add(record.offset()));
    assertEquals(List.of(RECORD_COUNT - 1L), offsets);
  }

  private void alterTopic(Map<String, String> updates) {
    cluster.submitCommand(
        new TopicCommand.AlterTopicConfigs(
            scenario.getReference().getTopic().topicId(), updates, List.of()));
  }

  private void appendRecord() {
    var record = new SimpleRecord(cluster.getScheduler().getWallTimeMs(), new byte[1], new byte[1]);
    ByteBuf batch =
        Unpooled.wrappedBuffer(MemoryRecords.withRecords(Compression.NONE, record).buffer());
    var result = new AppendResult();
    getPartition().appendBatch(batch, 0, batch.readableBytes(), result);
    RecordBatches.assignOffset(batch, 0, result.getBaseOffset(), getPartition().getLeaderEpoch());
    scenario.getReference().recordAppend(RecordBatches.wrapBatch(batch, 0));
    scenario.runUntil(() -> getPartition().getHighWatermark() > result.getBaseOffset());
  }

  private LeaderPartition getPartition() {
    return cluster.getBroker(0).findActivePartition(scenario.getReference().getPartitionId());
  }
}
