package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A scan that has received a deleted key's value has delete.retention.ms to reach the tombstone.
 */
class DelayedKeyCompactionTest {
  private static final long DELETE_RETENTION_MS = 30_000;

  /** Delays every horizon: an unobserved outage of 5 s, and the age of an idle index. */
  private static final long ASSUMED_OUTAGE_MS = 35_000;

  private final long[] lastReadTimesMs = new long[3];
  private Scenario scenario;
  private SimulatedCluster cluster;

  private void uploadRecords(int brokerCount) {
    scenario =
        new Scenario(
            brokerCount,
            1,
            1 << 20,
            Map.of(
                "flush.interval.ms", "200",
                "history.poll.interval.ms", "200",
                "history.index.interval.ms", "1000"));
    cluster = scenario.cluster;
    cluster.getObjects().setLatencyMs(1, 2);
    appendRecord(1, new byte[1]);
    appendRecord(1, null);
    appendRecord(2, new byte[1]);
    cluster.getScheduler().runFor(5000);
    assertEquals(List.of(0L, 1L, 2L), readOffsets());
    Arrays.fill(lastReadTimesMs, cluster.getScheduler().getWallTimeMs());
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "4000, 0", "35000, 0", "2500, 50000"})
  void keepsATombstoneForItsRetentionAfterTheValueHasDisappeared(
      long delayMs, long controllerOutageMs) {
    uploadRecords(2);
    cluster.getObjects().setLatencyMs(delayMs, delayMs + 1);
    enableCompaction();
    cluster.getScheduler().runFor(2000);
    cluster.getObjects().setLatencyMs(1, 2);

    if (controllerOutageMs > 0) {
      scenario.runUntilApplied(HistoryCommand.CommitKeyCompaction.class);
      cluster.getController().deposeLeader(0);
      cluster.getScheduler().scheduleMs(controllerOutageMs, cluster.getController()::electLeader);
    }
    verifyTombstoneRetention();
  }

  /** Two of three brokers are not fenced, and the third runs the passes in one of these cases. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsATombstoneForItsRetentionAfterTheOwnerWasCutOff(int otherBrokerId) {
    uploadRecords(3);
    SimulatedNetwork network = cluster.getNetwork();
    for (int brokerId : List.of(0, otherBrokerId)) {
      String nodeName = SimulatedBroker.getNodeName(brokerId);
      network.blockLink(nodeName, SimulatedController.NODE_NAME);
      cluster
          .getScheduler()
          .scheduleMs(50_000, () -> network.unblockLink(nodeName, SimulatedController.NODE_NAME));
    }
    enableCompaction();
    verifyTombstoneRetention();
  }

  private void enableCompaction() {
    cluster.submitCommand(
        new TopicCommand.AlterTopicConfigs(
            scenario.getReference().getTopic().topicId(),
            Map.of(
                "cleanup.policy", "compact",
                "max.compaction.lag.ms", "1000",
                "delete.retention.ms", Long.toString(DELETE_RETENTION_MS)),
            List.of()));
  }

  private void verifyTombstoneRetention() {
    for (int step = 0; step < 1000 + ASSUMED_OUTAGE_MS / 100; step++) {
      for (long offset : readOffsets()) {
        lastReadTimesMs[(int) offset] = cluster.getScheduler().getWallTimeMs();
      }
      cluster.getScheduler().runFor(100);
    }
    assertEquals(List.of(2L), readOffsets());
    long retainedMs = lastReadTimesMs[1] - lastReadTimesMs[0];
    assertTrue(retainedMs >= DELETE_RETENTION_MS, "retainedMs=" + retainedMs);
  }

  private List<Long> readOffsets() {
    var result = cluster.getScheduler().awaitResult(getPartition().readCold(0, 3, 1 << 20));
    List<Long> offsets = new ArrayList<>();
    MemoryRecords.readableRecords(result.batches().nioBuffer())
        .records()
        .forEach(record -> offsets.add(record.offset()));
    return offsets;
  }

  private void appendRecord(int key, byte[] value) {
    var record =
        new SimpleRecord(cluster.getScheduler().getWallTimeMs(), new byte[] {(byte) key}, value);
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
