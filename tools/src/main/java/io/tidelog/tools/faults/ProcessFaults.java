package io.tidelog.tools.faults;

import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.tools.faults.FaultType.Action;
import io.tidelog.tools.faults.FaultType.ActiveFault;
import io.tidelog.tools.harness.Sandbox;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Faults that stop a process or damage its disk. */
final class ProcessFaults {
  /** Injects a fault into a claimed node, and returns the action that heals it. */
  private interface NodeFault {
    Action injectFault(LocalNode node) throws IOException;
  }

  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(4);

  private final SandboxCluster cluster;
  private final NodeMonitor monitor;

  /** A quorum cannot survive the loss of a second disk before the first has been replaced. */
  private final AtomicBoolean controllerDiskLost = new AtomicBoolean();

  ProcessFaults(SandboxCluster cluster, NodeMonitor monitor) {
    this.cluster = cluster;
    this.monitor = monitor;
  }

  List<FaultType> listFaultTypes() {
    var faultTypes = new ArrayList<FaultType>();
    for (Role role : Role.values()) {
      int weight =
          switch (role) {
            case BROKER -> 8;
            case CONTROLLER -> 4;
            case VOLUME_SERVICE, OBJECT_SERVICE -> 2;
          };
      faultTypes.add(createFaultType("kill " + role, weight, role, ProcessFaults::killNode));
      faultTypes.add(
          createFaultType(
              "pause " + role,
              weight,
              role,
              node -> {
                node.pauseProcess();
                return node::resumeProcess;
              }));
      faultTypes.add(
          createFaultType(
              "restart " + role,
              weight / 2,
              role,
              node -> {
                node.requestTermination();
                Polling.pollUntil(TERMINATION_TIMEOUT, () -> !node.isRunning());
                node.killProcess();
                node.startProcess();
                return () -> {};
              }));
      if (role != Role.BROKER) {
        faultTypes.add(createFaultType("full disk " + role, 1, role, this::fillDisk));
      }
    }
    faultTypes.add(new FaultType("kill many nodes", 1, this::killManyNodes));
    faultTypes.add(
        new FaultType("empty disk controller", 2, random -> replaceControllerDisk(random, false)));
    faultTypes.add(
        new FaultType("older disk controller", 2, random -> replaceControllerDisk(random, true)));
    return faultTypes;
  }

  /**
   * Copies the disks that a later fault restores. No fault may be active, and all must be ready.
   */
  void saveControllerDisks() throws IOException {
    controllerDiskLost.set(false);
    for (LocalNode node : cluster.getNodes(Role.CONTROLLER)) {
      Utils.delete(getSavedDisk(node).toFile());
      node.pauseProcess();
      Sandbox.runCommand("cp", "-r", node.getDataDirectory(), getSavedDisk(node));
      node.resumeProcess();
    }
  }

  private FaultType createFaultType(String name, int weight, Role role, NodeFault fault) {
    return new FaultType(
        name,
        weight,
        random -> injectFault(FaultType.chooseElement(random, cluster.getNodes(role)), fault));
  }

  private @Nullable ActiveFault injectFault(LocalNode node, NodeFault fault) throws IOException {
    if (!monitor.tryClaim(node)) {
      return null;
    }
    Action heal = fault.injectFault(node);
    return new ActiveFault(
        node.toString(),
        () -> {
          heal.run();
          monitor.releaseClaim(node);
        });
  }

  private static Action killNode(LocalNode node) {
    node.killProcess();
    return node::startProcess;
  }

  /** A controller that cannot write its log is expected to stop, so it is restarted afterwards. */
  private Action fillDisk(LocalNode node) throws IOException {
    Runnable restoreCapacity = cluster.fillDisk(node);
    return () -> {
      restoreCapacity.run();
      if (node.getId().role() == Role.CONTROLLER) {
        node.killProcess();
      }
      node.startProcess();
    };
  }

  /** Kills all nodes, or all of one role, that no other fault controls. */
  private ActiveFault killManyNodes(Random random) {
    List<LocalNode> candidates =
        FaultType.chooseElement(
            random,
            List.of(
                cluster.getNodes(),
                cluster.getNodes(Role.BROKER),
                cluster.getNodes(Role.CONTROLLER)));
    List<LocalNode> nodes = candidates.stream().filter(monitor::tryClaim).toList();
    nodes.parallelStream().forEach(LocalNode::killProcess);
    return new ActiveFault(
        nodes.toString(),
        () -> {
          nodes.forEach(LocalNode::startProcess);
          nodes.forEach(monitor::releaseClaim);
        });
  }

  private @Nullable ActiveFault replaceControllerDisk(Random random, boolean restoreOlderDisk)
      throws IOException {
    if (!controllerDiskLost.compareAndSet(false, true)) {
      return null;
    }
    return injectFault(
        FaultType.chooseElement(random, cluster.getNodes(Role.CONTROLLER)),
        node -> {
          node.killProcess();
          Utils.delete(node.getDataDirectory().toFile());
          if (restoreOlderDisk) {
            Sandbox.runCommand("cp", "-r", getSavedDisk(node), node.getDataDirectory());
          }
          return node::startProcess;
        });
  }

  private static Path getSavedDisk(LocalNode node) {
    return Path.of("/run", node + ".saved");
  }
}
