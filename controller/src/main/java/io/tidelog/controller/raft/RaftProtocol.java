package io.tidelog.controller.raft;

import io.tidelog.controller.raft.RecoveryGate.PeerReport;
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
   * Gives the id that the caller expects, and is answered also while the recovery gate is closed.
   */
  static final RpcMethod<Integer, PeerReport> REPORT_STATE =
      new RpcMethod<>("raft.reportState.v1", Integer.class, PeerReport.class);

  /** Returns whether the controller has seen no term above the given one. Waits for no disk. */
  static final RpcMethod<Long, Boolean> CONFIRM_TERM =
      new RpcMethod<>("raft.confirmTerm.v1", Long.class, Boolean.class);

  /** For operators: returns the status, after overriding the recovery gate if given true. */
  public static final RpcMethod<Boolean, MemberStatus> DESCRIBE_MEMBER =
      new RpcMethod<>("raft.describeMember.v1", Boolean.class, MemberStatus.class);

  /**
   * One controller's part in the quorum.
   *
   * @param awaitedPeerIds the controllers for which its recovery gate waits
   * @param caughtUp whether it has applied the log up to the term of a current leader
   */
  public record MemberStatus(
      int nodeId,
      boolean leader,
      long term,
      long appliedIndex,
      List<Integer> awaitedPeerIds,
      boolean caughtUp) {}

  private RaftProtocol() {}
}
