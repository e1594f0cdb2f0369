package io.tidelog.controller;

import static io.tidelog.controller.client.ControllerProtocol.NOT_LEADER;

import io.netty.channel.EventLoop;
import io.tidelog.common.Scheduler;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.controller.client.ControllerProtocol;
import io.tidelog.controller.client.ControllerProtocol.Heartbeat;
import io.tidelog.controller.client.ControllerProtocol.QueryRequest;
import io.tidelog.controller.client.ControllerProtocol.QueryResponse;
import io.tidelog.controller.raft.RaftMember;
import io.tidelog.controller.raft.ReplicatedState;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.Query;
import io.tidelog.metadata.state.ClusterState;
import io.tidelog.rpc.EventLoopScheduler;
import io.tidelog.rpc.RpcConnection;
import io.tidelog.rpc.RpcServer;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's state and the RPC endpoints that serve it. One lock guards the state: tasks of the
 * state's scheduler hold it, and so does Ratis's thread while it applies a command. The network's
 * event loop never takes it, so a snapshot or a large update delays no Raft heartbeat.
 */
final class ControllerService implements ReplicatedState, AutoCloseable {
  /** Starts the work of one term as the leader. */
  interface LeadershipFactory {
    Leadership createLeadership(
        Scheduler scheduler,
        ClusterState state,
        Function<Command, CompletableFuture<CommandResult>> submit);
  }

  private record BrokerConnection(RpcConnection connection, long brokerEpoch) {}

  private static final Logger LOG = LoggerFactory.getLogger(ControllerService.class);

  private final Object lock = new Object();
  private final ClusterState state = new ClusterState();
  private final LeaderTermPolls leaderTermPolls = new LeaderTermPolls();
  private final Map<Integer, BrokerConnection> connectionsByBrokerId = new HashMap<>();
  private final Scheduler scheduler;
  private final LeadershipFactory leadershipFactory;
  private @Nullable RaftMember member;
  private @Nullable Leadership leadership;

  ControllerService(EventLoop stateLoop, LeadershipFactory leadershipFactory) {
    scheduler = new EventLoopScheduler(stateLoop, lock);
    this.leadershipFactory = leadershipFactory;
  }

  /** Adds the handlers of {@link ControllerProtocol}. */
  void startService(RaftMember raftMember, RpcServer server) {
    server.addHandler(ControllerProtocol.AWAIT_LEADER_TERM, leaderTermPolls::awaitChange);
    server.addHandler(ControllerProtocol.SUBMIT, raftMember::submitCommand);
    server.addHandler(ControllerProtocol.QUERY, request -> answerQuery(raftMember, request));
    server.addHandler(
        ControllerProtocol.POLL_UPDATE, poll -> callLeadership(leader -> leader.pollUpdate(poll)));
    server.addHandler(
        ControllerProtocol.HEARTBEAT,
        (heartbeat, connection) ->
            callLeadership(leader -> handleHeartbeat(leader, heartbeat, connection)));
    scheduler.execute(
        () -> {
          member = raftMember;
          updateLeadership();
        });
  }

  /** Thread-safe. */
  void onLeaderTermChanged() {
    scheduler.execute(this::updateLeadership);
  }

  @Override
  public CommandResult applyCommand(long index, Command command) {
    synchronized (lock) {
      CommandResult result = state.applyCommand(index, command);
      if (leadership != null) {
        leadership.onCommandApplied(command, result);
      }
      return result;
    }
  }

  @Override
  public byte[] encodeSnapshot() {
    synchronized (lock) {
      return state.encodeSnapshot();
    }
  }

  @Override
  public void loadSnapshot(InputStream snapshot) throws IOException {
    synchronized (lock) {
      endLeadership();
      state.loadSnapshot(snapshot);
    }
  }

  @Override
  public void close() {
    synchronized (lock) {
      member = null;
      endLeadership();
    }
  }

  private void updateLeadership() {
    if (member == null) {
      return;
    }
    long term = member.getLeaderTerm();
    if (term == leaderTermPolls.getLeaderTerm()) {
      return;
    }
    endLeadership();
    if (term != NOT_LEADER) {
      LOG.info("This controller is the leader in term={}", term);
      leadership = leadershipFactory.createLeadership(scheduler, state, member::submitCommand);
      leaderTermPolls.setLeaderTerm(term);
    }
  }

  private void endLeadership() {
    if (leadership != null) {
      LOG.info(
          "This controller is no longer the leader of term={}", leaderTermPolls.getLeaderTerm());
      leadership.close();
      leadership = null;
      connectionsByBrokerId.clear();
      leaderTermPolls.setLeaderTerm(NOT_LEADER);
    }
  }

  /** An exception from {@code action} stops the process, like any other of the scheduler. */
  private <R> CompletableFuture<R> callLeadership(
      Function<Leadership, CompletableFuture<R>> action) {
    var started = new CompletableFuture<CompletableFuture<R>>();
    scheduler.execute(
        () ->
            started.complete(
                leadership == null
                    ? CompletableFuture.failedFuture(
                        new IOException("This controller is not the leader"))
                    : action.apply(leadership)));
    return started.thenCompose(response -> response);
  }

  private CompletableFuture<QueryResponse> answerQuery(
      RaftMember raftMember, QueryRequest request) {
    return raftMember
        .confirmLeadership()
        .thenCompose(
            _ ->
                callLeadership(
                    leader -> CompletableFuture.completedFuture(runQuery(leader, request))));
  }

  /** A query changes nothing, so one that fails is reported to its sender only. */
  private static QueryResponse runQuery(Leadership leader, QueryRequest request) {
    try {
      Query<?> query = RecordCodec.of(Query.class).decodeValue(request.query());
      return new QueryResponse(encodeResult(leader, query), null);
    } catch (RuntimeException e) {
      LOG.warn("A query failed", e);
      return new QueryResponse(new byte[0], "The controller rejected the query: " + e);
    }
  }

  private static <R> byte[] encodeResult(Leadership leader, Query<R> query) {
    return RecordCodec.of(query.getResultType()).encodeValue(leader.runQuery(query));
  }

  private CompletableFuture<Void> handleHeartbeat(
      Leadership leader, Heartbeat heartbeat, RpcConnection connection) {
    leader.onHeartbeat(heartbeat);
    int brokerId = heartbeat.brokerId();
    var current = new BrokerConnection(connection, heartbeat.brokerEpoch());
    BrokerConnection previous = connectionsByBrokerId.get(brokerId);
    if (previous == null
        || (!previous.equals(current) && previous.brokerEpoch() <= current.brokerEpoch())) {
      connectionsByBrokerId.put(brokerId, current);
      connection.addCloseListener(
          () ->
              scheduler.execute(
                  () -> {
                    if (connectionsByBrokerId.remove(brokerId, current) && leadership != null) {
                      leadership.onConnectionClosed(brokerId, current.brokerEpoch());
                    }
                  }));
    }
    return CompletableFuture.completedFuture(null);
  }
}
