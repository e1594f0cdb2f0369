package io.tidelog.history.context;

import io.tidelog.common.settings.Setting;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.history.MaintenancePolicy;
import io.tidelog.metadata.history.Shards;
import java.util.concurrent.TimeUnit;

/** Settings of uploads, cold reads and maintenance jobs. */
public final class HistorySettings {
  private static final int MIB = 1 << 20;
  private static final long MAX_INTERVAL_MS = TimeUnit.DAYS.toMillis(30);

  public static final Setting<Long> CACHE_COLD_BYTES =
      Setting.ofLong(
          "cache.cold.bytes",
          1024L * MIB,
          MIB,
          1L << 40,
          "The memory for data and index pages that were read from the object store. Erasure borrows up to three quarters of it if its deadline requires that.");
  public static final Setting<Long> READ_BYTES_PER_SECOND =
      Setting.ofLong(
          "history.read.bytes.per.second",
          1024L * MIB,
          MIB,
          1L << 40,
          "The highest rate at which a broker reads from the object store for consumers, and at which it delivers those records.");
  public static final Setting<Long> READ_MIN_BYTES_PER_SECOND =
      Setting.ofLong(
          "history.read.min.bytes.per.second",
          96L * MIB,
          MIB,
          1L << 40,
          "The rate to which a broker lowers these reads while its producers are delayed.");
  public static final Setting<Integer> READ_BACKOFF_LATENCY_MS =
      Setting.ofInt(
          "history.read.backoff.latency.ms",
          10,
          1,
          600_000,
          "Producers count as delayed while more than 1% of their requests take longer in the broker than this, or 1 ms longer than their p99 without a replay.");
  public static final Setting<Integer> OBJECT_BYTES =
      Setting.ofInt(
          "history.object.bytes",
          128 * MIB,
          4096,
          1024 * MIB,
          "The target size of an object. Compaction holds one object in memory.");
  public static final Setting<Integer> EXTENT_BYTES =
      Setting.ofInt(
          "history.extent.bytes",
          MIB,
          256,
          64 * MIB,
          "The maximum size of an extent with several batches. An extent is the unit of indexing, reading and caching.");
  public static final Setting<Integer> SMALL_EXTENT_BYTES =
      Setting.ofInt(
          "history.small.extent.bytes",
          256 << 10,
          0,
          64 * MIB,
          "A partition with less data than this in a flush is staged, and later merged by compaction.");
  public static final Setting<Integer> COMPACTION_OBJECT_COUNT =
      Setting.ofInt(
          "history.compaction.object.count",
          12,
          2,
          1000,
          "The number of staged objects that starts a compaction before its interval has elapsed.");
  public static final Setting<Long> COMPACTION_INTERVAL_MS =
      Setting.ofLong(
          "history.compaction.interval.ms",
          300_000,
          1,
          MAX_INTERVAL_MS,
          "The age at which staged objects are compacted.");
  public static final Setting<Integer> FOLD_EXTENT_COUNT =
      Setting.ofInt(
          "history.index.fold.extent.count",
          24_576,
          1,
          1 << 20,
          "The number of new extents in one index shard that moves them from the controller to index pages.");
  public static final Setting<Integer> PAGE_EXTENT_COUNT =
      Setting.ofInt(
          "history.index.page.extent.count",
          256,
          1,
          1 << 20,
          "The minimum number of extents in a leaf page of the index.");
  public static final Setting<Long> INDEX_INTERVAL_MS =
      Setting.ofLong(
          "history.index.interval.ms",
          300_000,
          1,
          MAX_INTERVAL_MS,
          "How often an index shard may be rewritten for retention, deletion and compacted topics.");
  public static final Setting<Long> DELETE_DELAY_MS =
      Setting.ofLong(
          "history.delete.delay.ms",
          60_000,
          0,
          MAX_INTERVAL_MS,
          "The minimum time for which an object stays in the store after its last reference is removed.");
  public static final Setting<Long> ORPHAN_SCAN_INTERVAL_MS =
      Setting.ofLong(
          "history.orphan.scan.interval.ms",
          TimeUnit.HOURS.toMillis(12),
          1,
          MAX_INTERVAL_MS,
          "How often the bucket is listed to delete objects that were never committed.");
  public static final Setting<Long> POLL_INTERVAL_MS =
      Setting.ofLong(
          "history.poll.interval.ms",
          15_000,
          1,
          MAX_INTERVAL_MS,
          "How often a broker asks the controller for a maintenance job.");

  public static final Setting<Long> CLEANER_MAP_BYTES =
      Setting.ofLong(
          "history.cleaner.map.bytes",
          128L * MIB,
          1024,
          1L << 40,
          "The most memory for the keys of one pass over a compacted topic's partition, at 30 bytes per key. A pass uses at most 2 GiB, and a quarter of the heap.");

  public static final Setting<Long> ERASE_DEADLINE_MS =
      Setting.ofLong(
          "history.erase.deadline.ms",
          TimeUnit.HOURS.toMillis(24),
          1000,
          TimeUnit.DAYS.toMillis(3650),
          "The time within which deleted and expired records leave the bucket. A short deadline also shortens the other history intervals.");

  public static final Setting<Boolean> COMPRESSION_ENABLED =
      Setting.ofBoolean(
          "history.compression.enabled",
          true,
          "Whether extents are compressed with zstd in the bucket. Consumers receive the original bytes.");
  public static final Setting<Integer> SHARD_COUNT =
      Setting.of(
          "history.index.shard.count",
          "32",
          "The number of index shards: a power of two from 32 to 1024, about one for every 2,000 partitions. A cluster's first upload fixes it.",
          HistorySettings::parseShardCount);

  private HistorySettings() {}

  /**
   * A deleted record waits up to a sixteenth of the erase deadline for the trim of its extent, and
   * then a quarter until the erasure of the old block starts.
   */
  public static MaintenancePolicy readMaintenancePolicy(Settings settings) {
    long deadlineMs = settings.getValue(ERASE_DEADLINE_MS);
    long maxStepMs = deadlineMs / 32;
    return new MaintenancePolicy(
        settings.getValue(COMPACTION_OBJECT_COUNT),
        Math.min(maxStepMs, settings.getValue(COMPACTION_INTERVAL_MS)),
        settings.getValue(FOLD_EXTENT_COUNT),
        Math.min(maxStepMs, settings.getValue(INDEX_INTERVAL_MS)),
        Math.min(maxStepMs, settings.getValue(DELETE_DELAY_MS)),
        Math.min(deadlineMs / 2, settings.getValue(ORPHAN_SCAN_INTERVAL_MS)),
        Math.min(maxStepMs, settings.getValue(POLL_INTERVAL_MS)),
        deadlineMs / 4);
  }

  private static int parseShardCount(String text) {
    int shardCount = Integer.parseInt(text);
    if (!Shards.isValidCount(shardCount)) {
      throw new IllegalArgumentException("expected a power of two from 32 to 1024");
    }
    return shardCount;
  }
}
