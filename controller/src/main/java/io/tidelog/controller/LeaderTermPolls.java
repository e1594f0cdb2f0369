package io.tidelog.controller;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.controller.client.ControllerProtocol;
import io.tidelog.controller.client.ControllerProtocol.LeaderTerm;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Tells clients when this controller gains or loses the leadership. Thread-safe. */
final class LeaderTermPolls {
  @GuardedBy("this")
  private final Map<Long, CompletableFuture<LeaderTerm>> pollsByNumber = new HashMap<>();

  @GuardedBy("this")
  private long nextPollNumber;

  @GuardedBy("this")
  private LeaderTerm leaderTerm = LeaderTerm.NONE;

  synchronized void setLeaderTerm(LeaderTerm term) {
    leaderTerm = term;
    List.copyOf(pollsByNumber.values()).forEach(poll -> poll.complete(term));
  }

  /** Returns the leader term once it differs from {@code knownTerm}, or after a timeout. */
  synchronized CompletableFuture<LeaderTerm> awaitChange(long knownTerm) {
    if (knownTerm != leaderTerm.term()) {
      return CompletableFuture.completedFuture(leaderTerm);
    }
    var poll = new CompletableFuture<LeaderTerm>();
    long number = nextPollNumber++;
    pollsByNumber.put(number, poll);
    return poll.completeOnTimeout(
            leaderTerm, ControllerProtocol.LEADER_TERM_POLL_MS, TimeUnit.MILLISECONDS)
        .whenComplete((_, _) -> removePoll(number));
  }

  private synchronized void removePoll(long number) {
    pollsByNumber.remove(number);
  }
}
