package io.tidelog.metadata.history;

/**
 * The offsets [startOffset, endOffset) of a partition: their batches, or a page that lists them.
 */
public sealed interface IndexEntry permits Extent, PageReference {
  BlockLocation location();

  long startOffset();

  long endOffset();

  /** Returns an upper bound of the timestamps. It is the upload time if no record has one. */
  long maxTimestamp();

  /** Returns the total size of the batches. */
  long dataSizeBytes();

  /**
   * Returns the lowest firstOffset of the aborted transactions that end here, or Long.MAX_VALUE.
   */
  long abortedStartOffset();
}
