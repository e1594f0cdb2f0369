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

  public static PageReference summarizeEntries(
      BlockLocation location, List<? extends IndexEntry> entries) {
    return new PageReference(
        location,
        entries.getFirst().startOffset(),
        entries.getLast().endOffset(),
        entries.stream().mapToLong(IndexEntry::maxTimestamp).max().orElseThrow(),
        IndexEntries.sumDataSizeBytes(entries),
        entries.stream().mapToLong(IndexEntry::abortedStartOffset).min().orElseThrow());
  }

  /** Throws {@link CorruptDataException} unless this is the summary of {@code entries}. */
  public void validateEntries(List<? extends IndexEntry> entries) {
    if (entries.isEmpty() || !equals(summarizeEntries(location, entries))) {
      throw new CorruptDataException("The entries of the page do not match " + this);
    }
  }
}
