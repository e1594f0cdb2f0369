package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.log.LogEvent;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.wal.WalLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 1 follows the WAL of broker 0, and takes it over. */
class WalFollowerTest {
  private static final int MIB = 1 << 20;
  private static final int FOLLOWER_ID = 1;

  /** A recovery that read the erased frames would lack the snapshot of a moved partition. */
  @Test
  void readsNoFollowedFrameAfterTheFence() {
    Scenario scenario = killWriterAndEraseStateRing(Map.of());

    scenario.runUntil(scenario::isEveryPartitionServed);

    assertEquals(1, getEventCount(scenario, LogEvent.WAL_RECOVERED_BY_FOLLOWER));
    verifyCluster(scenario);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "1000"})
  void keepsNoStateBeyondItsMemoryLimit(String maxMemoryBytes) {
    Scenario scenario =
        killWriterAndEraseStateRing(Map.of("wal.follower.memory.bytes", maxMemoryBytes));
    scenario.cluster.getTrace().tolerateCorruption();

    scenario.runUntil(() -> getEventCount(scenario, LogEvent.WAL_CORRUPT) > 0);

    assertFalse(scenario.isEveryPartitionServed());
  }

  /**
   * The replicas of a WAL that another recoverer has finished look damaged while they are deleted.
   */
  @Test
  void reportsDamageOnlyOnceTheControllerHasConfirmedTheRecoverer() {
    Scenario scenario = killWriterAndEraseStateRing(Map.of("wal.follower.memory.bytes", "0"));
    SimulatedCluster cluster = scenario.cluster;
    cluster.getTrace().tolerateCorruption();
    String recovererName = SimulatedBroker.getNodeName(FOLLOWER_ID);
    scenario.runUntil(
        () -> cluster.getBroker(FOLLOWER_ID).getLog().getStatistics().heldWalCount() == 2);

    cluster.getNetwork().blockLink(SimulatedController.NODE_NAME, recovererName);
    cluster.getScheduler().runFor(800);

    assertEquals(0, getEventCount(scenario, LogEvent.WAL_CORRUPT));
    cluster.getNetwork().unblockLink(SimulatedController.NODE_NAME, recovererName);
    scenario.runUntil(() -> getEventCount(scenario, LogEvent.WAL_CORRUPT) > 0);
  }

  /** A first tail has no snapshot, so its absence from a recovery would look like an empty log. */
  @Test
  void recoversATopicThatItsViewLackedWhileItFollowed() {
    var scenario = new Scenario(2, 1, MIB, Map.of("flush.interval.ms", "60000"));
    SimulatedCluster cluster = scenario.cluster;
    String followerName = SimulatedBroker.getNodeName(FOLLOWER_ID);
    cluster.getScheduler().runFor(500);
    cluster.getNetwork().blockLink(SimulatedController.NODE_NAME, followerName);
    cluster.getScheduler().awaitResult(cluster.createTopic("late", 1, Map.of(), List.of(0)));
    var producer =
        new SimulatedProducer(
            cluster, cluster.getReferences().getLast(), SimulatedProducer.Mode.IDEMPOTENT, 100);
    scenario.produceBytes(producer, 70_000, 7_000);
    cluster.getScheduler().runFor(500);
    assertNull(cluster.getBroker(FOLLOWER_ID).getView().topicsByName().get("late"));

    cluster.getBroker(0).killProcess(false);
    cluster.getNetwork().unblockLink(SimulatedController.NODE_NAME, followerName);
    scenario.runUntil(scenario::isEveryPartitionServed);

    assertEquals(1, getEventCount(scenario, LogEvent.WAL_RECOVERED_BY_FOLLOWER));
    verifyCluster(scenario);
  }

  @Test
  void recoversAWalWhoseStateRingWrappedOverItsPosition() {
    var scenario =
        new Scenario(
            2,
            1,
            MIB,
            Map.of("broker.suspicion.timeout.ms", "50000", "broker.session.timeout.ms", "60000"));
    SimulatedCluster cluster = scenario.cluster;
    SimulatedProducer producer = scenario.createProducer(100);
    scenario.produceBytes(producer, 70_000, 7_000);
    cluster.getScheduler().runFor(500);

    cluster.getBroker(FOLLOWER_ID).getProcess().setPaused(true);
    // Each rotation follows an eighth of the ring.
    while (cluster.getBroker(0).getLog().getEventCount(LogEvent.SNAPSHOT_ROTATION) < 10) {
      scenario.produceBytes(producer, 7_000, 7_000);
    }
    cluster.getBroker(0).killProcess(false);
    cluster.getBroker(FOLLOWER_ID).delayNextWorkerTask(200);
    cluster.getBroker(FOLLOWER_ID).getProcess().setPaused(false);
    scenario.runUntil(scenario::isEveryPartitionServed);

    assertEquals(1, getEventCount(scenario, LogEvent.WAL_RECOVERED_BY_FOLLOWER));
    verifyCluster(scenario);
  }

  @Test
  void readsLessThanOneDataSegmentAfterTheFence() {
    var scenario =
        new Scenario(2, 1, 256 * MIB, Map.of("cache.hot.bytes", String.valueOf(8 * MIB)));
    scenario.produceBytes(scenario.createProducer(100), 70_000, 7_000);
    scenario.cluster.getScheduler().runFor(500);

    scenario.cluster.getBroker(0).killProcess(false);
    scenario.runUntil(scenario::isEveryPartitionServed);

    assertTrue(scenario.cluster.getBroker(FOLLOWER_ID).getDataRingReadBytes() < 2 * MIB);
    verifyCluster(scenario);
  }

  /** Release 0.3.0 would skip the deferred batches, and then accept their retries. */
  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.MINIMUM, FeatureLevel.DEFERRED_BATCHES})
  void transfersUndecodedBatchesOnlyFromTheirFeatureLevel(int level) {
    var scenario = new Scenario(2, 1, 256 * MIB, Map.of());
    scenario.cluster.submitCommand(
        new TopicCommand.UpdateEntries(ActiveFeatureLevel.createEntry(level), List.of()));
    scenario.cluster.getScheduler().runFor(500);
    for (int producerId = 100; producerId < 103; producerId++) {
      scenario.produceBytes(scenario.createProducer(producerId), 1_000, 100);
    }

    scenario.cluster.getBroker(0).killProcess(false);
    scenario.runUntil(scenario::isEveryPartitionServed);

    assertEquals(
        level >= FeatureLevel.DEFERRED_BATCHES ? 1 : 0,
        getEventCount(scenario, LogEvent.HANDOFF_RECEIVED_UNDECODED));
    verifyCluster(scenario);
  }

  private static Scenario killWriterAndEraseStateRing(Map<String, String> settings) {
    var scenario = new Scenario(2, 1, MIB, settings);
    SimulatedCluster cluster = scenario.cluster;
    for (int brokerId : List.of(FOLLOWER_ID, 0)) {
      scenario.movePartition(brokerId);
      scenario.runUntil(() -> scenario.isServedBy(brokerId));
    }
    scenario.produceBytes(scenario.createProducer(100), 70_000, 7_000);
    cluster.getScheduler().runFor(500);
    Wal wal = cluster.getBroker(0).getView().wals().get(scenario.getPartition().walEpoch());
    cluster.getBroker(0).killProcess(false);
    long checksumSeed = WalLayout.of(wal).stateRing().checksumSeed();
    cluster.getVolumes().getStorage().getBlocks(wal.volumeId()).values().stream()
        .filter(block -> new StoredFrame(block).getChecksumSeed() == checksumSeed)
        .forEach(block -> Arrays.fill(block, (byte) 0));
    return scenario;
  }

  private static long getEventCount(Scenario scenario, LogEvent event) {
    return scenario.cluster.getBroker(FOLLOWER_ID).getLog().getEventCount(event);
  }

  private static void verifyCluster(Scenario scenario) {
    scenario.cluster.restartBroker(0);
    FinalChecks.checkCluster(scenario.cluster, new Workload(scenario.cluster, 5, 2_000));
  }
}
