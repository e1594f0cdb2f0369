package io.tidelog.controller;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.common.Address;
import io.tidelog.common.ManualScheduler;
import io.tidelog.common.Scheduler;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.controller.client.SynchronizedClock;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.ClockQuery;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.Query;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.metadata.state.ClusterState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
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

  final ClusterState state = new ClusterState();
  private final Map<Integer, Node> nodesByReporterId = new TreeMap<>();
  private final List<Runnable> waitingRequests = new ArrayList<>();
  private final boolean usesDefaultHostIds;
  private final int controllerCount;
  private ClockAgreement leader;
  private int leaderId;

  /** Starts the controllers, of which the first leads, and broker N on the Nth given host. */
  ClockFixture(int controllerCount, int... brokerHostIndexes) {
    this(false, controllerCount, brokerHostIndexes);
  }

  /** Like the constructor, but no node's host.id identifies its host. */
  static ClockFixture createWithDefaultHostIds(int controllerCount, int... brokerHostIndexes) {
    return new ClockFixture(true, controllerCount, brokerHostIndexes);
  }

  private ClockFixture(boolean usesDefaultHostIds, int controllerCount, int[] brokerHostIndexes) {

    this.usesDefaultHostIds = usesDefaultHostIds;
    this.controllerCount = controllerCount;
    IntStream.range(0, controllerCount).forEach(this::startController);
    for (int brokerId = 0; brokerId < brokerHostIndexes.length; brokerId++) {
      startBroker(brokerId, brokerHostIndexes[brokerId]);
    }
    electLeader(0);
  }

  /** Lets the nodes report, and creates the first topic, from which on the time is stored. */
  void createTopic() {
    createTopicAtLevel(FeatureLevel.STORED_TIME);
  }

  void createTopicAtLevel(int featureLevel) {
    String hostId = state.getFleet().findBroker(0).hostId();
    long volumeNumber = applyCommand(new SupervisorCommand.RequestVolume(hostId, 1 << 24, false));
    applyCommand(new SupervisorCommand.RecordVolumeId(volumeNumber, "volume"));
    applyCommand(
        new SupervisorCommand.UpdateAttachment(
            volumeNumber, hostId, Volume.Attachment.ATTACHING, Volume.Attachment.ATTACHED));
    long walEpoch =
        applyCommand(new SupervisorCommand.AssignWal(0, getBrokerEpoch(0), volumeNumber));
    applyCommand(new BrokerCommand.OpenWal(walEpoch));
    state.assignFeatureLevel(featureLevel);
    scheduler.runFor(3000);
    applyCommand(
        new TopicCommand.CreateTopics(
            List.of(new TopicCommand.NewTopic(new UUID(7, 7), "events", 1, Map.of(), List.of()))));
    assertTrue(state.hasUserTopic());
    scheduler.runFor(3000);
  }

  /** Ends every process, and after {@code durationMs} starts them again, led by controller 0. */
  void restartNodesAfter(long durationMs) {
    Map<Integer, Node> nodes = new TreeMap<>(nodesByReporterId);
    endTerm();
    nodes.keySet().forEach(this::stopNode);
    scheduler.runFor(durationMs);
    nodes.forEach((reporterId, node) -> startNode(reporterId, node.hostIndex));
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
    endTerm();
    leaderId = nodeId;
    leader =
        new ClockAgreement(
            new Node(nodeId),
            getHostId(ClockQuery.getControllerReporterId(nodeId), nodeId),
            IntStream.range(0, controllerCount).filter(id -> id != nodeId).boxed().toList(),
            state,
            command ->
                CompletableFuture.completedFuture(
                    state.applyCommand(state.getVersion() + 1, command)));
    waitingRequests.forEach(scheduler::execute);
    waitingRequests.clear();
  }

  void endTerm() {
    if (leader != null) {
      leader.close();
    }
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
            new UUID(state.getVersion(), brokerId),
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
        SynchronizedClock.startClock(reporterId, getHostId(reporterId, hostIndex), node, node);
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

  private long getBrokerEpoch(int brokerId) {
    return state.getFleet().findBroker(brokerId).brokerEpoch();
  }

  @CanIgnoreReturnValue
  private long applyCommand(Command command) {
    return state.applyCommand(state.getVersion() + 1, command).value();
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
      return stopped ? () -> {} : scheduler.scheduleNs(delayNs, task);
    }

    @Override
    public void execute(Runnable task) {
      scheduler.execute(task);
    }
  }
}
