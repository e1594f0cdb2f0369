package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.log.BrokerLog;
import io.tidelog.log.LogEvent;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.metadata.model.Tail;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** How a broker gets and loses the WALs that it writes. */
class WriterWalTest {
  @Test
  void failsTheCommitsAndReplacesTheLastWalWhenItsVolumeStaysStalled() {
    var scenario = new Scenario(1, 1);
    SimulatedCluster cluster = scenario.cluster;
    SimulatedProducer producer = scenario.createProducer(100);
    scenario.produceBytes(producer, 10_000, 1_000);
    Wal wal = scenario.getOwningWal();
    cluster.getVolumes().getFaults().setProbability(VolumeFault.STALL, wal.volumeId(), 1);
    producer.produceBatch(1_000);
    BrokerLog log = cluster.getBroker(0).getLog();
    CompletableFuture<Boolean> confirmed = log.awaitCommit(log.requestCommit());

    cluster.getScheduler().runFor(20_000);
    assertFalse(confirmed.isDone());
    cluster.getScheduler().runFor(5_000);
    assertEquals(false, confirmed.getNow(null));
    scenario.runUntil(producer::isIdle);
    assertNotEquals(wal.walEpoch(), scenario.getPartition().walEpoch());
    cluster.getVolumes().getFaults().clearFaults();
    FinalChecks.checkCluster(cluster, new Workload(cluster, 5, 2_000));
  }

  @Test
  void reportsAWalOnlyWhileItStaysStalled() {
    var scenario = new Scenario(1, 1);
    SimulatedCluster cluster = scenario.cluster;
    SimulatedProducer producer = scenario.createProducer(100);
    cluster
        .getVolumes()
        .getFaults()
        .setProbability(VolumeFault.STALL, scenario.getOwningWal().volumeId(), 1);
    producer.produceBatch(1_000);

    cluster.getScheduler().runFor(10_000);
    assertTrue(cluster.getBroker(0).getLog().isWalStalled());

    scenario.runUntil(producer::isIdle);
    cluster.getScheduler().runFor(1_000);
    assertFalse(cluster.getBroker(0).getLog().isWalStalled());
  }

  /** Closing the first WAL reconciled the second with a view in which its tail was longer. */
  @Test
  void closesTwoWalsThatOneUpdateRevokes() {
    var scenario = new Scenario(2, 1, 1 << 20, Map.of("wal.commit.interval.us", "100000"));
    SimulatedCluster cluster = scenario.cluster;
    SimulatedBroker writer = cluster.getBroker(0);
    long partitionId = scenario.getPartition().partitionId();
    SimulatedProducer producer = scenario.createProducer(100);
    cluster.getObjects().setUnavailable(true);
    scenario.produceBytes(producer, 1_000, 1_000);
    long firstWalEpoch = scenario.getPartition().walEpoch();
    cluster.submitCommand(new BrokerCommand.RetireWal(firstWalEpoch, true));
    scenario.runUntil(() -> scenario.getPartition().walEpoch() != firstWalEpoch);
    scenario.movePartition(0);
    scenario.runUntil(() -> scenario.isServedBy(0));

    // The batch reaches the second WAL's volume, but the writer pauses before it confirms it.
    LeaderPartition partition = writer.findActivePartition(partitionId);
    producer.produceBatch(1_000);
    scenario.runUntil(() -> partition.getUnuploadedBytes() > 0);
    long commitCount = writer.getLog().getEventCount(LogEvent.GROUP_COMMIT);
    scenario.runUntil(() -> writer.getLog().getEventCount(LogEvent.GROUP_COMMIT) > commitCount);
    writer.getProcess().setPaused(true);
    scenario.runUntil(() -> scenario.isServedBy(1));
    Tail sealedTail = scenario.getPartition().findTail(partition.getLeaderEpoch());
    assertTrue(sealedTail.endOffset() > partition.getHighWatermark());
    assertEquals(2, writer.getLog().getStatistics().heldWalCount());

    // The new owner's update has the tails, which a broker without a role does not get.
    writer.applyUpdate(cluster.getState().getUpdate(1, 0));
    assertEquals(0, writer.getLog().getStatistics().heldWalCount());
    assertEquals(LeaderPartition.Status.CLOSED, partition.getStatus());
    assertNull(writer.getLog().findPartition(partitionId));
  }

  @Test
  void confirmsNoBatchOfADeletedPartitionForTheNextOneInItsSlot() {
    var scenario = new Scenario(1, 1);
    SimulatedCluster cluster = scenario.cluster;
    SimulatedBroker broker = cluster.getBroker(0);
    ReferenceLog reference = scenario.getReference();
    LeaderPartition deleted = broker.findActivePartition(reference.getPartitionId());
    cluster
        .getVolumes()
        .getFaults()
        .setProbability(VolumeFault.STALL, scenario.getOwningWal().volumeId(), 1);
    scenario.createProducer(100).produceBatch(1_000);
    scenario.runUntil(() -> deleted.getUnuploadedBytes() > 0);
    CompletableFuture<Boolean> confirmed =
        broker.getLog().awaitCommit(broker.getLog().requestCommit());

    cluster.submitCommand(new TopicCommand.DeleteTopics(List.of(reference.getTopic().topicId())));
    scenario.runUntil(() -> deleted.getStatus() == LeaderPartition.Status.CLOSED);
    cluster.getScheduler().awaitResult(cluster.createTopic("next", 1, Map.of(), List.of(0)));
    long partitionId = cluster.getReferences().getLast().getPartitionId();
    scenario.runUntil(() -> broker.findActivePartition(partitionId) != null);
    LeaderPartition next = broker.findActivePartition(partitionId);
    assertEquals(deleted.getSlot(), next.getSlot());
    assertFalse(confirmed.isDone());
    cluster.getVolumes().getFaults().clearFaults();

    assertTrue(cluster.getScheduler().awaitResult(confirmed));
    assertEquals(next.getLogStartOffset(), next.getHighWatermark());
  }

  @Test
  void knowsTheBatchSizeLimitBeforeItHasAWal() {
    var scenario = new Scenario(2, 1);
    SimulatedCluster cluster = scenario.cluster;
    cluster.getBroker(1).killProcess(false);
    cluster.restartBroker(1);
    BrokerLog log = cluster.getBroker(1).getLog();
    scenario.runUntil(() -> log.getView().version() > 0);

    assertFalse(cluster.getState().getFleet().hasWritableWal(1));
    assertEquals(cluster.getBroker(0).getLog().getMaxBatchSizeBytes(), log.getMaxBatchSizeBytes());
  }
}
