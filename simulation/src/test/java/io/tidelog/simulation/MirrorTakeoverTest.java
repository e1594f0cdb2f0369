package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.service.FakeVolumeService;
import io.tidelog.common.ExpectedFailure;
import io.tidelog.controller.backup.BackupSource;
import io.tidelog.controller.mirror.ConsensusLog;
import io.tidelog.controller.mirror.MirrorLeader;
import io.tidelog.controller.mirror.MirrorRestore;
import io.tidelog.controller.mirror.MirroredLog;
import io.tidelog.emulator.volume.model.FaultInjector;
import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leaders whose logs differ, because of a copied or an older disk, on one mirror. */
class MirrorTakeoverTest {
  private static final Command ALLOCATION = new BrokerCommand.AllocateProducerIds(1);

  private SimulatedCluster cluster = new Scenario(1, 1).cluster;
  private SimulatedController controller = cluster.getController();
  private long failoverDurationMs;
  private String copyAddress = "copy";

  /** Without a broker, the controller makes no decision of its own. */
  @BeforeEach
  void stopBroker() {
    cluster.getBroker(0).killProcess(false);
    cluster.getScheduler().runFor(130_000);
  }

  @Test
  void aCopyThatHasSeenTheLiveLeaderDoesNotServeDuringItsPause() throws IOException {
    var copy = new CopiedController();
    cluster.getScheduler().runFor(10_000);
    controller.getProcess().setPaused(true);
    cluster.getScheduler().runFor(3_000);
    controller.getProcess().setPaused(false);
    assertNull(copy.submit);
    assertEquals(0, allocateProducerId());
  }

  /** The copy's second read overtakes the heartbeat that the pause has delayed. */
  @Test
  void aCopyDoesNotServeAfterAPauseOfTheVolumes() throws IOException {
    var leaderHost = controller.getLastLeader().volumeHost;
    leaderHost.setPartitioned(true);
    var copy = new CopiedController();
    cluster.getScheduler().runFor(500);
    copy.volumeHost.setPartitioned(true);
    cluster.getScheduler().runFor(3_500);
    copy.volumeHost.setPartitioned(false);
    cluster.getScheduler().runFor(300);
    leaderHost.setPartitioned(false);
    cluster.getScheduler().runFor(20_000);

    assertNull(copy.submit, "The copy serves");
    assertEquals(0, allocateProducerId());
  }

  /** No read takes a second, and the delayed heartbeat arrives just after the pause. */
  @Test
  void aCopyDoesNotServeAfterAShortPauseOfTheVolumes() throws IOException {
    var leaderHost = controller.getLastLeader().volumeHost;
    leaderHost.setPartitioned(true);
    var copy = new CopiedController();
    cluster.getScheduler().runFor(100);
    copy.volumeHost.setPartitioned(true);
    cluster.getScheduler().runFor(1_500);
    copy.volumeHost.setPartitioned(false);
    cluster.getScheduler().runFor(300);
    leaderHost.setPartitioned(false);
    cluster.getScheduler().runFor(20_000);

    assertNull(copy.submit, "The copy serves");
    assertEquals(0, allocateProducerId());
  }

  @Test
  void aCopyDoesNotServeAfterAStallOfWrites() throws IOException {
    stallWrites(15_000);
    var copy = new CopiedController();
    cluster.getScheduler().runFor(40_000);

    assertNull(copy.submit, "The copy serves");
    assertEquals(0, allocateProducerId());
  }

  @Test
  void aRestoreBesideALiveClusterRefusesAfterAStallOfWrites() {
    stallWrites(15_000);
    CompletableFuture<Void> restore =
        controller.restoreDisks(
            cluster.createProcess("restore"), cluster.getVolumes().createHost("restore"));

    var error =
        assertThrows(CompletionException.class, () -> cluster.getScheduler().awaitResult(restore));

    assertTrue(error.getMessage().contains("is running"), error.getMessage());
    assertEquals(0, allocateProducerId());
  }

