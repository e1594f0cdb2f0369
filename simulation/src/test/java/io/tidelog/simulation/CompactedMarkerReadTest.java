package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** A consumer drops a listed producer's records until its abort marker, so that must exist. */
class CompactedMarkerReadTest {
  private static final long PRODUCER_ID = 100;
  private static final short EPOCH = 0;

  private final Scenario scenario =
      new Scenario(
          2,
          1,
          1 << 20,
          Map.of(
              "flush.interval.ms", "200",
              "history.poll.interval.ms", "200",
              "history.index.interval.ms", "200",
              "history.delete.delay.ms", "0"));
  private final SimulatedCluster cluster = scenario.cluster;

  @Test
  void omitsAbortedTransactionWhoseMarkerIsCompactedDuringTheRead() {
    // Offset 0 stays in the first owner's WAL, while the second owner uploads offsets 1 to 4.
    cluster.getObjects().setLatencyMs(8_000, 8_001);
    appendBatch(0, MemoryRecords.withRecords(Compression.NONE, createRecord(0)));
    cluster.getScheduler().runFor(600);
    cluster.getObjects().setLatencyMs(1, 2);
    scenario.movePartition(1);
    scenario.runUntil(() -> scenario.isServedBy(1));
    appendTransaction(1, 0, ControlRecordType.ABORT);
    appendTransaction(1, 1, ControlRecordType.COMMIT);
    scenario.runUntil(() -> scenario.getPartition().tails().getLast().startOffset() == 5);
    assertEquals(0, scenario.getPartition().tails().getFirst().startOffset());
    cluster.getScheduler().runFor(500);

    cluster.getObjects().setLatencyMs(40_000, 40_001);
    var read = getPartition(1).readCold(1, 5, 1 << 20);
    cluster.getScheduler().runFor(5_000);
    cluster.getObjects().setLatencyMs(1, 2);
    cluster.submitCommand(
        new TopicCommand.AlterTopicConfigs(
            scenario.getReference().getTopic().topicId(),
            Map.of(
                "cleanup.policy", "compact",
                "segment.ms", "1",
                "min.cleanable.dirty.ratio", "0.01",
                "delete.retention.ms", "1"),
            List.of()));
    scenario.runUntil(read::isDone);

    List<Long> offsets = new ArrayList<>();
    MemoryRecords.readableRecords(read.join().batches().nioBuffer())
        .batches()
        .forEach(batch -> offsets.add(batch.baseOffset()));
    assertEquals(List.of(3L, 4L), offsets);
    assertEquals(List.of(), read.join().abortedTransactions());
  }

  /** A read_committed consumer's read ends at the last stable offset, which is 1 here. */
  @Test
  void advancesAConsumerOverARangeThatCompactionHasEmptied() {
    appendTransaction(0, 0, ControlRecordType.ABORT);
    appendTransaction(0, 1, ControlRecordType.COMMIT);
    scenario.runUntil(() -> scenario.getPartition().tails().getLast().startOffset() == 4);
    cluster.submitCommand(
        new TopicCommand.AlterTopicConfigs(
            scenario.getReference().getTopic().topicId(),
            Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "1"),
            List.of()));
    scenario.runUntilApplied(HistoryCommand.CommitKeyCompaction.class);
    cluster.getScheduler().runFor(10_000);

    ReadResult read = cluster.getScheduler().awaitResult(getPartition(0).readCold(0, 1, 1 << 20));

    assertEquals(RecordBatches.createEmptyBatch(0, 1, -1), read.batches());
    assertEquals(1, read.nextOffset());
  }

  private void appendTransaction(int brokerId, int sequence, ControlRecordType outcome) {
    appendBatch(
        brokerId,
        MemoryRecords.withTransactionalRecords(
            Compression.NONE, PRODUCER_ID, EPOCH, sequence, createRecord(1 + sequence)));
    appendBatch(
        brokerId,
        MemoryRecords.withEndTransactionMarker(
            cluster.getScheduler().getWallTimeMs(),
            PRODUCER_ID,
            EPOCH,
            new EndTransactionMarker(outcome, sequence)));
  }

  private SimpleRecord createRecord(int key) {
    return new SimpleRecord(
        cluster.getScheduler().getWallTimeMs(), new byte[] {(byte) key}, new byte[1]);
  }

  private void appendBatch(int brokerId, MemoryRecords records) {
    ByteBuf batch = Unpooled.wrappedBuffer(records.buffer());
    var result = new AppendResult();
    getPartition(brokerId).appendBatch(batch, 0, batch.readableBytes(), result);
    RecordBatches.assignOffset(
        batch, 0, result.getBaseOffset(), getPartition(brokerId).getLeaderEpoch());
    scenario.getReference().recordAppend(RecordBatches.wrapBatch(batch, 0));
    scenario.runUntil(() -> getPartition(brokerId).getHighWatermark() > result.getBaseOffset());
  }

  private LeaderPartition getPartition(int brokerId) {
    return cluster
        .getBroker(brokerId)
        .findActivePartition(scenario.getReference().getPartitionId());
  }
}
