package io.tidelog.cli.command;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.admin.QuorumClient;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cli.local.NodeId;
import io.tidelog.cloud.service.RemoteVolumeManager;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.metadata.model.ClusterStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Restarts nodes one at a time. */
@Command(
    name = "restart",
    description =
        "Restarts nodes one at a time, or starts stopped ones. A broker drains first, and a volume service waits until its WALs have all their replicas.",
    footer =
        "%nIn a local cluster, --timeout limits the wait for each exit and for each start. A node that exits later stays stopped.%nIn a remote cluster, only brokers can be restarted: each drains and exits, and its process manager must start it again.")
public final class RestartCommand implements Runnable {
  @Parameters(index = "0", paramLabel = "ROLE", description = "One of ${COMPLETION-CANDIDATES}.")
  private Role role = Role.BROKER;

  @Parameters(
      index = "1..*",
      paramLabel = "ID",
      description = "The nodes' ids, as `tidelog status` shows them.")
  private List<Integer> ids = new ArrayList<>();

  @Option(names = "--all", description = "Restarts every node of the role: a rolling restart.")
  private boolean all;

  @Mixin private TargetOptions target = new TargetOptions();
  @Mixin private TimeoutOption timeoutOption = new TimeoutOption();

  @Override
  public void run() {
    if (all != ids.isEmpty()) {
      throw new ConfigurationException("Expected either the ids of " + role + "s or --all.");
    }
    Duration timeout = timeoutOption.getTimeout();
    LocalCluster cluster = target.findLocalCluster();
    if (cluster != null) {
      target.requireNoSettings();
      restartLocalNodes(cluster, timeout);
    } else if (role == Role.BROKER) {
      try (var admin = new ClusterAdmin(target.loadSettings())) {
        restartNodes(
            all ? admin.listMemberIds() : ids,
            id -> admin.restartBroker(id, timeout, System.err::println));
      }
    } else {
      throw new ConfigurationException(
          "A remote " + role + " can be restarted only by its process manager, with SIGTERM.");
    }
  }

  /**
   * Stopped controllers and volume services start together and first, since the others need them.
   */
  private void restartLocalNodes(LocalCluster cluster, Duration timeout) {
    List<LocalNode> nodes =
        all ? cluster.getNodes(role) : ids.stream().map(id -> cluster.getNode(role, id)).toList();
    List<Integer> stoppedIds = new ArrayList<>();
    List<Integer> otherIds = new ArrayList<>();
    for (LocalNode node : nodes) {
      if ((role == Role.CONTROLLER || role == Role.VOLUME_SERVICE) && !node.isRunning()) {
        node.startProcess();
        stoppedIds.add(node.getId().id());
      } else {
        otherIds.add(node.getId().id());
      }
    }
    restartNodes(stoppedIds, id -> cluster.getNode(role, id).waitUntilReady(timeout));
    restartNodes(otherIds, id -> restartLocalNode(cluster, id, timeout));
  }

  private void restartLocalNode(LocalCluster cluster, int id, Duration timeout) {
    if (role != Role.VOLUME_SERVICE
        || cluster.getNodes(role).size() == 1
        || !cluster.getNode(role, id).isReady()) {
      cluster.restartNode(role, id, timeout);
      return;
    }
    Predicate<ClusterStatus.WalStatus> hasReplica =
        status ->
            status.wal().getVolumeIds().size() > 1
                && status.listWorkingVolumeIds().stream()
                    .anyMatch(volumeId -> RemoteVolumeManager.isOnNode(volumeId, id));
    try (var admin = new ClusterAdmin(cluster.getClientSettings());
        var quorum = new QuorumClient(cluster.getClientSettings())) {
      admin.waitForWalReplacement(
          hasReplica.and(status -> status.missingReplicaCount() > 0), timeout, System.err::println);
      quorum.waitForMirrorRedundancy(timeout);
      // Their writers drop the replica, but may not have reported that when the service is ready.
      Set<Long> walEpochs =
          admin.describeCluster().wals().stream()
              .filter(hasReplica)
              .map(status -> status.wal().walEpoch())
              .collect(Collectors.toSet());
      cluster.restartNode(role, id, timeout);
      // A successor that was opened while the service was down lacks a replica too.
      admin.waitForWalReplacement(
          status -> walEpochs.contains(status.wal().walEpoch()) || status.missingReplicaCount() > 0,
          timeout,
          System.err::println);
      quorum.waitForMirrorRedundancy(timeout);
    }
  }

  private void restartNodes(List<Integer> nodeIds, IntConsumer restartNode) {
    for (int id : nodeIds) {
      System.err.println("Restarting " + new NodeId(role, id));
      restartNode.accept(id);
      System.out.println(new NodeId(role, id) + " is ready.");
    }
  }
}
