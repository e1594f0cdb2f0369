package io.tidelog.cli.command;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cli.local.NodeId;
import io.tidelog.common.settings.ConfigurationException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Restarts nodes one at a time. */
@Command(
    name = "restart",
    description = "Restarts nodes one at a time, or starts stopped ones. A broker drains first.",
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

  /** Stopped controllers start together and first, since each may need the others to get ready. */
  private void restartLocalNodes(LocalCluster cluster, Duration timeout) {
    List<LocalNode> nodes =
        all ? cluster.getNodes(role) : ids.stream().map(id -> cluster.getNode(role, id)).toList();
    List<Integer> stoppedIds = new ArrayList<>();
    List<Integer> otherIds = new ArrayList<>();
    for (LocalNode node : nodes) {
      if (role == Role.CONTROLLER && !node.isRunning()) {
        node.startProcess();
        stoppedIds.add(node.getId().id());
      } else {
        otherIds.add(node.getId().id());
      }
    }
    restartNodes(stoppedIds, id -> cluster.getNode(role, id).waitUntilReady(timeout));
    restartNodes(otherIds, id -> cluster.restartNode(role, id, timeout));
  }

  private void restartNodes(List<Integer> nodeIds, IntConsumer restartNode) {
    for (int id : nodeIds) {
      System.err.println("Restarting " + new NodeId(role, id));
      restartNode.accept(id);
      System.out.println(new NodeId(role, id) + " is ready.");
    }
  }
}
