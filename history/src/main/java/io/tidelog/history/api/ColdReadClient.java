package io.tidelog.history.api;

/** The consumer for which objects are read. Its methods are called on any thread. */
@FunctionalInterface
public interface ColdReadClient {
  /** Gets the bound of the result's size before a record is read. False fails the read. */
  boolean reserveBytes(int sizeBytes);

  /**
   * Returns how fast the partition grows ahead of the consumer, which raises the consumer's share
   * of the broker's read rate.
   */
  default long getIngestBytesPerSecond() {
    return 0;
  }
}
