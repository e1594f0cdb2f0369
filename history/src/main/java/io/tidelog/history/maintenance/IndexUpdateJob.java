package io.tidelog.history.maintenance;

import io.tidelog.common.Completions;
import io.tidelog.history.AsyncLoops;
import io.tidelog.history.HistorySettings;
import io.tidelog.history.cleaner.CleanedOutput;
import io.tidelog.history.format.BlockPayload;
import io.tidelog.history.format.Ledger;
import io.tidelog.history.format.ObjectBuilder;
import io.tidelog.history.format.ObjectContent;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.LedgerEntry;
import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.MaintenanceJob.IndexedPartition;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.PageReference;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites one shard's root object. It folds recent extents into the index, applies retention,
 * deletions and key compaction, and merges the pending changes into the ledger, which reveals the
 * dead objects.
 */
final class IndexUpdateJob {
  /** The partitions whose root pages are in memory at once. */
  private static final int PARTITION_BATCH_SIZE = 256;

  private final JobContext context;
  private final MaintenanceJob.IndexUpdate job;
  private final Set<Long> cleanedPartitionIds;
  private final int pageExtentCount;
  private final LedgerChanges ledgerChanges = new LedgerChanges();
  private final List<HistoryCommand.IndexChange> indexChanges = new ArrayList<>();
  private final List<ObjectId> writtenIds = new ArrayList<>();
  private final CleanedOutput cleanedOutput;
  private final ObjectBuilder rootObject;
  private @Nullable ObjectBuilder leafObject;

  IndexUpdateJob(JobContext context, MaintenanceJob.IndexUpdate job) {
    this.context = context;
    this.job = job;
    cleanedPartitionIds = Set.copyOf(job.cleanedPartitionIds());
    pageExtentCount = context.getSetting(HistorySettings.PAGE_EXTENT_COUNT);
    cleanedOutput =
        new CleanedOutput(
            context.history().settings(),
            () -> context.startObject(ObjectFooter.Kind.DATA),
            this::writeCountedObject);
    rootObject = context.startObject(ObjectFooter.Kind.ROOT_PAGES);
  }

  CompletableFuture<Long> runJob() {
    return AsyncLoops.runForEach(
            context.getExecutor(),
            AsyncLoops.splitIntoBatches(job.partitions(), PARTITION_BATCH_SIZE),
            this::updatePartitions)
        .thenCompose(_ -> context.reader().readLedger(job.header().ledger()))
        .thenComposeAsync(this::commitShard, context.getExecutor());
  }

  private CompletableFuture<Void> updatePartitions(List<IndexedPartition> partitions) {
    List<BlockLocation> locations =
        partitions.stream()
            .map(partition -> partition.index().history().root())
            .filter(Objects::nonNull)
            .map(IndexRoot::location)
            .toList();
    return context
        .reader()
        .readPages(locations)
        .thenCompose(pages -> editRoots(createEditors(partitions, pages.iterator())));
  }

  /** {@code rootPages} has one page for each partition that has a root. */
  private List<RootEditor> createEditors(
      List<IndexedPartition> partitions, Iterator<byte[]> rootPages) {
    List<RootEditor> editors = new ArrayList<>();
    for (IndexedPartition partition : partitions) {
      byte[] rootPage = partition.index().history().root() == null ? new byte[0] : rootPages.next();
      editors.add(new RootEditor(partition, rootPage, ledgerChanges));
    }
    return editors;
  }

  private CompletableFuture<Void> editRoots(List<RootEditor> editors) {
    Executor executor = context.getExecutor();
    List<RootEditor> unfinished = new ArrayList<>(editors);
    List<RootEditor> cleaned =
        editors.stream()
            .filter(editor -> cleanedPartitionIds.contains(editor.getPartitionId()))
            .toList();
    return AsyncLoops.repeatWhile(executor, () -> applyRetention(unfinished))
        .thenCompose(
            _ ->
                AsyncLoops.runForEach(
                    executor, cleaned, editor -> editor.cleanKeys(context, cleanedOutput)))
        .thenRunAsync(() -> editors.forEach(this::writePages), executor);
  }

  /** Advances each editor to its next leaf page, reads those, and removes the finished editors. */
  private CompletableFuture<Boolean> applyRetention(List<RootEditor> editors) {
    List<PageReference> pages = new ArrayList<>();
    for (Iterator<RootEditor> iterator = editors.iterator(); iterator.hasNext(); ) {
      PageReference page = iterator.next().applyRetention(context.timeMs());
      if (page == null) {
        iterator.remove();
      } else {
        pages.add(page);
      }
    }
    return context
        .reader()
        .readPages(pages.stream().map(PageReference::location).toList())
        .thenApply(
            payloads -> {
              IntStream.range(0, pages.size())
                  .forEach(
                      index ->
                          editors.get(index).inlinePage(pages.get(index), payloads.get(index)));
              return !pages.isEmpty();
            });
  }

  private void writePages(RootEditor editor) {
    editor.sealPages(
        pageExtentCount,
        () -> {
          if (leafObject == null) {
            leafObject = context.startObject(ObjectFooter.Kind.LEAF_PAGES);
          }
          return leafObject;
        });
    indexChanges.add(editor.writeRoot(rootObject));
  }

  /** Writes an object that a ledger will list, which is any but the root object. */
  private CompletableFuture<Void> writeCountedObject(ObjectContent content) {
    writtenIds.add(content.getUsage().objectId());
    ledgerChanges.addChange(content.getUsage());
    return context.writer().writeObject(content);
  }

  private CompletableFuture<Long> commitShard(Ledger previousLedger) {
    List<ObjectId> deadIds = new ArrayList<>();
    BlockLocation ledger =
        rootObject.addBlock(
            BlockPayload.wrapBytes(
                previousLedger.applyChanges(job.ledgerChanges(), deadIds::add).payload()));
    job.ledgerChanges()
        .forEach(
            merged ->
                ledgerChanges.addChange(
                    new LedgerEntry(merged.objectId(), -merged.sizeBytes(), -merged.liveBytes())));
    writtenIds.add(ledger.objectId());
    List<CompletableFuture<Void>> writes =
        List.of(
            context.writer().writeObject(rootObject.finishObject()),
            cleanedOutput.writePendingObject(),
            leafObject == null
                ? CompletableFuture.completedFuture(null)
                : writeCountedObject(leafObject.finishObject()));
    var command =
        new HistoryCommand.CommitIndex(
            context.brokerEpoch(),
            context.timeMs(),
            job.shard(),
            job.header().generation(),
            !cleanedPartitionIds.isEmpty(),
            writtenIds.stream().sorted().toList(),
            ledger,
            indexChanges,
            job.partitions().stream()
                .flatMap(partition -> partition.stagedObjectIds().stream())
                .distinct()
                .toList(),
            ledgerChanges.toList(),
            deadIds);
    return Completions.awaitAll(writes).thenCompose(_ -> context.writer().commitCommand(command));
  }
}
