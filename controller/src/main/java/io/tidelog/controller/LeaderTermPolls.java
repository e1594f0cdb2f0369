package io.tidelog.controller;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.controller.client.ControllerProtocol;
import io.tidelog.controller.client.ControllerProtocol.LeaderTerm;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Tells clients when this controller gains or loses the leadership. Thread-safe. */
final class LeaderTermPolls {
  /** Answers all current polls, so that their timeouts share one wake-up. */
  @GuardedBy("this")
  private CompletableFuture<LeaderTerm> nextAnswer =
      CompletableFuture.completedFuture(LeaderTerm.NONE);

  @GuardedBy("this")
  private LeaderTerm leaderTerm = LeaderTerm.NONE;

  synchronized void setLeaderTerm(LeaderTerm term) {
    leaderTerm = term;
    nextAnswer.complete(term);
  }

  /** Returns the leader term once it differs from {@code knownTerm}, or after a timeout. */
  synchronized CompletableFuture<LeaderTerm> awaitChange(long knownTerm) {
    if (knownTerm != leaderTerm.term()) {
      return CompletableFuture.completedFuture(leaderTerm);
    }
    if (nextAnswer.isDone()) {
      nextAnswer =
          new CompletableFuture<LeaderTerm>()
              .completeOnTimeout(
                  leaderTerm, ControllerProtocol.LEADER_TERM_POLL_MS, TimeUnit.MILLISECONDS);
    }
    return nextAnswer.copy();
  }
}
