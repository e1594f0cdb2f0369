package io.tidelog.metadata.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The root object of a shard, which holds its partitions' root pages and its usage table.
 *
 * @param generation counts the replacements of the usage table
 * @param usageTable the last block of the root object, or null before the first index job
 * @param addedExtentCount the extents committed since the last fold
 * @param trimTimeMs when an index job last removed the deleted records of each first extent
 * @param releaseTimesMs for each of the shard's {@link ErasureGroups}, since when the usage table
 *     has a block that awaits erasure, or Long.MAX_VALUE. Empty if the table does not record
 *     releases
 * @param revision counts the starts and ends of the jobs that replace root pages
 */
public record ShardHeader(
    long generation,
    @Nullable BlockLocation usageTable,
    long addedExtentCount,
    long foldTimeMs,
    long trimTimeMs,
    long orphanScanTimeMs,
    List<Long> releaseTimesMs,
    long revision) {
  public static final ShardHeader EMPTY = new ShardHeader(0, null, 0, 0, 0, 0, List.of(), 0);

  public boolean hasUnknownReleases() {
    return usageTable != null && releaseTimesMs.isEmpty();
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
        releaseTimesMs,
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
        releaseTimesMs,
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
        releaseTimesMs,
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
        releaseTimesMs,
        revision);
  }

  public ShardHeader withReleaseTimes(List<Long> timesMs) {
    return new ShardHeader(
        generation,
        usageTable,
        addedExtentCount,
        foldTimeMs,
        trimTimeMs,
        orphanScanTimeMs,
        List.copyOf(timesMs),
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
        releaseTimesMs,
        revision + 1);
  }
}
