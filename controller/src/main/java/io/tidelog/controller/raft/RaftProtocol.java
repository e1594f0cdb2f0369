package io.tidelog.controller.raft;

import io.tidelog.controller.mirror.MirrorStatus;
import io.tidelog.controller.raft.RecoveryBarrier.PeerReport;
import io.tidelog.rpc.RpcMethod;
import java.util.List;

/** The RPC methods among the controllers. A byte array is one of Ratis's protobuf messages. */
public final class RaftProtocol {
  static final RpcMethod<byte[], byte[]> REQUEST_VOTE =
      new RpcMethod<>("raft.requestVote.v1", byte[].class, byte[].class);
  static final RpcMethod<byte[], byte[]> APPEND_ENTRIES =
      new RpcMethod<>("raft.appendEntries.v1", byte[].class, byte[].class);
  static final RpcMethod<byte[], byte[]> INSTALL_SNAPSHOT =
      new RpcMethod<>("raft.installSnapshot.v1", byte[].class, byte[].class);

  /**
   * Gives the id that the caller expects, and is answered also while the recovery barrier is
   * closed.
   */
  static final RpcMethod<Integer, PeerReport> REPORT_STATE =
      new RpcMethod<>("raft.reportState.v1", Integer.class, PeerReport.class);

  /** Returns whether the controller has seen no term above the given one. Waits for no disk. */
  static final RpcMethod<Long, Boolean> CONFIRM_TERM =
      new RpcMethod<>("raft.confirmTerm.v1", Long.class, Boolean.class);

  /** Returns whether the process has the given random id. A controller calls only itself. */
  static final RpcMethod<String, Boolean> CONFIRM_PROCESS_ID =
      new RpcMethod<>("raft.confirmProcessId.v1", String.class, Boolean.class);

  /** Returns whether this is the last vote that the process has granted. */
  static final RpcMethod<VoteConfirmer.Vote, Boolean> CONFIRM_VOTE =
      new RpcMethod<>("raft.confirmVote.v1", VoteConfirmer.Vote.class, Boolean.class);

  /**
   * Given the caller's term, returns whether the process has had a verified log since its start.
   */
  static final RpcMethod<Long, Boolean> CONFIRM_VERIFIED_LOG =
      new RpcMethod<>("raft.confirmVerifiedLog.v1", Long.class, Boolean.class);

  /**
   * Returns the status. If given true, it first overrides the recovery barrier, accepts unconfirmed
   * addresses, and replaces a mirror whose missing volumes stop the leader.
   */
  public static final RpcMethod<Boolean, MemberStatus> DESCRIBE_MEMBER =
      new RpcMethod<>("raft.describeMember.v1", Boolean.class, MemberStatus.class);

  /** Returns whether this controller's bucket lacks the given key, which has just been written. */
  public static final RpcMethod<String, Boolean> IS_BUCKET_PROBE_MISSING =
      new RpcMethod<>("raft.isBucketProbeMissing.v1", String.class, Boolean.class);

  /**
   * One controller's part in the quorum.
   *
   * @param awaitedPeerIds the controllers for which its recovery barrier waits
   * @param caughtUp whether it has applied the log up to the term of a current leader that serves
   * @param foreignPeerIds the controllers whose data directory has another cluster id than its own
   * @param memberCount the number of controllers, or 0 from an earlier release
   * @param httpPort that of its console, or 0 from an earlier release
   */
  public record MemberStatus(
      int nodeId,
      boolean leader,
      long term,
      long appliedIndex,
      List<Integer> awaitedPeerIds,
      boolean caughtUp,
      MirrorStatus mirror,
      List<Integer> foreignPeerIds,
      int memberCount,
      int httpPort) {}

  private RaftProtocol() {}
}
