package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.service.DeviceCommand;
import io.tidelog.cloud.service.FakeVolumeService;
import io.tidelog.cloud.volume.VolumeManager.VolumeDescription;
import io.tidelog.common.ExpectedFailure;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** New volumes for WALs and the mirror while one service or one creation keeps failing. */
class VolumeProvisioningTest {
  private Scenario scenario;
  private SimulatedCluster cluster;
  private FakeVolumeService volumes;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesEveryWalOfAnUnavailableService(boolean frozen) {
    startCluster(3, 2);
    var workload = new Workload(cluster, 5, 2_000);

    // The first outage moves all WALs and spares to the service that fails second.
    for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
      List<String> expectedIds = Collections.nCopies(3, String.valueOf(1 - nodeIndex));
      volumes.stopNode(nodeIndex, frozen);
      cluster
          .getScheduler()
          .runUntil(
              () -> listWalServiceIds().equals(expectedIds) && scenario.isEveryPartitionServed(),
              frozen ? 25_000 : 10_000);
      volumes.startNode(nodeIndex);
      cluster.getScheduler().runFor(12_000);
    }

    FinalChecks.checkCluster(cluster, workload);
  }

  @Test
  void replacesAFailedWalOnAnotherService() {
    startCluster(1, 2);
    for (int count = 0; count < 2; count++) {
      Wal wal = scenario.getOwningWal();
      cluster.submitCommand(new BrokerCommand.RetireWal(wal.walEpoch(), true));
      scenario.runUntil(() -> scenario.getPartition().walEpoch() != wal.walEpoch());
      if (!listWalServiceIds().contains(volumes.getServiceId(wal.volumeId()))) {
        return;
      }
    }
    throw new AssertionError("Both replacements are on serviceIds=" + listWalServiceIds());
  }

  @ParameterizedTest
  @CsvSource({"2, 0, false", "3, 0, false", "3, 0, true"})
  void replacesTheMirrorWithoutAnUnavailableService(int nodeCount, int nodeIndex, boolean frozen) {
    startCluster(1, nodeCount);

    volumes.stopNode(nodeIndex, frozen);
    cluster
        .getScheduler()
        .runUntil(() -> !listMirrorServiceIds().contains(String.valueOf(nodeIndex)), 40_000);

    assertEquals(nodeCount - 1, listMirrorServiceIds().size());
    List<String> volumeIds = getMirrorVolumeIds();
    cluster.getScheduler().runFor(60_000);
    assertEquals(volumeIds, getMirrorVolumeIds());
    volumes.startNode(nodeIndex);
    cluster.runUntil(
        "the mirror has every service and no other volume",
        () -> listMirrorServiceIds().size() == nodeCount && countMirrorVolumes() == nodeCount);
  }

  @ParameterizedTest
  @ValueSource(classes = {DeviceCommand.Read.class, DeviceCommand.Write.class})
  void keepsTheMirrorOffAServiceThatAnswersListingsButFailsIo(Class<?> commandType) {
    startCluster(1, 2);

    volumes.failCommands(0, commandType);
    cluster.getScheduler().runFor(45_000);

    for (int second = 0; second < 300; second++) {
      assertEquals(List.of("1"), listMirrorServiceIds());
      cluster.getScheduler().runFor(1_000);
    }
    volumes.startNode(0);
    cluster.runUntil(
        "the mirror has two services and no other volume",
        () -> listMirrorServiceIds().size() == 2 && countMirrorVolumes() == 2);
  }

  @Test
  void reportsAMirrorOnOneOfSeveralServices() {
    moveMirrorToSecondService();
    var log = cluster.getController().getLastLeader().log;
    assertEquals("1", log.getStatus().sharedServiceId());

    volumes.startNode(0);

    cluster.runUntil("the report has ended", () -> log.getStatus().sharedServiceId().isEmpty());
    assertEquals(2, listMirrorServiceIds().size());
  }

  @Test
  void restoresWithoutAServiceThatTheMirrorHasLeft() {
    moveMirrorToSecondService();
    cluster.getController().loseDisks(0);
    // All simulated processes share one manager. That of a real restore has seen no failure.
    volumes.startNode(0);
    cluster.getScheduler().awaitResult(volumes.listVolumes());
    volumes.stopNode(0, false);

    var restore =
        cluster
            .getController()
            .restoreDisks(cluster.createProcess("restore"), volumes.createHost("restore"));

    cluster.getScheduler().runUntil(restore::isDone, 40_000);
    restore.join();
  }

  @Test
  @ExpectedFailure(bug = "services-2")
  void servesWithAReturnedServiceAfterTheOnlyServiceOfTheMirrorFails() {
    moveMirrorToSecondService();

    volumes.stopNode(1, false);
    volumes.startNode(0);
    cluster.getScheduler().runFor(60_000);

    assertEquals(List.of("0"), listWalServiceIds());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void racesAWalVolumeWhoseCreationKeepsFailing(int failingTokenCount) {
    scenario = new Scenario(2, 1, 1 << 20, Map.of("volume.spare.count", "0"));
    cluster = scenario.cluster;
    failNextTokens(failingTokenCount);
    cluster.getBroker(1).killProcess(false);
    cluster.restartBroker(1);

    cluster.getScheduler().runUntil(cluster::hasAllWalsOpen, 12_000L * failingTokenCount);

    FinalChecks.waitUntilFleetIsStable(cluster);
    assertEquals(2, cluster.getState().getFleet().getVolumes().size());
  }

  @Test
  void racesAMirrorVolumeWhoseCreationKeepsFailing() {
    startCluster(1, 1);
    cluster.getScheduler().runFor(5_000);
    List<String> volumeIds = getMirrorVolumeIds();
    failNextTokens(1);

    volumes.destroyVolume(volumeIds.getFirst());

    scenario.runUntil(() -> Collections.disjoint(volumeIds, getMirrorVolumeIds()));
    List<String> racedVolumeIds = getMirrorVolumeIds();
    volumes.destroyVolume(racedVolumeIds.getFirst());
    scenario.runUntil(() -> !racedVolumeIds.equals(getMirrorVolumeIds()));
    assertTrue(Collections.disjoint(racedVolumeIds, getMirrorVolumeIds()));
  }

  @Test
  void deletesOnlyMirrorVolumesThatNoLeaderCanAdopt() {
    startCluster(1, 1);
    List<String> firstVolumeIds = getMirrorVolumeIds();
    volumes.destroyVolume(firstVolumeIds.getFirst());
    cluster.runUntil(
        "the first set is deleted", () -> firstVolumeIds.stream().noneMatch(this::hasVolume));
    String prefix = "mirror-" + cluster.getState().getFleet().getClusterId();
    List<String> volumeIds =
        Stream.of(
                prefix + "-0-1",
                prefix + "-0-5",
                prefix + "-0-8",
                prefix + "-1-0",
                "mirror-other-0-0")
            .map(token -> cluster.getScheduler().awaitResult(volumes.createVolume(token, 1 << 20)))
            .toList();
    cluster.getScheduler().awaitResult(volumes.attachVolume(volumeIds.getFirst(), "host"));

    cluster.getScheduler().runFor(70_000);

    assertEquals(
        List.of(false, true, true, true, true), volumeIds.stream().map(this::hasVolume).toList());
  }

  private void startCluster(int brokerCount, int nodeCount) {
    scenario =
        new Scenario(
            brokerCount,
            3,
            1 << 20,
            Map.of(FakeVolumeService.NODE_COUNT_KEY, String.valueOf(nodeCount)));
    cluster = scenario.cluster;
    volumes = cluster.getVolumes();
  }

  private void moveMirrorToSecondService() {
    startCluster(1, 2);
    volumes.stopNode(0, false);
    cluster.getScheduler().runFor(60_000);
  }

  private void failNextTokens(int tokenCount) {
    Set<String> tokens = new HashSet<>();
    cluster
        .getVolumes()
        .failCreations(
            token -> tokens.contains(token) || (tokens.size() < tokenCount && tokens.add(token)));
  }

  private List<String> listWalServiceIds() {
    return cluster.getState().getFleet().getTargetWals().stream()
        .map(wal -> volumes.getServiceId(wal.volumeId()))
        .toList();
  }

  private List<String> getMirrorVolumeIds() {
    return cluster.getController().getLastLeader().log.getVolumeIds();
  }

  private List<String> listMirrorServiceIds() {
    return getMirrorVolumeIds().stream().map(volumes::getServiceId).distinct().toList();
  }

  private long countMirrorVolumes() {
    return volumes.getVolumes().stream()
        .filter(volume -> volume.clientToken().startsWith("mirror-"))
        .count();
  }

  private boolean hasVolume(String volumeId) {
    return volumes.getVolumes().stream()
        .map(VolumeDescription::volumeId)
        .anyMatch(volumeId::equals);
  }
}
