package io.tidelog.metadata.history;

import io.tidelog.metadata.model.Tail;
import java.util.List;

/**
 * A partition's history and its ownership, from one version of the controller's state.
 *
 * @param logStartOffset the partition's retained start, which clients may not see; Long.MAX_VALUE
 *     if the topic is gone
 */
public record PartitionIndex(PartitionHistory history, long logStartOffset, List<Tail> tails) {
  /** Returns the offset below which no extent will be added. */
  public long getUploadedOffset() {
    return tails.isEmpty() ? Long.MAX_VALUE : tails.getFirst().startOffset();
  }

  /** Returns the recent extents before the first tail, between which no extent can be added. */
  public List<Extent> decodeFoldableExtents() {
    List<Extent> recent = history.decodeRecentExtents();
    return recent.subList(0, IndexEntries.findFirstEndingAfter(recent, getUploadedOffset()));
  }

  /** Returns whether the block of the first live extent may have records below logStartOffset. */
  public boolean needsTrim() {
    return logStartOffset > (history.root() == null ? 0 : history.root().erasedOffset());
  }
}
