package io.tidelog.history.maintenance;

import static java.util.Objects.requireNonNull;

import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.IndexEntries;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.PageReference;
import io.tidelog.metadata.history.PartitionHistory;
import io.tidelog.metadata.protocol.HistoryQuery;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Finds the extents of one committed object that the current index refers to. */
final class ReferenceFinder {
  private static final int QUERY_PARTITION_COUNT = 512;

  private final JobContext context;
  private final Map<Long, List<IndexEntry>> extentsByPartitionId;
  private final long liveBytes;
  private final BackupBarrier backupBarrier;
  private final List<PartitionHistory> histories = new ArrayList<>();
  private final Set<BlockLocation> referenced = ConcurrentHashMap.newKeySet();

  ReferenceFinder(
      JobContext context, ObjectFooter footer, long liveBytes, BackupBarrier backupBarrier) {
    this.backupBarrier = backupBarrier;
    this.context = context;
    extentsByPartitionId = footer.entriesByPartitionId();
    this.liveBytes = liveBytes;
  }

  /** The result may include blocks that were released after {@code liveBytes} was counted. */
  CompletableFuture<Set<BlockLocation>> findReferencedBlocks() {
    return AsyncLoops.runForEach(
            context.getExecutor(),
            AsyncLoops.splitIntoBatches(
                List.copyOf(extentsByPartitionId.keySet()), QUERY_PARTITION_COUNT),
            this::loadHistories)
        .thenCompose(
            _ -> {
              Set<BlockLocation> unexpired =
                  histories.stream()
                      .flatMap(history -> listUnexpiredExtents(history).stream())
                      .map(IndexEntry::location)
                      .collect(Collectors.toSet());
              // Usually retention and deletion explain every released byte, and no page has to be
              // read.
              if (unexpired.stream().mapToLong(BlockLocation::sizeBytes).sum() <= liveBytes) {
                return CompletableFuture.completedFuture(unexpired);
              }
              return AsyncLoops.runInParallel(context.getExecutor(), histories, this::searchIndex)
                  .thenApply(_ -> referenced);
            });
  }

  private CompletableFuture<Void> loadHistories(List<Long> partitionIds) {
    return context
        .history()
        .controller()
        .runQuery(new HistoryQuery.DescribeIndexes(partitionIds))
        .thenAccept(
            result -> {
              backupBarrier.recordIndexes(result);
              result.indexes().forEach(index -> histories.add(index.history()));
            });
  }

  private List<IndexEntry> listUnexpiredExtents(PartitionHistory history) {
    IndexRoot.FirstExtent first = history.findFirstExtent();
    return first == null
        ? List.of()
        : IndexEntries.listEndingAfter(
            requireNonNull(extentsByPartitionId.get(history.partitionId())), first.endOffset() - 1);
  }

  private CompletableFuture<Void> searchIndex(PartitionHistory history) {
    List<IndexEntry> extents = listUnexpiredExtents(history);
    IndexRoot root = history.root();
    return searchEntries(history.decodeRecentExtents(), extents)
        .thenCompose(
            _ ->
                root == null || extents.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : searchPage(root.location(), extents));
  }

  private CompletableFuture<Void> searchPage(BlockLocation page, List<IndexEntry> extents) {
    return context
        .reader()
        .readPages(List.of(page))
        .thenCompose(pages -> searchEntries(IndexCodec.decodeEntries(pages.getFirst()), extents));
  }

  private CompletableFuture<Void> searchEntries(
      List<? extends IndexEntry> entries, List<IndexEntry> extents) {
    Set<BlockLocation> pages = new LinkedHashSet<>();
    for (IndexEntry extent : extents) {
      int index = IndexEntries.findFirstEndingAfter(entries, extent.endOffset() - 1);
      if (index < entries.size()) {
        (entries.get(index) instanceof PageReference ? pages : referenced)
            .add(entries.get(index).location());
      }
    }
    return AsyncLoops.runForEach(context.getExecutor(), pages, page -> searchPage(page, extents));
  }
}
