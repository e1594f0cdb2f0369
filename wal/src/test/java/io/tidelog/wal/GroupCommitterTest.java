package io.tidelog.wal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The times of commits, with an interval of 2 ms and a new entry in every millisecond. */
class GroupCommitterTest {
  private final ReplicatedWalFixture fixture = new ReplicatedWalFixture();
  private final GroupCommitter<String> committer =
      new GroupCommitter<>(
          fixture.writer, fixture.scheduler, TimeUnit.MILLISECONDS.toNanos(2), 1, fixture);

  @Test
  void spacesCommitsFurtherForEachUnconfirmedOne() {
    assertEquals(List.of(0, 1, 3, 7, 13, 21), listCommitTimesMs(25));
  }

  @Test
  void submitsTheDelayedCommitOnceTheEarlierOnesAreConfirmed() {
    int commitCount = listCommitTimesMs(25).size();
    for (int step = 0; step < 10; step++) {
      fixture.writerVolumes.forEach(SteppedVolume::completeWrites);
      fixture.writerVolumes.forEach(SteppedVolume::completeReads);
      fixture.scheduler.runFor(0);
    }

    assertEquals(commitCount + 1, committer.getConfirmedCommitSequence());
  }

  private List<Integer> listCommitTimesMs(int durationMs) {
    List<Integer> timesMs = new ArrayList<>();
    for (int timeMs = 0; timeMs < durationMs; timeMs++) {
      long sequence = committer.getOpenCommitSequence();
      fixture.scheduler.runFor(1);
      assertTrue(committer.allocateEntry(10) >= 0);
      fixture.scheduler.runFor(0);
      if (committer.getOpenCommitSequence() > sequence) {
        timesMs.add(timeMs);
      }
    }
    return timesMs;
  }
}
