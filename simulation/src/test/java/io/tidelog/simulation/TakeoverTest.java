package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.emulator.volume.model.FaultInjector;
import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.log.LogEvent;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.SupervisorCommand;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TakeoverTest {
  private static final int MIB = 1 << 20;

  @Test
  void survivesTheFailureOfTheRecovererAtEveryEvent() {
    boolean killedBeforeEndCommit = false;
    boolean usedCommittedEnd = false;
    boolean completed = false;
    for (int eventCount = 0; !completed; eventCount++) {
      var scenario = new Scenario(3, 2);
      SimulatedCluster cluster = scenario.cluster;
      var workload = new Workload(cluster, 5, 2_000);
      cluster.getScheduler().runFor(200);
      long walEpoch = scenario.getPartition().walEpoch();
      cluster.getBroker(0).killProcess(false);
      scenario.runUntil(() -> scenario.getOwningWal().holderBrokerId() > 0);
      int recovererId = scenario.getOwningWal().holderBrokerId();
      scenario.runEvents(eventCount);
      completed = scenario.isEveryPartitionServed();
      killedBeforeEndCommit |=
          cluster.getState().getFleet().findWal(walEpoch).endPosition() == Wal.UNKNOWN_END;

      cluster.getBroker(recovererId).killProcess(false);
      scenario.runUntil(scenario::isEveryPartitionServed);
      usedCommittedEnd |=
          cluster
                  .getBroker(3 - recovererId)
                  .getLog()
                  .getEventCount(LogEvent.WAL_RECOVERED_AT_COMMITTED_END)
              > 0;
      cluster.restartBroker(0);
      cluster.restartBroker(recovererId);
      FinalChecks.checkCluster(cluster, workload);
    }
    assertTrue(killedBeforeEndCommit && usedCommittedEnd);
  }

  @Test
  void sendsStatesBeforeTheEndIsCommittedButCommitsNoHandoff() {
    var scenario = new Scenario(3, 8);
    SimulatedCluster cluster = scenario.cluster;
    var workload = new Workload(cluster, 5, 2_000);
    cluster.getScheduler().runFor(200);
    Wal wal = scenario.getOwningWal();
    FaultInjector faults = cluster.getVolumes().getFaults();
    cluster.getBroker(0).killProcess(false);
    faults.setProbability(VolumeFault.STALL, wal.volumeId(), 1);
    scenario.runUntil(() -> scenario.getPartition().attempt() != null);
    cluster.getScheduler().runFor(100);
    SimulatedBroker recoverer = cluster.getBroker(scenario.getOwningWal().holderBrokerId());
    String recovererName = recoverer.getProcess().getNodeName();
    String controllerName = cluster.getController().getProcess().getNodeName();
    cluster.getNetwork().blockLink(recovererName, controllerName);

    faults.clearFaults();
    scenario.runUntil(() -> recoverer.getLog().getEventCount(LogEvent.HANDOFF_SUBMITTED) > 0);

    assertEquals(Wal.UNKNOWN_END, scenario.getOwningWal().endPosition());
    cluster.getNetwork().unblockLink(recovererName, controllerName);
    scenario.runUntil(scenario::isEveryPartitionServed);
    cluster.restartBroker(0);
    FinalChecks.checkCluster(cluster, workload);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheIdleTimeOfProducers(boolean startsFromSnapshot) {
    var scenario = new Scenario(3, 2);
    SimulatedCluster cluster = scenario.cluster;
    cluster.getScheduler().runFor(13_000);
    scenario.produceBytes(scenario.createProducer(100), 1_000, 1_000);
    cluster.getScheduler().runFor(21_000);
    int ownerId = startsFromSnapshot ? 2 : 0;
    if (startsFromSnapshot) {
      scenario.movePartition(ownerId);
      scenario.runUntil(() -> scenario.isServedBy(ownerId));
    }
    cluster.getScheduler().runFor(39_000);

    cluster.getBroker(ownerId).killProcess(false);
    scenario.runUntil(() -> scenario.getOwningWal().holderBrokerId() != ownerId);
    scenario.runUntil(scenario::isEveryPartitionServed);

    scenario.produceBytes(scenario.createProducer(101), 1_000, 1_000);
    LongSummaryStatistics timestamps =
        cluster
            .getBroker(scenario.getOwningWal().holderBrokerId())
            .findActivePartition(scenario.getPartition().partitionId())
            .describeProducers()
            .stream()
            .mapToLong(producer -> producer.lastAppendTimeMs())
            .summaryStatistics();
    assertEquals(55_000, (double) (timestamps.getMax() - timestamps.getMin()), 6_000);
  }

  @Test
  void readsNoMoreRecordDataWithALargeBacklogThanWithASmallOne() {
    long smallReadBytes = measureMaxTakeoverReadBytes(3 * MIB);
    long largeReadBytes = measureMaxTakeoverReadBytes(80 * MIB);
    assertTrue(smallReadBytes > 0);
    assertTrue(largeReadBytes <= smallReadBytes, largeReadBytes + " > " + smallReadBytes);
  }

  /** A standby had learned of the tail through a move, and then not of its removal. */
  @Test
  void recoversAWalWhoseSealedTailWasUploadedWhileTheStandbyHadNoRoleInIt() {
    var scenario = new Scenario(3, 2);
    SimulatedCluster cluster = scenario.cluster;
    scenario.produceBytes(scenario.createProducer(100), 10_000, 1_000);
    scenario.movePartition(2);
    scenario.runUntil(() -> scenario.isServedBy(2) && scenario.getPartition().tails().size() == 1);
    // Until a snapshot rotation the WAL still has the tail, and a stale view would match it.
    var log = cluster.getBroker(0).getLog();
    long rotationCount = log.getEventCount(LogEvent.SNAPSHOT_ROTATION);
    var _ = new Workload(cluster, 5, 2_000);
    scenario.runUntil(() -> log.getEventCount(LogEvent.SNAPSHOT_ROTATION) > rotationCount + 1);
    cluster.getBroker(0).killProcess(false);
    scenario.runUntil(() -> scenario.getOwningWal().holderBrokerId() > 0);
    scenario.runUntil(scenario::isEveryPartitionServed);
    assertEquals(1, cluster.getBroker(1).getLog().getEventCount(LogEvent.WAL_RECOVERED));
  }

  /** The only attached host is the recoverer, so the controller cannot replace it. */
  @Test
  void reopensAVolumeWhoseHandleANewAttachmentInvalidated() {
    var scenario = new Scenario(1, 1);
    SimulatedCluster cluster = scenario.cluster;
    scenario.produceBytes(scenario.createProducer(100), 10_000, 1_000);
    Wal wal = scenario.getOwningWal();
    cluster.getBroker(0).killProcess(false);
    String hostId = SimulatedBroker.getNodeName(0);
    FaultInjector faults = cluster.getVolumes().getFaults();
    faults.setProbability(VolumeFault.READ_ERROR, wal.volumeId(), 1);

    cluster.restartBroker(0);
    scenario.runUntil(() -> faults.getInjectionCount(VolumeFault.READ_ERROR) > 2);
    cluster.getScheduler().awaitResult(cluster.getVolumes().detachVolume(wal.volumeId(), hostId));
    cluster.getScheduler().awaitResult(cluster.getVolumes().attachVolume(wal.volumeId(), hostId));
    faults.clearFaults();
    scenario.runUntil(scenario::isEveryPartitionServed);
    assertNotEquals(wal.walEpoch(), scenario.getPartition().walEpoch());
    FinalChecks.checkCluster(cluster, new Workload(cluster, 5, 2_000));
  }

  /** Detaching the recoverer leaves the volume without a reservation. */
  @Test
  void keepsAPausedWriterFencedAfterTheReservationIsLost() {
    for (int delayMs = 0; delayMs < 3_000; delayMs += 50) {
      var scenario =
          new Scenario(
              3,
              1,
              MIB,
              Map.of(
                  "volume.detach.unregisters",
                  "true",
                  "volume.attach.max.ms",
                  String.valueOf(1_000 + delayMs)));
      SimulatedCluster cluster = scenario.cluster;
      SimulatedBroker writer = cluster.getBroker(0);
      cluster.getNetwork().blockLink(SimulatedController.NODE_NAME, SimulatedBroker.getNodeName(0));
      writer.getProcess().setPaused(true);
      scenario.runUntilApplied(SupervisorCommand.RemoveWal.class);
      cluster.getScheduler().runFor(delayMs);

      writer.getProcess().setPaused(false);
      assertFalse(
          cluster
              .getScheduler()
              .awaitResult(writer.getLog().awaitCommit(writer.getLog().requestCommit())),
          "delayMs=" + delayMs);
    }
  }

  /** The flush's object is an orphan once its writer is fenced. */
  @Test
  void refusesADelayedFlushCommitWhoseObjectWasDeleted() {
    var scenario =
        new Scenario(
            2,
            1,
            MIB,
            Map.of("history.orphan.scan.interval.ms", "1000", "history.poll.interval.ms", "200"));
    SimulatedCluster cluster = scenario.cluster;
    String writerName = SimulatedBroker.getNodeName(0);
    scenario.produceBytes(scenario.createProducer(100), 10_000, 1_000);
    cluster.getNetwork().blockLink(writerName, SimulatedController.NODE_NAME);
    cluster
        .getVolumes()
        .getFaults()
        .setProbability(VolumeFault.READ_ERROR, scenario.getOwningWal().volumeId(), 1);
    BooleanSupplier hasLogObject =
        () -> cluster.getObjects().getKeys().stream().anyMatch(key -> key.contains("/log/"));
    scenario.runUntil(hasLogObject);
    scenario.runUntil(() -> !hasLogObject.getAsBoolean());

    cluster.getNetwork().unblockLink(writerName, SimulatedController.NODE_NAME);
    cluster.getScheduler().runFor(100);
    assertEquals(0, scenario.getPartition().tails().getFirst().startOffset());
    cluster.getVolumes().getFaults().clearFaults();
    FinalChecks.checkCluster(cluster, new Workload(cluster, 5, 2_000));
  }

  /** Samples eight backlogs, since the read depends on where in its 2 MiB segment the WAL ends. */
  private static long measureMaxTakeoverReadBytes(long minBacklogBytes) {
    return LongStream.range(0, 8)
        .map(step -> measureTakeoverReadBytes(minBacklogBytes + step * MIB / 4))
        .max()
        .orElseThrow();
  }

  /** Returns the bytes read from the data ring until the partition takes appends again. */
  private static long measureTakeoverReadBytes(long backlogBytes) {
    var scenario =
        new Scenario(3, 1, 256 * MIB, Map.of("cache.hot.bytes", String.valueOf(8 * MIB)));
    SimulatedCluster cluster = scenario.cluster;
    cluster.getObjects().setUnavailable(true);
    scenario.produceBytes(scenario.createProducer(100), backlogBytes, 32 << 10);
    SimulatedBroker owner = cluster.getBroker(0);
    assertTrue(owner.getLog().getStatistics().unuploadedBytes() > backlogBytes * 3 / 4);
    owner.killProcess(false);
    scenario.runUntil(scenario::isEveryPartitionServed);
    long readBytes =
        cluster.getBroker(1).getDataRingReadBytes() + cluster.getBroker(2).getDataRingReadBytes();

    cluster.getObjects().setUnavailable(false);
    cluster.restartBroker(0);
    FinalChecks.checkCluster(cluster, new Workload(cluster, 5, 2_000));
    return readBytes;
  }
}
