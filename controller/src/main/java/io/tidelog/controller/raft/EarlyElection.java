package io.tidelog.controller.raft;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.common.Scheduler;
import io.tidelog.rpc.RpcConnection;
import java.util.List;
import java.util.concurrent.Executor;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/**
 * Starts an election without waiting for its timeout once the leader's process has ended: its
 * connection has closed, and a new call fails. This only shortens a timer. If the leader is alive,
 * the members that still hear from it refuse the pre-vote. Thread-safe.
 */
final class EarlyElection {
  private record Leader(RpcConnection connection, int nodeId, long term) {}

  private static final long PROBE_TIMEOUT_MS = 200;

  /** Lets the other followers notice the closed connection, so that they grant the pre-vote. */
  private static final long FIRST_CANDIDACY_DELAY_MS = 15;

  /** The followers become candidates in the order of their ids, so that no vote is split. */
  private static final long CANDIDACY_INTERVAL_MS = 100;

  private final RaftServer.Division division;
  private final Peers peers;
  private final Scheduler scheduler;
  private final Executor blockingExecutor;
  private volatile @Nullable Leader leader;

  @GuardedBy("this")
  private boolean closed;

  /** {@code blockingExecutor} is the one that passes the peers' requests to Ratis. */
  EarlyElection(
      RaftServer.Division division, Peers peers, Scheduler scheduler, Executor blockingExecutor) {
    this.division = division;
    this.peers = peers;
    this.scheduler = scheduler;
    this.blockingExecutor = blockingExecutor;
  }

  /** Records the connection of an append that Ratis has accepted as the leader's. */
  void recordLeader(RpcConnection connection, int nodeId, long term) {
    var current = new Leader(connection, nodeId, term);
    if (!current.equals(leader)) {
      leader = current;
      connection.addCloseListener(() -> probeLeader(current));
    }
  }

  private void probeLeader(Leader suspect) {
    if (!suspect.equals(leader)) {
      return;
    }
    List<Integer> followerIds =
        peers.getMemberIds().stream().filter(id -> id != suspect.nodeId()).toList();
    long delayMs =
        FIRST_CANDIDACY_DELAY_MS + CANDIDACY_INTERVAL_MS * followerIds.indexOf(peers.localId());
    scheduler.onCompletion(
        peers.callPeer(
            suspect.nodeId(), RaftProtocol.CONFIRM_TERM, suspect.term(), PROBE_TIMEOUT_MS),
        _ -> {},
        _ -> {
          runIfStillLeader(suspect, () -> RatisInternals.expireLeader(division));
          scheduler.scheduleMs(
              delayMs,
              () -> runIfStillLeader(suspect, () -> RatisInternals.startDueElection(division)));
        });
  }

  /** Must precede the shutdown of the executor. */
  synchronized void stopElections() {
    closed = true;
  }

  private synchronized void runIfStillLeader(Leader suspect, Runnable action) {
    if (!closed) {
      blockingExecutor.execute(
          () -> {
            if (suspect.equals(leader) && division.getInfo().getCurrentTerm() == suspect.term()) {
              action.run();
            }
          });
    }
  }
}
