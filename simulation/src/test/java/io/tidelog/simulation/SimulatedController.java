package io.tidelog.simulation;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.controller.ControllerSettings;
import io.tidelog.controller.Leadership;
import io.tidelog.controller.backup.BackupStore;
import io.tidelog.controller.backup.BackupWriter;
import io.tidelog.controller.supervisor.Provisioner;
import io.tidelog.controller.supervisor.Supervisor;
import io.tidelog.controller.supervisor.SupervisorMetrics;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.state.ClusterState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The real state machine and supervisor on an ideal consensus log. A leader change commits a random
 * prefix of the pending commands, and the old leader may keep acting on its stale state.
 */
final class SimulatedController {
  private record PendingCommand(Command command, CompletableFuture<CommandResult> result) {}

  static final String NODE_NAME = "controller";

  private static final long MAX_COMMIT_DELAY_NS = 3_000_000;
  private static final long PROBE_TIMEOUT_MS = 800;

  private final SimulatedCluster cluster;
  private final SupervisorMetrics metrics = new SupervisorMetrics(new PrometheusRegistry());
  private final ArrayDeque<PendingCommand> pendingCommands = new ArrayDeque<>();
  private final List<Consumer<Command>> commandListeners = new ArrayList<>();
  private ClusterState state = new ClusterState();
  private SimulatedProcess process;
  private Leadership leadership;

  SimulatedController(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  ClusterState getState() {
    return state;
  }

  /** Returns the process of the last leader. */
  SimulatedProcess getProcess() {
    return process;
  }

  /** The listener runs after each successful command. */
  void addCommandListener(Consumer<Command> listener) {
    commandListeners.add(listener);
  }

  void electLeader() {
    if (leadership != null) {
      return;
    }
    SimulatedProcess leader = cluster.createProcess(NODE_NAME);
    process = leader;
    var supervisor =
        new Supervisor(
            cluster.getSettings(),
            leader,
            state,
            command -> isLeader(leader) ? submitCommand(command) : new CompletableFuture<>(),
            leader.bindService(VolumeManager.class, cluster.getVolumes()),
            (standby, suspect) -> probeBroker(leader, standby, suspect),
            Provisioner.NONE,
            metrics);
    leadership =
        new Leadership(
            leader,
            state,
            supervisor,
            new BackupWriter(
                leader,
                state,
                new BackupStore(
                    leader.bindService(ObjectStore.class, cluster.getObjects()), leader),
                cluster.getSettings().getValue(ControllerSettings.BACKUP_INTERVAL_MS),
                _ -> {}));
  }

  /**
   * Ends the term. If {@code staleDurationMs} is positive, the old supervisor runs for that long,
   * and the next leader starts from a snapshot.
   */
  void deposeLeader(long staleDurationMs) {
    if (leadership == null) {
      return;
    }
    leadership = null;
    SimulatedProcess deposed = process;
    deposed.resetConnections();
    if (staleDurationMs > 0) {
      state = copyState(state);
      cluster.getScheduler().scheduleMs(staleDurationMs, () -> deposed.killProcess(false));
    } else {
      deposed.killProcess(false);
    }
    for (int count = cluster.getRandom().nextInt(pendingCommands.size() + 1); count > 0; count--) {
      applyCommand(pendingCommands.removeFirst().command());
    }
    pendingCommands.clear();
  }

  /** Runs {@code action} if {@code server} still leads. */
  <T> CompletableFuture<T> callLeadership(
      SimulatedProcess server, Function<Leadership, CompletableFuture<T>> action) {
    return isLeader(server)
        ? action.apply(leadership)
        : CompletableFuture.failedFuture(new IOException("This controller is not the leader"));
  }

  CompletableFuture<CommandResult> submitCommand(Command command) {
    var pending = new PendingCommand(copyValue(Command.class, command), new CompletableFuture<>());
    pendingCommands.add(pending);
    SimulatedProcess leader = process;
    leader.scheduleNs(
        cluster.getRandom().nextLong(MAX_COMMIT_DELAY_NS),
        () -> {
          if (isLeader(leader)) {
            PendingCommand first = pendingCommands.removeFirst();
            first.result().complete(applyCommand(first.command()));
          }
        });
    return pending.result();
  }

  void reportClosedConnection(int brokerId, long brokerEpoch) {
    SimulatedProcess leader = process;
    leader.execute(
        () -> {
          if (isLeader(leader)) {
            leadership.onConnectionClosed(brokerId, brokerEpoch);
          }
        });
  }

  /** Returns the value as its receiver decodes it. */
  static <T> T copyValue(Class<T> type, T value) {
    RecordCodec<T> codec = RecordCodec.of(type);
    return codec.decodeValue(codec.encodeValue(value));
  }

  private boolean isLeader(SimulatedProcess candidate) {
    return leadership != null && candidate == process;
  }

  private CommandResult applyCommand(Command command) {
    CommandResult result = state.applyCommand(state.getVersion() + 1, command);
    if (Trace.isPrinted()) {
      cluster.getTrace().printMessage(command + " -> " + result);
    }
    cluster
        .getTrace()
        .countPath("command." + command.getClass().getSimpleName() + "." + result.status());
    if (leadership != null) {
      leadership.onCommandApplied(command, result);
    }
    if (result.status() == CommandResult.Status.OK) {
      commandListeners.forEach(listener -> listener.accept(command));
    }
    return result;
  }

  private CompletableFuture<Boolean> probeBroker(
      SimulatedProcess leader, Broker standby, Broker suspect) {
    SimulatedBroker prober = cluster.getBroker(standby.brokerId());
    return cluster
        .getNetwork()
        .callProcess(
            leader, prober.getProcess(), PROBE_TIMEOUT_MS, () -> prober.pingBroker(suspect));
  }

  private static ClusterState copyState(ClusterState original) {
    try {

      var copy = new ClusterState();
      copy.loadSnapshot(new ByteArrayInputStream(original.encodeSnapshot()));
      return copy;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
