package io.tidelog.controller;

import static io.tidelog.controller.QuorumFixtures.awaitResult;
import static io.tidelog.controller.QuorumFixtures.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cloud.object.FakeObjectStore;
import io.tidelog.cloud.service.FakeVolumeService;
import io.tidelog.common.Address;
import io.tidelog.common.CredentialCipher;
import io.tidelog.common.Scheduler;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.backup.BackupStore;
import io.tidelog.controller.client.ControllerProtocol.UpdatePoll;
import io.tidelog.controller.client.RpcControllerClient;
import io.tidelog.controller.mirror.MirrorContext;
import io.tidelog.controller.mirror.MirrorRestore;
import io.tidelog.controller.raft.RaftDirectory;
import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.rpc.EventLoopScheduler;
import io.tidelog.rpc.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class ControllerNodeTest {
  @TempDir Path directory;
  private final EventLoopGroup group = Transport.createGroup("test-client", 1);
  private final Map<Integer, ControllerNode> nodes = new HashMap<>();
  private final EventLoopGroup stateGroup = Transport.createGroup("test-state", 1);

  /** Runs the fakes and every node's state, since the fake volume service is not thread-safe. */
  private final Scheduler scheduler = new EventLoopScheduler(stateGroup.next(), new Object());

  private final RandomGenerator random = new SplittableRandom(1);
  private final FakeVolumeService volumes =
      new FakeVolumeService(
          scheduler,
          random,
          Map.of(
              "volume.create.ms",
              "1",
              "volume.attach.min.ms",
              "1",
              "volume.attach.max.ms",
              "1",
              "volume.attach.hangs.per.thousand",
              "0",
              "volume.api.calls.per.second",
              "1000"));
  private final BackupStore backups =
      new BackupStore(new FakeObjectStore(scheduler, random), scheduler);
  private final Map<String, FakeVolumeService.FakeHost> hostsById = new HashMap<>();
  private List<Address> addresses;

  @AfterEach
  void stopNodes() {
    nodes.values().forEach(ControllerNode::close);
    Transport.closeGroup(group);
    Transport.closeGroup(stateGroup);
  }

  /** The state passes through snapshots, since they are taken every 16 entries. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void servesOneHistoryAcrossRollingRestarts(int controllerCount) {
    addresses = QuorumFixtures.createAddresses(controllerCount);
    IntStream.range(0, controllerCount).forEach(this::startNode);
    try (var client = new RpcControllerClient(createSettings(0, Map.of()), group.next())) {
      long nextProducerId = 0;
      for (int nodeId = 0; nodeId < controllerCount; nodeId++) {
        long version = 0;
        for (int count = 0; count < 20; count++) {
          CommandResult result =
              awaitResult(client.submitCommand(new BrokerCommand.AllocateProducerIds(1)));
          assertTrue(result.value() >= nextProducerId, result::toString);
          nextProducerId = result.value() + 1;
          version = result.version();
        }
        waitUntil(() -> nodes.values().stream().allMatch(ControllerNode::isReady));
        nodes.remove(nodeId).close();
        CompletableFuture<ClusterStatus> status =
            client.runQuery(new ClusterQuery.DescribeCluster());
        startNode(nodeId);
        assertTrue(awaitResult(status).version() >= version);
      }
    }
  }

  @Test
  void answersAPollWithTheChangeAndNeverWithAnOlderVersion() {
    addresses = QuorumFixtures.createAddresses(1);
    startNode(0);
    try (var client = new RpcControllerClient(createSettings(0, Map.of()), group.next())) {
      long version =
          awaitResult(client.submitCommand(new BrokerCommand.AllocateProducerIds(1))).version();
      // A new leader commits a few commands of its own meanwhile.
      long minVersion = version + 20;
      CompletableFuture<ClusterUpdate> update =
          client.pollUpdate(new UpdatePoll(0, version, minVersion));
      assertTrue(
          awaitResult(client.pollUpdate(new UpdatePoll(0, 0, version))).version() >= version);
      assertFalse(update.isDone());
      awaitResult(
          client.submitCommand(
              new TopicCommand.UpdateEntries(Map.of("key", new byte[1]), List.of())));
      while (version < minVersion) {
        version =
            awaitResult(client.submitCommand(new BrokerCommand.AllocateProducerIds(1))).version();
      }
      assertTrue(awaitResult(update).version() >= minVersion);
      assertEquals(
          Set.of("key", ActiveFeatureLevel.ENTRY_KEY), awaitResult(update).entries().keySet());
    }
  }

  @Test
  void aNewClusterHasTheSupportedFeatureLevelAndRefusesAHigherOne() {
    addresses = QuorumFixtures.createAddresses(1);
    startNode(0);
    int level = FeatureLevel.getSupportedLevel();
    try (var client = new RpcControllerClient(createSettings(0, Map.of()), group.next())) {
      CommandResult refusal =
          awaitResult(
              client.submitCommand(
                  new TopicCommand.UpdateEntries(
                      ActiveFeatureLevel.createEntry(level + 1), List.of())));

      assertEquals(CommandResult.Status.INVALID, refusal.status());
      assertTrue(refusal.message().startsWith("Cannot activate"), refusal::toString);
      ClusterUpdate update = awaitResult(client.pollUpdate(new UpdatePoll(0, 0, 0)));
      assertEquals(level, ActiveFeatureLevel.getLevel(update.entries()));
    }
  }

  /**
   * The procedure of docs/guides/operations.md for a controller whose successor has another
   * address.
   */
  @Test
  void replacesAControllerWithAnEmptyOneAtAnotherAddress() throws IOException {
    List<Address> allAddresses = QuorumFixtures.createAddresses(4);
    addresses = allAddresses.subList(0, 3);
    IntStream.range(0, 3).forEach(this::startNode);
    waitUntil(() -> nodes.values().stream().allMatch(ControllerNode::isReady));
    long producerId = allocateProducerId();
    nodes.remove(2).close();
    Files.move(directory.resolve("controller-2"), directory.resolve("lost"));

    addresses = List.of(allAddresses.get(0), allAddresses.get(1), allAddresses.get(3));
    startNode(2);
    for (int nodeId : List.of(0, 1)) {
      nodes.remove(nodeId).close();
      startNode(nodeId);
      waitUntil(nodes.get(nodeId)::isReady);
    }
    waitUntil(() -> nodes.values().stream().allMatch(ControllerNode::isReady));
    nodes.remove(0).close();
    assertTrue(allocateProducerId() > producerId);
  }

  /** Only the successor's election timeout is short, so it leads. */
  @Test
  void aClientWithTheFormerListReachesALeaderAtAnotherAddress() {
    List<Address> allAddresses = QuorumFixtures.createAddresses(4);
    addresses = List.of(allAddresses.get(0), allAddresses.get(1), allAddresses.get(3));
    for (int nodeId : List.of(0, 1)) {
      nodes.put(
          nodeId,
          createNode(nodeId, Map.of(ControllerSettings.ELECTION_TIMEOUT_MS.key(), "60000")));
    }
    startNode(2);
    long producerId = allocateProducerId();

    addresses = allAddresses.subList(0, 3);
    waitUntil(() -> nodes.values().stream().allMatch(ControllerNode::isReady));
    nodes.remove(1).close();

    assertTrue(allocateProducerId() > producerId);
    assertEquals(2, findLeaderId());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void continuesFromARestoreIntoOneControllersDirectory(int controllerCount) throws IOException {
    addresses = QuorumFixtures.createAddresses(controllerCount);
    IntStream.range(0, controllerCount).forEach(this::startNode);
    long lostProducerId = allocateProducerId();
    stopAllNodes();
    int restoredId = controllerCount - 1;
    // With three controllers, controller 0 keeps its disk of the earlier generation.
    for (int nodeId = controllerCount / 2; nodeId < controllerCount; nodeId++) {
      removeDisk(nodeId);
    }

    restoreDisk(restoredId);
    IntStream.range(0, controllerCount).forEach(this::startNode);

    long producerId = allocateProducerId();
    assertTrue(producerId > lostProducerId, "producerId=" + producerId);
    waitUntil(() -> nodes.values().stream().allMatch(ControllerNode::isReady));
    nodes.remove(restoredId).close();
    if (controllerCount == 1) {
      startNode(restoredId);
    }
    assertTrue(allocateProducerId() > producerId);
    nodes.values().forEach(ControllerNode::close);
    IntStream.range(0, controllerCount).forEach(this::startNode);
    assertTrue(allocateProducerId() > producerId + 1);
  }

  @Test
  void aLeaderThatCannotReachTheMirrorStepsDown() {
    addresses = QuorumFixtures.createAddresses(3);
    IntStream.range(0, 3).forEach(this::startNode);
    long producerId = allocateProducerId();

    FakeVolumeService.FakeHost leaderHost = hostsById.get("controller-" + findLeaderId());
    scheduler.execute(() -> leaderHost.setPartitioned(true));

    assertTrue(allocateProducerId() > producerId);
  }

  @Test
  void aLeaderWhoseMirrorWritesFailStepsDownAlthoughItsHeartbeatsSucceed() {
    addresses = QuorumFixtures.createAddresses(3);
    IntStream.range(0, 3).forEach(this::startNode);
    long producerId = allocateProducerId();

    String hostId = "controller-" + findLeaderId();
    awaitResult(
        CompletableFuture.runAsync(
            () -> volumes.getFaults().setProbability(VolumeFault.DISK_FULL, hostId, 1), scheduler));

    assertTrue(allocateProducerId() > producerId);
  }

  @Test
  void anOrdinaryElectionNeedsOnlyOneMirrorVolume() {
    addresses = QuorumFixtures.createAddresses(3);
    IntStream.range(0, 3).forEach(this::startNode);
    long producerId = allocateProducerId();
    waitUntil(() -> nodes.values().stream().allMatch(ControllerNode::isReady));

    scheduler.execute(
        () ->
            volumes
                .getFaults()
                .setProbability(
                    VolumeFault.UNAVAILABLE, volumes.getVolumes().getFirst().volumeId(), 1));
    nodes.remove(findLeaderId()).close();

    assertTrue(allocateProducerId() > producerId);
  }

  /** Each case inverts one bit of a file, in a copy that was taken without a clean stop. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "log_inprogress_.*",
        "log_0-.*",
        "snapshot[0-9._]*",
        "snapshot.*md5",
        "raft-meta",
        "raft-meta.conf"
      })
  void aLoneControllerWithADamagedFileLosesNothing(String fileNamePattern) throws IOException {
    addresses = QuorumFixtures.createAddresses(1);
    long producerId = 0;
    for (int startCount = 0; startCount < 2; startCount++) {
      stopAllNodes();
      startNode(0);
      for (int count = 0; count < 8; count++) {
        producerId = allocateProducerId();
      }
    }
    Path disk = directory.resolve("controller-0");
    Path copy = directory.resolve("copy");
    QuorumFixtures.copyTree(disk, copy);
    stopAllNodes();
    removeDisk(0);
    Files.move(copy, disk);
    try (Stream<Path> files = Files.walk(disk)) {
      Path file =
          files
              .filter(path -> path.getFileName().toString().matches(fileNamePattern))
              .findAny()
              .orElseThrow();
      byte[] content = Files.readAllBytes(file);
      content[Math.min(200, content.length * 3 / 4)] ^= 1;
      Files.write(file, content);
    }

    String problem;
    try {
      startNode(0);
      waitUntil(
          () ->
              nodes.get(0).isReady()
                  || nodes.get(0).getStatus().mirror().problem().contains("damaged"));
      problem = nodes.get(0).isReady() ? "" : nodes.get(0).getStatus().mirror().problem();
    } catch (ConfigurationException e) {
      problem = e.getMessage();
    }
    if (!problem.isEmpty()) {
      assertTrue(problem.contains("tidelog quorum restore"), problem);
      stopAllNodes();
      removeDisk(0);
      restoreDisk(0);
      startNode(0);
    }

    assertEquals(producerId + 1, allocateProducerId());
  }

  @Test
  void servesNoClientWithAnotherSecret() {
    addresses = QuorumFixtures.createAddresses(1);
    startNode(0);
    try (var client =
        new RpcControllerClient(
            createSettings(0, Map.of("cluster.secret", "another")), group.next())) {
      CompletableFuture<CommandResult> result =
          client.submitCommand(new BrokerCommand.AllocateProducerIds(1));
      waitUntil(() -> client.getLastError() != null && nodes.get(0).isReady());
      assertTrue(client.getLastError().contains("cluster.secret"), client.getLastError());
      assertFalse(result.isDone());
    }
  }

  @Test
  void namesTheSettingForANodeIdOutsideTheQuorum() {
    addresses = QuorumFixtures.createAddresses(1);
    var error =
        assertThrows(ConfigurationException.class, () -> createNode(0, Map.of("node.id", "1")));
    assertTrue(error.getMessage().contains("node.id=1"), error.getMessage());
  }

  private long allocateProducerId() {
    try (var client = new RpcControllerClient(createSettings(0, Map.of()), group.next())) {
      return awaitResult(client.submitCommand(new BrokerCommand.AllocateProducerIds(1))).value();
    }
  }

  private void startNode(int nodeId) {
    nodes.put(nodeId, createNode(nodeId, Map.of()));
  }

  private ControllerNode createNode(int nodeId, Map<String, String> overrides) {
    return new ControllerNode(
        createSettings(nodeId, overrides),
        new PrometheusRegistry(),
        createContext("controller-" + nodeId),
        () -> {});
  }

  private MirrorContext createContext(String hostId) {
    return new MirrorContext(
        scheduler,
        random,
        volumes,
        hostsById.computeIfAbsent(hostId, volumes::createHost),
        backups,
        64 << 20,
        3,
        new CredentialCipher("", ""));
  }

  private void stopAllNodes() {
    nodes.values().forEach(ControllerNode::close);
    nodes.clear();
  }

  private void removeDisk(int nodeId) throws IOException {
    Files.move(
        directory.resolve("controller-" + nodeId), directory.resolve(UUID.randomUUID().toString()));
  }

  private void restoreDisk(int nodeId) throws IOException {
    var restore = new MirrorRestore(createContext("restore"), null);
    MirrorRestore.RestoredSnapshot restored =
        awaitResult(
            CompletableFuture.completedFuture(false)
                .thenComposeAsync(restore::restoreState, scheduler));
    RaftDirectory.createFromSnapshot(
        directory.resolve("controller-" + nodeId),
        restored.term(),
        restored.index(),
        restored.snapshot());
  }

  private int findLeaderId() {
    return nodes.keySet().stream()
        .filter(nodeId -> nodes.get(nodeId).getStatus().leader())
        .findAny()
        .orElseThrow();
  }

  private Settings createSettings(int nodeId, Map<String, String> overrides) {
    Map<String, String> settings =
        QuorumFixtures.createSettings(addresses, nodeId, directory.resolve("controller-" + nodeId));
    settings.putAll(overrides);
    return new Settings(settings);
  }
}
