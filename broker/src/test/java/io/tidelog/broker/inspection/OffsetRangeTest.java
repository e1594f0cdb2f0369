package io.tidelog.broker.inspection;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.broker.inspection.BrokerInspection.OffsetRange;
import io.tidelog.metadata.model.LostRange;
import io.tidelog.metadata.model.TopicLink;
import java.util.List;
import org.junit.jupiter.api.Test;

class OffsetRangeTest {
  private static final long GAP_END_OFFSET = 1L << 34;

  @Test
  void omitsTheGapOfAForcedPromotionFromCountsAndFromTheLatestOffsets() {
    var promotion = new TopicLink.Promotion(List.of(100L), List.of(GAP_END_OFFSET));
    var link = new TopicLink("link", TopicLink.State.PROMOTED, 1, "", 0, List.of(), promotion, 0);

    OffsetRange range =
        new OffsetRange(0, GAP_END_OFFSET + 5, List.of(new LostRange(1, 50, 90)))
            .addPromotionGap(link, 0);

    assertEquals(65, range.countOffsets(0));
    assertEquals(GAP_END_OFFSET, range.findOffsetBeforeEnd(5));
    assertEquals(95, range.findOffsetBeforeEnd(10));
    assertEquals(45, range.findOffsetBeforeEnd(20));
    assertEquals(0, range.findOffsetBeforeEnd(100));
  }
}
