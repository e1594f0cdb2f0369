package io.tidelog.history.read;

import static io.tidelog.common.Invariants.checkState;

import io.tidelog.common.Completions;
import io.tidelog.history.context.HistoryMetrics;
import io.tidelog.history.io.BlockReader;
import io.tidelog.history.io.ReadFailures;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.IndexEntries;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.PageReference;
import io.tidelog.metadata.history.PartitionHistory;
import io.tidelog.metadata.history.PartitionIndex;
import io.tidelog.metadata.model.AbortedTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves offsets to extents, with at most one read of a root page and one of a leaf page.
 * Confined to the scheduler, on which its futures complete.
 */
final class IndexReader {
  private static final Logger LOG = LoggerFactory.getLogger(IndexReader.class);

  private final HistoryMetrics metrics;
  private final IndexCache indexes;
  private final BlockCache pages;
  private final DecodedEntryCache<BlockLocation, IndexEntry> rootPages =
      new DecodedEntryCache<>(IndexCodec::decodeEntries);
  private final DecodedEntryCache<BlockLocation, Extent> leafPages =
      new DecodedEntryCache<>(IndexCodec::decodeExtents);

  /** A history equals only one that has the same array instance. */
  private final DecodedEntryCache<PartitionHistory, Extent> recentExtents =
      new DecodedEntryCache<>(IndexCodec::decodeExtents);

  IndexReader(HistoryMetrics metrics, IndexCache indexes, BlockCache pages) {
    this.metrics = metrics;
    this.indexes = indexes;
    this.pages = pages;
  }

  /**
   * Runs {@code operation} on an index that is complete for {@code range} and below {@code
   * uploadedOffset}. If an object is missing because a job replaced it, runs it again on a new one.
   */
  <T> CompletableFuture<T> runWithIndex(
      OffsetRange range,
      long uploadedOffset,
      Function<PartitionIndex, CompletableFuture<T>> operation) {
    return indexes
        .getIndex(range.partitionId(), cached -> isComplete(cached, range, uploadedOffset))
        .thenApply(index -> requireComplete(index, range, uploadedOffset))
        .thenCompose(index -> retryIfReplaced(index, range, uploadedOffset, operation));
  }

  /** Returns the root's entries and the recent extents that end after {@code offset}. */
  CompletableFuture<List<IndexEntry>> listEntries(
      PartitionIndex index, long offset, Requester requester) {
    IndexRoot root = index.history().root();
    return recentExtents
        .getEntries(
            index.history(), history -> CompletableFuture.completedFuture(history.recentExtents()))
        .thenCompose(
            recent -> {
              CompletableFuture<List<IndexEntry>> rootEntries =
                  root == null || (!recent.isEmpty() && recent.getFirst().startOffset() <= offset)
                      ? CompletableFuture.completedFuture(List.of())
                      : rootPages.getEntries(root.location(), page -> readPage(page, requester));
              return rootEntries.thenApply(
                  indexed -> {
                    List<IndexEntry> entries =
                        new ArrayList<>(IndexEntries.listEndingAfter(indexed, offset));
                    entries.addAll(IndexEntries.listEndingAfter(recent, offset));
                    return entries;
                  });
            });
  }

  /**
   * Throws {@link CorruptDataException} unless the first of {@code entries} starts by {@code
   * offset}.
   */
  void requireOffset(List<IndexEntry> entries, OffsetRange range, long offset) {
    if (entries.isEmpty() || entries.getFirst().startOffset() > offset) {
      metrics.corruptBlocks().inc();
      String message = "No extent of partitionId=" + range.partitionId() + " has offset=" + offset;
      LOG.error("{}", message);
      throw new CorruptDataException(message);
    }
  }

  /** Returns the extents of an entry. */
  CompletableFuture<List<Extent>> listExtents(IndexEntry entry, Requester requester) {
    return switch (entry) {
      case Extent extent -> CompletableFuture.completedFuture(List.of(extent));
      case PageReference page ->
          leafPages.getEntries(page.location(), location -> readPage(location, requester));
    };
  }

