package io.tidelog.tools.harness;

import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cli.local.NodeId;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.settings.NodeSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Spreads a local cluster over three zones. A node's zone is its id modulo {@link #ZONE_COUNT}. */
public final class LocalZones {
  public static final int ZONE_COUNT = 3;

  private LocalZones() {}

  /** Returns the settings of a cluster with one volume service in each zone. */
  public static Map<String, String> createSettings(int brokerCount) {
    Map<String, String> settings = new HashMap<>();
    settings.put(
        VolumeSettings.SERVICE_ZONES.key(),
        IntStream.range(0, ZONE_COUNT)
            .mapToObj(LocalZones::formatZone)
            .collect(Collectors.joining(",")));
    for (int id = 0; id < brokerCount; id++) {
      settings.put(new NodeId(Role.BROKER, id) + "/" + NodeSettings.ZONE.key(), formatZone(id));
    }
    return settings;
  }

  /** Returns the brokers, the controller and the volume service in the zone of {@code member}. */
  public static List<LocalNode> listZoneNodes(LocalCluster cluster, LocalNode member) {
    return cluster.getNodes().stream()
        .filter(node -> node.getId().role() != Role.OBJECT_SERVICE)
        .filter(node -> node.getId().id() % ZONE_COUNT == member.getId().id() % ZONE_COUNT)
        .toList();
  }

  /** Kills the nodes concurrently, so that none reacts to the end of another. */
  public static void killNodes(List<LocalNode> nodes) {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes.forEach(node -> threads.execute(node::killProcess));
    }
  }

  /** Deletes the disks of stopped nodes. */
  public static void deleteDisks(List<LocalNode> nodes) {
    nodes.stream()
        .filter(node -> node.getId().role() != Role.BROKER)
        .map(LocalNode::getDataDirectory)
        .forEach(VolumeDisk::deleteDirectory);
  }

  private static String formatZone(int nodeId) {
    return "zone-" + nodeId % ZONE_COUNT;
  }
}
