package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.service.FakeVolumeNode;
import io.tidelog.cloud.service.FakeVolumeNode.DiskImage;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Volume.Attachment;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.volumeservice.VolumeStorage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A broker dies under load, with a backlog, together with one of its WAL's three replicas. */
class ReplicaRecoveryTest {
  enum Fault {
    PAUSED,
    KILLED,
    EMPTY,
    OLD,
    DAMAGED,
    UNREADABLE,
    UNREADABLE_FRAMES
  }

  private Scenario scenario;
  private SimulatedCluster cluster;
  private Workload workload;
  private Wal wal;
  private FakeVolumeNode faultyNode;
  private DiskImage oldDisk;

  static Stream<Arguments> listCases() {
    return Stream.of(Fault.values())
        .flatMap(
            fault ->
                Stream.of(
                    Arguments.of(fault, true, true),
                    Arguments.of(fault, true, false),
                    Arguments.of(fault, false, true)));
  }

  static Stream<Arguments> listWriterModes() {
    return Stream.of(
        Arguments.of(true, true), Arguments.of(true, false), Arguments.of(false, true));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void servesEveryPartitionWithinThreeSeconds(Fault fault, boolean hasStreams, boolean followed) {
    startLoad(hasStreams, followed);

    cluster.getBroker(0).killProcess(true);
    injectFault(fault);
    long startTimeNs = cluster.getScheduler().getTimeNs();

    cluster.getScheduler().runUntil(scenario::isEveryPartitionServed, 3_000);
    cluster
        .getScheduler()
        .runFor(3_000 - (cluster.getScheduler().getTimeNs() - startTimeNs) / 1_000_000);
    // They stay served, except for a round of handoffs to a survivor's successor WAL.
    cluster.getScheduler().runUntil(scenario::isEveryPartitionServed, 20);
    checkClusterAfterUpload();
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void losesNothingWhenAllNodesLosePower(Fault fault, boolean hasStreams, boolean followed) {
    startLoad(hasStreams, followed);
    // The last acknowledged frames are only on the faulty replica and one other.
    cluster.getVolumes().getNode(wal.getVolumeIds().getLast()).setPaused(true);
    cluster.getScheduler().runFor(200);

    cluster.getBrokers().forEach(broker -> broker.killProcess(true));
    wal.getVolumeIds().forEach(volumeId -> cluster.getVolumes().getNode(volumeId).restartProcess());
    injectFault(fault);
    FakeVolumeNode completeNode = cluster.getVolumes().getNode(wal.getVolumeIds().get(1));
    completeNode.setPaused(true);
    restartBrokers();
    cluster.getScheduler().runFor(5_000);
    completeNode.setPaused(false);
    faultyNode.restartProcess();

    checkClusterAfterUpload();
  }

  @Test
  void keepsTheWalOfflineIfOneReplicaIsOldAndAnotherEmpty() {
    startLoad(true, true);
    cluster.getTrace().tolerateCorruption();

    loseLastFramesOfTwoReplicas(() -> oldDisk);

    assertEquals(
        Wal.UNKNOWN_END, cluster.getState().getFleet().findWal(wal.walEpoch()).endPosition());
  }

  /** Both replicas confirm each write, so one suffices, and an empty service cannot attach any. */
  @Test
  void recoversAWalOfTwoReplicasOnAHostThatCannotAttachTheEmptiedOne() {
    Map<String, String> settings = new HashMap<>(ClusterConfiguration.REPLICATED_WAL_SETTINGS);
    settings.put("wal.replicas", "2");
    scenario = new Scenario(3, 4, 8 << 20, settings);
    cluster = scenario.cluster;
    wal = scenario.getOwningWal();
    assertEquals(2, wal.getVolumeIds().size());
    faultyNode = cluster.getVolumes().getNode(wal.volumeId());
    cluster.getObjects().setUnavailable(true);
    workload = new Workload(cluster, 25, 3_000);
    cluster.getScheduler().runFor(1_000);

    cluster.getBroker(0).killProcess(true);
    faultyNode.restartProcess(DiskImage.EMPTY);
    Volume emptied = cluster.getState().getFleet().getWalVolumes(wal).getFirst();
    for (String hostId : emptied.attachments().keySet()) {
      cluster.submitCommand(
          new SupervisorCommand.UpdateAttachment(
              emptied.volumeNumber(), hostId, Attachment.ATTACHED, Attachment.ATTACHING));
    }
    cluster.getScheduler().runFor(100);
    assertEquals(Wal.Phase.OPEN, scenario.getOwningWal().phase());
    scenario.runUntil(() -> scenario.getOwningWal().walEpoch() != wal.walEpoch());

    checkClusterAfterUpload();
  }

  @Test
  void reportsAnOldDiskThatNoMarkerContradicts() {
    startLoad(true, true);
    assertEquals(List.of(), listNotices());

    Throwable loss =
        assertThrows(Throwable.class, () -> loseLastFramesOfTwoReplicas(faultyNode::captureDisk));

    assertTrue(loss.getMessage().contains("no lost write"), loss.getMessage());
    assertTrue(listNotices().getFirst().contains("were recovered from restarted volume services"));
  }

  /** The last acknowledged frames are only on the declared replica and the emptied one. */
  @ParameterizedTest
  @MethodSource("listWriterModes")
  void recoversFromAWronglyDeclaredReplica(boolean hasStreams, boolean followed) {
    startLoad(hasStreams, followed);

    returnDeclaredReplica(false);

    checkClusterAfterUpload();
  }

  @Test
  void keepsTheWalOfflineIfADeclaredReplicaReturnsWithAnOldDisk() {
    startLoad(true, true);
    cluster.getTrace().tolerateCorruption();

    returnDeclaredReplica(true);

    assertEquals(
        Wal.UNKNOWN_END, cluster.getState().getFleet().findWal(wal.walEpoch()).endPosition());
  }

  /** The first replica is declared lost and restarts, the second is empty, and the third lags. */
  private void returnDeclaredReplica(boolean hasOldDisk) {
    FakeVolumeNode laggingNode = cluster.getVolumes().getNode(wal.getVolumeIds().getLast());
    laggingNode.setPaused(true);
    cluster.getScheduler().runFor(200);
    workload.stopLoad();
    cluster.getBroker(0).killProcess(true);
    var declaration = new OperatorCommand.DeclareVolumesLost(Set.of(wal.volumeId()));
    assertEquals(
        CommandResult.Status.OK,
        cluster
            .getScheduler()
            .awaitResult(cluster.getOperator().submitCommand(declaration))
            .status());
    laggingNode.restartProcess();
    cluster.getVolumes().destroyVolume(wal.getVolumeIds().get(1));
    if (hasOldDisk) {
      faultyNode.restartProcess(oldDisk);
    } else {
      faultyNode.restartProcess();
    }
    cluster.getScheduler().runFor(20_000);
  }

  /** {@code oldDiskSource} is called once the third replica receives no more frames. */
  private void loseLastFramesOfTwoReplicas(Supplier<DiskImage> oldDiskSource) {
    FakeVolumeNode laggingNode = cluster.getVolumes().getNode(wal.getVolumeIds().getLast());
    laggingNode.setPaused(true);
    cluster.getScheduler().runFor(50);
    DiskImage image = oldDiskSource.get();
    cluster.getScheduler().runFor(200);
    workload.stopLoad();
    cluster.getBroker(0).killProcess(true);
    laggingNode.restartProcess();
    faultyNode.restartProcess(image);
    cluster.getVolumes().destroyVolume(wal.getVolumeIds().get(1));
    cluster.getScheduler().runFor(20_000);
  }

  private List<String> listNotices() {
    return cluster.getState().runQuery(new ClusterQuery.DescribeCluster()).notices();
  }

  private void startLoad(boolean hasStreams, boolean followed) {
    Map<String, String> settings = new HashMap<>(ClusterConfiguration.REPLICATED_WAL_SETTINGS);
    settings.put("volume.commit.streams", Boolean.toString(hasStreams));
    settings.put("wal.follower.memory.bytes", followed ? "1000000" : "0");
    scenario = new Scenario(3, 4, 8 << 20, settings);
    cluster = scenario.cluster;
    wal = scenario.getOwningWal();
    assertEquals(3, wal.getVolumeIds().size());
    faultyNode = cluster.getVolumes().getNode(wal.volumeId());
    cluster.getObjects().setUnavailable(true);
    workload = new Workload(cluster, 25, 3_000);
    cluster.getScheduler().runFor(500);
    oldDisk = faultyNode.captureDisk();
    cluster.getScheduler().runFor(500);
  }

  private void injectFault(Fault fault) {
    switch (fault) {
      case PAUSED -> faultyNode.setPaused(true);
      case KILLED -> faultyNode.killProcess();
      case EMPTY -> faultyNode.restartProcess(DiskImage.EMPTY);
      case OLD -> faultyNode.restartProcess(oldDisk);
      case UNREADABLE -> faultyNode.failReadsFrom(0);
      case UNREADABLE_FRAMES -> faultyNode.failReadsFrom(VolumeStorage.PREALLOCATED_BYTES);
      case DAMAGED ->
          cluster.getVolumes().getStorage().getBlocks(wal.volumeId()).values().stream()
              .filter(_ -> cluster.getRandom().nextInt(4) == 0)
              .forEach(cluster.getRandom()::nextBytes);
    }
  }

  /** The faulty service returns only once the WAL has been uploaded without it. */
  private void checkClusterAfterUpload() {
    workload.stopLoad();
    cluster.getObjects().setUnavailable(false);
    cluster.runUntil(
        "the WAL is uploaded", () -> cluster.getState().getFleet().findWal(wal.walEpoch()) == null);
    faultyNode.failReadsFrom(Long.MAX_VALUE);
    faultyNode.restartProcess();
    restartBrokers();
    FinalChecks.checkCluster(cluster, workload);
  }

  private void restartBrokers() {
    for (int brokerId = 0; brokerId < cluster.getBrokers().size(); brokerId++) {
      cluster.restartBroker(brokerId);
    }
  }
}
