package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.log.LogEvent;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.metadata.model.Attempt;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.SupervisorCommand;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A partition takes appends while it moves to the successor of a WAL that has lost a replica. */
class DualWriteTest {
  enum Fault {
    BROKER_KILLED,
    ATTEMPT_ABORTED,
    SOURCE_RETIRED,
    TARGET_RETIRED
  }

  private Scenario scenario;
  private SimulatedCluster cluster;
  private Workload workload;
  private Wal predecessor;
  private Attempt attempt;

  @Test
  void acknowledgesBatchesWhileTheControllerIsPaused() {
    beginHandoff(3);
    workload.stopLoad();
    SimulatedBroker broker = cluster.getBroker(0);
    LeaderPartition partition =
        broker.getLog().findPartition(scenario.getPartition().partitionId());
    scenario.runUntil(() -> broker.getLog().getEventCount(LogEvent.HANDOFF_RECEIVED) > 0);
    cluster.getController().getProcess().setPaused(true);
    long highWatermark = partition.getHighWatermark();

    scenario.produceBytes(scenario.createProducer(9_000), 20_000, 1_000);

    assertEquals(predecessor.walEpoch(), scenario.getPartition().walEpoch());
    assertEquals(LeaderPartition.Status.PAUSED, partition.getStatus());
    assertEquals(highWatermark, partition.getHighWatermark());
    cluster.getController().getProcess().setPaused(false);
    FinalChecks.checkCluster(cluster, workload);
    assertNotEquals(predecessor.walEpoch(), scenario.getPartition().walEpoch());
    assertTrue(scenario.getReference().getEndOffset() >= highWatermark + 20);
  }

  /** The broker learns the outcome late, so that each fault finds acknowledged dual writes. */
  @ParameterizedTest
  @EnumSource
  void keepsAcknowledgedBatchesAtEitherOutcome(Fault fault) {
    for (boolean committed : List.of(false, true)) {
      beginHandoff(3);
      SimulatedBroker broker = cluster.getBroker(0);
      String brokerName = broker.getProcess().getNodeName();
      String controllerName = cluster.getController().getProcess().getNodeName();
      scenario.runUntil(() -> broker.getLog().getEventCount(LogEvent.HANDOFF_RECEIVED) > 0);
      cluster.getNetwork().blockLink(controllerName, brokerName);
      if (committed) {
        scenario.runUntil(() -> scenario.getPartition().attempt() == null);
      } else {
        cluster.getNetwork().blockLink(brokerName, controllerName);
      }
      scenario.produceBytes(scenario.createProducer(9_000), 10_000, 1_000);
      assertTrue(broker.getLog().getEventCount(LogEvent.HANDOFF_DUAL_WRITE) >= 10);
      assertEquals(committed, scenario.getPartition().leaderEpoch() == attempt.leaderEpoch());

      injectFault(fault);
      cluster.getScheduler().runFor(100);
      cluster.getNetwork().unblockLink(controllerName, brokerName);
      cluster.getNetwork().unblockLink(brokerName, controllerName);
      cluster.restartBroker(0);

      FinalChecks.checkCluster(cluster, workload);
    }
  }

  @Test
  void acknowledgesNoBatchThatOnlyTheSuccessorHas() {
    beginHandoff(1_000_000);
    SimulatedBroker broker = cluster.getBroker(0);
    scenario.runUntil(() -> broker.getLog().getEventCount(LogEvent.HANDOFF_RECEIVED) > 0);
    cluster.getController().getProcess().setPaused(true);
    SimulatedProducer producer = scenario.createProducer(9_000);
    scenario.produceBytes(producer, 1_000, 1_000);
    for (String volumeId : predecessor.getVolumeIds()) {
      cluster.getVolumes().getFaults().setProbability(VolumeFault.UNAVAILABLE, volumeId, 1);
    }

    producer.produceBatch(1_000);
    cluster.getScheduler().runFor(500);

    assertEquals(2, broker.getLog().getEventCount(LogEvent.HANDOFF_DUAL_WRITE));
    assertFalse(producer.isIdle());
    cluster.getVolumes().getFaults().clearFaults();
    cluster.getController().getProcess().setPaused(false);
    scenario.runUntil(producer::isIdle);
  }

