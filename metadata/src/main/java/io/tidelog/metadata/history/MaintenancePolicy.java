package io.tidelog.metadata.history;

/**
 * A broker's thresholds for maintenance jobs. See HistorySettings for their meaning.
 *
 * @param compactionObjectCount the number of staged objects that makes a compaction due at once
 * @param foldExtentCount the number of new extents in a shard that makes a fold due at once
 */
public record MaintenancePolicy(
    int compactionObjectCount,
    long compactionIntervalMs,
    int foldExtentCount,
    long indexIntervalMs,
    long deleteDelayMs,
    long orphanScanIntervalMs) {}
