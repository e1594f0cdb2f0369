package io.tidelog.simulation;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.controller.Leadership;
import io.tidelog.controller.mirror.MirrorRestore;
import io.tidelog.controller.mirror.MirroredLog;
import io.tidelog.controller.supervisor.SupervisorMetrics;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.state.ClusterState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The controllers, as a series of {@link SimulatedLeader}s on an ideal consensus log. A leader
 * change commits a random prefix of the pending entries, and the old leader may keep acting on its
 * stale state. A reference state applies each command once any leader has revealed it, and every
 * later leader must start from that state, also after the loss of all disks.
 */
final class SimulatedController {
  /** {@code command} is null if the entry has none. */
  private record PendingEntry(byte[] data, Command command) {}

  /** A copy of the controllers' disks. */
  record Disks(byte[] snapshot, long lastIndex) {}

  static final String NODE_NAME = "controller";
  private static final long MAX_COMMIT_DELAY_NS = 3_000_000;

  final SupervisorMetrics metrics = new SupervisorMetrics(new PrometheusRegistry());
  private final SimulatedCluster cluster;
  private final ArrayDeque<PendingEntry> pendingEntries = new ArrayDeque<>();
  private final TreeMap<Long, Command> unrevealedCommandsByIndex = new TreeMap<>();
  private final List<Consumer<Command>> commandListeners = new ArrayList<>();
  private final List<SimulatedLeader> processes = new ArrayList<>();
  private final ClusterState state = new ClusterState();

  /** What a follower has; null after the loss of all disks. It performs no I/O. */
  private MirroredLog followerLog;

  private SimulatedLeader lastLeader;
  private boolean termActive;
  private boolean logVerified;
  private boolean anyLeaderServed;
  private long term;
  private long lastIndex;

  SimulatedController(SimulatedCluster cluster) {
    this.cluster = cluster;
    followerLog = createFollowerLog();
  }

  /** Returns the state after every command that has taken effect on any controller. */
  ClusterState getState() {
    return state;
  }

  SimulatedLeader getLastLeader() {
    return lastLeader;
  }

  /** Returns the process of the last leader. */
  SimulatedProcess getProcess() {
    return lastLeader.process;
  }

  boolean isServing() {
    return termActive && lastLeader.getLeadership() != null;
  }

  /** The listener runs after each successful command. */
  void addCommandListener(Consumer<Command> listener) {
    commandListeners.add(listener);
  }

  /** Does nothing while there is a leader, or while the disks are lost. */
  void electLeader() {
    if (termActive || followerLog == null) {
      return;
    }
    termActive = true;
    lastLeader = new SimulatedLeader(cluster, this, findFreeHostId());
    processes.add(lastLeader);
    loadSnapshot(lastLeader.log, followerLog.captureSnapshot().encodeSnapshot());
    lastLeader.log.startMonitoring();
    lastLeader.log.startTerm(++term, lastLeader, lastLeader);
  }

  /** Ends the term. The old leader's process runs for another {@code staleDurationMs}. */
  void deposeLeader(long staleDurationMs) {
    if (!termActive) {
      return;
    }
    termActive = false;
    SimulatedLeader deposed = lastLeader;
    deposed.process.resetConnections();
    if (staleDurationMs > 0) {
      cluster.getScheduler().scheduleMs(staleDurationMs, deposed::killProcess);
    } else {
      deposed.killProcess();
    }
    for (int count = cluster.getRandom().nextInt(pendingEntries.size() + 1); count > 0; count--) {
      commitNextEntry();
    }
    pendingEntries.clear();
  }

  boolean hasDisks() {
    return followerLog != null;
  }

  Disks copyDisks() {
    return new Disks(followerLog.captureSnapshot().encodeSnapshot(), lastIndex);
  }

  /** Like {@link #deposeLeader}, but no leader is elected until {@link #replaceDisks}. */
  void loseDisks(long staleDurationMs) {
    deposeLeader(staleDurationMs);
    followerLog = null;
    logVerified = false;
  }

  /** Gives all controllers {@code disks}, or empty disks if that is null. */
  void replaceDisks(Disks disks) {
    loseDisks(0);
    followerLog = createFollowerLog();
    lastIndex = disks == null ? 0 : disks.lastIndex();
    if (disks != null) {
      loadSnapshot(followerLog, disks.snapshot());
    }
  }

  /** Runs `quorum restore` in {@code process}, and gives the result to the controllers. */
  CompletableFuture<Void> restoreDisks(SimulatedProcess process, VolumeHost volumeHost) {
    return new MirrorRestore(SimulatedLeader.createContext(cluster, process, volumeHost), null)
        .restoreState(false)
        .thenAccept(
            restored -> {
              unrevealedCommandsByIndex
                  .tailMap(restored.replay().clusterState().getVersion(), false)
                  .clear();
              replaceDisks(new Disks(restored.snapshot(), restored.index()));
            });
  }