  /**
   * Returns the extents in {@code range}, up to {@code maxCount}, reading the pages that list them.
   *
   * @param entries those that end after the range's startOffset
   */
  CompletableFuture<List<IndexEntry>> expandEntries(
      List<IndexEntry> entries, OffsetRange range, int maxCount, Requester requester) {
    for (int index = 0;
        index < Math.min(maxCount, entries.size()) && range.overlapsEntry(entries.get(index));
        index++) {
      if (entries.get(index) instanceof PageReference page) {
        int pageIndex = index;
        return listExtents(page, requester)
            .thenCompose(
                extents -> {
                  List<IndexEntry> expanded = new ArrayList<>(entries.subList(0, pageIndex));
                  expanded.addAll(IndexEntries.listEndingAfter(extents, range.startOffset()));
                  expanded.addAll(entries.subList(pageIndex + 1, entries.size()));
                  return expandEntries(expanded, range, maxCount, requester);
                });
      }
    }
    return CompletableFuture.completedFuture(entries);
  }

  /** Returns the aborted transactions of {@code entries} that overlap [startOffset, endOffset). */
  CompletableFuture<List<AbortedTransaction>> findAbortedTransactions(
      List<IndexEntry> entries, long startOffset, long endOffset, Requester requester) {
    List<CompletableFuture<List<Extent>>> candidates =
        entries.stream()
            .filter(entry -> entry.abortedStartOffset() < endOffset)
            .map(entry -> listExtents(entry, requester))
            .toList();
    return Completions.awaitAll(candidates)
        .thenApply(
            _ ->
                candidates.stream()
                    .flatMap(extents -> extents.join().stream())
                    .flatMap(extent -> extent.abortedTransactions().stream())
                    .filter(
                        aborted ->
                            aborted.firstOffset() < endOffset
                                && aborted.markerOffset() >= startOffset)
                    .toList());
  }

  private CompletableFuture<byte[]> readPage(BlockLocation location, Requester requester) {
    return pages
        .readPayload(location, location.getPayloadSizeBytes(), requester)
        .thenApply(
            payload -> {
              if (requester.search()) {
                pages.finishSearch(location);
              }
              return BlockReader.consumeBytes(payload);
            });
  }

  private <T> CompletableFuture<T> retryIfReplaced(
      PartitionIndex index,
      OffsetRange range,
      long uploadedOffset,
      Function<PartitionIndex, CompletableFuture<T>> operation) {
    return operation
        .apply(index)
        .exceptionallyCompose(
            failure -> {
              if (!ReadFailures.isMissing(failure)) {
                return CompletableFuture.failedFuture(failure);
              }
              return loadCompleteIndex(range, uploadedOffset)
                  .thenCompose(
                      current -> {
                        if (isUnchanged(index, current)) {
                          metrics.corruptBlocks().inc();
                          LOG.error(
                              "A committed object is missing or truncated: {}: {}",
                              range,
                              Completions.unwrapFailure(failure).getMessage());
                          return CompletableFuture.failedFuture(failure);
                        }
                        return retryIfReplaced(current, range, uploadedOffset, operation);
                      });
            });
  }

  private static boolean isUnchanged(PartitionIndex previous, PartitionIndex current) {
    return previous.logStartOffset() == current.logStartOffset()
        && Objects.equals(previous.history().root(), current.history().root())
        && Arrays.equals(previous.history().recentExtents(), current.history().recentExtents());
  }

  private CompletableFuture<PartitionIndex> loadCompleteIndex(
      OffsetRange range, long uploadedOffset) {
    return indexes
        .loadIndex(range.partitionId())
        .thenApply(index -> requireComplete(index, range, uploadedOffset));
  }

  private static PartitionIndex requireComplete(
      PartitionIndex index, OffsetRange range, long uploadedOffset) {
    checkState(
        isComplete(index, range, uploadedOffset),
        "%s and uploadedOffset=%d are not in objects: tails=%s",
        range,
        uploadedOffset,
        index.tails());
    return index;
  }

  /** Returns whether no later commit can add an extent in the range or below the offset. */
  private static boolean isComplete(PartitionIndex index, OffsetRange range, long uploadedOffset) {
    return index.getUploadedOffset() >= uploadedOffset
        && index.tails().stream()
            .noneMatch(
                tail ->
                    Math.max(tail.startOffset(), range.startOffset())
                        < Math.min(tail.endOffset(), range.endOffset()));
  }
}
