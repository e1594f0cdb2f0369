package io.tidelog.tools.faults;

import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cli.local.NodeId;
import io.tidelog.tools.faults.FaultType.ActiveFault;
import io.tidelog.tools.faults.FaultType.Availability;
import io.tidelog.tools.harness.VirtualNetwork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Faults that drop or delay packets. */
final class NetworkFaults {
  /** Below a broker's traffic, so that its packets queue and some are dropped. */
  private static final int BROKER_KBIT_PER_SECOND = 1000;

  /** Admits 40 writes of 4 KiB per second. */
  private static final int VOLUME_SERVICE_KBIT_PER_SECOND = 1400;

  private final SandboxCluster cluster;
  private final Set<NodeId> congestedIds = ConcurrentHashMap.newKeySet();
  private final Set<NodeId> lossyIds = ConcurrentHashMap.newKeySet();

  NetworkFaults(SandboxCluster cluster) {
    this.cluster = cluster;
  }

  List<FaultType> listFaultTypes() {
    var faultTypes = new ArrayList<FaultType>();
    for (Role role : cluster.listRoles()) {
      int weight =
          switch (role) {
            case BROKER, READER -> 6;
            case CONTROLLER -> 3;
            case VOLUME_SERVICE, OBJECT_SERVICE -> 1;
          };
      faultTypes.add(
          new FaultType(
              "two-way partition " + role, weight, random -> partitionNode(random, role, true)));
      faultTypes.add(
          new FaultType(
              "one-way partition " + role, weight, random -> partitionNode(random, role, false)));
    }
    faultTypes.addAll(
        List.of(
            new FaultType(
                "drop packets from broker to clients",
                2,
                Availability.RESTORED,
                random -> dropPacketsToClients(List.of(cluster.chooseNode(random, Role.BROKER)))),
            new FaultType(
                "drop packets from all brokers to clients",
                1,
                Availability.INTERRUPTED,
                _ -> dropPacketsToClients(cluster.getNodes(Role.BROKER))),
            new FaultType(
                "partition broker from brokers",
                2,
                Availability.RESTORED,
                this::isolateFromBrokers),
            new FaultType(
                "partition all brokers from controllers",
                1,
                Availability.INTERRUPTED,
                _ -> isolateControllers()),
            new FaultType("lossy link broker", 2, Availability.RESTORED, this::impairOutput),
            new FaultType(
                "congested link broker",
                2,
                Availability.RESTORED,
                random ->
                    congestLink(cluster.chooseNode(random, Role.BROKER), BROKER_KBIT_PER_SECOND)),
            new FaultType(
                "congested link volume-service",
                1,
                Availability.RESTORED,
                random ->
                    congestLink(
                        cluster.chooseNode(random, Role.VOLUME_SERVICE),
                        VOLUME_SERVICE_KBIT_PER_SECOND))));
    return faultTypes;
  }

  /** Drops all of a node's packets, so that its peers get no reset when its process ends. */
  Runnable isolateFromAll(LocalNode node) {
    var peers = new ArrayList<>(listHosts(cluster.getNodes(), node));
    peers.add(VirtualNetwork.CLIENTS);
    return dropPacketsBothWays(node, peers);
  }

  /**
   * Partitions a broker from the controllers and its standbys, but not from clients or its volume.
   */
  Runnable isolateFromPeers(LocalNode broker) {
    return dropPacketsBothWays(
        broker, listHosts(cluster.getNodes(Role.BROKER, Role.CONTROLLER), broker));
  }

  private ActiveFault dropPacketsToClients(List<LocalNode> brokers) {
    List<String> hosts = brokers.stream().map(LocalNode::toString).toList();
    return new ActiveFault(
        hosts.toString(),
        cluster.getNetwork().dropPackets(hosts, List.of(VirtualNetwork.CLIENTS))::run);
  }

  private ActiveFault isolateFromBrokers(Random random) {
    LocalNode broker = cluster.chooseNode(random, Role.BROKER);
    return new ActiveFault(
        broker.toString(),
        dropPacketsBothWays(broker, listHosts(cluster.getNodes(Role.BROKER), broker))::run);
  }

  private ActiveFault isolateControllers() {
    List<Runnable> heals =
        cluster.getNodes(Role.CONTROLLER).stream()
            .map(node -> dropPacketsBothWays(node, listHosts(cluster.getNodes(Role.BROKER), node)))
            .toList();
    return new ActiveFault("both ways", () -> heals.forEach(Runnable::run));
  }

  private @Nullable ActiveFault impairOutput(Random random) {
    LocalNode broker = cluster.chooseNode(random, Role.BROKER);
    if (!lossyIds.add(broker.getId())) {
      return null;
    }
    Runnable restoreOutput = cluster.getNetwork().impairOutput(broker.toString());
    return new ActiveFault(broker + " with 15% loss and 200 ms delay", restoreOutput::run)
        .withFinalStep(() -> lossyIds.remove(broker.getId()));
  }

  private @Nullable ActiveFault congestLink(LocalNode node, int kbitPerSecond) {
    if (!congestedIds.add(node.getId())) {
      return null;
    }
    Runnable removeLimit = cluster.getNetwork().limitRate(node.toString(), kbitPerSecond);
    return new ActiveFault(
        node + " at " + kbitPerSecond + " kbit/s",
        () -> {
          removeLimit.run();
          congestedIds.remove(node.getId());
        });
  }

  private ActiveFault partitionNode(Random random, Role role, boolean bothWays) {
    LocalNode node = cluster.chooseNode(random, role);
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

  static List<String> listHosts(List<LocalNode> nodes, LocalNode excludedNode) {
    return nodes.stream()
        .map(LocalNode::toString)
        .filter(host -> !host.equals(excludedNode.toString()))
        .toList();
  }
}
