package io.tidelog.log;

import io.netty.buffer.ByteBuf;
import io.netty.util.IllegalReferenceCountException;
import io.tidelog.log.api.CachedSegment;

/**
 * One segment of a {@link HotCache}. A reader retains the buffer and then checks {@code evicted};
 * the cache sets {@code evicted} and then checks the reference count. One of them therefore sees
 * the other. The list of batches is confined to the log's thread.
 */
final class HotSegment implements CachedSegment {
  /** Counts the cache's segments, whereas {@code number} skips those that a large batch spans. */
  final long id;

  final long number;
  private final HotCache cache;
  private final ByteBuf buffer;
  private final SegmentBatches.Builder batches = new SegmentBatches.Builder();
  private volatile boolean evicted;

  HotSegment(HotCache cache, long id, long number, ByteBuf buffer) {
    this.cache = cache;
    this.id = id;
    this.number = number;
    this.buffer = buffer;
  }

  @Override
  public ByteBuf getBuffer() {
    return buffer;
  }

  @Override
  public boolean isReleaseRequested() {
    return evicted || id < cache.getFirstRecentId();
  }

  void addBatch(int index) {
    batches.addBatch(buffer, index);
  }

  /** Returns the batches so far, with the buffer retained. */
  SegmentBatches retainBatches() {
    return batches.build().retainBuffer();
  }

  void markAsEvicted() {
    evicted = true;
  }

  /** Retains the buffer, unless the segment has been evicted. */
  boolean tryPin() {
    try {
      buffer.retain();
    } catch (IllegalReferenceCountException _) {
      return false;
    }
    if (evicted) {
      buffer.release();
      return false;
    }
    return true;
  }
}
