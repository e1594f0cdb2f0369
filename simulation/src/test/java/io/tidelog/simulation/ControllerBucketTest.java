package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.object.FakeObjectStore;
import io.tidelog.controller.mirror.MirrorRestore;
import io.tidelog.controller.mirror.MirrorStatus;
import io.tidelog.controller.mirror.MirroredLog;
import io.tidelog.metadata.protocol.BrokerCommand;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

/** Controllers and restores whose settings name another bucket than the cluster's. */
class ControllerBucketTest {
  private final SimulatedCluster cluster = startCluster();
  private final SimulatedController controller = cluster.getController();

  @Test
  void aLeaderWithAWrongBucketKeepsThePairThatTheBackupNeeds() {
    cluster.getScheduler().runFor(3_000);
    controller.deposeLeader(0);
    Map<String, byte[]> ownObjects = copyObjects(cluster);
    replaceObjects(Map.of());
    controller.electLeader();
    List<String> volumeIds = controller.getLastLeader().log.getVolumeIds();
    while (controller.getLastLeader().log.getVolumeIds().equals(volumeIds)) {
      cluster
          .getScheduler()
          .awaitResult(
              cluster.getOperator().submitCommand(new BrokerCommand.AllocateProducerIds(1)));
      cluster.getScheduler().runFor(20);
    }
    cluster.getScheduler().runFor(30_000);
    String problem = getStatus().bucketProblem();

    controller.loseDisks(0);
    replaceObjects(ownObjects);
    assertTrue(restoreState(null).replay().lossless());
    assertTrue(problem.contains("object.bucket"), problem);
  }

  @Test
  void backupsAndRestoresContinueAfterTheMarkersAndGenerationsHaveExpired() {
    cluster.getScheduler().runFor(3_000);
    Map<String, byte[]> remainingObjects = copyObjects(cluster);
    remainingObjects
        .keySet()
        .removeIf(
            key -> key.startsWith("cluster-markers/") || key.startsWith("controller-generations/"));
    replaceObjects(remainingObjects);

    cluster.submitCommand(new BrokerCommand.AllocateProducerIds(1));
    cluster.getScheduler().runFor(130_000);

    assertTrue(
        cluster.getObjects().getKeys().stream()
            .anyMatch(
                key ->
                    key.startsWith("controller-backups/") && !remainingObjects.containsKey(key)));
    assertEquals("", getStatus().bucketProblem());
    controller.loseDisks(0);
    assertTrue(restoreState(null).replay().lossless());
  }

  @Test
  void anOverrideStartsNoGenerationInTheBucketOfAnotherCluster() {
    controller.getLastLeader().log.getVolumeIds().forEach(cluster.getVolumes()::destroyVolume);
    cluster.runUntil("the loss is reported", () -> getStatus().volumeMissing());
    Map<String, byte[]> foreignObjects = copyObjects(startOtherCluster());
    replaceObjects(foreignObjects);
    controller.getLastLeader().log.replaceMissingMirror();
    assertRefusal(foreignObjects.keySet());
  }

  @Test
  void aRestoredControllerStoresNoGenerationInTheBucketOfAnotherCluster() {
    restoreDisks(cluster);
    Map<String, byte[]> foreignObjects = copyObjects(startOtherCluster());
    replaceObjects(foreignObjects);
    controller.electLeader();
    assertRefusal(foreignObjects.keySet());
  }

  @Test
  void aRestoreRequiresTheClusterIdAndSkipsTheGenerationOfAnotherCluster() {
    SimulatedCluster other = startOtherCluster();
    restoreDisks(other);
    String key = "controller-generations/1";
    putObject(key, other.getObjects().getContent(key));
    controller.loseDisks(0);

    var error = assertThrows(CompletionException.class, () -> restoreState(null));
    assertTrue(error.getMessage().contains("--cluster-id must be one of"), error.getMessage());
    String clusterId = cluster.getState().getFleet().getClusterId();
    MirrorRestore.Replay replay = restoreState(clusterId).replay();
    assertTrue(replay.lossless());
    assertEquals(clusterId, replay.clusterState().getFleet().getClusterId());
    assertTrue(cluster.getObjects().getKeys().contains("controller-generations/2"));
  }