  /** The volumes still answer reads. */
  private void stallWrites(long durationMs) {
    FaultInjector faults = cluster.getVolumes().getFaults();
    faults.setProbability(VolumeFault.LATE_WRITE, FaultInjector.ALL_VOLUMES, 1);
    cluster.getScheduler().scheduleMs(durationMs, faults::clearFaults);
    cluster.getScheduler().runFor(100);
  }

  /** The simulation has no follower, so the leader's own heartbeats stand for its successor's. */
  @Test
  void aCopyDoesNotServeWhileTheLiveControllersReplaceTheirLeader() throws IOException {
    failoverDurationMs = 2_000;
    controller.getProcess().setPaused(true);
    var copy = new CopiedController();
    cluster.getScheduler().runFor(failoverDurationMs);
    controller.getProcess().setPaused(false);
    cluster.getScheduler().runFor(20_000);

    assertNull(copy.submit, "The copy serves");
    assertEquals(0, allocateProducerId());
  }

  /** The copy reads the same bytes as a controller that restarts after a crash. */
  @ParameterizedTest
  @ValueSource(strings = {"copy", SimulatedController.NODE_NAME})
  void aCopyDoesNotServeWhileTheOnlyLiveControllerIsPaused(String address) throws IOException {
    copyAddress = address;
    controller.getProcess().setPaused(true);
    var copy = new CopiedController();
    cluster.getScheduler().runFor(60_000);
    assertTrue(copy.log.getStatus().problem().contains("open-gate"));
    controller.getProcess().setPaused(false);
    cluster.getScheduler().runFor(10_000);

    assertNull(copy.submit, "The copy serves");
  }

  @Test
  void aLeaderOverwritesNoFrameOfACopyThatStartedDuringItsPause() throws IOException {
    controller.getProcess().setPaused(true);
    CompletableFuture<CommandResult> result = controller.submitCommand(ALLOCATION);
    var copy = new CopiedController();
    copy.overrideAddressCheck();
    assertEquals(0, cluster.getScheduler().awaitResult(copy.submit.apply(ALLOCATION)).value());
    controller.getProcess().setPaused(false);
    cluster.getScheduler().runFor(1_000);
    assertTrue(result.isCompletedExceptionally());
    assertFalse(controller.isServing());
    assertEquals(1, cluster.getScheduler().awaitResult(copy.submit.apply(ALLOCATION)).value());
    assertEquals(
        copy.log.getClusterState().getVersion(),
        inspectMirror("restore").clusterState().getVersion());
  }

  @Test
  void anIdleLeaderStopsServingAfterATakeover() throws IOException {
    controller.getProcess().setPaused(true);
    var copy = new CopiedController();
    copy.overrideAddressCheck();
    controller.getProcess().setPaused(false);
    cluster.getScheduler().runFor(1_000);
    assertFalse(controller.isServing());
  }

