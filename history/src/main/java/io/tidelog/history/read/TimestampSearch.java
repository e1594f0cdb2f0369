package io.tidelog.history.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.common.Scheduler;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.api.TimestampedOffset;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.format.Blocks;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexEntries;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.PageReference;
import io.tidelog.metadata.history.PartitionIndex;
import java.io.IOException;
import java.io.InputStream;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first record at or after a timestamp, or the first with the highest one. It visits the
 * entries in the order of their bounds, and stops once no other can hold a better record. Its steps
 * run one after another, on the scheduler or the executor.
 */
final class TimestampSearch {
  private final Scheduler scheduler;
  private final Executor executor;
  private final IndexReader indexReader;
  private final BlockCache extents;
  private final OffsetRange range;
  private final long timestamp;
  private final Requester requester;
  private final PriorityQueue<IndexEntry> candidates;
  private @Nullable TimestampedOffset best;

  /** Creates a search; {@code timestamp} may be {@link RecordBatches#HIGHEST_TIMESTAMP}. */
  TimestampSearch(
      Scheduler scheduler,
      Executor executor,
      IndexReader indexReader,
      BlockCache extents,
      OffsetRange range,
      long timestamp,
      Requester requester) {
    this.requester = requester;
    this.scheduler = scheduler;
    this.executor = executor;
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
        .thenCompose(_ -> AsyncLoops.repeatWhile(scheduler, this::visitNextCandidate))
        .whenCompleteAsync((_, _) -> candidates.clear(), scheduler)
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
                  .thenCompose(
                      payload ->
                          CompletableFuture.runAsync(() -> searchBatches(extent, payload), executor)
                              .whenCompleteAsync(
                                  (_, _) -> extents.finishSearch(extent.location()), scheduler));
        };
    return visit.thenApply(_ -> true);
  }

  /** Decompresses the extent only up to its first match. */
  private void searchBatches(Extent extent, ByteBuf payload) {
    long startOffset = Math.max(range.startOffset(), extent.startOffset());
    ByteBuf batch = Unpooled.buffer(RecordBatches.HEADER_SIZE_BYTES);
    try (InputStream input = Blocks.openPayload(payload, extent.dataSizeBytes())) {
      while (readBatch(input, batch)
          && RecordBatches.getBaseOffset(batch, 0) < range.endOffset()
          && isBetter(Long.MAX_VALUE, RecordBatches.getBaseOffset(batch, 0))) {
        long maxTimestamp = RecordBatches.getMaxTimestamp(batch, 0);
        if (RecordBatches.getEndOffset(batch, 0) > startOffset
            && maxTimestamp >= timestamp
            && isBetter(maxTimestamp, RecordBatches.getBaseOffset(batch, 0))) {
          RecordBatches.findOffset(batch, 0, timestamp, startOffset)
              .filter(
                  found ->
                      found.offset() < range.endOffset()
                          && isBetter(found.timestamp(), found.offset()))
              .ifPresent(found -> best = found);
        }
      }
    } catch (IOException e) {
      throw new CorruptDataException(
          "Invalid zstd frame in " + extent.location() + ": " + e.getMessage());
    }
  }

  /** Replaces the content of {@code batch} by the next one, or returns false at the end. */
  private static boolean readBatch(InputStream input, ByteBuf batch) throws IOException {
    int headerBytes = input.readNBytes(batch.array(), 0, RecordBatches.HEADER_SIZE_BYTES);
    if (headerBytes == 0) {
      return false;
    }
    int recordBytes = RecordBatches.getSizeBytes(batch, 0) - headerBytes;
    batch.writerIndex(headerBytes).ensureWritable(recordBytes);
    batch.writerIndex(headerBytes + input.readNBytes(batch.array(), headerBytes, recordBytes));
    return true;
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
