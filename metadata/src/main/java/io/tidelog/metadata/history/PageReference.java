package io.tidelog.metadata.history;

import java.util.List;

/** A root page's summary of an immutable leaf page, which lists only extents. */
public record PageReference(
    BlockLocation location,
    long startOffset,
    long endOffset,
    long maxTimestamp,
    long dataSizeBytes,
    long abortedStartOffset)
    implements IndexEntry {

  public static PageReference summarize(BlockLocation location, List<Extent> extents) {
    return new PageReference(
        location,
        extents.getFirst().startOffset(),
        extents.getLast().endOffset(),
        extents.stream().mapToLong(Extent::maxTimestamp).max().orElseThrow(),
        extents.stream().mapToLong(Extent::dataSizeBytes).sum(),
        extents.stream().mapToLong(Extent::abortedStartOffset).min().orElseThrow());
  }
}
