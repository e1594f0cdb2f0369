package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.ExpectedFailure;
import io.tidelog.metadata.model.LostRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostRangeTrackerTest {
  private static final long PARTITION_ID = 7;
  private static final LostRange RANGE = new LostRange(1, 100, 200);

  private final LostRangeTracker tracker = new LostRangeTracker();

  @ParameterizedTest
  @ValueSource(longs = {0, 99, 100, 199, 200})
  void keepsTheRangeUnreadableWithoutAReset(long fetchOffset) {
    tracker.recordLookup(PARTITION_ID);
    tracker.recordError(PARTITION_ID, RANGE);
    tracker.recordFetch(PARTITION_ID, fetchOffset, 0, true);

    assertFalse(tracker.isReadable(PARTITION_ID, RANGE));
  }

  @Test
  void makesEachReportedRangeReadableAfterARewind() {
    var laterRange = new LostRange(3, 300, 400);
    tracker.recordError(PARTITION_ID, RANGE);
    seekToBeginning();
    assertFalse(tracker.isReadable(PARTITION_ID, laterRange));

    tracker.recordError(PARTITION_ID, laterRange);
    seekToBeginning();

    assertTrue(tracker.isReadable(PARTITION_ID, RANGE));
    assertTrue(tracker.isReadable(PARTITION_ID, laterRange));
  }

  @Test
  void takesAnyRewindOfAnotherLibraryForAReset() {
    tracker.recordError(PARTITION_ID, RANGE);
    tracker.recordFetch(PARTITION_ID, 99, 0, false);

    assertTrue(tracker.isReadable(PARTITION_ID, RANGE));
  }

  /** The application's seek discards the prefetched error, but sends the requests of a reset. */
  @Test
  @ExpectedFailure(bug = "J12")
  void keepsTheRangeUnreadableAfterAnExplicitSeekToTheBeginning() {
    tracker.recordError(PARTITION_ID, RANGE);
    seekToBeginning();

    assertFalse(tracker.isReadable(PARTITION_ID, RANGE));
  }

  @Test
  void makesTheRangeReadableAfterTheSecondRewindToATimestamp() {
    rewindAfterTimestampLookup(50, 50);
    assertFalse(tracker.isReadable(PARTITION_ID, RANGE));

    rewindAfterTimestampLookup(51, 51);
    assertTrue(tracker.isReadable(PARTITION_ID, RANGE));
  }

  @Test
  void ignoresRewindsToOtherOffsetsThanTheTimestampMatch() {
    rewindAfterTimestampLookup(50, 40);
    rewindAfterTimestampLookup(50, 40);

    assertFalse(tracker.isReadable(PARTITION_ID, RANGE));
  }

  private void rewindAfterTimestampLookup(long matchOffset, long fetchOffset) {
    tracker.recordError(PARTITION_ID, RANGE);
    tracker.recordLookup(PARTITION_ID);
    tracker.recordTimestampMatch(PARTITION_ID, matchOffset);
    tracker.recordFetch(PARTITION_ID, fetchOffset, 0, true);
  }

  private void seekToBeginning() {
    tracker.recordLookup(PARTITION_ID);
    tracker.recordFetch(PARTITION_ID, 0, 0, true);
  }
}
