package io.tidelog.metadata.history;

import org.jspecify.annotations.Nullable;

/**
 * The root object of a shard, which holds its partitions' root pages and its ledger.
 *
 * @param generation counts the committed index jobs
 * @param ledger the last block of the root object, or null before the first index job
 * @param addedExtentCount the extents committed since the last fold
 */
public record ShardHeader(
    long generation,
    @Nullable BlockLocation ledger,
    long addedExtentCount,
    long foldTimeMs,
    long cleanTimeMs,
    long orphanScanTimeMs) {
  static final ShardHeader EMPTY = new ShardHeader(0, null, 0, 0, 0, 0);

  ShardHeader withAddedExtents(int extentCount) {
    return new ShardHeader(
        generation,
        ledger,
        addedExtentCount + extentCount,
        foldTimeMs,
        cleanTimeMs,
        orphanScanTimeMs);
  }

  ShardHeader withOrphanScanTime(long timeMs) {
    return new ShardHeader(generation, ledger, addedExtentCount, foldTimeMs, cleanTimeMs, timeMs);
  }

  /** Returns the next generation, after a job that folded the recent extents. */
  ShardHeader withFold(BlockLocation newLedger, long timeMs) {
    return new ShardHeader(generation + 1, newLedger, 0, timeMs, cleanTimeMs, orphanScanTimeMs);
  }

  /** Returns the next generation, after a job that compacted partitions by key. */
  ShardHeader withCleaning(BlockLocation newLedger, long timeMs) {
    return new ShardHeader(
        generation + 1, newLedger, addedExtentCount, foldTimeMs, timeMs, orphanScanTimeMs);
  }
}