  @Test
  void olderDisksDoNotLeadWhileAWriteOfALostEntryIsInFlight() {
    loseEntryWithDelayedFrame(false);
    assertFalse(controller.isServing());
    cluster.getScheduler().awaitResult(restoreAfterLoss());
    controller.electLeader();
    // The restore has found the copy of the delayed frame.
    assertEquals(1, allocateProducerId());
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "2"})
  void olderDisksDoNotLeadAfterASecondDelayedWriteHasReplacedTheClaim(String serviceCount) {
    cluster =
        new Scenario(1, 1, 1 << 20, Map.of(FakeVolumeService.NODE_COUNT_KEY, serviceCount)).cluster;
    controller = cluster.getController();
    stopBroker();
    loseEntryWithDelayedFrame(true);
    assertFalse(controller.isServing());
  }

  @Test
  void aRestoreRefusesVolumesThatAreOlderThanTheBackup() {
    assertRestoreRefusesFormerVolumes(70_000);
  }

  @Test
  void aRestoreRefusesFormerVolumesThatAreNewerThanTheBackup() {
    assertRestoreRefusesFormerVolumes(2_000);
  }

  @Test
  @ExpectedFailure(bug = "evidence-1")
  void aRestoreRefusesFormerVolumesThatLackOnlyTheLastSecond() {
    assertRestoreRefusesFormerVolumes(100);
  }

  private void assertRestoreRefusesFormerVolumes(long ageMs) {
    assertEquals(0, allocateProducerId());
    cluster.getScheduler().runFor(100);
    var formerBlocks = getBlocks().stream().map(Map::copyOf).toList();
    assertEquals(1, allocateProducerId());
    cluster.getScheduler().runFor(ageMs);
    for (int index = 0; index < formerBlocks.size(); index++) {
      getBlocks().get(index).clear();
      getBlocks().get(index).putAll(formerBlocks.get(index));
    }
    var error =
        assertThrows(
            CompletionException.class,
            () -> cluster.getScheduler().awaitResult(restoreAfterLoss()));
    assertTrue(error.getMessage().contains("former copy"), error.getMessage());
  }

  @Test
  void aRestoreReportsAnOverwrittenFrame() {
    assertEquals(0, allocateProducerId());
    cluster.getScheduler().runFor(100);
    long position = listFramePositions(getBlocks().getFirst()).getLast();
    assertEquals(1, allocateProducerId());
    byte[] frame = getBlocks().getFirst().get(position).clone();
    getBlocks().stream()
        .flatMap(blocks -> blocks.values().stream())
        .filter(block -> Arrays.equals(block, frame))
        .forEach(block -> Arrays.fill(block, (byte) 1));
    var error =
        assertThrows(
            CompletionException.class,
            () -> cluster.getScheduler().awaitResult(restoreAfterLoss()));
    assertTrue(error.getMessage().contains("lack a confirmed entry"), error.getMessage());
  }

  @Test
  void anInspectionOnTheHostOfARunningControllerReportsIt() {
    assertTrue(inspectMirror(controller.getLastLeader().volumeHost.getHostId()).inUse());
  }

  @Test
  void aLeaderReportsThatItIsStartingUntilItServesOnANewMirror() {
    MirroredLog log = controller.getLastLeader().log;
    log.getVolumeIds().forEach(cluster.getVolumes()::destroyVolume);
    cluster.runUntil("the loss is reported", () -> log.getStatus().volumeMissing());
    log.replaceMissingMirror();
    cluster.getScheduler().runUntil(() -> !log.getStatus().starting(), 60_000);
    assertTrue(controller.isServing());
  }

  /** Restarts the controllers without an entry whose frame has been sent, but has not arrived. */
  private void loseEntryWithDelayedFrame(boolean restoresEarlierClaim) {
    SimulatedController.Disks olderDisks = controller.copyDisks();
    List<Map<Long, byte[]>> volumes = getBlocks();
    List<NavigableMap<Long, byte[]>> earlierVolumes = new ArrayList<>();
    for (Map<Long, byte[]> blocks : volumes) {
      earlierVolumes.add(new TreeMap<>(blocks));
      earlierVolumes.getLast().replaceAll((_, block) -> block.clone());
    }
    int blockCount = listFramePositions(volumes.getFirst()).size();
    var _ = controller.submitCommand(ALLOCATION);
    cluster
        .getScheduler()
        .runUntil(
            () ->
                volumes.stream().anyMatch(blocks -> listFramePositions(blocks).size() > blockCount),
            1_000);
    controller.replaceDisks(olderDisks);
    cluster.getScheduler().runFor(100);
    for (int index = 0; index < volumes.size(); index++) {
      NavigableMap<Long, byte[]> earlier = earlierVolumes.get(index);
      Map<Long, byte[]> blocks = volumes.get(index);
      listFramePositions(blocks).stream()
          .filter(position -> !earlier.containsKey(position))
          .forEach(blocks::remove);
      if (restoresEarlierClaim) {
        volumes.get(index).put(earlier.lastKey(), earlier.lastEntry().getValue());
      }
    }
    controller.electLeader();
    cluster.getScheduler().runFor(10_000);
  }

  private List<Map<Long, byte[]>> getBlocks() {
    return controller.getLastLeader().log.getVolumeIds().stream()
        .map(cluster.getVolumes().getStorage()::getBlocks)
        .toList();
  }

  /**
   * The frames are at the start of the volume, and their copies and the claims in its second half.
   */
  private static List<Long> listFramePositions(Map<Long, byte[]> blocks) {
    List<Long> positions = blocks.keySet().stream().sorted().toList();
    return positions.stream().filter(position -> position < positions.getLast() / 2).toList();
  }

  private CompletableFuture<Void> restoreAfterLoss() {
    controller.loseDisks(0);
    return controller.restoreDisks(
        cluster.createProcess("restore"), cluster.getVolumes().createHost("restore"));
  }

  private MirrorRestore.Replay inspectMirror(String hostId) {
    var context =
        SimulatedLeader.createContext(
            cluster, cluster.createProcess("restore"), cluster.getVolumes().createHost(hostId));
    return cluster.getScheduler().awaitResult(new MirrorRestore(context, null).inspectMirror());
  }

  private long allocateProducerId() {
    return cluster
        .getScheduler()
        .awaitResult(cluster.getOperator().submitCommand(ALLOCATION))
        .value();
  }

  /** A lone controller on a copy of the disks, with a consensus log of its own. */
  private final class CopiedController implements ConsensusLog, MirrorLeader.Listener {
    private static final long TERM = 2;

    final FakeVolumeService.FakeHost volumeHost = cluster.getVolumes().createHost("copy");
    final MirroredLog log;
    Function<Command, CompletableFuture<CommandResult>> submit;
    private final SimulatedProcess process = cluster.createProcess("copy");
    private long lastIndex = controller.copyDisks().lastIndex();

    CopiedController() throws IOException {
      log = new MirroredLog(SimulatedLeader.createContext(cluster, process, volumeHost));
      log.loadSnapshot(controller.copyDisks().snapshot());
      log.startMonitoring();
      log.startTerm(TERM, this, this);
    }

    void overrideAddressCheck() {
      cluster.runUntil("the copy waits", () -> log.getStatus().addressesUnconfirmed());
      log.acceptAddresses();
      cluster.runUntil("the copy serves", () -> submit != null);
    }

    @Override
    public CompletableFuture<Void> appendEntry(byte[] entry) {
      return CompletableFuture.runAsync(
          () -> log.addCommittedEntry(TERM, ++lastIndex, entry), process);
    }

    @Override
    public void markLogVerified(long leaderTerm) {}

    @Override
    public CompletableFuture<Void> confirmVerifiedMajority() {
      return CompletableFuture.failedFuture(new IOException("The only controller has restarted"));
    }

    @Override
    public CompletableFuture<Void> confirmNoPeerLeads() {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public List<String> getMemberAddresses() {
      return List.of(copyAddress);
    }

    @Override
    public CompletableFuture<Void> confirmOwnAddress() {
      return copyAddress.equals(SimulatedController.NODE_NAME)
          ? CompletableFuture.failedFuture(new IOException("no response"))
          : CompletableFuture.completedFuture(null);
    }

    @Override
    public long getFailoverDurationMs() {
      return failoverDurationMs;
    }

    @Override
    public void requestStepDown() {}

    @Override
    public void onServingStarted(
        Function<Command, CompletableFuture<CommandResult>> termSubmit, BackupSource backupSource) {
      submit = termSubmit;
    }

    @Override
    public void onCommandApplied(Command command, CommandResult result) {}

    @Override
    public void onServingStopped() {
      submit = null;
    }
  }
}
