package io.tidelog.metadata.model;

import java.util.List;

/**
 * The offsets of a tail whose WAL an operator has declared lost. They hold transaction markers, and
 * then one batch without records.
 */
public record LostRange(int leaderEpoch, long startOffset, long endOffset) {
  public static LostRange of(Tail tail) {
    return new LostRange(
        tail.leaderEpoch(),
        tail.startOffset(),
        tail.endOffset() == Tail.OPEN_END
            ? tail.startOffset() + Wal.LOST_OFFSET_COUNT
            : tail.endOffset());
  }

  /** Returns the first offset from {@code offset} on that none of {@code ranges} contains. */
  public static long skipLostOffsets(List<LostRange> ranges, long offset) {
    for (LostRange range : ranges) {
      if (range.containsOffset(offset)) {
        return skipLostOffsets(ranges, range.endOffset);
      }
    }
    return offset;
  }

  /**
   * Returns the highest position of its leader epoch that needs no truncation. A consumer can have
   * read a sealed tail to its end, and Fetch refuses the positions inside it.
   */
  public long getEpochEndOffset() {
    return endOffset - startOffset == Wal.LOST_OFFSET_COUNT ? startOffset : endOffset;
  }

  public boolean containsOffset(long offset) {
    return offset >= startOffset && offset < endOffset;
  }
}
