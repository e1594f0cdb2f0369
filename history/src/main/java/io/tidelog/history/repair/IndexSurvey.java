package io.tidelog.history.repair;

import static java.util.Objects.requireNonNull;

import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.io.BlockReader;
import io.tidelog.history.io.ReadFailures;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.HistorySnapshot;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.PageReference;
import io.tidelog.metadata.history.PartitionHistory;
import io.tidelog.metadata.history.PartitionIndex;
import io.tidelog.metadata.history.Shards;
import io.tidelog.metadata.history.SmallExtentObject;
import io.tidelog.metadata.history.UsageEntry;
import io.tidelog.metadata.history.state.Version1History;
import io.tidelog.metadata.protocol.HistoryQuery;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Reads one snapshot's whole index, and finds its damaged blocks and the live bytes that no
 * readable page explains. Thread-safe.
 */
final class IndexSurvey {
  /**
   * An unreadable page, whose entries end in [firstEndOffset, endOffset].
   *
   * @param startOffset of the first entry, or 0 if it is unknown
   */
  record DamagedPage(
      long partitionId,
      BlockLocation location,
      boolean root,
      long startOffset,
      long firstEndOffset,
      long endOffset,
      long dataSizeBytes) {
    boolean mayList(IndexEntry entry) {
      return entry.endOffset() >= firstEndOffset
          && entry.endOffset() <= endOffset
          && (entry instanceof Extent || (root && entry.startOffset() >= firstEndOffset));
    }
  }

  record Page(long partitionId, BlockLocation location, boolean root) {}

  private final HistoryContext context;
  private final BlockReader reader;
  private final HistorySnapshot snapshot;
  private final Map<ObjectId, UsageEntry> usageById = new ConcurrentHashMap<>();
  private final Map<ObjectId, Long> referencedBytes = new ConcurrentHashMap<>();
  private final Set<ObjectId> stagedIds;
  private final Queue<Page> pages = new ConcurrentLinkedQueue<>();
  private final Queue<DamagedPage> damagedPages = new ConcurrentLinkedQueue<>();
  private final Set<Integer> damagedShards = ConcurrentHashMap.newKeySet();

  IndexSurvey(HistoryContext context, BlockReader reader, HistorySnapshot snapshot) {
    this.context = context;
    this.reader = reader;
    this.snapshot = snapshot;
    snapshot.objects().usageChanges().forEach(this::addUsage);
    snapshot.objects().smallExtentObjects().forEach(staged -> addUsage(staged.usage()));
    stagedIds =
        snapshot.objects().smallExtentObjects().stream()
            .map(SmallExtentObject::getObjectId)
            .collect(Collectors.toSet());
  }

  /** Reads the root objects first, because a running cluster replaces them within minutes. */
  CompletableFuture<Void> readIndex() {
    Map<Long, List<IndexEntry>> rootEntries = new ConcurrentHashMap<>();
    int shardCount = snapshot.shards().size();
    Map<Integer, List<PartitionHistory>> historiesByShard =
        snapshot.partitions().stream()
            .collect(
                Collectors.groupingBy(
                    history -> Shards.getShard(history.partitionId(), shardCount)));
    return AsyncLoops.runInParallel(
            context.executor(),
            IntStream.range(0, shardCount).boxed().toList(),
            shard ->
                readUsageTable(shard)
                    .thenCompose(
                        _ ->
                            readRoots(
                                historiesByShard.getOrDefault(shard, List.of()).stream()
                                    .filter(history -> history.root() != null)
                                    .toList(),
                                rootEntries)))
        .thenCompose(
            _ ->
                AsyncLoops.runInParallel(
                    context.executor(),
                    snapshot.partitions(),
                    history -> {
                      history
                          .decodeRecentExtents()
                          .forEach(extent -> addReference(extent.location()));
                      List<IndexEntry> entries =
                          rootEntries.getOrDefault(history.partitionId(), List.of());
                      entries.forEach(entry -> addReference(entry.location()));
                      return AsyncLoops.runInParallel(
                          context.executor(),
                          entries.stream().filter(PageReference.class::isInstance).toList(),
                          leaf -> readLeaf(history.partitionId(), leaf));
                    }));
  }

  CompletableFuture<Void> readLeaf(long partitionId, IndexEntry leaf) {
    pages.add(new Page(partitionId, leaf.location(), false));
    return ReadFailures.handleDamage(
        reader
            .readPages(List.of(leaf.location()))
            .thenAccept(
                payloads ->
                    IndexCodec.decodeExtents(payloads.getFirst())
                        .forEach(extent -> addReference(extent.location()))),
        _ ->
            damagedPages.add(
                new DamagedPage(
                    partitionId,
                    leaf.location(),
                    false,
                    leaf.startOffset(),
                    leaf.startOffset() + 1,
                    leaf.endOffset(),
                    leaf.dataSizeBytes())));
  }