  @Test
  void aRestoreSkipsTheGenerationOfACopyAfterWhichTheClusterContinued() {
    // The same seed and steps yield the same cluster id and log.
    SimulatedCluster copy = startCluster();
    MirroredLog log = copy.getController().getLastLeader().log;
    log.getVolumeIds().forEach(copy.getVolumes()::destroyVolume);
    copy.runUntil("the loss is reported", () -> log.getStatus().volumeMissing());
    assertFalse(log.getStatus().storageUnverified());
    log.replaceMissingMirror();
    copy.runUntil("the copy serves", copy.getController()::isServing);
    String key = "controller-generations/1";
    putObject(key, copy.getObjects().getContent(key));
    while (cluster.getState().getVersion() <= copy.getController().copyDisks().lastIndex()) {
      cluster
          .getScheduler()
          .awaitResult(
              cluster.getOperator().submitCommand(new BrokerCommand.AllocateProducerIds(1)));
    }
    cluster.getScheduler().runFor(70_000);

    controller.loseDisks(0);
    assertTrue(restoreState(null).replay().lossless());
    assertTrue(cluster.getObjects().getKeys().contains("controller-generations/2"));
  }

  @Test
  void aLeaderReportsStorageThatHasNoVolumeOfItsCluster() {
    cluster.getScheduler().runFor(10_000);
    cluster
        .getVolumes()
        .getVolumes()
        .forEach(volume -> cluster.getVolumes().destroyVolume(volume.volumeId()));
    cluster.runUntil("the loss is reported", () -> getStatus().volumeMissing());
    assertTrue(getStatus().storageUnverified());
  }

  private static SimulatedCluster startCluster() {
    return new Scenario(1, 1, 1 << 20, Map.of(SimulatedLeader.MIRROR_CAPACITY_KEY, "2097152"))
        .cluster;
  }

  private void assertRefusal(Set<String> expectedKeys) {
    cluster.getScheduler().runFor(10_000);
    assertFalse(controller.isServing());
    assertEquals(expectedKeys, Set.copyOf(cluster.getObjects().getKeys()));
    assertTrue(getStatus().problem().contains("belongs to cluster"), getStatus().problem());
  }

  private MirrorStatus getStatus() {
    return controller.getLastLeader().log.getStatus();
  }

  private MirrorRestore.RestoredSnapshot restoreState(String clusterId) {
    var context =
        SimulatedLeader.createContext(
            cluster, cluster.createProcess("restore"), cluster.getVolumes().createHost("restore"));
    return cluster
        .getScheduler()
        .awaitResult(new MirrorRestore(context, clusterId).restoreState(false));
  }

  private static void restoreDisks(SimulatedCluster target) {
    target.getController().loseDisks(0);
    target
        .getScheduler()
        .awaitResult(
            target
                .getController()
                .restoreDisks(
                    target.createProcess("restore"), target.getVolumes().createHost("restore")));
  }

  private SimulatedCluster startOtherCluster() {
    var other = new SimulatedCluster(new SplittableRandom(2), cluster.getConfiguration());
    other.runUntil("the controller serves", other.getController()::isServing);
    return other;
  }

  private static Map<String, byte[]> copyObjects(SimulatedCluster source) {
    Map<String, byte[]> contentByKey = new TreeMap<>();
    source
        .getObjects()
        .getKeys()
        .forEach(key -> contentByKey.put(key, source.getObjects().getContent(key)));
    return contentByKey;
  }

  private void replaceObjects(Map<String, byte[]> contentByKey) {
    FakeObjectStore objects = cluster.getObjects();
    cluster.getScheduler().awaitResult(objects.deleteObjects(objects.getKeys()));
    contentByKey.forEach(this::putObject);
  }

  private void putObject(String key, byte[] content) {
    cluster
        .getScheduler()
        .awaitResult(cluster.getObjects().putObject(key, new ByteArrayBody(content)));
  }
}
