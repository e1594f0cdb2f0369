package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.service.FakeVolumeNode;
import io.tidelog.cloud.service.FakeVolumeNode.DiskImage;
import io.tidelog.cloud.service.FakeVolumeService;
import io.tidelog.common.ExpectedFailure;
import io.tidelog.controller.mirror.MirroredLog;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A mirror on three volume services, of which one fails. */
class MirrorReplicationTest {
  enum Fault {
    PAUSED,
    KILLED,
    EMPTY_DISK,
    OLD_DISK,
    UNREADABLE_DISK
  }

  private final SimulatedCluster cluster = startCluster("a,b,c");
  private final SimulatedController controller = cluster.getController();
  private final DiskImage oldDisk = getNode(0).captureDisk();
  private long decisionCount;

  @ParameterizedTest
  @CsvSource({"'a,a,b,b,c,c', abc", "'a,a,a', aaa", "'a,a,a,b', aab", "'a,b', ab"})
  void placesEachVolumeInAnotherFailureDomain(String zones, String expectedZones) {
    SimulatedCluster other = startCluster(zones);

    List<String> usedZones =
        other.getController().getLastLeader().log.getVolumeIds().stream()
            .map(other.getVolumes()::getServiceId)
            .distinct()
            .map(other.getVolumes().getZoneByServiceId()::get)
            .sorted()
            .toList();

    assertEquals(expectedZones, String.join("", usedZones));
  }

  @ParameterizedTest
  @EnumSource
  void oneFailedServiceDelaysNoDecisionAndRedundancyReturns(Fault fault) {
    List<String> volumeIds = getLog().getVolumeIds();

    injectFault(fault);
    for (int second = 0; second < 60; second++) {
      assertDecision(100);
      cluster.getScheduler().runFor(1_000);
    }
    assertTrue(Collections.disjoint(volumeIds, getLog().getVolumeIds()));
    if (fault == Fault.PAUSED || fault == Fault.KILLED) {
      assertTrue(getLog().getStatus().redundancyProblem().contains("spans 2 of 3"));
      getNode(0).restartProcess();
    }
    getNode(0).failReadsFrom(Long.MAX_VALUE);

    cluster
        .getScheduler()
        .runUntil(() -> getLog().getStatus().redundancyProblem().isEmpty(), 20_000);
    assertEquals(3, getLog().getVolumeIds().size());
  }

  /** Only services 0 and 1 have the last decision. */
  @ParameterizedTest
  @EnumSource
  void aRestoreNeedsAnyTwoVolumes(Fault fault) {
    loseControllersAfterDecisionWithout(2);
    injectFault(fault);

    cluster.getScheduler().awaitResult(startRestore());

    electLeader();
    assertDecision(10_000);
  }

  @Test
  void aRestoreWaitsForTheThirdVolumeBesideAnOldOne() {
    loseControllersAfterDecisionWithout(2);
    injectFault(Fault.OLD_DISK);
    getNode(1).setPaused(true);

    CompletableFuture<Void> restore = startRestore();
    cluster.getScheduler().runFor(120_000);
    assertFalse(restore.isDone());
    getNode(1).setPaused(false);

    cluster.getScheduler().awaitResult(restore);
    electLeader();
    assertDecision(10_000);
  }

  /** The restore has fenced services 0 and 1, and service 0 then loses its fence. */
  @Test
  void aFencedLeaderConfirmsNothingOnAVolumeThatHasLostItsFence() {
    SimulatedLeader formerLeader = controller.getLastLeader();
    formerLeader.volumeHost.setPartitioned(true);
    var result = controller.submitCommand(new BrokerCommand.AllocateProducerIds(1));
    cluster.getScheduler().runFor(100);
    controller.loseDisks(600_000);
    cluster.getVolumes().stopNode(2, false);
    cluster.getScheduler().awaitResult(startRestore());

    injectFault(Fault.OLD_DISK);
    cluster.getVolumes().stopNode(1, false);
    cluster.getVolumes().startNode(2);
    formerLeader.volumeHost.setPartitioned(false);
    cluster.getScheduler().runFor(30_000);

    assertTrue(result.isCompletedExceptionally());
  }

  @ParameterizedTest
  @EnumSource(names = {"EMPTY_DISK", "OLD_DISK", "UNREADABLE_DISK"})
  void controllersServeWithoutAnOperatorAfterAPowerLoss(Fault fault) {
    assertDecision(100);
    controller.deposeLeader(0);
    controller.replaceDisks(controller.copyDisks());
    getNode(1).restartProcess();
    getNode(2).restartProcess();
    injectFault(fault);

    electLeader();

    assertDecision(100);
  }

