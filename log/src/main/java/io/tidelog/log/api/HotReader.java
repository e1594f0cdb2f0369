package io.tidelog.log.api;

/** Reads the hot cache without a lock while the log appends to it. One instance per thread. */
public interface HotReader {
  /** Receives a batch, whose memory is valid until {@link #unpinSegments}. */
  interface BatchConsumer {
    void acceptBatch(CachedSegment segment, int index, int sizeBytes);
  }

  /**
   * Sets {@code range} to the whole batches that fit in {@code maxBytes}, from the one that
   * contains {@code offset} and up to {@code endOffset}. Reads no record bytes.
   *
   * @param endOffset above {@code offset}, and at most the high watermark
   * @param allowOversize whether to include the first batch even if it exceeds {@code maxBytes}
   * @return false if {@code offset} is not cached and needs {@link ReadablePartition#readCold}
   */
  boolean locateBatches(
      ReadablePartition partition,
      long offset,
      long endOffset,
      int maxBytes,
      boolean allowOversize,
      BatchRange range);

  /** Loads what {@link #locateBatches} needs. See {@link LeaderPartition#prefetchState}. */
  long prefetchState(ReadablePartition partition);

  /**
   * Loads the batches that were confirmed since the previous call, and their index. One sequential
   * pass costs a fraction of the scattered reads that it serves.
   */
  long prefetchNewBatches();

  /**
   * Passes every batch of {@code range}, which was located from {@code offset}, in order; or none,
   * and returns false, if one was evicted.
   */
  boolean readBatches(
      ReadablePartition partition, long offset, BatchRange range, BatchConsumer consumer);

  /** Lets the cache reuse the segments that {@link #readBatches} has read. */
  void unpinSegments();
}