  /** Runs {@code action} if {@code server} still leads. */
  <T> CompletableFuture<T> callLeadership(
      SimulatedProcess server, Function<Leadership, CompletableFuture<T>> action) {
    return isServing() && server == getProcess()
        ? action.apply(lastLeader.getLeadership())
        : CompletableFuture.failedFuture(new IOException("This controller is not the leader"));
  }

  CompletableFuture<CommandResult> submitCommand(Command command) {
    return lastLeader.submitCommand(command);
  }

  void reportClosedConnection(int brokerId, long brokerEpoch) {
    SimulatedLeader leader = lastLeader;
    leader.process.execute(
        () -> {
          if (isLeader(leader) && isServing()) {
            leader.getLeadership().onConnectionClosed(brokerId, brokerEpoch);
          }
        });
  }

  CompletableFuture<Void> appendEntry(SimulatedLeader leader, byte[] data, Command command) {
    var committed = new CompletableFuture<Void>();
    if (isLeader(leader)) {
      pendingEntries.add(
          new PendingEntry(data, command == null ? null : copyValue(Command.class, command)));
      leader.process.scheduleNs(
          cluster.getRandom().nextLong(MAX_COMMIT_DELAY_NS),
          () -> {
            if (isLeader(leader)) {
              commitNextEntry();
              committed.complete(null);
            }
          });
    }
    return committed;
  }

  void markLogVerified(SimulatedLeader leader) {
    logVerified |= isLeader(leader);
  }

  boolean hasVerifiedMajority(SimulatedLeader leader) {
    return logVerified && processes.contains(leader);
  }

  /** Returns whether {@code leader} belongs to this quorum, and another leader of it is running. */
  boolean hasOtherProcess(SimulatedLeader leader) {
    return processes.contains(leader)
        && processes.stream().anyMatch(other -> other != leader && !other.process.isKilled());
  }

  /** Checks that a leader that starts to serve has exactly the commands that were revealed. */
  void checkServingLeader(SimulatedLeader leader) {
    ClusterState leaderState = leader.log.getClusterState();
    if (!anyLeaderServed) {
      anyLeaderServed = true;
      loadReferenceState(leaderState);
    }
    revealCommands(leaderState.getVersion());
    Violation.checkInvariant(
        !isLeader(leader) || Arrays.equals(leaderState.encodeSnapshot(), state.encodeSnapshot()),
        "mirror",
        "The state of a leader at version=%d differs from the revealed one at version=%d",
        leaderState.getVersion(),
        state.getVersion());
  }

  /** Starts from what another simulation has stored. No leader may have served yet. */
  void loadStoredSnapshot(byte[] snapshot) {
    replaceDisks(new Disks(snapshot, Integer.MAX_VALUE));
    loadReferenceState(followerLog.getClusterState());
  }

  void revealCommands(long version) {
    while (!unrevealedCommandsByIndex.headMap(version, true).isEmpty()) {
      Map.Entry<Long, Command> next = unrevealedCommandsByIndex.pollFirstEntry();
      applyCommand(next.getKey(), next.getValue());
    }
    Violation.checkInvariant(
        state.getVersion() >= version,
        "mirror",
        "A controller applied version=%d, which a restore has discarded",
        version);
  }

  /** Returns the value as its receiver decodes it. */
  static <T> T copyValue(Class<T> type, T value) {
    RecordCodec<T> codec = RecordCodec.of(type);
    return codec.decodeValue(codec.encodeValue(value));
  }

  private boolean isLeader(SimulatedLeader candidate) {
    return termActive && candidate == lastLeader;
  }

  private String findFreeHostId() {
    processes.removeIf(leader -> leader.process.isKilled());
    return IntStream.rangeClosed(0, processes.size())
        .mapToObj(index -> "controller-" + index)
        .filter(
            hostId ->
                processes.stream()
                    .noneMatch(leader -> leader.volumeHost.getHostId().equals(hostId)))
        .findFirst()
        .orElseThrow();
  }

  private void commitNextEntry() {
    PendingEntry entry = pendingEntries.removeFirst();
    lastIndex++;
    if (entry.command() != null) {
      unrevealedCommandsByIndex.put(lastIndex, entry.command());
    }
    followerLog.addCommittedEntry(term, lastIndex, entry.data());
    if (termActive) {
      lastLeader.log.addCommittedEntry(term, lastIndex, entry.data());
    }
  }

  private void applyCommand(long version, Command command) {
    CommandResult result = state.applyCommand(version, command);
    if (Trace.isPrinted()) {
      cluster.getTrace().printMessage(command + " -> " + result);
    }
    cluster
        .getTrace()
        .countPath("command." + command.getClass().getSimpleName() + "." + result.status());
    if (result.status() == CommandResult.Status.OK) {
      commandListeners.forEach(listener -> listener.accept(command));
    }
  }

  private MirroredLog createFollowerLog() {
    return new MirroredLog(
        SimulatedLeader.createContext(cluster, cluster.getClientProcess(), null));
  }

  private void loadReferenceState(ClusterState source) {
    try {
      state.loadSnapshot(new ByteArrayInputStream(source.encodeSnapshot()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void loadSnapshot(MirroredLog log, byte[] snapshot) {
    try {
      log.loadSnapshot(snapshot);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
