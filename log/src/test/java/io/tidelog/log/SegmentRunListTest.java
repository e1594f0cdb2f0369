package io.tidelog.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.wal.CorruptWalException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

class SegmentRunListTest {
  @Test
  void keepsCopyUnchangedWhenRunsAreAddedAndRemoved() {
    var original = new SegmentRunList();
    for (int number = 0; number < 3; number++) {
      original.addBatches(number, number, number + 1, 1000, 100);
    }
    List<SegmentRun> expected = original.streamRuns(0, Long.MAX_VALUE).toList();
    SegmentRunList copy = original.copyRuns();

    original.addBatches(2, 3, 4, 2000, 50);
    original.addBatches(3, 4, 5, 2000, 50);
    original.removeRuns(2);

    assertEquals(3, expected.size());
    assertEquals(expected, copy.streamRuns(0, Long.MAX_VALUE).toList());
  }

  @Test
  void matchesAPlainListThroughAppendsRemovalsAndSnapshots() {
    var random = new SplittableRandom(1);
    var runs = new SegmentRunList();
    List<SegmentRun> expected = new ArrayList<>();
    long segmentNumber = 0;
    long offset = 0;
    for (int step = 0; step < 5_000; step++) {
      segmentNumber += random.nextInt(1, 300);
      var run =
          new SegmentRun(
              segmentNumber,
              offset,
              offset + random.nextInt(2, 100_000),
              random.nextLong(),
              random.nextInt(200, 1 << 26));
      runs.addBatches(segmentNumber, offset, offset + 1, run.maxTimestamp(), 100);
      runs.addBatches(
          segmentNumber, offset + 1, run.endOffset(), Long.MIN_VALUE, run.sizeBytes() - 100);
      expected.add(run);
      offset = run.endOffset();
      if (random.nextInt(10) == 0) {
        long uploadedOffset =
            random.nextBoolean()
                ? offset
                : random.nextLong(expected.getFirst().startOffset(), offset);
        runs.removeRuns(uploadedOffset);
        expected.removeIf(candidate -> candidate.endOffset() <= uploadedOffset);
      } else if (random.nextInt(10) == 0) {
        runs = SegmentRunList.fromSnapshot(runs.getPackedRuns(), runs.getUnpackedRuns());
      }
      Assertions.assertIterableEquals(expected, runs);
      assertEquals(expected.stream().mapToLong(SegmentRun::sizeBytes).sum(), runs.getBatchBytes());
    }
  }

  @Test
  void findsEachRunOfALongBacklogWhileItsStartIsRemoved() {
    var random = new SplittableRandom(1);
    var runs = new SegmentRunList();
    long startOffset = 0;
    for (int number = 0; number < 20_000; number++) {
      runs.addBatches(number, 10L * number, 10L * number + 10, 300L * number, 600);
      if (number > 5_000) {
        startOffset = Math.min(10L * number, startOffset + random.nextInt(26));
        runs.removeRuns(startOffset);
      }
      long offset = random.nextLong(startOffset, 10L * number + 10);
      long expectedNumber = offset / 10;
      assertEquals(
          List.of(
              new SegmentRun(
                  expectedNumber,
                  10 * expectedNumber,
                  10 * expectedNumber + 10,
                  300 * expectedNumber,
                  600)),
          runs.streamRuns(offset, offset + 1).toList());
      assertEquals(startOffset / 10, runs.getFirstRun().segmentNumber());
    }
  }

  @Test
  void packsARunOfOneSmallBatchIntoSixBytes() {
    var runs = new SegmentRunList();
    for (int index = 0; index <= 384; index++) {
      runs.addBatches(1_000_000 + index, index, index + 1, 1_800_000_000_000L + 300L * index, 600);
    }

    assertTrue(runs.getPackedSizeBytes() <= 6 * 384, "sizeBytes=" + runs.getPackedSizeBytes());
  }

  @Test
  void rejectsAStoredRunWithANegativeSegmentNumber() {
    SegmentRunList.PackedRuns noRuns = new SegmentRunList().getPackedRuns();
    List<SegmentRun> stored = List.of(new SegmentRun(-54, 0, 1, 0, 100));

    assertThrows(CorruptWalException.class, () -> SegmentRunList.fromSnapshot(noRuns, stored));
  }
}
