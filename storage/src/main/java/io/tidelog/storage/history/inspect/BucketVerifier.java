package io.tidelog.storage.history.inspect;

import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.LedgerEntry;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.PageReference;
import io.tidelog.metadata.history.PartitionHistory;
import io.tidelog.storage.history.AsyncLoops;
import io.tidelog.storage.history.HistoryContext;
import io.tidelog.storage.history.io.BlockReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks one snapshot of the index against the ledgers and the bucket, and changes nothing. The
 * cluster may keep running: a missing object is a problem only if a later snapshot still has it.
 * Its memory grows with the number of objects.
 */
public final class BucketVerifier {
  /**
   * The result of a verification.
   *
   * @param objectCount the objects that are part of the log, with a total size of storedBytes
   * @param dataBytes the size of the batches that the index refers to
   * @param unreferencedObjectCount the objects that await their commit or their deletion
   * @param replacedObjectCount the objects that the cluster deleted during the verification
   * @param problems at most the first 100 of problemCount
   */
  public record Report(
      long partitionCount,
      long extentCount,
      long objectCount,
      long storedBytes,
      long dataBytes,
      long unreferencedObjectCount,
      long replacedObjectCount,
      long problemCount,
      List<String> problems) {}

  private static final int MAX_REPORTED_PROBLEM_COUNT = 100;
  private static final int PARALLEL_PARTITION_COUNT = 16;
  private static final int EXTENT_BATCH_SIZE = 8;

  private final HistoryContext context;
  private final ObjectStore store;
  private final BlockReader reader;
  private final boolean readsData;
  private final Map<BlockLocation, byte[]> rootPages = new ConcurrentHashMap<>();
  private final Map<ObjectId, Long> referencedBytes = new ConcurrentHashMap<>();
  private final Set<ObjectId> missingIds = ConcurrentHashMap.newKeySet();
  private final List<String> problems = Collections.synchronizedList(new ArrayList<>());
  private final AtomicLong problemCount = new AtomicLong();
  private final AtomicLong extentCount = new AtomicLong();
  private final AtomicLong dataBytes = new AtomicLong();

  /** Whether a page was unreadable, so that its references are missing from referencedBytes. */
  private volatile boolean pageSkipped;

  /**
   * Creates a verifier for one run. If {@code readsData}, it also reads and checks every extent.
   */
  public BucketVerifier(HistoryContext context, ObjectStore store, boolean readsData) {
    this.context = context;
    this.store = store;
    this.readsData = readsData;
    reader = new BlockReader(context, store, "verify");
  }

  public CompletableFuture<Report> verify() {
    return RecordedObjects.loadObjects(context.controller(), reader)
        .thenCompose(this::verifySnapshot);
  }

  private CompletableFuture<Report> verifySnapshot(RecordedObjects recorded) {
    Executor executor = context.executor();
    List<PartitionHistory> partitions = recorded.snapshot().partitions();
    recorded
        .ledgerFailures()
        .forEach((objectId, failure) -> recordDamage("Ledger", objectId, failure));
    return prefetchRootPages(partitions)
        .thenCompose(
            _ ->
                AsyncLoops.forEach(
                    executor,
                    AsyncLoops.splitIntoBatches(partitions, PARALLEL_PARTITION_COUNT),
                    batch ->
                        AsyncLoops.awaitAll(batch.stream().map(this::verifyPartition).toList())))
        .thenCompose(
            _ -> BucketListing.listObjectSizes(store, context.view().get().clusterId(), executor))
        .thenCompose(
            listedSizes ->
                RecordedObjects.loadObjects(context.controller(), reader)
                    .thenApplyAsync(
                        current -> compareObjects(recorded, listedSizes, current), executor));
  }

  /** Reads the root pages first, because a running cluster replaces them within minutes. */
  private CompletableFuture<Void> prefetchRootPages(List<PartitionHistory> partitions) {
    return AsyncLoops.awaitAll(
        partitions.stream()
            .map(PartitionHistory::root)
            .filter(Objects::nonNull)
            .map(IndexRoot::location)
            .collect(Collectors.groupingBy(BlockLocation::objectId))
            .values()
            .stream()
            .map(
                locations ->
                    BlockReader.handleDamage(
                        reader
                            .readPages(locations)
                            .thenAccept(
                                pages ->
                                    IntStream.range(0, pages.size())
                                        .forEach(
                                            index ->
                                                rootPages.put(
                                                    locations.get(index), pages.get(index)))),
                        // verifyPartition reads these pages one by one, and reports the damaged
                        // ones.
                        _ -> {}))
            .toList());
  }

  private CompletableFuture<Void> verifyPartition(PartitionHistory history) {
    String subject = "partitionId=" + history.partitionId();
    IndexRoot root = history.root();
    CompletableFuture<Void> indexed =
        root == null
            ? CompletableFuture.completedFuture(null)
            : verifyPage(subject, root.location(), _ -> {});
    return indexed.thenCompose(_ -> verifyEntries(subject, history.decodeRecentExtents()));
  }

