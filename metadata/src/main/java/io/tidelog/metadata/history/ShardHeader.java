package io.tidelog.metadata.history;

import org.jspecify.annotations.Nullable;

/**
 * The root object of a shard, which holds its partitions' root pages and its usage table.
 *
 * @param generation counts the replacements of the usage table
 * @param usageTable the last block of the root object, or null before the first index job
 * @param addedExtentCount the extents committed since the last fold
 * @param trimTimeMs when an index job last removed the deleted records of each first extent
 * @param oldestReleaseTimeMs since when the usage table has a block that awaits erasure, or
 *     Long.MAX_VALUE. It is 0 for a table of format version 1, which does not record releases
 * @param revision counts the starts and ends of the jobs that replace root pages
 */
public record ShardHeader(
    long generation,
    @Nullable BlockLocation usageTable,
    long addedExtentCount,
    long foldTimeMs,
    long trimTimeMs,
    long orphanScanTimeMs,
    long oldestReleaseTimeMs,
    long revision) {
  public static final ShardHeader EMPTY = new ShardHeader(0, null, 0, 0, 0, 0, 0, 0);

  public boolean hasUnknownReleases() {
    return usageTable != null && oldestReleaseTimeMs == 0;
  }

  /** Returns whether {@code location} is in the root object, which no usage table lists. */
  public boolean containsBlock(BlockLocation location) {
    return usageTable != null && usageTable.objectId().equals(location.objectId());
  }

  public ShardHeader withAddedExtents(int extentCount) {
    return new ShardHeader(
        generation,
        usageTable,
        addedExtentCount + extentCount,
        foldTimeMs,
        trimTimeMs,
        orphanScanTimeMs,
        oldestReleaseTimeMs,
        revision);
  }

  public ShardHeader withUsageTable(BlockLocation location) {
    return new ShardHeader(
        generation + 1,
        location,
        addedExtentCount,
        foldTimeMs,
        trimTimeMs,
        orphanScanTimeMs,
        oldestReleaseTimeMs,
        revision);
  }

  public ShardHeader withFold(long timeMs, boolean trimmed) {
    return new ShardHeader(
        generation,
        usageTable,
        0,
        timeMs,
        trimmed ? timeMs : trimTimeMs,
        orphanScanTimeMs,
        oldestReleaseTimeMs,
        revision);
  }

  public ShardHeader withOrphanScanTime(long timeMs) {
    return new ShardHeader(
        generation,
        usageTable,
        addedExtentCount,
        foldTimeMs,
        trimTimeMs,
        timeMs,
        oldestReleaseTimeMs,
        revision);
  }

  public ShardHeader withOldestReleaseTime(long timeMs) {
    return new ShardHeader(
        generation,
        usageTable,
        addedExtentCount,
        foldTimeMs,
        trimTimeMs,
        orphanScanTimeMs,
        timeMs,
        revision);
  }

  public ShardHeader withNextRevision() {
    return new ShardHeader(
        generation,
        usageTable,
        addedExtentCount,
        foldTimeMs,
        trimTimeMs,
        orphanScanTimeMs,
        oldestReleaseTimeMs,
        revision + 1);
  }
}