  @Test
  void decisionsResumeAfterOneServiceRestartsAndAnotherIsLost() {
    assertDecision(100);
    injectFault(Fault.OLD_DISK);
    getNode(2).killProcess();

    cluster.getScheduler().runFor(20_000);

    assertDecision(100);
    controller.loseDisks(0);
    cluster.getScheduler().awaitResult(startRestore());
    electLeader();
    assertDecision(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decisionsResumeWithEitherTheBucketOrTheFailedService(boolean bucketReturns) {
    assertDecision(100);
    cluster.getObjects().setUnavailable(true);
    getNode(0).restartProcess();
    getNode(2).killProcess();
    cluster.getScheduler().runFor(600_000);

    if (bucketReturns) {
      cluster.getObjects().setUnavailable(false);
    } else {
      getNode(2).restartProcess();
    }
    cluster.getScheduler().runFor(20_000);

    assertDecision(100);
  }

  @Test
  @ExpectedFailure(bug = "unlisted-20")
  void decisionsResumeWithoutTheBucketAfterOneServiceRestartsAndAnotherIsLost() {
    cluster.getObjects().setUnavailable(true);
    getNode(0).restartProcess();
    getNode(2).killProcess();

    var result = controller.submitCommand(new BrokerCommand.AllocateProducerIds(1));
    cluster.getScheduler().runFor(600_000);

    assertEquals(Future.State.SUCCESS, result.state());
  }

  @Test
  void decisionsResumeOnTheFormerVolumesIfNoDiskHasSpaceForNewOnes() {
    assertDecision(100);
    List<String> volumeIds = getLog().getVolumeIds();
    cluster.getVolumes().failCreations(_ -> true);
    getNode(0).restartProcess();
    getNode(1).killProcess();
    cluster.runUntil("a new generation is due", () -> !controller.isServing());
    cluster.getScheduler().runFor(30_000);

    getNode(1).restartProcess();

    cluster.runUntil("the controller serves", controller::isServing);
    assertDecision(100);
    assertEquals(volumeIds, getLog().getVolumeIds());

    // The next generation uses the same number, and a restore has every decision.
    cluster.getVolumes().failCreations(_ -> false);
    getNode(2).killProcess();
    cluster.getScheduler().runFor(60_000);
    assertDecision(100);
    controller.loseDisks(0);
    cluster.getScheduler().awaitResult(startRestore());
    electLeader();
    assertDecision(100);
  }

  /**
   * Service 0 is paused during the last decision, so a pair must not confirm it without service 0.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRestoreNeedsOneOfTheTwoVolumesThatReplaceThree(int lostNodeIndex) {
    replaceSetWithoutThirdService();
    getNode(0).setPaused(true);
    var result = controller.submitCommand(new BrokerCommand.AllocateProducerIds(1));
    cluster.getScheduler().runFor(500);
    assertFalse(result.isDone());
    getNode(0).setPaused(false);
    assertEquals(decisionCount++, cluster.getScheduler().awaitResult(result).value());
    controller.loseDisks(0);
    cluster.getVolumes().destroyVolume(findVolumeId(lostNodeIndex));

    cluster.getScheduler().awaitResult(startRestore());

    electLeader();
    assertDecision(10_000);
  }

  @ParameterizedTest
  @EnumSource
  void decisionsResumeAfterASecondServiceFails(Fault fault) {
    replaceSetWithoutThirdService();

    injectFault(fault);
    cluster.getScheduler().runFor(30_000);

    assertDecision(100);
  }

  private void replaceSetWithoutThirdService() {
    cluster.getVolumes().stopNode(2, false);
    cluster.runUntil("the set is replaced", () -> getLog().getVolumeIds().size() == 2);
    cluster.getScheduler().runFor(10_000);
    assertDecision(100);
  }

  private String findVolumeId(int nodeIndex) {
    return getLog().getVolumeIds().stream()
        .filter(volumeId -> cluster.getVolumes().getNode(volumeId).equals(getNode(nodeIndex)))
        .findAny()
        .orElseThrow();
  }

  @Test
  void aReplacementDuringAnOutageOfTwoServicesSurvivesTheLossOfTheThird() {
    assertDecision(100);
    getNode(0).restartProcess();
    cluster.runUntil(
        "a replacement is due", () -> !getLog().getStatus().redundancyProblem().isEmpty());
    cluster.getVolumes().stopNode(1, false);
    cluster.getVolumes().stopNode(2, false);
    cluster.getScheduler().runFor(100_000);
    List<String> volumeIds = getLog().getVolumeIds();
    cluster.getVolumes().startNode(1);
    cluster.getVolumes().startNode(2);
    cluster.runUntil("the set is replaced", () -> !getLog().getVolumeIds().equals(volumeIds));

    List<String> serviceIds =
        getLog().getVolumeIds().stream().map(cluster.getVolumes()::getServiceId).toList();
    assertEquals(serviceIds.stream().distinct().toList(), serviceIds);
    injectFault(Fault.EMPTY_DISK);
    assertDecision(10_000);
  }

  @Test
  void aReplacementWaitsForAThirdServiceThatReturnsSoon() {
    List<String> volumeIds = getLog().getVolumeIds();
    getNode(0).restartProcess();
    cluster.runUntil(
        "a replacement is due", () -> !getLog().getStatus().redundancyProblem().isEmpty());
    cluster.getVolumes().stopNode(2, false);
    cluster.getScheduler().runFor(3_000);
    cluster.getVolumes().startNode(2);

    cluster.runUntil("the set is replaced", () -> !getLog().getVolumeIds().equals(volumeIds));

    assertEquals(3, getLog().getVolumeIds().size());
  }

  @Test
  void anOverrideLetsRestartedControllersServeWithoutTheThirdService() {
    assertDecision(100);
    controller.deposeLeader(0);
    controller.replaceDisks(controller.copyDisks());
    injectFault(Fault.KILLED);
    controller.electLeader();
    cluster.runUntil("the leader asks for an override", () -> getLog().getStatus().volumeMissing());
    assertFalse(getLog().getStatus().storageUnverified());

    getLog().replaceMissingMirror();

    electLeader();
    assertDecision(100);
  }

  @Test
  @ExpectedFailure(bug = "unlisted-17")
  void controllersServeAfterAPowerLossWhileOneServiceStaysDown() {
    controller.deposeLeader(0);
    controller.replaceDisks(controller.copyDisks());
    getNode(1).restartProcess();
    getNode(2).restartProcess();
    injectFault(Fault.KILLED);

    controller.electLeader();
    cluster.getScheduler().runFor(120_000);

    assertTrue(controller.isServing());
  }

  @Test
  @ExpectedFailure(bug = "unlisted-21")
  void decisionsContinueBeyondTheMirrorsCapacityWhileTheDisksAreFull() {
    Map<String, String> settings = new HashMap<>(ClusterConfiguration.REPLICATED_WAL_SETTINGS);
    settings.put(SimulatedLeader.MIRROR_CAPACITY_KEY, Integer.toString(4 << 20));
    SimulatedCluster small = new Scenario(1, 1, 1 << 20, settings).cluster;
    small.getVolumes().failCreations(_ -> true);

    for (int index = 0; index < 200; index++) {
      byte[] value = new byte[32 << 10];
      value[0] = (byte) index;
      var result =
          small
              .getController()
              .submitCommand(new TopicCommand.UpdateEntries(Map.of("key", value), List.of()));
      small.getScheduler().runFor(1000);
      assertEquals(Future.State.SUCCESS, result.state(), "index=" + index);
    }
  }

  private static SimulatedCluster startCluster(String zones) {
    var settings =
        Map.of(
            FakeVolumeService.NODE_COUNT_KEY,
            String.valueOf(zones.split(",", 0).length),
            "volume.service.zones",
            zones);
    SimulatedCluster started = new Scenario(1, 1, 1 << 20, settings).cluster;
    started.getScheduler().runFor(10_000);
    return started;
  }

  private void injectFault(Fault fault) {
    switch (fault) {
      case PAUSED -> getNode(0).setPaused(true);
      case KILLED -> getNode(0).killProcess();
      case EMPTY_DISK -> getNode(0).restartProcess(DiskImage.EMPTY);
      case OLD_DISK -> getNode(0).restartProcess(oldDisk);
      case UNREADABLE_DISK -> getNode(0).failReadsFrom(0);
    }
  }

  private void loseControllersAfterDecisionWithout(int nodeIndex) {
    cluster.getVolumes().stopNode(nodeIndex, false);
    assertDecision(100);
    controller.loseDisks(0);
    cluster.getScheduler().runFor(100);
    cluster.getVolumes().startNode(nodeIndex);
  }

  /** Each decision allocates the next producer id, which shows that no earlier one was lost. */
  private void assertDecision(long timeoutMs) {
    var result = controller.submitCommand(new BrokerCommand.AllocateProducerIds(1));
    cluster.getScheduler().runUntil(result::isDone, timeoutMs);
    assertEquals(decisionCount++, result.join().value());
  }

  private void electLeader() {
    controller.electLeader();
    cluster.runUntil("the controller serves", controller::isServing);
  }

  private CompletableFuture<Void> startRestore() {
    return controller.restoreDisks(
        cluster.createProcess("restore"), cluster.getVolumes().createHost("restore"));
  }

  private MirroredLog getLog() {
    return controller.getLastLeader().log;
  }

  private FakeVolumeNode getNode(int nodeIndex) {
    return cluster.getVolumes().getNode(nodeIndex);
  }
}
