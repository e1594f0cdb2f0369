package io.tidelog.metadata.history;

/**
 * An object's size and the bytes of its blocks that the index refers to, or a change to both. An
 * object is dead once its {@code liveBytes} sum to 0.
 */
public record LedgerEntry(ObjectId objectId, long sizeBytes, long liveBytes) {
  public LedgerEntry addChange(LedgerEntry other) {
    return new LedgerEntry(objectId, sizeBytes + other.sizeBytes, liveBytes + other.liveBytes);
  }

  /** Returns the change for a block that the index no longer refers to. */
  public static LedgerEntry ofRelease(BlockLocation location) {
    return new LedgerEntry(location.objectId(), 0, -location.sizeBytes());
  }
}
