package io.tidelog.log.api;

import java.util.function.IntConsumer;

/**
 * Reads the published offsets and the hot cache without a lock while the log appends. It names a
 * partition by {@link ReadablePartition#getSlot} and {@link ReadablePartition#getVersion}, and so
 * touches none of its objects. One instance per thread.
 */
public interface HotReader {
  /** Receives a batch, whose memory is valid until {@link #unpinSegments}. */
  interface BatchConsumer {
    void acceptBatch(CachedSegment segment, int index, int sizeBytes);
  }

  /** Returns whether {@link #readChanges} would pass a slot. */
  boolean hasChanges();

  /**
   * Passes the slots whose offsets or version changed since the previous call. Returns false if
   * there were too many, so that any slot may have changed.
   */
  boolean readChanges(IntConsumer consumer);

  /** Makes {@link #readChanges} pass only later changes. */
  void skipChanges();

  /** May be below the log start offset. Read it before the high watermark. */
  long getLastStableOffset(int slot);

  long getHighWatermark(int slot);

  /**
   * Returns whether the offsets that were just read from {@code slot} belong to {@code version}.
   */
  boolean hasVersion(int slot, long version);

  /**
   * Sets {@code range} to the whole batches that fit in {@code maxBytes}, from the one that
   * contains {@code offset} and up to {@code endOffset}. Reads no record bytes. The range is empty
   * if the slot no longer has {@code version}.
   *
   * @param endOffset above {@code offset}, and at most the high watermark
   * @param allowOversize whether to include the first batch even if it exceeds {@code maxBytes}
   * @return false if {@code offset} is not cached and needs {@link ReadablePartition#readCold}
   */
  boolean locateBatches(
      int slot,
      long version,
      long offset,
      long endOffset,
      int maxBytes,
      boolean allowOversize,
      BatchRange range);

  /**
   * Loads what {@link #locateBatches} needs into the CPU's cache. The cache misses of a short loop
   * of these calls overlap. Store the result, so that the compiler keeps the loads.
   */
  long prefetchState(int slot);

  /**
   * Loads the batches that were confirmed since the previous call, and their index. One sequential
   * pass costs a fraction of the scattered reads that it serves.
   */
  long prefetchNewBatches();

  /**
   * Passes every batch of {@code range}, which was located from {@code offset}, in order; or none,
   * and returns false, if one was evicted or the slot no longer has {@code version}.
   */
  boolean readBatches(
      int slot, long version, long offset, BatchRange range, BatchConsumer consumer);

  /** Counts bytes sent to a consumer, for the balancer. */
  void recordFetch(int slot, int sizeBytes);

  /** Lets the cache reuse the segments that {@link #readBatches} has read. */
  void unpinSegments();
}
