package io.tidelog.metadata.model;

import java.util.List;

/**
 * The offsets of a tail whose WAL an operator has declared lost. They hold transaction markers, and
 * then one batch without records. A link copies its source's ranges with {@link #SOURCE_EPOCH}.
 */
public record LostRange(int leaderEpoch, long startOffset, long endOffset) {
  /**
   * The ranges that a lossy restore skips: one for the lost records, and one for each abandoned WAL
   * that its backup may lack. A batch cannot span a single range of that size.
   */
  public static final int RESTORE_RANGE_COUNT = 4;

  /** The leader epoch of a range that a link's source has lost, which belongs to no tail here. */
  public static final int SOURCE_EPOCH = -2;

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
    return wasOpen() ? startOffset : endOffset;
  }

  /** Returns whether the end of the lost tail was unknown. */
  public boolean wasOpen() {
    return isLocal() && endOffset - startOffset == Wal.LOST_OFFSET_COUNT;
  }

  /** Returns whether this cluster has lost the range, and not a link's source. */
  public boolean isLocal() {
    return leaderEpoch != SOURCE_EPOCH;
  }

  public boolean containsOffset(long offset) {
    return offset >= startOffset && offset < endOffset;
  }
}
