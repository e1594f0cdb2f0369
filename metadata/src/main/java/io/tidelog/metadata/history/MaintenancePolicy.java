package io.tidelog.metadata.history;

/**
 * A broker's thresholds for maintenance jobs. See HistorySettings for their meaning.
 *
 * @param compactionObjectCount the number of staged objects that makes a merge due at once
 * @param foldExtentCount the number of new extents in a shard that makes a fold due at once
 * @param eraseDelayMs the age at which a released block is erased
 */
public record MaintenancePolicy(
    int compactionObjectCount,
    long compactionIntervalMs,
    int foldExtentCount,
    long indexIntervalMs,
    long deleteDelayMs,
    long orphanScanIntervalMs,
    long pollIntervalMs,
    long eraseDelayMs) {

  /**
   * Returns how long releases are collected for one index update, and dead objects for one
   * deletion. By default, both waits and their two polls add up to deleteDelayMs.
   */
  public long getReleaseIntervalMs() {
    return deleteDelayMs / 4;
  }

  /** Returns the interval between trims, which is also the longest time that a job is skipped. */
  public long getEraseStepMs() {
    return eraseDelayMs / 4;
  }

  /** Returns the age by which a released block should be gone. It leaves slack to the deadline. */
  public long getEraseTargetMs() {
    return 5 * eraseDelayMs / 2;
  }
}
