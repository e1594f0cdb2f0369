package io.tidelog.broker.group;

import io.tidelog.broker.control.EndOffsetLookup;
import io.tidelog.metadata.model.LostRange;
import java.nio.ByteBuffer;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.apache.kafka.coordinator.group.ShareState;

/** Counts the offsets of a partition that a share group has yet to complete. */
public final class ShareLag {
  private ShareLag() {}

  /** The offsets of lost ranges have no records, and do not count. */
  public static long computeLag(ShareState state, EndOffsetLookup.Range range) {
    // The lost offsets below the window's end have been skipped, and are in completedCount.
    long windowEndOffset = computeWindowEndOffset(state);
    return Math.clamp(
        countIntactOffsets(range, windowEndOffset)
            + (Math.min(windowEndOffset, range.highWatermark()) - state.startOffset())
            - state.completedCount(),
        0,
        countIntactOffsets(range, range.logStartOffset()));
  }

  /** Each run has its length and a code of one byte. See {@code DeliveryWindow.encodeRuns}. */
  private static long computeWindowEndOffset(ShareState state) {
    long offset = state.startOffset();
    for (ByteBuffer runs = ByteBuffer.wrap(state.runs()); runs.hasRemaining(); ) {
      offset += ByteUtils.readVarlong(runs);
      runs.position(runs.position() + Byte.BYTES);
    }
    return offset;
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