  private CompletableFuture<Void> verifyPage(
      String subject, BlockLocation location, Consumer<List<IndexEntry>> validator) {
    byte[] prefetched = rootPages.remove(location);
    CompletableFuture<byte[]> page =
        prefetched != null
            ? CompletableFuture.completedFuture(prefetched)
            : reader.readPages(List.of(location)).thenApply(List::getFirst);
    return BlockReader.handleDamage(
        page.thenApply(IndexCodec::decodeEntries)
            .thenCompose(
                entries -> {
                  validator.accept(entries);
                  verifyContiguity(subject, entries);
                  return verifyEntries(subject, entries);
                }),
        failure -> {
          pageSkipped = true;
          recordDamage(subject, location.objectId(), failure);
        });
  }

  private CompletableFuture<Void> verifyEntries(
      String subject, List<? extends IndexEntry> entries) {
    return AsyncLoops.forEach(
        context.executor(),
        AsyncLoops.splitIntoBatches(entries, EXTENT_BATCH_SIZE),
        batch ->
            AsyncLoops.awaitAll(batch.stream().map(entry -> verifyEntry(subject, entry)).toList()));
  }

  private CompletableFuture<Void> verifyEntry(String subject, IndexEntry entry) {
    referencedBytes.merge(
        entry.location().objectId(), (long) entry.location().sizeBytes(), Long::sum);
    return switch (entry) {
      case Extent extent -> verifyExtent(subject, extent);
      case PageReference page -> verifyPage(subject, page.location(), page::validateEntries);
    };
  }

  private CompletableFuture<Void> verifyExtent(String subject, Extent extent) {
    extentCount.incrementAndGet();
    dataBytes.addAndGet(extent.dataSizeBytes());
    if (!readsData) {
      return CompletableFuture.completedFuture(null);
    }
    return BlockReader.handleDamage(
        reader
            .readBlocks(List.of(extent.location()))
            .thenAccept(
                payloads -> {
                  try {
                    ExtentValidator.validateBatches(extent, payloads.getFirst());
                  } finally {
                    payloads.getFirst().release();
                  }
                }),
        failure ->
            recordDamage(
                "%s, offsets=[%d, %d)".formatted(subject, extent.startOffset(), extent.endOffset()),
                extent.location().objectId(),
                failure));
  }

  private void verifyContiguity(String subject, List<IndexEntry> entries) {
    for (int index = 1; index < entries.size(); index++) {
      if (entries.get(index).startOffset() != entries.get(index - 1).endOffset()) {
        addProblem(subject + ": no extent has offset=" + entries.get(index - 1).endOffset());
      }
    }
  }

  private Report compareObjects(
      RecordedObjects recorded, Map<ObjectId, Long> listedSizes, RecordedObjects current) {
    Set<ObjectId> objectIds = new TreeSet<>(referencedBytes.keySet());
    recorded.usageById().keySet().stream()
        .filter(id -> recorded.hasLedger(id) && recorded.mayBeLive(id))
        .forEach(objectIds::add);
    objectIds.addAll(recorded.rootObjectIds());
    long replacedCount = 0;
    for (ObjectId objectId : objectIds) {
      Long listedSize = listedSizes.get(objectId);
      if (listedSize != null && !missingIds.contains(objectId)) {
        if (!recorded.rootObjectIds().contains(objectId) && recorded.hasLedger(objectId)) {
          compareUsage(objectId, listedSize, recorded);
        }
      } else if (current.mayBeLive(objectId) || !recorded.mayBeLive(objectId)) {
        addProblem("Missing or truncated object: key=" + context.formatKey(objectId));
      } else {
        replacedCount++;
      }
    }
    recorded.snapshot().objects().deadObjects().stream()
        .filter(dead -> objectIds.contains(dead.objectId()))
        .forEach(
            dead ->
                addProblem(
                    "A live object awaits deletion: key=" + context.formatKey(dead.objectId())));
    return new Report(
        recorded.snapshot().partitions().size(),
        extentCount.get(),
        objectIds.size(),
        objectIds.stream().mapToLong(id -> listedSizes.getOrDefault(id, 0L)).sum(),
        dataBytes.get(),
        listedSizes.keySet().stream()
            .filter(id -> !objectIds.contains(id) && !current.mayBeLive(id))
            .count(),
        replacedCount,
        problemCount.get(),
        List.copyOf(problems));
  }

  private void compareUsage(ObjectId objectId, long listedSize, RecordedObjects recorded) {
    LedgerEntry usage =
        recorded.usageById().getOrDefault(objectId, new LedgerEntry(objectId, 0, 0));
    long referenced = referencedBytes.getOrDefault(objectId, 0L);
    if (usage.sizeBytes() != listedSize
        || usage.liveBytes() < referenced
        || (usage.liveBytes() > referenced && !pageSkipped)) {
      addProblem(
          "key=%s has sizeBytes=%d and referencedBytes=%d, but is recorded as %s"
              .formatted(context.formatKey(objectId), listedSize, referenced, usage));
    }
  }

  private void recordDamage(String subject, ObjectId objectId, Throwable failure) {
    if (BlockReader.isMissing(failure)) {
      missingIds.add(objectId);
    } else {
      addProblem(
          "key=" + context.formatKey(objectId) + ", " + subject + ": " + failure.getMessage());
    }
  }

  private void addProblem(String problem) {
    if (problemCount.incrementAndGet() <= MAX_REPORTED_PROBLEM_COUNT) {
      problems.add(problem);
    }
  }
}
