package io.tidelog.metadata.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The location of a partition's root page, and what the controller needs to know of its content.
 * The page is in its shard's root object, or after key compaction in an object of its own.
 *
 * @param firstExtent the next one to expire
 * @param startOffset of the first entry; 0 in format version 1, as is {@code endOffset}
 * @param erasedOffset no block of the index has a record below this offset
 */
public record IndexRoot(
    BlockLocation location,
    long dataSizeBytes,
    FirstExtent firstExtent,
    @Nullable CleanerState cleanerState,
    long startOffset,
    long endOffset,
    long erasedOffset) {
  /** What retention needs to know of a partition's first extent. */
  public record FirstExtent(long endOffset, long maxTimestamp, long dataSizeBytes) {
    public static FirstExtent of(IndexEntry entry) {
      return new FirstExtent(entry.endOffset(), entry.maxTimestamp(), entry.dataSizeBytes());
    }
  }

  /** How a pass of key compaction ended. */
  public enum PassOutcome {
    COMPLETE,
    /** The keys exceeded the map, so the next pass is due at once. */
    MAP_FULL,
    /** The cleanOffset did not advance, because a transaction is open or no record is due. */
    NO_PROGRESS
  }

  /**
   * The progress of key compaction.
   *
   * @param cleanOffset no key has two records below this offset
   * @param dirtySizeBytes the size of the indexed extents that end above cleanOffset
   * @param firstDirtyTimestamp the maxTimestamp of the first of them
   * @param deleteHorizonMs when the next tombstone or marker can be removed, or Long.MAX_VALUE
   * @param passTimeMs when the latest pass started
   */
  public record CleanerState(
      long cleanOffset,
      long dirtySizeBytes,
      long firstDirtyTimestamp,
      long deleteHorizonMs,
      long passTimeMs,
      PassOutcome passOutcome) {
    /** Returns the state after {@code extents} are appended to {@code root}. */
    public static CleanerState of(@Nullable IndexRoot root, List<Extent> extents) {
      CleanerState state = root == null ? null : root.cleanerState();
      if (state == null) {
        state =
            new CleanerState(
                0,
                root == null ? 0 : root.dataSizeBytes(),
                root == null ? 0 : root.firstExtent().maxTimestamp(),
                Long.MAX_VALUE,
                0,
                PassOutcome.COMPLETE);
      }
      // Retention or a deletion may have removed the extent whose timestamp is stored.
      long firstDirtyTimestamp =
          root != null && root.firstExtent().endOffset() > state.cleanOffset
              ? root.firstExtent().maxTimestamp()
              : state.firstDirtyTimestamp;
      return new CleanerState(
          state.cleanOffset,
          state.dirtySizeBytes + IndexEntries.sumDataSizeBytes(extents),
          state.dirtySizeBytes > 0 || extents.isEmpty()
              ? firstDirtyTimestamp
              : extents.getFirst().maxTimestamp(),
          state.deleteHorizonMs,
          state.passTimeMs,
          state.passOutcome);
    }
  }
}
