package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.controller.backup.BackupStore;
import io.tidelog.controller.mirror.MirrorRestore;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.state.ClusterState;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class BackupTest {
  /**
   * Objects become unreferenced within seconds, and would be deleted long before the next periodic
   * backup.
   */
  private static final Map<String, String> SETTINGS =
      Map.of(
          "flush.interval.ms", "300",
          "history.compaction.object.count", "2",
          "history.index.interval.ms", "1000",
          "history.delete.delay.ms", "0",
          "history.poll.interval.ms", "200");

  @Test
  void theLatestBackupHasAllItsObjectsWheneverTheClusterStops() {
    for (int delayMs = 0; delayMs < 6_000; delayMs += 200) {
      SimulatedCluster cluster = runUntilAnObjectIsDeleted();
      cluster.getScheduler().runFor(delayMs);
      FinalChecks.stopNodes(cluster);
      FinalChecks.verifyBucket(cluster, FinalChecks.restoreBackup(cluster));
    }
  }

  @Test
  void aRestoredStateReusesNoVersionEpochOrProducerId() {
    SimulatedCluster cluster = runUntilAnObjectIsDeleted();
    var allocation = new BrokerCommand.AllocateProducerIds(1_000);
    long producerId =
        cluster.getScheduler().awaitResult(cluster.getOperator().submitCommand(allocation)).value();
    FinalChecks.stopNodes(cluster);
    long lastEpoch =
        cluster.getState().getFleet().getWals().stream()
            .mapToLong(Wal::holderEpoch)
            .max()
            .orElseThrow();

    ClusterState restored = FinalChecks.restoreBackup(cluster);
    assertTrue(restored.getVersion() > cluster.getState().getVersion());
    assertTrue(
        restored.applyCommand(restored.getVersion() + 1, allocation).value() >= producerId + 1_000);
    assertEquals(
        List.of(true, true),
        restored.getFleet().getWals().stream()
            .map(wal -> wal.isLost() && wal.holderEpoch() > lastEpoch)
            .toList());
  }

  @Test
  void reportsADamagedBackup() {
    SimulatedCluster cluster = runUntilAnObjectIsDeleted();
    FinalChecks.stopNodes(cluster);
    BackupStore.Entry latest =
        cluster
            .getScheduler()
            .awaitResult(new BackupStore(cluster.getObjects(), Runnable::run).listBackups())
            .getLast();
    cluster.getObjects().corruptObject(latest.getKey(), (int) latest.sizeBytes() / 2);
    var error = assertThrows(CompletionException.class, () -> FinalChecks.restoreBackup(cluster));
    assertInstanceOf(UncheckedIOException.class, error.getCause());
    assertTrue(error.getMessage().contains(latest.getKey()), error.getMessage());
  }

  @Test
  void listsTheBackupsAgainIfOneGrowsAfterTheListing() {
    SimulatedCluster cluster = runUntilAnObjectIsDeleted();
    FinalChecks.stopNodes(cluster);
    var objects = cluster.getObjects();
    var scheduler = cluster.getScheduler();
    String key =
        scheduler
            .awaitResult(new BackupStore(objects, Runnable::run).listBackups())
            .getLast()
            .getKey();
    byte[] content = objects.getContent(key);
    scheduler.awaitResult(
        objects.putObject(key, new ByteArrayBody(Arrays.copyOf(content, content.length - 1))));
    long getCount = objects.getCounters().getCount();

    var replay =
        new MirrorRestore(
                SimulatedLeader.createContext(
                    cluster,
                    cluster.createProcess("restore"),
                    cluster.getVolumes().createHost("restore")),
                null)
            .inspectMirror();
    // The first two GETs read the generation's snapshot and the bucket's marker.
    while (objects.getCounters().getCount() < getCount + 3 && !replay.isDone()) {
      scheduler.runFor(1);
    }
    scheduler.awaitResult(objects.putObject(key, new ByteArrayBody(content)));

    assertTrue(scheduler.awaitResult(replay).lossless());
  }

  private static SimulatedCluster runUntilAnObjectIsDeleted() {
    var scenario = new Scenario(2, 3, 1 << 20, SETTINGS);
    var _ = new Workload(scenario.cluster, 20, 1_000);
    scenario.runUntilApplied(HistoryCommand.RemoveDeletedObjects.class);
    return scenario.cluster;
  }
}
