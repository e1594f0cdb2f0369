package io.tidelog.wal;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one ring that each replica and a quorum have confirmed. Confined to the scheduler.
 */
final class RingProgress {
  /** A write whose frames end at {@code endPosition}. Sequences start at 1. */
  record Submission(long sequence, long endPosition, long submitTick, Runnable onConfirmed) {}

  private static final class ReplicaProgress {
    long confirmedSequence;
    long confirmedPosition;

    /** The quorum's confirmed sequence at {@code targetTick}. */
    long targetSequence;

    long targetTick;
  }

  private final int writeQuorum;
  private final ReplicaProgress[] replicas;
  private final ArrayDeque<Submission> unconfirmed = new ArrayDeque<>();
  private long submittedPosition;
  private long confirmedSequence;
  private long confirmedPosition;
  private long tickCount;

  RingProgress(int replicaCount, int writeQuorum) {
    this.writeQuorum = writeQuorum;
    replicas = new ReplicaProgress[replicaCount];
    Arrays.setAll(replicas, _ -> new ReplicaProgress());
  }

  /** {@code endPosition} is 0 for a write without a frame. */
  Submission addSubmission(long endPosition, Runnable onConfirmed) {
    submittedPosition = Math.max(submittedPosition, endPosition);
    unconfirmed.add(
        new Submission(
            confirmedSequence + unconfirmed.size() + 1, submittedPosition, tickCount, onConfirmed));
    return unconfirmed.getLast();
  }

  void recordConfirmation(int replicaIndex, Submission submission) {
    ReplicaProgress replica = replicas[replicaIndex];
    replica.confirmedSequence = Math.max(replica.confirmedSequence, submission.sequence());
    replica.confirmedPosition = Math.max(replica.confirmedPosition, submission.endPosition());
  }

  /** Removes the oldest write if a quorum has confirmed it. */
  @Nullable Submission pollConfirmed() {
    int confirmationCount = 0;
    for (ReplicaProgress replica : replicas) {
      confirmationCount += replica.confirmedSequence > confirmedSequence ? 1 : 0;
    }
    if (confirmationCount < writeQuorum) {
      return null;
    }
    Submission submission = unconfirmed.removeFirst();
    confirmedSequence = submission.sequence();
    confirmedPosition = submission.endPosition();
    return submission;
  }

  /** Counts one tick, and returns the age in ticks of the oldest write that lacks a quorum. */
  long advanceTick() {
    tickCount++;
    for (ReplicaProgress replica : replicas) {
      if (replica.confirmedSequence >= replica.targetSequence) {
        replica.targetSequence = confirmedSequence;
        replica.targetTick = tickCount;
      }
    }
    return unconfirmed.isEmpty() ? 0 : tickCount - unconfirmed.getFirst().submitTick();
  }

  /** Returns for how many ticks the replica has lacked a write that a quorum has confirmed. */
  long getLagTickCount(int replicaIndex) {
    return tickCount - replicas[replicaIndex].targetTick;
  }

  /** Returns the bytes that a quorum has confirmed, and the replica has not. */
  long getLagBytes(int replicaIndex) {
    return Math.max(0, confirmedPosition - getConfirmedPosition(replicaIndex));
  }

  long getConfirmedPosition(int replicaIndex) {
    return replicas[replicaIndex].confirmedPosition;
  }
}
