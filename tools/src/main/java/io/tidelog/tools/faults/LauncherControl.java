package io.tidelog.tools.faults;

import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.tools.client.Deadline;
import io.tidelog.tools.harness.Sandbox;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;

/**
 * Runs and controls the nodes of another checkout or archive. Its RPC encoding may differ, so this
 * uses only its command line and the Kafka protocol.
 */
final class LauncherControl implements ClusterControl {
  private static final Path LAUNCHER_LINK = Path.of("/run/launcher");
  private static final Path KEY_PATTERN_FILE = Path.of("/run/launcher-keys");
  private static final Path SCRIPT = Path.of("/run/launch-node");
  private static final Path CLIENT_CONFIG = Path.of("/run/client.properties");
  private static final Pattern REFERENCE_ROW = Pattern.compile("(?m)^\\| `([a-z0-9.]+)` \\|");

  private final Admin admin;

  /**
   * Makes the stopped {@code cluster} use {@code launcher}, with only the settings that it knows.
   */
  LauncherControl(SandboxCluster cluster, Path launcher) throws IOException {
    Files.createSymbolicLink(LAUNCHER_LINK, launcher.toAbsolutePath());
    List<String> keys =
        REFERENCE_ROW
            .matcher(Sandbox.runCommand(LAUNCHER_LINK, "settings"))
            .results()
            .map(row -> row.group(1))
            .toList();
    Files.write(KEY_PATTERN_FILE, keys.stream().map(key -> "^" + key + "=").toList());
    // The script's arguments are this version's java command, which ends with ROLE --config FILE
    // --set LOG.
    Files.writeString(
        SCRIPT,
        """
        umask 077
        grep -f %s "${@: -3:1}" >launcher.properties
        exec %s "${@: -5:1}" --config launcher.properties
        """
            .formatted(KEY_PATTERN_FILE, LAUNCHER_LINK));
    cluster.getNodes().forEach(node -> cluster.extendLaunchPrefix(node, "bash " + SCRIPT));

    var properties = new Properties();
    properties.putAll(cluster.getCluster().getClientEntries());
    properties.keySet().retainAll(keys);
    try (Writer writer = Files.newBufferedWriter(CLIENT_CONFIG)) {
      properties.store(writer, null);
    }
    int timeoutMs = (int) CALL_TIMEOUT.toMillis();
    admin =
        Admin.create(
            Map.of(
                "bootstrap.servers",
                cluster.getBootstrap(),
                "request.timeout.ms",
                timeoutMs / 2,
                "default.api.timeout.ms",
                timeoutMs));
  }

  @Override
  public Map<String, Integer> countPartitionsByTopic() {
    var deadline = new Deadline("Listing the topics", CALL_TIMEOUT);
    Set<String> names =
        deadline.retryCall(
            () -> admin.listTopics(new ListTopicsOptions().listInternal(true)).names());
    var topics = admin.describeTopics(names).allTopicNames();
    return deadline.retryCall(() -> topics).values().stream()
        .collect(Collectors.toMap(TopicDescription::name, topic -> topic.partitions().size()));
  }

  @Override
  public void requestMoves(Set<TopicPartition> partitions, int brokerId) {
    var target = Optional.of(new NewPartitionReassignment(List.of(brokerId)));
    var moves = partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> target));
    new Deadline("Moving " + partitions, CALL_TIMEOUT)
        .retryCall(() -> admin.alterPartitionReassignments(moves).all());
  }

  /** The command blocks until the drain has finished. */
  @Override
  public void requestDrain(int brokerId) {
    var _ = runCommand("drain", String.valueOf(brokerId), "--timeout=60");
  }

  /** The command line cannot detach a volume, so it offers none. */
  @Override
  public List<String> listWalVolumes(int brokerId) {
    return List.of();
  }

  @Override
  public void detachVolume(String volumeId, List<String> hostIds) {
    throw new UnsupportedOperationException("listWalVolumes did not return volumeId=" + volumeId);
  }

  @Override
  public void setVolumeFault(VolumeFault fault, String scope, double probability) {
    var _ =
        runCommand("fault", "volume-service", "--scope", scope, formatOption(fault, probability));
  }

  @Override
  public void setIopsLimit(int serviceId, int iops) {
    throw new UnsupportedOperationException(
        "--launcher cannot limit IOPS. Exclude this fault with --types.");
  }

  @Override
  public void setObjectFault(ObjectFault fault, double probability) {
    var _ = runCommand("fault", "object-service", formatOption(fault, probability));
  }

  @Override
  public List<String> createCommand(String... arguments) {
    var command = new ArrayList<>(List.of(arguments));
    command.addFirst(LAUNCHER_LINK.toString());
    command.add("--config=" + CLIENT_CONFIG);
    return command;
  }

  @Override
  public String describeCluster() {
    return runCommand("status");
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private static String formatOption(Enum<?> fault, double probability) {
    return "--probability=" + FaultOptions.formatName(fault) + "=" + probability;
  }
}
