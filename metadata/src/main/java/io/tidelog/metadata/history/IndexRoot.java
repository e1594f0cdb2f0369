package io.tidelog.metadata.history;

import org.jspecify.annotations.Nullable;

/**
 * The location of a partition's root page, and what the controller needs to know of its content.
 *
 * @param firstExtent the next one to expire
 */
public record IndexRoot(
    BlockLocation location,
    long dataSizeBytes,
    FirstExtent firstExtent,
    @Nullable CleanerState cleanerState) {
  /** What retention needs to know of a partition's first extent. */
  public record FirstExtent(long endOffset, long maxTimestamp, long dataSizeBytes) {
    public static FirstExtent of(IndexEntry entry) {
      return new FirstExtent(entry.endOffset(), entry.maxTimestamp(), entry.dataSizeBytes());
    }
  }

  /**
   * The progress of key compaction.
   *
   * @param cleanOffset no key has two records below this offset
   * @param dirtySizeBytes the size of the indexed extents that end above cleanOffset
   * @param firstDirtyTimestamp the maxTimestamp of the first of them
   * @param deleteHorizonMs when the next tombstone or marker can be removed, or Long.MAX_VALUE
   */
  public record CleanerState(
      long cleanOffset, long dirtySizeBytes, long firstDirtyTimestamp, long deleteHorizonMs) {}
}
