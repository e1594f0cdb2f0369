package io.tidelog.controller;

import static io.tidelog.controller.QuorumFixtures.awaitResult;
import static io.tidelog.controller.QuorumFixtures.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.common.Address;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import io.tidelog.controller.client.ControllerProtocol.UpdatePoll;
import io.tidelog.controller.client.RpcControllerClient;
import io.tidelog.controller.raft.RaftDirectory;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.metadata.state.ClusterState;
import io.tidelog.rpc.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerNodeTest {
  @TempDir Path directory;
  private final EventLoopGroup group = Transport.createGroup("test-client", 1);
  private final Map<Integer, ControllerNode> nodes = new HashMap<>();
  private List<Address> addresses;

  @AfterEach
  void stopNodes() {
    nodes.values().forEach(ControllerNode::close);
    Transport.closeGroup(group);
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
      CompletableFuture<ClusterUpdate> update =
          client.pollUpdate(new UpdatePoll(0, version, version + 1));
      assertEquals(
          version, awaitResult(client.pollUpdate(new UpdatePoll(0, 0, version))).version());
      assertFalse(update.isDone());
      awaitResult(
          client.submitCommand(
              new TopicCommand.UpdateEntries(Map.of("key", new byte[1]), List.of())));
      assertEquals(Set.of("key"), awaitResult(update).entries().keySet());
    }
  }

  /** The procedure of docs/operations.md for a controller whose successor has another address. */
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

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void continuesFromASnapshotInOneControllersDirectory(int controllerCount) throws IOException {
    var state = new ClusterState();
    state.applyCommand(1L << 40, new BrokerCommand.AllocateProducerIds(1_000));

    int restoredId = controllerCount - 1;
    RaftDirectory.createFromSnapshot(
        directory.resolve("controller-" + restoredId), state.getVersion(), state.encodeSnapshot());

    addresses = QuorumFixtures.createAddresses(controllerCount);
    IntStream.range(0, controllerCount).forEach(this::startNode);
    long producerId = allocateProducerId();
    assertTrue(producerId >= 1_000, "producerId=" + producerId);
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
        assertThrows(
            ConfigurationException.class,
            () ->
                ControllerNode.startNode(
                    createSettings(0, Map.of("node.id", "1")), new PrometheusRegistry()));
    assertTrue(error.getMessage().contains("node.id=1"), error.getMessage());
  }

  private long allocateProducerId() {
    try (var client = new RpcControllerClient(createSettings(0, Map.of()), group.next())) {
      return awaitResult(client.submitCommand(new BrokerCommand.AllocateProducerIds(1))).value();
    }
  }

  private void startNode(int nodeId) {
    nodes.put(
        nodeId,
        ControllerNode.startNode(createSettings(nodeId, Map.of()), new PrometheusRegistry()));
  }

  private Settings createSettings(int nodeId, Map<String, String> overrides) {
    Map<String, String> settings =
        QuorumFixtures.createSettings(addresses, nodeId, directory.resolve("controller-" + nodeId));
    // No broker registers, so no volume is needed; the controller refuses the audit's calls.
    settings.put("volume.service.addresses", addresses.getFirst().toString());
    settings.put("controller.backup.interval.ms", "0");
    settings.putAll(overrides);
    return new Settings(settings);
  }
}
