package io.tidelog.tools.failover;

import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.emulator.volume.model.VolumeFault;
import io.tidelog.tools.harness.ClusterHarness;
import io.tidelog.tools.harness.VirtualNetwork;
import java.io.IOException;
import java.util.List;

/** A fault under which a node keeps running. */
enum PartialFault {
  CLIENT_CUT,
  PEER_CUT,
  CONTROLLER_CUT,
  LOSSY_LINK,
  CONGESTED_LINK,
  STALLED_VOLUMES,
  SLOW_VOLUMES;

  static final int VOLUME_SERVICE_COUNT = 2;
  private static final int SLOW_SERVICE_IOPS = 40;
  private static final int CONGESTED_KBIT_PER_SECOND = 100_000;

  /** Gives each node of a new cluster its own host. */
  static VirtualNetwork configureCluster(LocalCluster cluster) throws IOException {
    var network = new VirtualNetwork();
    network.assignHosts(cluster, LocalNode::toString);
    return network;
  }

  /** Returns the nodes that can have this fault. */
  List<LocalNode> listNodes(ClusterHarness harness) {
    List<Role> roles =
        switch (this) {
          case CLIENT_CUT, PEER_CUT, CONTROLLER_CUT, LOSSY_LINK, CONGESTED_LINK ->
              List.of(Role.BROKER);
          case STALLED_VOLUMES -> List.of(Role.CONTROLLER, Role.BROKER);
          case SLOW_VOLUMES -> List.of(Role.VOLUME_SERVICE);
        };
    return roles.stream().flatMap(role -> harness.getCluster().getNodes(role).stream()).toList();
  }

  /** Returns the task that ends the fault. */
  Runnable injectFault(ClusterHarness harness, VirtualNetwork network, LocalNode node) {
    String host = node.toString();
    return switch (this) {
      case CLIENT_CUT -> network.dropPackets(List.of(host), List.of(VirtualNetwork.CLIENTS));
      case PEER_CUT -> network.dropPackets(List.of(host), listHosts(harness, Role.BROKER));
      case CONTROLLER_CUT ->
          network.dropPackets(List.of(host), listHosts(harness, Role.CONTROLLER));
      case LOSSY_LINK -> network.impairOutput(host);
      case CONGESTED_LINK -> network.limitRate(host, CONGESTED_KBIT_PER_SECOND);
      case STALLED_VOLUMES -> {
        harness.getVolumeService().setFaultProbability(VolumeFault.STALL, host, 1);
        yield () -> harness.getVolumeService().setFaultProbability(VolumeFault.STALL, host, 0);
      }
      case SLOW_VOLUMES -> {
        harness.getVolumeService().setIopsLimit(node.getId().id(), SLOW_SERVICE_IOPS);
        yield () -> harness.getVolumeService().setIopsLimit(node.getId().id(), 0);
      }
    };
  }

  private static List<String> listHosts(ClusterHarness harness, Role role) {
    return harness.getCluster().getNodes(role).stream().map(LocalNode::toString).toList();
  }
}
