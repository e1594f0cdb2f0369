package io.tidelog.history.maintenance;

import io.tidelog.common.Completions;
import io.tidelog.history.cleaner.CleanedOutput;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.context.HistorySettings;
import io.tidelog.history.format.BlockPayload;
import io.tidelog.history.format.ObjectBuilder;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.UsageTable;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.MaintenanceJob.IndexedPartition;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.PageReference;
import io.tidelog.metadata.history.UsageEntry;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites one shard's root object. It folds recent extents into the index, applies retention and
 * deletions, and merges the pending changes into the usage table, which reveals the dead objects.
 */
final class IndexUpdateJob {
  /** The partitions whose root pages are in memory at once. */
  private static final int PARTITION_BATCH_SIZE = 256;

  private static final int TRIM_GROUP_DIVISOR = 8;

  private final JobContext context;
  private final MaintenanceJob.IndexUpdate job;

  private final int pageExtentCount;
  private final UsageChanges usageChanges = new UsageChanges();
  private final List<HistoryCommand.IndexChange> indexChanges = new ArrayList<>();
  private final List<HistoryCommand.RootCopy> copiedRoots = new ArrayList<>();
  private final CleanedOutput cleanedOutput;
  private final ObjectBuilder rootObject;
  private @Nullable ObjectBuilder leafObject;
  private boolean trimPostponed;

  IndexUpdateJob(JobContext context, MaintenanceJob.IndexUpdate job) {
    this.context = context;
    this.job = job;

    pageExtentCount = context.getSetting(HistorySettings.PAGE_EXTENT_COUNT);
    cleanedOutput = context.createCleanedOutput(usageChanges);
    rootObject = context.startObject(ObjectFooter.Kind.ROOT_PAGES);
  }

  CompletableFuture<HistoryCommand.JobResult> runJob() {
    return AsyncLoops.runForEach(
            context.getExecutor(),
            AsyncLoops.splitIntoBatches(job.partitions(), PARTITION_BATCH_SIZE),
            this::updatePartitions)
        .thenCompose(_ -> copyReservedRoots())
        .thenCompose(_ -> context.reader().readUsageTable(job.header().usageTable()))
        .thenComposeAsync(this::writeShard, context.getExecutor());
  }

  private CompletableFuture<Void> copyReservedRoots() {
    return context
        .reader()
        .readPages(List.copyOf(job.reservedRoots().values()))
        .thenAccept(
            pages ->
                job.reservedRoots()
                    .forEach(
                        (partitionId, source) -> {
                          PageReference copy =
                              rootObject.addPage(
                                  partitionId,
                                  IndexCodec.decodeEntries(pages.get(copiedRoots.size())));
                          copiedRoots.add(
                              new HistoryCommand.RootCopy(partitionId, source, copy.location()));
                        }));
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
      editors.add(new RootEditor(partition, rootPage, usageChanges));
    }
    return editors;
  }

  private CompletableFuture<Void> editRoots(List<RootEditor> editors) {
    Executor executor = context.getExecutor();
    List<RootEditor> unfinished = new ArrayList<>(editors);
    Deque<RootEditor> untrimmed = new ArrayDeque<>(job.trims() ? editors : List.of());
    return AsyncLoops.repeatWhile(executor, () -> applyRetention(unfinished))
        .thenComposeAsync(
            _ ->
                Completions.awaitAll(
                    editors.stream().map(editor -> editor.findExpiredRange(context)).toList()),
            executor)
        .thenCompose(_ -> AsyncLoops.repeatWhile(executor, () -> trimNextGroup(untrimmed)))
        .thenRunAsync(() -> editors.forEach(this::writePages), executor);
  }

  /** Trims one extent, or as many as fit in an eighth of an object, and writes a full output. */
  private CompletableFuture<Boolean> trimNextGroup(Deque<RootEditor> editors) {
    List<RootEditor> group = new ArrayList<>();
    long remainingBytes = context.getSetting(HistorySettings.OBJECT_BYTES) / TRIM_GROUP_DIVISOR;
    while (!editors.isEmpty()) {
      Extent extent = editors.getFirst().findExtentToTrim();
      remainingBytes -= extent == null ? 0 : extent.dataSizeBytes();
      if (remainingBytes < 0 && !group.isEmpty()) {
        break;
      }
      group.add(editors.removeFirst());
    }
    return AsyncLoops.runInParallel(
            context.getExecutor(), group, editor -> editor.trimFirstExtent(context, cleanedOutput))
        .thenComposeAsync(_ -> cleanedOutput.writeObjectIfFull(), context.getExecutor())
        .thenApply(_ -> !editors.isEmpty());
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
    trimPostponed |= editor.hasUnfoldedDeletedRecords();
  }

  /**
   * Release 0.1.0 did not count releasedBytes, and an entry does not say which release created it.
   * The view may still list that release's writers during a shard's first update.
   */
  private Stream<UsageEntry> streamObjectsWithUnknownReleases(
      UsageTable previousTable, UsageTable table) {
    if (job.header().hasUnknownReleases() || previousTable.hasUnknownReleases()) {
      return StreamSupport.stream(table.spliterator(), false).map(UsageTable.Row::usage);
    }

    Set<Long> writerEpochs = new HashSet<>();
    if (job.header().usageTable() != null) {
      ClusterView view = context.history().view().get();
      view.brokers().values().stream()
          .filter(Broker::isRunning)
          .forEach(broker -> writerEpochs.add(broker.brokerEpoch()));
      view.wals().values().forEach(wal -> writerEpochs.add(wal.holderEpoch()));
    }
    return job.usageChanges().stream()
        .filter(
            change ->
                change.sizeBytes() > 0
                    && change.objectId().writerEpoch() < context.brokerEpoch()
                    && !writerEpochs.contains(change.objectId().writerEpoch()));
  }

  private CompletableFuture<HistoryCommand.JobResult> writeShard(UsageTable previousTable) {
    boolean truncated = usageChanges.isFull();
    List<ObjectId> unlinkedIds = new ArrayList<>();
    UsageTable table =
        previousTable.applyChanges(job.usageChanges(), context.timeMs(), unlinkedIds::add);
    // One released byte makes the erasure job compare an object with the index.
    table =
        table.applyChanges(
            streamObjectsWithUnknownReleases(previousTable, table)
                .map(usage -> new UsageEntry(usage.objectId(), 0, 0, 1))
                .toList(),
            context.timeMs(),
            unlinkedIds::add);

    BlockLocation tableLocation =
        rootObject.addBlock(BlockPayload.wrapBytes(table.markReleasesKnown().payload()));
    job.usageChanges().forEach(merged -> usageChanges.addChange(merged.negateChange()));
    List<CompletableFuture<Void>> writes =
        List.of(
            context.writer().writeObject(rootObject.finishObject()),
            cleanedOutput.writePendingObject(),
            leafObject == null
                ? CompletableFuture.completedFuture(null)
                : context.writeCountedObject(leafObject.finishObject(), usageChanges));

    var result =
        new HistoryCommand.CommitIndex(
            context.brokerEpoch(),
            context.timeMs(),
            (int) job.inputs().key().subject(),
            job.header().generation(),
            /* cleaned= */ false,
            List.of(tableLocation.objectId()),
            tableLocation,
            indexChanges,
            job.inputs().smallExtentObjectIds(),
            usageChanges.toList(),
            unlinkedIds,
            copiedRoots,
            job.trims() && !trimPostponed && !truncated,
            table.computeReleaseTimes(job.shardCount()),
            truncated);
    return Completions.awaitAll(writes).thenApply(_ -> result);
  }
}