  /** A stalled WAL confirms less than the other, so only their joint confirmation is safe. */
  @Test
  void keepsEveryInvariantUnderRandomFaults() {
    long dualWriteCount = 0;
    for (int seed = 0; seed < Integer.getInteger("dual.write.seeds", 40); seed++) {
      var random = new SplittableRandom(seed);
      beginHandoff(20);
      SimulatedBroker broker = cluster.getBroker(0);
      String brokerName = broker.getProcess().getNodeName();
      String controllerName = cluster.getController().getProcess().getNodeName();
      scenario.runUntil(() -> broker.getLog().getEventCount(LogEvent.HANDOFF_RECEIVED) > 0);
      cluster.getNetwork().blockLink(controllerName, brokerName);
      if (random.nextBoolean()) {
        cluster.getNetwork().blockLink(brokerName, controllerName);
      }
      cluster.getScheduler().runFor(random.nextLong(200));
      Wal successor = cluster.getState().getFleet().findWal(attempt.targetWalEpoch());
      VolumeFault volumeFault = random.nextBoolean() ? VolumeFault.STALL : VolumeFault.UNAVAILABLE;
      double probability = random.nextInt(3) == 0 ? 0 : 1;
      for (String volumeId : (random.nextBoolean() ? predecessor : successor).getVolumeIds()) {
        cluster.getVolumes().getFaults().setProbability(volumeFault, volumeId, probability);
      }
      cluster.getScheduler().runFor(random.nextLong(random.nextBoolean() ? 100 : 3_000));
      dualWriteCount += broker.getLog().getEventCount(LogEvent.HANDOFF_DUAL_WRITE);

      injectFault(Fault.values()[random.nextInt(Fault.values().length)]);
      cluster.getNetwork().unblockLink(controllerName, brokerName);
      cluster.getNetwork().unblockLink(brokerName, controllerName);
      cluster.getScheduler().runFor(random.nextLong(1_500));
      cluster.getVolumes().getFaults().clearFaults();
      cluster.restartBroker(0);

      assertDoesNotThrow(() -> FinalChecks.checkCluster(cluster, workload), "seed=" + seed);
    }
    assertTrue(dualWriteCount > 200, "dualWriteCount=" + dualWriteCount);
  }

  private void injectFault(Fault fault) {
    switch (fault) {
      case BROKER_KILLED -> cluster.getBroker(0).killProcess(true);
      case ATTEMPT_ABORTED ->
          cluster.submitCommand(
              new BrokerCommand.AbortHandoffs(
                  List.of(
                      new BrokerCommand.Handoff(
                          scenario.getPartition().partitionId(), attempt.leaderEpoch(), 0))));
      case SOURCE_RETIRED ->
          cluster.submitCommand(new BrokerCommand.RetireWal(predecessor.walEpoch(), true));
      case TARGET_RETIRED ->
          cluster.submitCommand(new BrokerCommand.RetireWal(attempt.targetWalEpoch(), true));
    }
  }

  private void beginHandoff(int meanIntervalMs) {
    scenario = new Scenario(3, 1, 8 << 20, ClusterConfiguration.REPLICATED_WAL_SETTINGS);
    cluster = scenario.cluster;
    workload = new Workload(cluster, meanIntervalMs, 2_000);
    predecessor = scenario.getOwningWal();
    cluster.getScheduler().runFor(200);
    cluster.getVolumes().getNode(predecessor.volumeId()).restartProcess();
    scenario.runUntilApplied(SupervisorCommand.BeginHandoffs.class);
    attempt = scenario.getPartition().attempt();
  }
}
