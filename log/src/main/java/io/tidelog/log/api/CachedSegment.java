package io.tidelog.log.api;

import io.netty.buffer.ByteBuf;

/** A WAL segment in the hot cache. Thread-safe. */
public interface CachedSegment {
  /** Returns the memory, which is not reused while it or a slice of it is retained. */
  ByteBuf getBuffer();

  /** Returns whether the segment is evicted, or in the older half of the cache. */
  boolean isReleaseRequested();
}
