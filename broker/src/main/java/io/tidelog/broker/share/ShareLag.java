package io.tidelog.broker.share;

import io.tidelog.broker.control.EndOffsetLookup;
import io.tidelog.metadata.model.LostRange;
import org.apache.kafka.coordinator.group.ShareState;

/** Counts the offsets of a partition that a share group has yet to complete. */
public final class ShareLag {
  private ShareLag() {}

  /** The offsets of lost ranges have no records, and do not count. */
  public static long computeLag(ShareState state, EndOffsetLookup.Range range) {
    // The lost offsets below the window's end have been skipped, and are in completedCount.
    long windowEndOffset = new DeliveryWindow(state.startOffset(), state.runs()).getEndOffset();
    return Math.clamp(
        countIntactOffsets(range, windowEndOffset)
            + (Math.min(windowEndOffset, range.highWatermark()) - state.startOffset())
            - state.completedCount(),
        0,
        countIntactOffsets(range, range.logStartOffset()));
  }

  /** Counts the offsets from {@code startOffset} to the high watermark that are not lost. */
  private static long countIntactOffsets(EndOffsetLookup.Range range, long startOffset) {
    long count = Math.max(0, range.highWatermark() - startOffset);
    for (LostRange lost : range.lostRanges()) {
      count -=
          Math.max(
              0,
              Math.min(lost.endOffset(), range.highWatermark())
                  - Math.max(lost.startOffset(), startOffset));
    }
    return Math.max(0, count);
  }
}
