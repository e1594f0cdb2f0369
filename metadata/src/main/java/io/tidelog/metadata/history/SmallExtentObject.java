package io.tidelog.metadata.history;

/**
 * An object of small extents that awaits a merge. The controller tracks it instead of a usage
 * table.
 *
 * @param brokerId its writer
 * @param merged whether it is the output of a merge that was too small to be final
 */
public record SmallExtentObject(
    UsageEntry usage, int brokerId, long createdTimeMs, boolean merged, long[] partitionIds) {
  public ObjectId getObjectId() {
    return usage.objectId();
  }
}
