package io.tidelog.metadata.history;

/**
 * A broker's thresholds for maintenance jobs. See HistorySettings for their meaning.
 *
 * @param compactionObjectCount the number of staged objects that makes a merge due at once
 * @param foldExtentCount the number of new extents in a shard that makes a fold due at once
 * @param eraseDelayMs the age at which a released block is erased, and the interval between trims
 */
public record MaintenancePolicy(
    int compactionObjectCount,
    long compactionIntervalMs,
    int foldExtentCount,
    long indexIntervalMs,
    long deleteDelayMs,
    long orphanScanIntervalMs,
    long pollIntervalMs,
    long eraseDelayMs) {}
