package io.tidelog.controller.raft;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.common.Address;
import io.tidelog.common.Scheduler;
import io.tidelog.rpc.RpcMethod;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/**
 * Sends Ratis's requests over the cluster's authenticated RPC; {@link RaftEndpoints} receives them.
 * Each call blocks the Ratis thread that makes it.
 */
final class RaftTransport implements ServerFactory, RaftServerRpc {
  private static final long REQUEST_TIMEOUT_MS = 10_000;

  private final Peers peers;
  private final Scheduler networkScheduler;
  private final RecoveryBarrier barrier;
  private final StorageSync storageSync;
  private final VoteConfirmer voteConfirmer;
  private volatile long nextCandidacyTimeNs = System.nanoTime();

  /** {@code networkScheduler} runs on the event loop of {@code peers}. */
  RaftTransport(
      Peers peers, Scheduler networkScheduler, RecoveryBarrier barrier, StorageSync storageSync) {
    this.networkScheduler = networkScheduler;
    this.peers = peers;
    this.barrier = barrier;
    this.storageSync = storageSync;
    voteConfirmer = new VoteConfirmer(peers);
  }

  /** Throws unless the recovery barrier permits {@code request}. */
  static void verifyVoteRequest(RecoveryBarrier barrier, RequestVoteRequestProto request)
      throws IOException {
    var lastEntry =
        LogPosition.of(
            request.getCandidateLastEntry().getTerm(), request.getCandidateLastEntry().getIndex());
    if (!barrier.permitsVote(request.getCandidateTerm(), lastEntry, request.getPreVote())) {
      throw new IOException(
          "The recovery gate refused a vote for term=%d, lastEntry=%s"
              .formatted(request.getCandidateTerm(), lastEntry));
    }
  }

  /** Requests no vote for {@code durationMs}. */
  void suspendCandidacy(long durationMs) {
    nextCandidacyTimeNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(durationMs);
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    if (System.nanoTime() - nextCandidacyTimeNs < 0) {
      throw new IOException("This controller has just stepped down");
    }
    verifyVoteRequest(barrier, request);
    if (!request.getPreVote()) {
      storageSync.syncVote();
    }
    RaftRpcRequestProto header = request.getServerRequest();
    var reply =
        RequestVoteReplyProto.parseFrom(
            callPeer(header, RaftProtocol.REQUEST_VOTE, request.toByteArray()));
    if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
      awaitResponse(voteConfirmer.confirmVote(request.getCandidateTerm(), getRecipientId(header)));
    }
    return RatisInternals.removeLastEntry(reply);
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    return AppendEntriesReplyProto.parseFrom(
        callPeer(request.getServerRequest(), RaftProtocol.APPEND_ENTRIES, request.toByteArray()));
  }

  /** Returns a function that sends {@code request} without blocking, and yields the reply. */
  Supplier<CompletableFuture<byte[]>> prepareAppend(AppendEntriesRequestProto request) {
    int peerId = getRecipientId(request.getServerRequest());
    byte[] bytes = request.toByteArray();
    return () -> peers.callPeer(peerId, RaftProtocol.APPEND_ENTRIES, bytes, REQUEST_TIMEOUT_MS);
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return InstallSnapshotReplyProto.parseFrom(
        callPeer(request.getServerRequest(), RaftProtocol.INSTALL_SNAPSHOT, request.toByteArray()));
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    throw new IOException("Controllers do not transfer the leadership");
  }

  private byte[] callPeer(
      RaftRpcRequestProto header, RpcMethod<byte[], byte[]> method, byte[] request)
      throws IOException {
    return awaitResponse(
        peers.callPeer(getRecipientId(header), method, request, REQUEST_TIMEOUT_MS));
  }

  private static int getRecipientId(RaftRpcRequestProto header) {
    return Peers.toNodeId(RaftPeerId.valueOf(header.getReplyId()));
  }

  @CanIgnoreReturnValue
  private static <T> T awaitResponse(CompletableFuture<T> response) throws IOException {
    try {
      return response.get();
    } catch (ExecutionException e) {
      throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted during a call to another controller");
    }
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leaderState, FollowerInfo follower) {
    return new RaftFollowerAppender(division, leaderState, follower, this, networkScheduler);
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new RaftRpcType();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    Address address = peers.addresses().get(peers.localId());
    return InetSocketAddress.createUnresolved(address.host(), address.port());
  }

  // The controller owns the listener and the connections, and the members never change.

  @Override
  public void start() {}

  @Override
  public void close() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> addedPeers) {}

  @Override
  public void handleException(RaftPeerId peerId, Exception error, boolean reconnect) {}
}
