package io.tidelog.broker.share;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.broker.control.EndOffsetLookup.Range;
import io.tidelog.broker.group.ShareLag;
import io.tidelog.metadata.model.LostRange;
import java.util.List;
import org.apache.kafka.coordinator.group.ShareState;
import org.junit.jupiter.api.Test;

/** A partition with 10 records, a lost range, and 5 further records. */
class ShareLagTest {
  private static final LostRange LOST = new LostRange(0, 10, 10 + (1L << 30));
  private static final long HIGH_WATERMARK = LOST.endOffset() + 5;

  private final DeliveryWindow window = new DeliveryWindow(0, new byte[0]);

  @Test
  void countsNoLostOffsetAheadOfTheGroup() {
    assertEquals(15, computeLag(0));
    window.skipOffsets(0, 4);
    window.skipOffsets(6, 8);
    assertEquals(9, computeLag(0));
  }

  @Test
  void countsAnUnfinishedRecordBeforeASkippedRange() {
    window.skipOffsets(1, LOST.endOffset() + 2);
    assertEquals(4, computeLag(0));
  }

  @Test
  void countsNoOffsetBelowTheLogStart() {
    assertEquals(8, computeLag(7));
    assertEquals(5, computeLag(20));
    assertEquals(0, computeLag(HIGH_WATERMARK));
  }

  @Test
  void countsNothingForAGroupBeyondAStaleHighWatermark() {
    window.skipOffsets(0, HIGH_WATERMARK + 3);
    assertEquals(0, computeLag(0));
  }

  private long computeLag(long logStartOffset) {
    return ShareLag.computeLag(
        new ShareState(
            0, 0, 0, window.getStartOffset(), window.countCompletedOffsets(), window.encodeRuns()),
        new Range(logStartOffset, HIGH_WATERMARK, List.of(LOST)));
  }
}
