package io.tidelog.metadata.history;

import io.tidelog.metadata.model.Topic;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A topic's cleanup settings, with Kafka's defaults. A limit that is disabled is Long.MAX_VALUE.
 *
 * @param compacted whether only the latest record of each key is kept
 */
public record RetentionPolicy(
    long retentionMs,
    long retentionBytes,
    boolean compacted,
    double minDirtyRatio,
    long segmentBytes,
    long segmentMs,
    long minCompactionLagMs,
    long maxCompactionLagMs,
    long deleteRetentionMs) {
  private static final long DAY_MS = TimeUnit.DAYS.toMillis(1);
  private static final long MIN_DIRTY_BYTES = 4 << 20;

  /** Keeps everything. */
  public static final RetentionPolicy UNLIMITED =
      new RetentionPolicy(Long.MAX_VALUE, Long.MAX_VALUE, false, 0, 0, 0, 0, 0, 0);

  /** Returns {@link #UNLIMITED} for an unknown topic or a value that is not a number. */
  public static RetentionPolicy of(@Nullable Topic topic) {
    if (topic == null) {
      return UNLIMITED;
    }
    return parsePolicy(topic.resolveConfigs(), topic.isInternal());
  }

  /** As {@link #of}, for a topic's configs merged with the defaults. */
  public static RetentionPolicy parsePolicy(Map<String, String> configs, boolean internal) {
    String cleanupPolicy = internal ? "compact" : configs.getOrDefault("cleanup.policy", "delete");
    boolean deletes = cleanupPolicy.contains("delete");
    try {
      return new RetentionPolicy(
          deletes ? parseLimit(configs, "retention.ms", 7 * DAY_MS) : Long.MAX_VALUE,
          deletes ? parseLimit(configs, "retention.bytes", -1) : Long.MAX_VALUE,
          cleanupPolicy.contains("compact"),
          Double.parseDouble(configs.getOrDefault("min.cleanable.dirty.ratio", "0.5")),
          parseLimit(configs, "segment.bytes", 1 << 30),
          parseLimit(configs, "segment.ms", 7 * DAY_MS),
          parseLimit(configs, "min.compaction.lag.ms", 0),
          parseLimit(configs, "max.compaction.lag.ms", -1),
          parseLimit(configs, "delete.retention.ms", DAY_MS));
    } catch (NumberFormatException e) {
      return UNLIMITED;
    }
  }

  /**
   * Returns whether retention deletes the first extent of a partition of {@code totalSizeBytes}.
   */
  public boolean isExpired(IndexRoot.FirstExtent extent, long totalSizeBytes, long timeMs) {
    return timeMs - extent.maxTimestamp() > retentionMs
        || totalSizeBytes - extent.dataSizeBytes() >= retentionBytes;
  }

  /** Returns whether a partition has enough records above its cleanOffset for key compaction. */
  public boolean exceedsDirtyRatio(long dirtySizeBytes, long totalSizeBytes, long dirtyAgeMs) {
    boolean segmentRolled =
        dirtySizeBytes >= Math.min(segmentBytes, MIN_DIRTY_BYTES) || dirtyAgeMs >= segmentMs;
    return segmentRolled && (double) dirtySizeBytes >= minDirtyRatio * (double) totalSizeBytes;
  }

  public boolean isWithinMinCompactionLag(long timestamp, long timeMs) {
    return minCompactionLagMs > 0 && timeMs - timestamp < minCompactionLagMs;
  }

  /** Returns whether this policy may keep a record that {@code other} removes. */
  public boolean keepsMoreThan(RetentionPolicy other) {
    return retentionMs > other.retentionMs
        || retentionBytes > other.retentionBytes
        || (other.compacted
            && (!compacted
                || minCompactionLagMs > other.minCompactionLagMs
                || deleteRetentionMs > other.deleteRetentionMs));
  }

  /** Returns a policy that keeps every record that this one or {@code other} keeps. */
  public RetentionPolicy mergeLimits(RetentionPolicy other) {
    return new RetentionPolicy(
        Math.max(retentionMs, other.retentionMs),
        Math.max(retentionBytes, other.retentionBytes),
        compacted && other.compacted,
        minDirtyRatio,
        segmentBytes,
        segmentMs,
        Math.max(minCompactionLagMs, other.minCompactionLagMs),
        maxCompactionLagMs,
        Math.max(deleteRetentionMs, other.deleteRetentionMs));
  }

  /** Unlike {@link #UNLIMITED}, the result lets a compacted partition keep its cleaner state. */
  public RetentionPolicy withoutRetentionLimits() {
    return raiseLimits(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  public boolean hasRetentionLimit() {
    return retentionMs != Long.MAX_VALUE || retentionBytes != Long.MAX_VALUE;
  }

  public RetentionPolicy raiseLimits(long minRetentionMs, long minRetentionBytes) {
    return new RetentionPolicy(
        Math.max(retentionMs, minRetentionMs),
        Math.max(retentionBytes, minRetentionBytes),
        compacted,
        minDirtyRatio,
        segmentBytes,
        segmentMs,
        minCompactionLagMs,
        maxCompactionLagMs,
        deleteRetentionMs);
  }

  private static long parseLimit(Map<String, String> configs, String key, long defaultValue) {
    String text = configs.get(key);
    long value = text == null ? defaultValue : Long.parseLong(text.strip());
    return value < 0 ? Long.MAX_VALUE : value;
  }
}
