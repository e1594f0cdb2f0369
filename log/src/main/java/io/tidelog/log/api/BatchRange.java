package io.tidelog.log.api;

/** Consecutive batches of one partition in the hot cache. Mutable, so that a reader reuses it. */
public final class BatchRange {
  private long lastEntryId;
  private int sizeBytes;
  private long nextOffset;

  public void setBounds(long lastEntryId, int sizeBytes, long nextOffset) {
    this.lastEntryId = lastEntryId;
    this.sizeBytes = sizeBytes;
    this.nextOffset = nextOffset;
  }

  /** Returns the id of the last batch in the hot cache's index. */
  public long getLastEntryId() {
    return lastEntryId;
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the offset after the last batch, or the requested offset if the range is empty. */
  public long getNextOffset() {
    return nextOffset;
  }
}
