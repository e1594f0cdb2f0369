package io.tidelog.metadata.history;

/**
 * An object's size and the bytes of its blocks that the index refers to, or a change to them. An
 * object is dead once its {@code liveBytes} sum to 0.
 *
 * @param releasedBytes of the blocks that the index no longer refers to and that await erasure
 * @param releaseAgeMs how long ago those count as released, because they had a grace period
 */
public record UsageEntry(
    ObjectId objectId, long sizeBytes, long liveBytes, long releasedBytes, long releaseAgeMs) {
  public UsageEntry(ObjectId objectId, long sizeBytes, long liveBytes, long releasedBytes) {
    this(objectId, sizeBytes, liveBytes, releasedBytes, 0);
  }

  /** Returns the change for a block that the index no longer refers to. */
  public static UsageEntry ofRelease(BlockLocation location) {
    return ofRelease(location, 0);
  }

  public static UsageEntry ofRelease(BlockLocation location, long releaseAgeMs) {
    return new UsageEntry(
        location.objectId(), 0, -location.sizeBytes(), location.sizeBytes(), releaseAgeMs);
  }

  public UsageEntry addChange(UsageEntry other) {
    return new UsageEntry(
        objectId,
        sizeBytes + other.sizeBytes,
        liveBytes + other.liveBytes,
        releasedBytes + other.releasedBytes,
        Math.max(releaseAgeMs, other.releaseAgeMs));
  }

  public UsageEntry negateChange() {
    return new UsageEntry(objectId, -sizeBytes, -liveBytes, -releasedBytes);
  }

  public boolean isZero() {
    return sizeBytes == 0 && liveBytes == 0 && releasedBytes == 0;
  }
}
