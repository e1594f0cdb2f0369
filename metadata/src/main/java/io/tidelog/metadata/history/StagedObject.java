package io.tidelog.metadata.history;

/**
 * An object of small extents that awaits compaction. The controller tracks it instead of a ledger.
 *
 * @param brokerId its writer
 * @param compacted whether it is the output of a compaction that was too small to be final
 */
public record StagedObject(
    LedgerEntry usage, int brokerId, long createdTimeMs, boolean compacted, long[] partitionIds) {
  public ObjectId getObjectId() {
    return usage.objectId();
  }
}
