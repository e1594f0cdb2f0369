package io.tidelog.controller;

import io.tidelog.common.Address;
import io.tidelog.common.BootId;
import io.tidelog.common.ManualScheduler;
import io.tidelog.common.Scheduler;
import io.tidelog.controller.client.SynchronizedClock;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.ClockQuery;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.Query;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.state.ClusterState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** The clocks of a cluster's nodes and of its leader. Controller N runs on host N. */
final class ClockFixture {
  final ManualScheduler scheduler = new ManualScheduler();

  /** By host index. */
  final long[] skewsMs = new long[8];

  /** Added to the monotonic clock, by host index. */
  final long[] uptimeOffsetsMs = new long[8];

  /** Called for each request and each response, except on the leader's own host. */
  LongSupplier messageDelayMs = () -> 0;

  private final ClusterState state = new ClusterState();
  private final Map<Integer, Node> nodesByReporterId = new TreeMap<>();
  private final List<Runnable> waitingRequests = new ArrayList<>();
  private final boolean usesDefaultHostIds;
  private final IntFunction<String> bootIdByHostIndex;
  private final int controllerCount;
  private ClockAgreement leader;
  private int leaderId;
  private long version;

  /** Starts the controllers, of which the first leads, and broker N on the Nth given host. */
  ClockFixture(int controllerCount, int... brokerHostIndexes) {
    this(false, _ -> BootId.UNKNOWN, controllerCount, brokerHostIndexes);
  }

  /** Like the constructor, but no node's host.id identifies its host. */
  static ClockFixture createWithDefaultHostIds(int controllerCount, int... brokerHostIndexes) {
    return new ClockFixture(true, _ -> BootId.UNKNOWN, controllerCount, brokerHostIndexes);
  }

  /** Like {@link #createWithDefaultHostIds}, but each host has its own boot id. */
  static ClockFixture createWithBootIds(int controllerCount, int... brokerHostIndexes) {
    return new ClockFixture(true, index -> "boot-" + index, controllerCount, brokerHostIndexes);
  }

  /** Like {@link #createWithDefaultHostIds}, but in containers. The hosts booted 70 s apart. */
  static ClockFixture createWithMountedBootIds(int controllerCount, int... brokerHostIndexes) {
    return new ClockFixture(true, _ -> BootId.MOUNTED, controllerCount, brokerHostIndexes);
  }

  private ClockFixture(
      boolean usesDefaultHostIds,
      IntFunction<String> bootIdByHostIndex,
      int controllerCount,
      int[] brokerHostIndexes) {
    this.usesDefaultHostIds = usesDefaultHostIds;
    this.bootIdByHostIndex = bootIdByHostIndex;
    this.controllerCount = controllerCount;
    IntStream.range(0, controllerCount).forEach(this::startController);
    for (int brokerId = 0; brokerId < brokerHostIndexes.length; brokerId++) {
      startBroker(brokerId, brokerHostIndexes[brokerId]);
    }
    electLeader(0);
  }

  ClockAgreement getLeader() {
    return leader;
  }

  Collection<SynchronizedClock> getClocks() {
    return nodesByReporterId.values().stream().map(node -> node.clock).toList();
  }

  SynchronizedClock getBrokerClock(int brokerId) {
    return nodesByReporterId.get(brokerId).clock;
  }

  /** The new leader first receives the requests that have waited for one. */
  void electLeader(int nodeId) {
    leaderId = nodeId;
    leader =
        new ClockAgreement(
            new Node(nodeId),
            getHostId(ClockQuery.getControllerReporterId(nodeId), nodeId),
            getBootId(nodeId),
            IntStream.range(0, controllerCount).filter(id -> id != nodeId).boxed().toList(),
            () -> state.getFleet().getBrokers());
    waitingRequests.forEach(scheduler::execute);
    waitingRequests.clear();
  }

  void endTerm() {
    leader = null;
  }

  void startController(int nodeId) {
    startNode(ClockQuery.getControllerReporterId(nodeId), nodeId);
  }

  void stopController(int nodeId) {
    stopNode(ClockQuery.getControllerReporterId(nodeId));
  }

  void startBroker(int brokerId, int hostIndex) {
    registerBroker(brokerId, hostIndex);
    startNode(brokerId, hostIndex);
  }

  void registerBroker(int brokerId, int hostIndex) {
    var address = new Address("127.0.0.1", 1 + brokerId);
    applyCommand(
        new BrokerCommand.RegisterBroker(
            brokerId,
            new UUID(version, brokerId),
            getHostId(brokerId, hostIndex),
            address,
            address));
  }

  void fenceBroker(int brokerId) {
    stopNode(brokerId);
    applyCommand(new SupervisorCommand.FenceBroker(brokerId, getBrokerEpoch(brokerId)));
  }

  void removeBroker(int brokerId) {
    applyCommand(new SupervisorCommand.RemoveBroker(brokerId, getBrokerEpoch(brokerId)));
  }

  /** Replaces the node's process, and does not register it. */
  void startNode(int reporterId, int hostIndex) {
    stopNode(reporterId);
    var node = new Node(hostIndex);
    node.clock =
        SynchronizedClock.startClock(
            reporterId, getHostId(reporterId, hostIndex), getBootId(hostIndex), node, node);
    nodesByReporterId.put(reporterId, node);
  }

  void stopNode(int reporterId) {
    Node node = nodesByReporterId.remove(reporterId);
    if (node != null) {
      node.stopped = true;
    }
  }

  private String getHostId(int reporterId, int hostIndex) {
    if (!usesDefaultHostIds) {
      return "h" + hostIndex;
    }
    return reporterId < 0 ? "controller-" + (-1 - reporterId) : "broker-" + reporterId;
  }

  private String getBootId(int hostIndex) {
    return bootIdByHostIndex.apply(hostIndex);
  }

  private long getBrokerEpoch(int brokerId) {
    return state.getFleet().findBroker(brokerId).brokerEpoch();
  }

  private void applyCommand(Command command) {
    var _ = state.applyCommand(++version, command);
  }

  private final class Node implements Scheduler, ControllerClient {
    final int hostIndex;
    SynchronizedClock clock;
    boolean stopped;

    Node(int hostIndex) {
      this.hostIndex = hostIndex;
    }

    @Override
    public CompletableFuture<CommandResult> submitCommand(Command command) {
      throw new AssertionError("A clock submitted " + command);
    }

    @Override
    public <R> CompletableFuture<R> runQuery(Query<R> query) {
      var result = new CompletableFuture<R>();
      if (!stopped) {
        scheduleMs(drawDelayMs(), () -> deliverQuery((ClockQuery<R>) query, result));
      }
      return result;
    }

    private long drawDelayMs() {
      return hostIndex == leaderId ? 0 : messageDelayMs.getAsLong();
    }

    private <R> void deliverQuery(ClockQuery<R> query, CompletableFuture<R> result) {
      if (leader == null) {
        waitingRequests.add(() -> deliverQuery(query, result));
      } else {
        R answer = leader.answerQuery(query);
        scheduleMs(drawDelayMs(), () -> result.complete(answer));
      }
    }

    @Override
    public long getTimeNs() {
      return scheduler.getTimeNs() + (hostIndex * 70_000L + uptimeOffsetsMs[hostIndex]) * 1_000_000;
    }

    @Override
    public long getWallTimeMs() {
      return scheduler.getWallTimeMs() + skewsMs[hostIndex];
    }

    @Override
    public Timer scheduleNs(long delayNs, Runnable task) {
      return scheduler.scheduleNs(delayNs, task);
    }

    @Override
    public void execute(Runnable task) {
      scheduler.execute(task);
    }
  }
}
