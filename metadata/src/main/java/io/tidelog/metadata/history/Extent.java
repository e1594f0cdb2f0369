package io.tidelog.metadata.history;

import io.tidelog.metadata.model.AbortedTransaction;
import java.util.List;

/**
 * Consecutive batches of one partition in one block, which is the unit of reading and caching. The
 * block may begin with batches below {@code startOffset}, if its upload overlapped an earlier one.
 *
 * @param abortedTransactions those whose marker is in this extent
 * @param dataSizeBytes exceeds the size of the block's payload if that is compressed
 */
public record Extent(
    BlockLocation location,
    long startOffset,
    long endOffset,
    long maxTimestamp,
    List<AbortedTransaction> abortedTransactions,
    long dataSizeBytes)
    implements IndexEntry {
  @Override
  public long abortedStartOffset() {
    long lowestOffset = Long.MAX_VALUE;
    for (AbortedTransaction transaction : abortedTransactions) {
      lowestOffset = Math.min(lowestOffset, transaction.firstOffset());
    }
    return lowestOffset;
  }

  /** Returns this extent without the offsets below {@code offset}. */
  public Extent clipStart(long offset) {
    if (offset <= startOffset) {
      return this;
    }
    return new Extent(
        location,
        offset,
        endOffset,
        maxTimestamp,
        abortedTransactions.stream().filter(aborted -> aborted.markerOffset() >= offset).toList(),
        dataSizeBytes);
  }
}
