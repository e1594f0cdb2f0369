package io.tidelog.tools.faults;

import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.tools.faults.FaultType.Action;
import io.tidelog.tools.faults.FaultType.ActiveFault;
import io.tidelog.tools.faults.FaultType.Availability;
import io.tidelog.tools.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Faults that stop a process or fill its disk. */
final class ProcessFaults {
  /** Injects a fault into a claimed node, and returns the action that heals it. */
  private interface NodeFault {
    Action injectFault(LocalNode node) throws IOException;
  }

  static final Duration BRIEF_PAUSE_DURATION = Duration.ofMillis(600);
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(4);

  private final SandboxCluster cluster;
  private final NodeMonitor monitor;
  private final NetworkFaults networkFaults;

  ProcessFaults(SandboxCluster cluster, NodeMonitor monitor, NetworkFaults networkFaults) {
    this.networkFaults = networkFaults;
    this.cluster = cluster;
    this.monitor = monitor;
  }

  List<FaultType> listFaultTypes() {
    var faultTypes = new ArrayList<FaultType>();
    for (Role role : cluster.listRoles()) {
      int weight =
          switch (role) {
            case BROKER, READER -> 8;
            case CONTROLLER -> 4;
            case VOLUME_SERVICE, OBJECT_SERVICE -> 2;
          };
      faultTypes.add(createFaultType("kill " + role, weight, role, ProcessFaults::killNode));
      faultTypes.add(
          new FaultType(
              "pause " + role,
              weight,
              role == Role.BROKER ? Availability.RESTORED : null,
              random -> injectPause(cluster.chooseNode(random, role))));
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
      if (role != Role.BROKER && role != Role.READER && cluster.hasMemoryDisks()) {
        faultTypes.add(createFaultType("full disk " + role, 1, role, this::fillDisk));
      }
    }
    faultTypes.add(new FaultType("kill many nodes", 1, this::killManyNodes));
    faultTypes.add(
        new FaultType(
            "power loss broker",
            3,
            Availability.RESTORED,
            random -> injectFault(cluster.chooseNode(random, Role.BROKER), this::cutPower)));
    faultTypes.add(
        new FaultType(
            "kill controller and restart another",
            1,
            Availability.INTERRUPTED,
            this::killAndRestartControllers));
    faultTypes.add(
        new FaultType(
            "freeze broker beside its watchdog",
            3,
            Availability.RESTORED,
            random ->
                injectFault(
                    cluster.chooseNode(random, Role.BROKER),
                    node -> {
                      node.pauseMainProcess();
                      return node::resumeProcess;
                    })));
    faultTypes.add(
        createFaultType("brief pauses broker", 4, Role.BROKER, ProcessFaults::pauseRepeatedly));
    return faultTypes;
  }

  FaultType createOwnerPause(int brokerId) {
    return new FaultType(
        "pause broker during topic deletion",
        0,
        _ -> injectPause(cluster.getNodes(Role.BROKER).get(brokerId)));
  }

  @Nullable ActiveFault injectPause(LocalNode node) throws IOException {
    return monitor.tryClaimForPause(node)
        ? injectIntoClaimed(node, ProcessFaults::pauseNode)
        : null;
  }

  private FaultType createFaultType(String name, int weight, Role role, NodeFault fault) {
    return new FaultType(
        name, weight, random -> injectFault(cluster.chooseNode(random, role), fault));
  }

  private @Nullable ActiveFault injectFault(LocalNode node, NodeFault fault) throws IOException {
    return monitor.tryClaim(node) ? injectIntoClaimed(node, fault) : null;
  }

  private ActiveFault injectIntoClaimed(LocalNode node, NodeFault fault) throws IOException {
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

  /** Throws unless the kernel reports the process as stopped. */
  private static Action pauseNode(LocalNode node) {
    node.pauseProcess();
    Polling.waitUntil(
        node + " is paused", Workload.PROGRESS_TIMEOUT, () -> !node.isRunning() || isPaused(node));
    return node::resumeProcess;
  }

  /** No pause is long enough for a takeover, so the broker resumes with an outdated view. */
  private static Action pauseRepeatedly(LocalNode node) {
    var healed = new AtomicBoolean();
    CompletableFuture<Void> pauses =
        CompletableFuture.runAsync(
            () -> {
              while (!healed.get()) {
                var _ = pauseNode(node);
                Polling.sleepFor(BRIEF_PAUSE_DURATION);
                node.resumeProcess();
                Polling.sleepFor(BRIEF_PAUSE_DURATION.dividedBy(3));
              }
            },
            Thread::startVirtualThread);
    return () -> {
      healed.set(true);
      pauses.join();
    };
  }

  private static boolean isPaused(LocalNode node) {
    try {
      return Files.readString(Path.of("/proc/" + node.getPid() + "/status")).contains("(stopped)");
    } catch (IOException e) {
      return false; // The process has exited, which the monitor reports.
    }
  }

  private Action cutPower(LocalNode node) {
    Runnable reconnect = networkFaults.isolateFromAll(node);
    node.killProcess();
    return () -> {
      reconnect.run();
      node.startProcess();
    };
  }

  private @Nullable ActiveFault killAndRestartControllers(Random random)
      throws IOException, InterruptedException {
    var controllers = new ArrayList<>(cluster.getNodes(Role.CONTROLLER));
    Collections.shuffle(controllers, random);
    ActiveFault kill = injectFault(controllers.getFirst(), ProcessFaults::killNode);
    ActiveFault restart =
        kill == null ? null : injectFault(controllers.getLast(), ProcessFaults::killNode);
    if (restart != null) {
      restart.heal().run();
    }
    return kill;
  }

  /** A controller that cannot write its log must resume by itself once there is space. */
  private Action fillDisk(LocalNode node) throws IOException {
    Runnable restoreCapacity = cluster.fillDisk(node);
    return () -> {
      restoreCapacity.run();
      if (node.getId().role() != Role.CONTROLLER) {
        node.startProcess();
      }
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
}
