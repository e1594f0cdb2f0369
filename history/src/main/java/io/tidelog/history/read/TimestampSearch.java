package io.tidelog.history.read;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexEntries;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.PageReference;
import io.tidelog.metadata.history.PartitionIndex;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first record at or after a timestamp, or the first with the highest one. It visits the
 * entries in the order of their bounds, and stops once no other can hold a better record. Its steps
 * run one after another, on the scheduler or the executor.
 */
final class TimestampSearch {
  private final HistoryContext context;
  private final IndexReader indexReader;
  private final BlockCache extents;
  private final OffsetRange range;
  private final long timestamp;
  private final Requester requester;
  private final PriorityQueue<IndexEntry> candidates;
  private @Nullable TimestampedOffset best;

  /** Creates a search; {@code timestamp} may be {@link RecordBatches#HIGHEST_TIMESTAMP}. */
  TimestampSearch(
      HistoryContext context,
      IndexReader indexReader,
      BlockCache extents,
      OffsetRange range,
      long timestamp,
      Requester requester) {
    this.requester = requester;
    this.context = context;
    this.indexReader = indexReader;
    this.extents = extents;
    this.range = range;
    this.timestamp = timestamp;
    Comparator<IndexEntry> byOffset = Comparator.comparingLong(IndexEntry::startOffset);
    candidates =
        new PriorityQueue<>(
            timestamp == RecordBatches.HIGHEST_TIMESTAMP
                ? Comparator.comparingLong(IndexEntry::maxTimestamp)
                    .reversed()
                    .thenComparing(byOffset)
                : byOffset);
  }

  /** Runs the search. Called on the scheduler, on which the future completes. */
  CompletableFuture<Optional<TimestampedOffset>> findOffset(PartitionIndex index) {
    return indexReader
        .listEntries(index, range.startOffset(), requester)
        .thenAccept(
            entries -> {
              IndexEntries.validateContiguity(
                  entries.stream().filter(range::overlapsEntry).toList(), range.startOffset());
              addCandidates(entries);
            })
        .thenCompose(_ -> AsyncLoops.repeatWhile(context.scheduler(), this::visitNextCandidate))
        .whenCompleteAsync((_, _) -> candidates.clear(), context.scheduler())
        .thenApply(_ -> Optional.ofNullable(best));
  }

  private void addCandidates(List<? extends IndexEntry> entries) {
    entries.stream()
        .filter(entry -> range.overlapsEntry(entry) && entry.maxTimestamp() >= timestamp)
        .forEach(candidates::add);
  }

  private CompletableFuture<Boolean> visitNextCandidate() {
    IndexEntry entry = candidates.poll();
    if (entry == null || !isBetter(entry.maxTimestamp(), entry.startOffset())) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Void> visit =
        switch (entry) {
          case PageReference page ->
              indexReader.listExtents(page, requester).thenAccept(this::addCandidates);
          case Extent extent ->
              extents
                  .readPayload(extent.location(), extent.dataSizeBytes(), requester)
                  .whenComplete((_, _) -> extents.markConsumed(extent.location()))
                  .thenAcceptAsync(batches -> searchBatches(extent, batches), context.executor());
        };
    return visit.thenApply(_ -> true);
  }

  private void searchBatches(Extent extent, ByteBuf batches) {
    long startOffset = Math.max(range.startOffset(), extent.startOffset());
    try {
      for (int index = 0;
          index < batches.readableBytes()
              && RecordBatches.getBaseOffset(batches, index) < range.endOffset();
          index += RecordBatches.getSizeBytes(batches, index)) {
        long maxTimestamp = RecordBatches.getMaxTimestamp(batches, index);
        if (RecordBatches.getEndOffset(batches, index) > startOffset
            && maxTimestamp >= timestamp
            && isBetter(maxTimestamp, RecordBatches.getBaseOffset(batches, index))) {
          RecordBatches.findOffset(batches, index, timestamp, startOffset)
              .filter(
                  found ->
                      found.offset() < range.endOffset()
                          && isBetter(found.timestamp(), found.offset()))
              .ifPresent(found -> best = found);
        }
      }
    } finally {
      batches.release();
    }
  }

  private boolean isBetter(long candidateTimestamp, long candidateOffset) {
    if (best == null) {
      return true;
    }
    return (timestamp == RecordBatches.HIGHEST_TIMESTAMP && candidateTimestamp != best.timestamp())
        ? candidateTimestamp > best.timestamp()
        : candidateOffset < best.offset();
  }
}
