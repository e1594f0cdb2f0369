package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.LostRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostRangeTrackerTest {
  private static final long PARTITION_ID = 7;
  private static final LostRange RANGE = new LostRange(1, 100, 200);

  private final LostRangeTracker tracker = new LostRangeTracker();

  @Test
  void redirectsPastTheRangeOnlyAfterAnErrorThatFollowsAReset() {
    tracker.recordError(PARTITION_ID, RANGE);
    tracker.recordError(PARTITION_ID, RANGE);
    assertEquals(100, tracker.redirectReset(PARTITION_ID, 0));
    assertEquals(100, tracker.redirectReset(PARTITION_ID, 0));

    tracker.recordFetch(PARTITION_ID, 100, 0);
    tracker.recordError(PARTITION_ID, RANGE);
    assertEquals(200, tracker.redirectReset(PARTITION_ID, 0));
    assertEquals(300, tracker.redirectReset(PARTITION_ID, 300));
    assertEquals(0, tracker.redirectReset(PARTITION_ID + 1, 0));

    tracker.recordFetch(PARTITION_ID, 200, 0);
    assertEquals(0, tracker.redirectReset(PARTITION_ID, 0));
  }

  @ParameterizedTest
  @ValueSource(longs = {99, 100, 199, 200})
  void keepsTheRangeUnreadableWithoutAReset(long fetchOffset) {
    tracker.recordError(PARTITION_ID, RANGE);

    tracker.recordFetch(PARTITION_ID, fetchOffset, 0);

    assertFalse(tracker.isReadable(PARTITION_ID, RANGE));
  }

  @Test
  void makesEachReportedRangeReadableAfterARewind() {
    var laterRange = new LostRange(3, 300, 400);
    tracker.recordError(PARTITION_ID, RANGE);
    tracker.recordFetch(PARTITION_ID, 0, 0);
    assertFalse(tracker.isReadable(PARTITION_ID, laterRange));

    tracker.recordError(PARTITION_ID, laterRange);
    tracker.recordFetch(PARTITION_ID, 0, 0);

    assertTrue(tracker.isReadable(PARTITION_ID, RANGE));
    assertTrue(tracker.isReadable(PARTITION_ID, laterRange));
  }
}
