package io.tidelog.emulator.volume;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cloud.service.RemoteVolumeHost;
import io.tidelog.cloud.service.RemoteVolumeManager;
import io.tidelog.cloud.service.ServiceBackend;
import io.tidelog.cloud.volume.VolumeContractTest;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.FreePorts;
import io.tidelog.common.Node;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.rpc.RpcClient;
import io.tidelog.rpc.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the contract on two service nodes with real sockets and files. */
class VolumeServiceNodeTest extends VolumeContractTest {
  private static final int SERVICE_COUNT = 2;

  @TempDir Path directory;
  private final EventLoopGroup group = Transport.createGroup("volume-test", 1);
  private final Map<String, String> settings = new HashMap<>();
  private final List<Integer> ports = FreePorts.findFreePorts(SERVICE_COUNT);
  private final List<Node> nodes = new ArrayList<>();
  private final List<RemoteVolumeHost> hosts = new ArrayList<>();
  private VolumeServiceAdmin admin;

  @Override
  protected VolumeManager startService(Map<String, String> modelSettings) {

    settings.putAll(modelSettings);
    settings.put("volume.lock.directory", directory.toString());
    settings.put(
        "volume.service.addresses",
        ports.stream().map(port -> "127.0.0.1:" + port).collect(Collectors.joining(",")));
    startNodes();
    admin = new VolumeServiceAdmin(new Settings(settings));
    return new RemoteVolumeManager(
        new Settings(settings), new RpcClient(group.next(), new Settings(settings)));
  }

  private void startNodes() {
    for (int port : ports) {
      settings.put("rpc.port", String.valueOf(port));
      settings.put("data.directory", directory.resolve("node-" + port).toString());
      nodes.add(EmulatedVolumeNode.startNode(new Settings(settings), new PrometheusRegistry()));
    }
  }

  private void stopNodes() {
    nodes.forEach(Node::close);
    nodes.clear();
  }

  @AfterEach
  void stopService() {
    admin.close();
    hosts.forEach(RemoteVolumeHost::close);
    stopNodes();
    Transport.closeGroup(group);
  }

  @Override
  protected VolumeHost createHost(String hostId) {
    settings.put("host.id", hostId);
    hosts.add(new RemoteVolumeHost(new Settings(settings), group.next()));
    return hosts.getLast();
  }

  @Test
  void opensAVolumeOnceForEachControllerOfAHost() {
    setUpVolume();
    var backend = new ServiceBackend();
    List<VolumeHost> controllers =
        Stream.of("0", "1", "1")
            .map(
                nodeId ->
                    backend.openControllerHost(
                        new Settings(settings).withValue(NodeSettings.NODE_ID, nodeId),
                        "owner",
                        group.next()))
            .toList();
    controllers.forEach(host -> hosts.add((RemoteVolumeHost) host));

    var _ = awaitResult(controllers.get(0).openVolume(volumeId));
    var _ = awaitResult(controllers.get(1).openVolume(volumeId));
    assertTrue(controllers.get(2).openVolume(volumeId).isCompletedExceptionally());
  }

  @Override
  protected void setFault(VolumeFault fault, String scope, double probability) {
    admin.setFaultProbability(fault, scope, probability);
  }

  @Override
  protected void destroyVolume(String volumeId) {
    assertTrue(admin.destroyVolume(volumeId));
  }

  @Override
  protected <T> T awaitResult(CompletableFuture<T> future) {
    return future.join();
  }

  @Test
  void keepsDataAttachmentsAndReservationAcrossRestart() {
    setUpVolume();
    awaitResult(owner.writeBlocks(0, createBlocks(3, 1)));
    awaitResult(standby.preemptReservation(2, 1));
    stopNodes();
    assertFails(Kind.UNAVAILABLE, owner.reportReservation());
    assertFails(Kind.UNAVAILABLE, standby.reportReservation());
    startNodes();
    assertFails(Kind.RESERVATION_CONFLICT, owner.writeBlocks(0, createBlocks(1, 2)));
    awaitResult(standby.writeBlocks(CAPACITY_BYTES - BLOCK_SIZE_BYTES, createBlocks(1, 3)));
    assertContent(createBlocks(3, 1), standby, 0);
  }

  @Test
  void spreadsVolumesOverNodesAndReportsANodeThatAListingOmits() {
    setUpVolume();
    // The hash of this token differs from that of the first volume's by one.
    String otherVolumeId = awaitResult(manager.createVolume("tokem", CAPACITY_BYTES));
    assertEquals(
        Set.of("vol-0-", "vol-1-"),
        Set.of(volumeId.substring(0, 6), otherVolumeId.substring(0, 6)));
    assertEquals(2, awaitResult(manager.listVolumes()).size());
    nodes.removeLast().close();
    assertEquals(1, awaitResult(manager.listVolumes()).size());
    String omittedId = volumeId.startsWith("vol-1-") ? volumeId : otherVolumeId;
    assertEquals(false, manager.getAvailabilityByServiceId().get(manager.getServiceId(omittedId)));
    assertFails(Kind.UNAVAILABLE, manager.hasVolume(omittedId));
    nodes.removeLast().close();
    assertFails(Kind.UNAVAILABLE, manager.listVolumes());
  }

  @ParameterizedTest
  @ValueSource(strings = {"state checksum", "empty state", "truncated data", "missing data"})
  void startsWithoutADamagedVolumeAndKeepsItsFiles(String damage) throws IOException {
    Path stateFile = createVolumeAndStopNodes();
    Path dataFile = stateFile.resolveSibling(volumeId + ".data");
    switch (damage) {
      case "state checksum" -> invertBit(stateFile, Math.toIntExact(Files.size(stateFile)) - 1);
      case "empty state" -> Files.write(stateFile, new byte[0]);
      case "truncated data" -> Files.write(dataFile, new byte[BLOCK_SIZE_BYTES]);
      default -> Files.delete(dataFile);
    }
    List<Path> files = Stream.of(stateFile, dataFile).filter(Files::exists).toList();

    startNodes();

    assertFalse(awaitResult(manager.hasVolume(volumeId)));
    Path quarantine = stateFile.getParent().resolveSibling("damaged");
    files.forEach(file -> assertTrue(Files.exists(quarantine.resolve(file.getFileName()))));
  }

  @Test
  void refusesToStartWithAnUnknownFormatVersion() throws IOException {
    invertBit(createVolumeAndStopNodes(), 0);
    assertTrue(
        assertThrows(ConfigurationException.class, this::startNodes)
            .getMessage()
            .contains("formatVersion"));
  }

  /** Returns the volume's state file. */
  private Path createVolumeAndStopNodes() throws IOException {
    setUpVolume();
    stopNodes();
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.endsWith(volumeId + ".state")).findAny().orElseThrow();
    }
  }

  private static void invertBit(Path file, int byteIndex) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[byteIndex] ^= 1;
    Files.write(file, content);
  }
}
