package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.controller.mirror.ConsensusLog;
import io.tidelog.controller.mirror.MirrorRestore;
import io.tidelog.controller.mirror.MirroredLog;
import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.UsageEntry;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MirrorTest {
  private static final Command ALLOCATION = new BrokerCommand.AllocateProducerIds(1);

  private final Scenario scenario =
      new Scenario(2, 1, 1 << 20, Map.of(SimulatedLeader.MIRROR_CAPACITY_KEY, "2097152"));
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedController controller = cluster.getController();

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 40, 60, 80, 120, 160, 240, 400})
  void restoresEverythingAfterATotalLossDuringAMoveAndAnObjectStoreOutage(int eventCount) {
    var workload = new Workload(cluster, 20, 500);
    cluster.getScheduler().runFor(3_000);
    cluster.getObjects().setUnavailable(true);
    awaitResult(cluster.createTopic("created-during-outage", 1, Map.of(), List.of()));
    cluster.getScheduler().runFor(1_000);
    scenario.movePartition(1);
    scenario.runUntilApplied(SupervisorCommand.BeginHandoffs.class);
    scenario.runEvents(eventCount);

    cluster.getBrokers().forEach(broker -> broker.killProcess(true));
    controller.loseDisks(0);
    CompletableFuture<Void> restore = startRestore("restore");
    cluster.getScheduler().runFor(30_000);
    assertFalse(restore.isDone());
    cluster.getObjects().setUnavailable(false);
    awaitResult(restore);
    controller.electLeader();
    List.of(0, 1).forEach(cluster::restartBroker);

    FinalChecks.checkCluster(cluster, workload);
  }

  /** The retired volumes reach the host's attachment limit while the current pair fills. */
  @Test
  void keepsReplacingPairsAlthoughEveryDetachmentHangs() {
    var settings =
        Map.of(
            SimulatedLeader.MIRROR_CAPACITY_KEY,
            "1048576",
            "volume.detach.hangs.per.thousand",
            "1000",
            "volume.host.max.volumes",
            "6");
    SimulatedCluster limited = new Scenario(1, 1, 1 << 20, settings).cluster;
    for (int index = 0; index < 3_000; index++) {
      limited.runUntil(
          "command " + index + " is applied",
          limited.getOperator().submitCommand(ALLOCATION)::isDone);
    }
  }

  @Test
  void servesAfterARestoreAlthoughRetiredSetsFillTheHostsAttachments() {
    var settings =
        Map.of(SimulatedLeader.MIRROR_CAPACITY_KEY, "1048576", "volume.host.max.volumes", "6");
    SimulatedCluster limited = new Scenario(1, 1, 1 << 20, settings).cluster;
    SimulatedController lost = limited.getController();
    List<String> firstVolumeIds = lost.getLastLeader().log.getVolumeIds();
    limited.getObjects().setUnavailable(true);
    long lastId;
    do {
      lastId = limited.getScheduler().awaitResult(lost.submitCommand(ALLOCATION)).value();
    } while (lost.getLastLeader().log.getVolumeIds().equals(firstVolumeIds));

    lost.loseDisks(0);
    limited.getObjects().setUnavailable(false);
    limited
        .getScheduler()
        .awaitResult(
            lost.restoreDisks(
                limited.createProcess("restore"), limited.getVolumes().createHost("restore")));
    lost.electLeader();

    assertTrue(
        limited.getScheduler().awaitResult(limited.getOperator().submitCommand(ALLOCATION)).value()
            > lastId);
  }

  @Test
  void emptyControllersStartNoSecondCluster() {
    controller.replaceDisks(null);
    // A call of the previous leader may still create a volume.
    cluster.getScheduler().runFor(1_000);
    int volumeCount = cluster.getVolumes().getVolumes().size();

    assertRefusal("the bucket belongs to a cluster");

    assertEquals(volumeCount, cluster.getVolumes().getVolumes().size());
  }

  @Test
  void controllersWithOlderDisksRefuseToLead() {
    SimulatedController.Disks oldDisks = controller.copyDisks();
    allocateProducerId();

    controller.replaceDisks(oldDisks);

    assertRefusal("older than the mirror");
  }

  @Test
  void controllersOfAnEarlierGenerationRefuseToLead() {
    SimulatedController.Disks disks = controller.copyDisks();
    controller.loseDisks(0);
    awaitResult(startRestore("restore"));

    controller.replaceDisks(disks);

    assertRefusal("A restore has fenced the mirror");
  }

  @Test
  void aRestoreBesideALiveClusterChangesNothing() {
    var error = assertThrows(CompletionException.class, () -> awaitResult(startRestore("restore")));

    assertTrue(error.getMessage().contains("is running"), error.getMessage());
    cluster.getScheduler().runFor(5_000);
    assertEquals(0, allocateProducerId());
    assertFalse(cluster.getObjects().getKeys().contains("controller-generations/1"));
  }

  /** The live controller's requests complete {@code delayMs} after those of the restore. */
  @ParameterizedTest
  @ValueSource(ints = {100, 5_000})
  void aRestoreBesideALiveClusterRefusesAfterAPauseOfTheVolumes(int delayMs) {
    var restoreHost = cluster.getVolumes().createHost("restore");
    var leaderHost = controller.getLastLeader().volumeHost;
    getMirrorVolumeIds()
        .forEach(volumeId -> awaitResult(cluster.getVolumes().attachVolume(volumeId, "restore")));
    leaderHost.setPartitioned(true);
    CompletableFuture<Void> restore =
        controller.restoreDisks(cluster.createProcess("restore"), restoreHost);
    cluster.getScheduler().runFor(1_500);
    restoreHost.setPartitioned(true);
    cluster.getScheduler().runFor(3_500);
    restoreHost.setPartitioned(false);
    cluster.getScheduler().runFor(delayMs);
    leaderHost.setPartitioned(false);

    var error = assertThrows(CompletionException.class, () -> awaitResult(restore));

    assertTrue(error.getMessage().contains("is running"), error.getMessage());
    assertEquals(0, allocateProducerId());
  }

  @Test
  void aCurrentCopyOfTheDisksDoesNotLeadBesideALiveCluster() throws IOException {
    cluster.getScheduler().runFor(10_000);
    var copy = new SimulatedLeader(cluster, controller, "copy");
    copy.log.loadSnapshot(controller.copyDisks().snapshot());

    copy.log.startMonitoring();
    copy.log.startTerm(100, copy, copy);
    cluster.getScheduler().runFor(10_000);

    assertNull(copy.getLeadership());
    assertTrue(copy.log.getStatus().problem().contains("copy from a running cluster"));
    assertEquals(0, allocateProducerId());
  }

  @Test
  void aLeaderThatReturnsAfterARestoreConfirmsNothing() {
    SimulatedLeader oldLeader = controller.getLastLeader();
    oldLeader.volumeHost.setPartitioned(true);
    CompletableFuture<CommandResult> result = controller.submitCommand(ALLOCATION);
    cluster.getScheduler().runFor(100);
    controller.loseDisks(600_000);
    awaitResult(startRestore("restore"));

    oldLeader.volumeHost.setPartitioned(false);
    controller.electLeader();

    assertThrows(CompletionException.class, () -> awaitResult(result));
    assertEquals(0, allocateProducerId());
  }

  @Test
  void concurrentRestoresStartSuccessiveGenerations() {
    allocateProducerId();
    controller.loseDisks(0);

    awaitResult(CompletableFuture.allOf(startRestore("first"), startRestore("second")));
    controller.electLeader();

    assertEquals(1, allocateProducerId());
    assertTrue(cluster.getObjects().getKeys().contains("controller-generations/2"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void restoresEntriesThatOneVolumeLacks(int failedIndex) {
    cluster
        .getVolumes()
        .getFaults()
        .setProbability(VolumeFault.UNAVAILABLE, getMirrorVolumeIds().get(failedIndex), 1);
    allocateProducerId();
    controller.loseDisks(0);
    cluster.getScheduler().runFor(1_000);
    cluster.getVolumes().getFaults().clearFaults();

    awaitResult(startRestore("restore"));
    controller.electLeader();

    assertEquals(1, allocateProducerId());
  }

  /** A host attaches 27 volumes. */
  @ParameterizedTest
  @ValueSource(ints = {9, 36})
  void keepsRetiredPairsUntilABackupAndRestoresThroughThem(int volumeCount) {
    cluster.getObjects().setUnavailable(true);
    Set<String> volumeIds = new TreeSet<>();
    long allocatedCount = 0;
    while (volumeIds.size() < volumeCount) {
      allocatedCount = allocateProducerId() + 1;
      cluster.getScheduler().runFor(20);
      volumeIds.addAll(getMirrorVolumeIds());
    }
    cluster.getScheduler().runFor(10_000);
    assertTrue(listVolumeIds().containsAll(volumeIds));

    controller.loseDisks(0);
    cluster.getObjects().setUnavailable(false);
    awaitResult(startRestore("restore"));
    controller.electLeader();

    assertEquals(allocatedCount, allocateProducerId());
    cluster.runUntil(
        "the retired pairs are deleted", () -> Collections.disjoint(listVolumeIds(), volumeIds));
  }

  @Test
  void addsAThirdVolumeOnceThatIsAllowed() {
    SimulatedCluster upgraded =
        new Scenario(1, 1, 1 << 20, Map.of(SimulatedLeader.MIRROR_VOLUME_COUNT_KEY, "2")).cluster;
    SimulatedController quorum = upgraded.getController();
    assertEquals(2, quorum.getLastLeader().log.getVolumeIds().size());

    upgraded.getConfiguration().settings().remove(SimulatedLeader.MIRROR_VOLUME_COUNT_KEY);
    quorum.deposeLeader(0);
    quorum.electLeader();

    upgraded.runUntil(
        "the mirror has three volumes",
        () -> quorum.getLastLeader().log.getVolumeIds().size() == 3);
  }

  @Test
  void replacesAPairWithALostVolume() {
    List<String> volumeIds = getMirrorVolumeIds();

    cluster.getVolumes().destroyVolume(volumeIds.getFirst());

    assertEquals(0, allocateProducerId());
    cluster.runUntil("the pair is deleted", () -> Collections.disjoint(listVolumeIds(), volumeIds));
    assertEquals(1, allocateProducerId());
  }

  @Test
  void replacesAPairWithAFullVolumeAfter30Seconds() {
    List<String> volumeIds = getMirrorVolumeIds();
    cluster.getVolumes().getFaults().setProbability(VolumeFault.DISK_FULL, volumeIds.getFirst(), 1);

    assertEquals(0, allocateProducerId());
    cluster.getScheduler().runFor(25_000);
    assertEquals(volumeIds, getMirrorVolumeIds());
    assertTrue(controller.getLastLeader().log.getStatus().reachable());
    cluster.getScheduler().runFor(60_000);

    assertTrue(Collections.disjoint(getMirrorVolumeIds(), volumeIds));
    assertEquals(1, allocateProducerId());
  }

  @Test
  void reportsAFullPairUntilItAcceptsWrites() {
    MirroredLog log = controller.getLastLeader().log;
    List<String> volumeIds = getMirrorVolumeIds();
    volumeIds.forEach(
        id -> cluster.getVolumes().getFaults().setProbability(VolumeFault.DISK_FULL, id, 1));
    CompletableFuture<CommandResult> result = controller.submitCommand(ALLOCATION);
    cluster.getScheduler().runFor(4_000);
    assertTrue(log.getStatus().reachable());
    cluster.getScheduler().runFor(4_000);

    // The successful heartbeats must not clear the problem.
    for (int index = 0; index < 160; index++) {
      assertFalse(log.getStatus().reachable());
      assertTrue(log.getStatus().problem().contains("DISK_FULL"), log.getStatus().problem());
      cluster.getScheduler().runFor(250);
    }
    cluster.getVolumes().getFaults().clearFaults();

    assertEquals(0, awaitResult(result).value());
    cluster.getScheduler().runFor(2_000);
    assertEquals("", log.getStatus().problem());
    assertTrue(log.getStatus().reachable());
  }

  @Test
  void anOverrideReplacesAPairWhoseVolumesAreBothLost() {
    allocateProducerId();
    MirroredLog log = controller.getLastLeader().log;
    getMirrorVolumeIds().forEach(cluster.getVolumes()::destroyVolume);
    cluster.runUntil("the loss is reported", () -> log.getStatus().volumeMissing());
    assertTrue(log.getStatus().problem().contains("open-gate"), log.getStatus().problem());

    log.replaceMissingMirror();

    assertEquals(1, allocateProducerId());
    controller.loseDisks(0);
    awaitResult(startRestore("restore"));
    controller.electLeader();
    assertEquals(2, allocateProducerId());
  }

  @Test
  void aRestoreFailsWithOnlyOneVolume() {
    controller.loseDisks(0);
    getMirrorVolumeIds().stream().skip(1).forEach(cluster.getVolumes()::destroyVolume);

    var error = assertThrows(CompletionException.class, () -> awaitResult(startRestore("restore")));

    assertTrue(error.getMessage().contains("--accept-data-loss"), error.getMessage());
  }

  @Test
  void aRestoreNeedsForceIfTheStorageHasNoVolumeOfTheCluster() {
    controller.loseDisks(0);
    cluster.getBrokers().forEach(broker -> broker.killProcess(true));
    cluster.getScheduler().runFor(10_000);
    listVolumeIds().forEach(cluster.getVolumes()::destroyVolume);
    cluster.getScheduler().runFor(10_000);
    var context =
        SimulatedLeader.createContext(
            cluster, cluster.createProcess("restore"), cluster.getVolumes().createHost("restore"));
    var restore = new MirrorRestore(context, null);

    assertThrows(CompletionException.class, () -> awaitResult(restore.inspectMirror()));
    var error =
        assertThrows(CompletionException.class, () -> awaitResult(restore.restoreState(true)));

    assertTrue(error.getMessage().contains("add --force"), error.getMessage());
    assertFalse(cluster.getObjects().getKeys().contains("controller-generations/1"));
    assertFalse(
        awaitResult(new MirrorRestore(context, null, true).restoreState(true)).replay().lossless());
  }

  @Test
  void aBackupDeletesNoForeignKey() {
    String prefix = "controller-backups/" + cluster.getState().getFleet().getClusterId() + "/";
    List<String> foreignKeys = List.of(prefix + ".keep", prefix + "0000000000000001.copy");
    foreignKeys.forEach(
        key -> awaitResult(cluster.getObjects().putObject(key, new ByteArrayBody(new byte[1]))));

    allocateProducerId();
    cluster.getScheduler().runFor(70_000);

    List<String> keys =
        cluster.getObjects().getKeys().stream().filter(key -> key.startsWith(prefix)).toList();
    assertEquals(foreignKeys, keys.subList(0, keys.size() - 1));
  }

  @Test
  void refusesACommandAboveTheSizeLimit() {
    var command =
        new TopicCommand.UpdateEntries(
            Map.of(), List.of("k".repeat(ConsensusLog.MAX_ENTRY_SIZE_BYTES)));

    CommandResult result = awaitResult(controller.submitCommand(command));

    assertEquals(CommandResult.Status.INVALID, result.status());
    assertTrue(result.message().contains("exceeds the limit"), result.message());
  }

  @Test
  void storesTheIndexUpdateOfAShardOfAMillionCompactedPartitions() {
    var random = new Random(1);
    var objectId = new ObjectId(1, 1);
    List<HistoryCommand.IndexChange> changes = new ArrayList<>();
    List<UsageEntry> usageChanges = new ArrayList<>();
    for (int index = 0; index < 1_000_000 / 32; index++) {
      long startOffset = random.nextLong(1L << 30);
      long endOffset = startOffset + random.nextLong(1L << 24);
      long timeMs = 1_800_000_000_000L + random.nextLong(1L << 28);
      var root =
          new IndexRoot(
              new BlockLocation(objectId, 2000 * index, random.nextInt(2000)),
              random.nextLong(1L << 32),
              new IndexRoot.FirstExtent(startOffset + 1000, timeMs, random.nextInt(1 << 20)),
              new IndexRoot.CleanerState(
                  endOffset, 0, timeMs, timeMs, timeMs, IndexRoot.PassOutcome.COMPLETE),
              startOffset,
              endOffset,
              startOffset);
      changes.add(
          new HistoryCommand.IndexChange(
              PartitionIds.of(1000 + index / 8, index % 8 * 32), root, endOffset, startOffset));
    }
    for (int index = 0; index < 50_000; index++) {
      usageChanges.add(
          UsageEntry.ofRelease(
              new BlockLocation(new ObjectId(100_000, index), 0, random.nextInt(1 << 20))));
    }
    var result =
        new HistoryCommand.CommitIndex(
            1,
            0,
            0,
            0,
            false,
            List.of(objectId),
            new BlockLocation(objectId, 0, 10),
            changes,
            List.of(),
            usageChanges,
            List.of(),
            List.of(),
            false,
            List.of(),
            false);
    var command = new HistoryCommand.FinishJob(objectId, 2, 0, result, "");
    assertTrue(
        RecordCodec.of(Command.class).encodeValue(command).length
            > ConsensusLog.MAX_ENTRY_SIZE_BYTES);

    SimulatedCluster large = new Scenario(1, 1, 1 << 20, Map.of()).cluster;
    CommandResult outcome =
        large.getScheduler().awaitResult(large.getController().submitCommand(command));

    // The state machine treats the result of an unknown attempt as a repetition.
    assertEquals(CommandResult.Status.OK, outcome.status(), outcome::toString);
    assertTrue(outcome.version() > 0, outcome::toString);
  }

  private void assertRefusal(String expectedCause) {
    controller.electLeader();
    cluster.getScheduler().runFor(10_000);
    String problem = controller.getLastLeader().log.getStatus().problem();
    assertFalse(controller.isServing());
    assertTrue(problem.contains(expectedCause) && problem.contains("quorum restore"), problem);
  }

  private CompletableFuture<Void> startRestore(String hostId) {
    return controller.restoreDisks(
        cluster.createProcess(hostId), cluster.getVolumes().createHost(hostId));
  }

  private List<String> getMirrorVolumeIds() {
    return controller.getLastLeader().log.getVolumeIds();
  }

  private List<String> listVolumeIds() {
    return cluster.getVolumes().getVolumes().stream()
        .map(VolumeManager.VolumeDescription::volumeId)
        .toList();
  }

  @CanIgnoreReturnValue
  private long allocateProducerId() {
    return awaitResult(cluster.getOperator().submitCommand(ALLOCATION)).value();
  }

  @CanIgnoreReturnValue
  private <T> T awaitResult(CompletableFuture<T> future) {
    return cluster.getScheduler().awaitResult(future);
  }
}
