package io.tidelog.controller.raft;

import static io.tidelog.common.Invariants.checkState;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Lets a candidate count votes only if their voters all held them at one time. Otherwise a voter
 * could lose its disk, rejoin through peers that have not yet seen the candidate's term, and
 * contradict a vote that the candidate still counts. Thread-safe.
 *
 * <p>Once enough peers have voted, each is asked whether it is still the process that voted. With
 * three controllers, one peer's vote is enough, so there is nothing to ask.
 */
final class VoteConfirmer {
  /** A vote that a process has granted. */
  record Vote(long term, int candidateId) {}

  private static final long TIMEOUT_MS = 2000;

  private final Peers peers;

  @GuardedBy("this")
  private long term;

  @GuardedBy("this")
  private int missingVoteCount;

  @GuardedBy("this")
  private CompletableFuture<Void> majorityReached = new CompletableFuture<>();

  VoteConfirmer(Peers peers) {
    this.peers = peers;
  }

  /** Completes if the vote that {@code voterId} has granted in {@code voteTerm} may be counted. */
  synchronized CompletableFuture<Void> confirmVote(long voteTerm, int voterId) {
    if (peers.getMajorityCount() <= 2) {
      return CompletableFuture.completedFuture(null);
    }
    if (voteTerm > term) {
      term = voteTerm;
      missingVoteCount = peers.getMajorityCount() - 1;
      majorityReached = new CompletableFuture<Void>().orTimeout(TIMEOUT_MS, TimeUnit.MILLISECONDS);
    }
    if (voteTerm < term || missingVoteCount == 0) {
      return CompletableFuture.failedFuture(
          new IOException("The election of term=" + voteTerm + " counts no further vote"));
    }
    if (--missingVoteCount == 0) {
      majorityReached.complete(null);
    }
    var vote = new Vote(voteTerm, peers.localId());
    return majorityReached
        .thenCompose(_ -> peers.callPeer(voterId, RaftProtocol.CONFIRM_VOTE, vote, TIMEOUT_MS))
        .thenAccept(
            confirmed -> checkState(confirmed, "Controller %d no longer holds %s", voterId, vote));
  }
}
