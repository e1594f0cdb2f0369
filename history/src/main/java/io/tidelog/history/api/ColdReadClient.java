package io.tidelog.history.api;

/** The consumer for which objects or WALs are read. Its methods are called on any thread. */
@FunctionalInterface
public interface ColdReadClient {
  /** Gets the bound of the result's size before an object is read. False fails the read. */
  boolean reserveBytes(int sizeBytes);

  /**
   * Returns how fast the partition grows ahead of the consumer, which raises the consumer's share
   * of the broker's read rate.
   */
  default long getIngestBytesPerSecond() {
    return 0;
  }

  /**
   * Returns whether a read that needs a volume should only call {@link #recordNextSegment}, and
   * then be cancelled.
   */
  default boolean skipsVolume() {
    return false;
  }

  /** Follows a read of a WAL with the segment in which the next one starts, or 0 if unknown. */
  default void recordNextSegment(long walEpoch, long segmentNumber) {}
}
