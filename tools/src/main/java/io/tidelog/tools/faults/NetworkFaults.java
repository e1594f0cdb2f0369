package io.tidelog.tools.faults;

import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cli.local.NodeId;
import io.tidelog.tools.faults.FaultType.ActiveFault;
import io.tidelog.tools.harness.VirtualNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Faults that drop packets or set a wall clock wrong. */
final class NetworkFaults {
  private static final List<Long> CLOCK_OFFSETS_SECONDS =
      List.of(5L, 120L, 7200L, TimeUnit.DAYS.toSeconds(3));

  private final SandboxCluster cluster;
  private final Set<NodeId> skewedIds = ConcurrentHashMap.newKeySet();

  NetworkFaults(SandboxCluster cluster) {
    this.cluster = cluster;
  }

  List<FaultType> listFaultTypes() {
    var faultTypes = new ArrayList<FaultType>();
    for (Role role : Role.values()) {
      int weight =
          switch (role) {
            case BROKER -> 6;
            case CONTROLLER -> 3;
            case VOLUME_SERVICE, OBJECT_SERVICE -> 1;
          };
      faultTypes.add(
          new FaultType(
              "two-way partition " + role, weight, random -> partitionNode(random, role, true)));
      faultTypes.add(
          new FaultType(
              "one-way partition " + role, weight, random -> partitionNode(random, role, false)));
      faultTypes.add(
          new FaultType(
              "clock jump " + role, Math.ceilDiv(weight, 2), random -> shiftClock(random, role)));
    }
    return faultTypes;
  }

  /**
   * Partitions a broker from the controllers and its standbys, but not from clients or its volume.
   */
  Runnable isolateFromPeers(LocalNode broker) {
    return dropPacketsBothWays(
        broker, listHosts(cluster.getNodes(Role.BROKER, Role.CONTROLLER), broker));
  }

  private ActiveFault partitionNode(Random random, Role role, boolean bothWays) {
    LocalNode node = FaultType.chooseElement(random, cluster.getNodes(role));
    List<String> peers =
        new ArrayList<>(
            listHosts(
                random.nextBoolean()
                    ? cluster.getNodes()
                    : cluster.getNodes(Role.BROKER, Role.CONTROLLER),
                node));
    if (role == Role.BROKER && random.nextBoolean()) {
      peers.add(VirtualNetwork.CLIENTS);
    }
    if (random.nextBoolean()) {
      Collections.shuffle(peers, random);
      peers.subList(1 + random.nextInt(peers.size()), peers.size()).clear();
    }
    if (bothWays) {
      return new ActiveFault(node + " and " + peers, dropPacketsBothWays(node, peers)::run);
    }
    List<List<String>> endpoints = new ArrayList<>(List.of(List.of(node.toString()), peers));
    Collections.shuffle(endpoints, random);
    return new ActiveFault(
        "from " + endpoints.getFirst() + " to " + endpoints.getLast(),
        cluster.getNetwork().dropPackets(endpoints.getFirst(), endpoints.getLast())::run);
  }

  private Runnable dropPacketsBothWays(LocalNode node, List<String> peers) {
    Runnable healOutput = cluster.getNetwork().dropPackets(List.of(node.toString()), peers);
    Runnable healInput = cluster.getNetwork().dropPackets(peers, List.of(node.toString()));
    return () -> {
      healOutput.run();
      healInput.run();
    };
  }

  private @Nullable ActiveFault shiftClock(Random random, Role role) throws IOException {
    LocalNode node = FaultType.chooseElement(random, cluster.getNodes(role));
    long offsetSeconds =
        FaultType.chooseElement(random, CLOCK_OFFSETS_SECONDS) * (random.nextBoolean() ? 1 : -1);
    if (!skewedIds.add(node.getId())) {
      return null;
    }
    cluster.setClockOffset(node, offsetSeconds);
    return new ActiveFault(
        node + " by " + offsetSeconds + " s",
        () -> {
          cluster.setClockOffset(node, 0);
          skewedIds.remove(node.getId());
        });
  }

  private static List<String> listHosts(List<LocalNode> nodes, LocalNode excludedNode) {
    return nodes.stream()
        .map(LocalNode::toString)
        .filter(host -> !host.equals(excludedNode.toString()))
        .toList();
  }
}
