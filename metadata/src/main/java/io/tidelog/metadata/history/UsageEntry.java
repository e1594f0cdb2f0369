package io.tidelog.metadata.history;

/**
 * An object's size and the bytes of its blocks that the index refers to, or a change to them. An
 * object is dead once its {@code liveBytes} sum to 0.
 *
 * @param releasedBytes of the blocks that the index no longer refers to and that await erasure
 */
public record UsageEntry(ObjectId objectId, long sizeBytes, long liveBytes, long releasedBytes) {
  /** Returns the change for a block that the index no longer refers to. */
  public static UsageEntry ofRelease(BlockLocation location) {
    return new UsageEntry(location.objectId(), 0, -location.sizeBytes(), location.sizeBytes());
  }

  public UsageEntry addChange(UsageEntry other) {
    return new UsageEntry(
        objectId,
        sizeBytes + other.sizeBytes,
        liveBytes + other.liveBytes,
        releasedBytes + other.releasedBytes);
  }

  public UsageEntry negateChange() {
    return new UsageEntry(objectId, -sizeBytes, -liveBytes, -releasedBytes);
  }

  public boolean isZero() {
    return sizeBytes == 0 && liveBytes == 0 && releasedBytes == 0;
  }
}
