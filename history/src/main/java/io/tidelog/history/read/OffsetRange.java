package io.tidelog.history.read;

import io.tidelog.metadata.history.IndexEntry;

/** The offsets [startOffset, endOffset) of a partition. */
public record OffsetRange(long partitionId, long startOffset, long endOffset) {
  boolean overlapsEntry(IndexEntry entry) {
    return entry.endOffset() > startOffset && entry.startOffset() < endOffset;
  }
}
