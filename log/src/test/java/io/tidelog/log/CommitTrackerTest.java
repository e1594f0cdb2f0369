package io.tidelog.log;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.log.api.Log.CommitStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The commits of a WAL and its successor, interleaved. */
class CommitTrackerTest {
  private final CommitTracker tracker = new CommitTracker();
  private final CommitTracker.WalCommits predecessor = tracker.new WalCommits();
  private final CommitTracker.WalCommits successor = tracker.new WalCommits();

  @Test
  void resolvesARequestsLastCommitOnlyAfterItsEarlierOnesInTheOtherWal() {
    List<Long> sequences =
        List.of(predecessor.mapCommit(1), successor.mapCommit(1), predecessor.mapCommit(1));

    predecessor.confirmCommits(1);
    assertStatuses(sequences, CommitStatus.CONFIRMED, CommitStatus.PENDING, CommitStatus.PENDING);

    successor.failCommits();
    assertStatuses(sequences, CommitStatus.CONFIRMED, CommitStatus.FAILED, CommitStatus.CONFIRMED);
  }

  @Test
  void failsAJointCommitWithTheOtherWalButNoAppendOfItsOwnWal() {
    List<Long> sequences =
        List.of(successor.mapCommit(1), predecessor.mapJointCommit(1), predecessor.mapCommit(1));

    successor.failCommits();
    predecessor.confirmCommits(1);

    assertStatuses(sequences, CommitStatus.FAILED, CommitStatus.FAILED, CommitStatus.CONFIRMED);
  }

  private void assertStatuses(List<Long> sequences, CommitStatus... expected) {
    assertEquals(List.of(expected), sequences.stream().map(tracker::getStatus).toList());
  }
}
