package io.tidelog.metadata.model;

/**
 * The offsets of a tail whose WAL an operator has declared lost. They hold {@code markerCount}
 * abort markers, and then one batch without records.
 */
public record LostRange(int leaderEpoch, long startOffset, long endOffset, int markerCount) {
  public static LostRange of(Tail tail) {
    return new LostRange(
        tail.leaderEpoch(),
        tail.startOffset(),
        tail.endOffset() == Tail.OPEN_END
            ? tail.startOffset() + Wal.LOST_OFFSET_COUNT
            : tail.endOffset(),
        tail.listTransactionsToAbort().size());
  }

  /** Returns whether only a consumer that has read lost records can be at {@code offset}. */
  public boolean followsLostRecord(long offset) {
    return offset > startOffset + markerCount && offset < endOffset;
  }
}