  HistorySnapshot getSnapshot() {
    return snapshot;
  }

  List<DamagedPage> listDamagedPages() {
    return List.copyOf(damagedPages);
  }

  /** Returns the shards whose usage table is unreadable. */
  Set<Integer> getDamagedShards() {
    return damagedShards;
  }

  /** Returns the object's referenced pages in position order. */
  List<Page> listPages(ObjectId objectId) {
    return pages.stream()
        .filter(page -> page.location.objectId().equals(objectId))
        .sorted(Comparator.comparingInt(page -> page.location.position()))
        .toList();
  }

  List<UsageEntry> listUnexplainedObjects() {
    return usageById.values().stream()
        .filter(
            usage -> isUsageKnown(usage.objectId()) && getUnexplainedBytes(usage.objectId()) > 0)
        .toList();
  }

  boolean isUsageKnown(ObjectId objectId) {
    return stagedIds.contains(objectId)
        || !damagedShards.contains(objectId.getShard(snapshot.shards().size()));
  }

  /** Returns the sum of the readable usage table's row and the controller's changes. */
  UsageEntry getUsage(ObjectId objectId) {
    return usageById.getOrDefault(objectId, new UsageEntry(objectId, 0, 0, 0));
  }

  long getUnexplainedBytes(ObjectId objectId) {
    return getUsage(objectId).liveBytes() - referencedBytes.getOrDefault(objectId, 0L);
  }

  Set<ObjectId> getReferencedIds() {
    return referencedBytes.keySet();
  }

  void addReference(BlockLocation location) {
    referencedBytes.merge(location.objectId(), (long) location.sizeBytes(), Long::sum);
  }

  void removeReference(BlockLocation location) {
    referencedBytes.merge(location.objectId(), (long) -location.sizeBytes(), Long::sum);
  }

  private void addUsage(UsageEntry usage) {
    usageById.merge(usage.objectId(), usage, UsageEntry::addChange);
  }

  private CompletableFuture<Void> readUsageTable(int shard) {
    return ReadFailures.handleDamage(
        reader
            .readUsageTable(snapshot.shards().get(shard).usageTable())
            .thenAccept(table -> table.forEach(row -> addUsage(row.usage()))),
        _ -> damagedShards.add(shard));
  }

  /** Reads the pages together, and one by one if that reveals damage. */
  private CompletableFuture<Void> readRoots(
      List<PartitionHistory> histories, Map<Long, List<IndexEntry>> rootEntries) {
    return reader
        .readPages(
            histories.stream().map(history -> requireNonNull(history.root()).location()).toList())
        .thenAccept(
            payloads -> {
              for (int index = 0; index < histories.size(); index++) {
                addRoot(histories.get(index));
                rootEntries.put(
                    histories.get(index).partitionId(),
                    IndexCodec.decodeEntries(payloads.get(index)));
              }
            })
        .exceptionallyCompose(
            failure -> {
              if (!ReadFailures.isMissingOrCorrupt(failure)) {
                return CompletableFuture.failedFuture(failure);
              }
              return histories.size() == 1
                  ? addDamagedRoot(histories.getFirst())
                  : AsyncLoops.runInParallel(
                      context.executor(),
                      histories,
                      history -> readRoots(List.of(history), rootEntries));
            });
  }

  private void addRoot(PartitionHistory history) {
    BlockLocation location = requireNonNull(history.root()).location();
    pages.add(new Page(history.partitionId(), location, true));
    if (!snapshot
        .shards()
        .get(Shards.getShard(history.partitionId(), snapshot.shards().size()))
        .containsBlock(location)) {
      addReference(location);
    }
  }

  private CompletableFuture<Void> addDamagedRoot(PartitionHistory history) {
    IndexRoot root = requireNonNull(history.root());
    addRoot(history);
    return context
        .controller()
        .runQuery(new HistoryQuery.DescribeIndexes(List.of(history.partitionId())))
        .thenAccept(
            result -> {
              PartitionIndex index = result.indexes().getFirst();
              long endOffset = Version1History.findRootEndOffset(root, index);
              damagedPages.add(
                  new DamagedPage(
                      history.partitionId(),
                      root.location(),
                      true,
                      root.startOffset(),
                      root.firstExtent().endOffset(),
                      endOffset,
                      root.dataSizeBytes()));
            });
  }
}
