package io.tidelog.tools.faults;

import io.tidelog.broker.network.ListenerSettings;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.cli.config.ProcessSettings;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.ClusterDefinition;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.Address;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.tools.harness.Sandbox;
import io.tidelog.tools.harness.VirtualNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A local cluster inside a {@link Sandbox}. Each node has its own network namespace, its own wall
 * clock and, unless it is a broker, its own file system in memory, except under a background load,
 * whose data is too large.
 */
final class SandboxCluster {

  /** The listener on which every client has a home. */
  static final int HOME_PORT = 8092;

  private static final int BASE_PORT = 9092;
  private static final int BROKER_COUNT = 4;

  private final VirtualNetwork network = new VirtualNetwork();
  private final boolean hasMemoryDisks;
  private final LocalCluster cluster;
  private final List<LocalNode> nodes;

  SandboxCluster(Path directory, FaultTestOptions options) throws IOException {
    hasMemoryDisks = !options.profile.hasBackgroundLoad();
    // libfaketime leaves shared memory behind when its process is killed.
    Sandbox.mountMemoryFileSystem(Path.of("/dev/shm"));
    cluster =
        LocalCluster.createCluster(
            directory,
            ClusterDefinition.of(BASE_PORT, BROKER_COUNT, options.controllerCount, Map.of())
                .withNodeCount(Role.VOLUME_SERVICE, options.volumeServiceCount)
                .withNodeCount(
                    Role.READER, options.profile == FaultTestOptions.Profile.FORWARDING ? 2 : 0));
    options.loadSettings().forEach(cluster::setOverride);
    network.assignHosts(cluster, LocalNode::toString);
    if (options.cephScript != null) {
      startCeph(options.cephScript, directory.resolveSibling("ceph"));
    }
    nodes = cluster.getNodes();
    for (LocalNode node : nodes) {
      isolateNode(node, options.faketimeLibrary);
    }
    cluster.setOverride(VolumeSettings.LOCK_DIRECTORY.key(), "/run");
  }

  /** Returns whether {@link #fillDisk} is available. */
  boolean hasMemoryDisks() {
    return hasMemoryDisks;
  }

  LocalCluster getCluster() {
    return cluster;
  }

  VirtualNetwork getNetwork() {
    return network;
  }

  List<LocalNode> getNodes() {
    return nodes;
  }

  List<LocalNode> getNodes(Role... roles) {
    return nodes.stream().filter(node -> List.of(roles).contains(node.getId().role())).toList();
  }

  LocalNode chooseNode(Random random, Role role) {
    return FaultType.chooseElement(random, getNodes(role));
  }

  /** Makes {@code command} execute the node's JVM from its next start. */
  void extendLaunchPrefix(LocalNode node, String command) {
    List<String> prefix = node.getSettings().getValue(ProcessSettings.LAUNCH_PREFIX);
    cluster.setOverride(node + "/launch.prefix", String.join(" ", prefix) + " " + command);
  }

  String getBootstrap() {
    return joinAddresses(Role.BROKER, BASE_PORT);
  }

  String joinAddresses(Role role, int port) {
    return getNodes(role).stream()
        .map(node -> node.getSettings().getValue(NodeSettings.BIND_HOST) + ":" + port)
        .collect(Collectors.joining(","));
  }

  /** Returns those of the brokers and the readers, in the order of {@link #getNodes}. */
  List<Address> listKafkaAddresses() {
    return getNodes(Role.BROKER, Role.READER).stream()
        .map(node -> node.getAddress(ListenerSettings.KAFKA_PORT))
        .toList();
  }

  /** Returns the roles that have nodes. */
  List<Role> listRoles() {
    return getNodes(Role.READER).isEmpty()
        ? Role.listRequiredRoles()
        : Stream.concat(Role.listRequiredRoles().stream(), Stream.of(Role.READER)).toList();
  }

  /** Takes effect within a second, and outlasts restarts. */
  void setClockOffset(LocalNode node, long offsetSeconds) throws IOException {
    Path temporaryFile =
        Files.writeString(
            Path.of(getClockFile(node) + ".tmp"),
            String.format(Locale.ROOT, "%+d%n", offsetSeconds));
    Files.move(temporaryFile, getClockFile(node), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Shrinks the node's file system to what it uses, so that allocations fail until healed. */
  Runnable fillDisk(LocalNode node) throws IOException {
    Path mountPoint = getMountPoint(node);
    var fileStore = Files.getFileStore(mountPoint);
    long capacityBytes = fileStore.getTotalSpace();
    // The kernel refuses a size below the current use, which grows meanwhile.
    for (long marginBytes = fileStore.getBlockSize(); ; marginBytes *= 2) {
      try {
        resizeFileSystem(mountPoint, capacityBytes - fileStore.getUnallocatedSpace() + marginBytes);
        return () -> resizeFileSystem(mountPoint, capacityBytes);
      } catch (OperationException e) {
        if (marginBytes > capacityBytes) {
          throw e;
        }
      }
    }
  }

  private static void resizeFileSystem(Path mountPoint, long sizeBytes) {
    Sandbox.runCommand(
        "mount", "--options-mode", "ignore", "-o", "remount,size=" + sizeBytes, mountPoint);
  }

  /** The daemons run beside the clients, and end with the sandbox. */
  private void startCeph(Path script, Path directory) throws IOException {
    Sandbox.runCommand(
        "env",
        "CEPH_ADDRESS=" + network.getAddress(VirtualNetwork.CLIENTS),
        script.toAbsolutePath(),
        "start",
        directory);
    for (String line : Files.readAllLines(directory.resolve("tidelog.properties"))) {
      String[] keyAndValue = line.split("=", 2);
      cluster.setOverride(keyAndValue[0], keyAndValue[1]);
    }
  }

  private void isolateNode(LocalNode node, Path faketimeLibrary) throws IOException {
    setClockOffset(node, 0);
    extendLaunchPrefix(
        node,
        "env LD_PRELOAD="
            + faketimeLibrary.toAbsolutePath()
            + " FAKETIME_TIMESTAMP_FILE="
            + getClockFile(node)
            + " FAKETIME_CACHE_DURATION=1 FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1");
    if (hasMemoryDisks && node.getId().role() != Role.BROKER) {
      Sandbox.mountMemoryFileSystem(getMountPoint(node));
      cluster.setOverride(node + "/data.directory", getMountPoint(node).resolve("data").toString());
    }
  }

  private static Path getClockFile(LocalNode node) {
    return Path.of("/run", node + ".clock");
  }

  private static Path getMountPoint(LocalNode node) {
    return Path.of("/run", node.toString());
  }
}
