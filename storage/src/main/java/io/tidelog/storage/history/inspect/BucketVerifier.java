package io.tidelog.storage.history.inspect;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.HistorySnapshot;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.LedgerEntry;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.PageReference;
import io.tidelog.metadata.history.PartitionHistory;
import io.tidelog.metadata.history.ShardHeader;
import io.tidelog.metadata.history.Shards;
import io.tidelog.metadata.protocol.HistoryQuery;
import io.tidelog.storage.api.RecordBatches;
import io.tidelog.storage.history.AsyncLoops;
import io.tidelog.storage.history.HistoryContext;
import io.tidelog.storage.history.format.ObjectKeys;
import io.tidelog.storage.history.io.BlockReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks one snapshot of the index against the ledgers and the bucket, and changes nothing. Its
 * memory grows with the number of objects. Its steps run one after another, on the executor.
 */
public final class BucketVerifier {
  /**
   * The result of a verification.
   *
   * @param objectCount the objects that are part of the log, with a total size of storedBytes
   * @param dataBytes the size of the batches that the index refers to
   * @param unreferencedObjectCount the objects that await their commit or their deletion
   * @param problems at most the first 100 of problemCount
   */
  public record Report(
      long partitionCount,
      long extentCount,
      long objectCount,
      long storedBytes,
      long dataBytes,
      long unreferencedObjectCount,
      long problemCount,
      List<String> problems) {}

  private static final int MAX_REPORTED_PROBLEM_COUNT = 100;
  private static final int PARALLEL_PARTITION_COUNT = 16;
  private static final int EXTENT_BATCH_SIZE = 8;

  private final HistoryContext context;
  private final ObjectStore store;
  private final BlockReader reader;
  private final boolean readsData;
  private final Map<ObjectId, LedgerEntry> recordedUsage = new HashMap<>();
  private final Map<ObjectId, Long> referencedBytes = new ConcurrentHashMap<>();
  private final Map<ObjectId, Long> listedSizes = new HashMap<>();
  private final Set<ObjectId> rootObjectIds = new HashSet<>();
  private final List<String> problems = Collections.synchronizedList(new ArrayList<>());
  private final AtomicLong problemCount = new AtomicLong();
  private final AtomicLong extentCount = new AtomicLong();
  private final AtomicLong dataBytes = new AtomicLong();
  private @Nullable String continuationToken;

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
    Executor executor = context.executor();
    return context
        .controller()
        .query(new HistoryQuery.DescribeHistory())
        .thenCompose(
            snapshot ->
                AsyncLoops.forEach(executor, snapshot.shards(), this::readLedger)
                    .thenCompose(
                        _ ->
                            AsyncLoops.forEach(
                                executor,
                                IntStream.range(0, Shards.COUNT).boxed().toList(),
                                shard ->
                                    AsyncLoops.repeatWhile(executor, () -> listNextPage(shard))))
                    .thenCompose(
                        _ ->
                            AsyncLoops.forEach(
                                executor,
                                AsyncLoops.splitIntoBatches(
                                    snapshot.partitions(), PARALLEL_PARTITION_COUNT),
                                partitions ->
                                    AsyncLoops.awaitAll(
                                        partitions.stream().map(this::verifyPartition).toList())))
                    .thenApplyAsync(_ -> compareObjects(snapshot), executor));
  }

  private CompletableFuture<Void> readLedger(ShardHeader header) {
    if (header.ledger() != null) {
      rootObjectIds.add(header.ledger().objectId());
    }
    return reportDamage(
        "Ledger",
        reader.readLedger(header.ledger()).thenAccept(ledger -> ledger.forEach(this::addUsage)));
  }

  private void addUsage(LedgerEntry entry) {
    recordedUsage.merge(entry.objectId(), entry, LedgerEntry::add);
  }

  private CompletableFuture<Boolean> listNextPage(int shard) {
    return store
        .listObjects(
            ObjectKeys.formatPrefix(context.view().get().clusterId(), shard), continuationToken)
        .thenApply(
            page -> {
              for (ObjectStore.ObjectSummary object : page.objects()) {
                ObjectId objectId = ObjectKeys.parseKey(object.key());
                if (objectId != null) {
                  listedSizes.put(objectId, object.sizeBytes());
                }
              }
              continuationToken = page.continuationToken();
              return continuationToken != null;
            });
  }

  private CompletableFuture<Void> verifyPartition(PartitionHistory history) {
    String subject = "partitionId=" + history.partitionId();
    IndexRoot root = history.root();
    return reportDamage(
        subject,
        reader
            .readPages(root == null ? List.of() : List.of(root.location()))
            .thenCompose(
                pages -> {
                  List<IndexEntry> entries =
                      IndexCodec.decodeEntries(pages.isEmpty() ? new byte[0] : pages.getFirst());
                  verifyContiguity(subject, entries);
                  entries.addAll(history.decodeRecentExtents());
                  return AsyncLoops.forEach(
                      context.executor(),
                      AsyncLoops.splitIntoBatches(entries, EXTENT_BATCH_SIZE),
                      batch ->
                          AsyncLoops.awaitAll(
                              batch.stream().map(entry -> verifyEntry(subject, entry)).toList()));
                }));
  }

  private CompletableFuture<Void> verifyEntry(String subject, IndexEntry entry) {
    referencedBytes.merge(
        entry.location().objectId(), (long) entry.location().sizeBytes(), Long::sum);
    return reportDamage(
        subject + ", offsets=[" + entry.startOffset() + ", " + entry.endOffset() + ")",
        switch (entry) {
          case Extent extent -> verifyExtent(extent);
          case PageReference page ->
              reader
                  .readPages(List.of(page.location()))
                  .thenCompose(
                      pages -> {
                        List<Extent> extents = IndexCodec.decodeExtents(pages.getFirst());
                        verifyContiguity(subject, extents);
                        if (extents.isEmpty()
                            || !page.equals(PageReference.summarize(page.location(), extents))) {
                          addProblem(subject + ": the leaf page does not match " + page);
                        }
                        return AsyncLoops.forEach(
                            context.executor(), extents, extent -> verifyEntry(subject, extent));
                      });
        });
  }

  private CompletableFuture<Void> verifyExtent(Extent extent) {
    extentCount.incrementAndGet();
    dataBytes.addAndGet(extent.dataSizeBytes());
    if (!readsData) {
      return CompletableFuture.completedFuture(null);
    }
    return reader
        .readExtents(List.of(extent))
        .thenAccept(
            payloads -> {
              ByteBuf batches = payloads.getFirst();
              long endOffset = extent.startOffset();
              for (int index = 0;
                  index < batches.readableBytes();
                  index += RecordBatches.getSizeBytes(batches, index)) {
                if (RecordBatches.getEndOffset(batches, index) <= endOffset
                    || !RecordBatches.wrapBatch(batches, index).isValid()) {
                  addProblem(
                      "Invalid batch after offset=" + endOffset + " in " + extent.location());
                }
                endOffset = RecordBatches.getEndOffset(batches, index);
              }
              batches.release();
              if (endOffset != extent.endOffset()) {
                addProblem("The batches end at offset=" + endOffset + " in " + extent);
              }
            });
  }

  private void verifyContiguity(String subject, List<? extends IndexEntry> entries) {
    for (int index = 1; index < entries.size(); index++) {
      if (entries.get(index).startOffset() != entries.get(index - 1).endOffset()) {
        addProblem(subject + ": no extent has offset=" + entries.get(index - 1).endOffset());
      }
    }
  }

  private Report compareObjects(HistorySnapshot snapshot) {
    snapshot.objects().ledgerChanges().forEach(this::addUsage);
    snapshot.objects().stagedObjects().forEach(staged -> addUsage(staged.usage()));
    Set<ObjectId> objectIds = new TreeSet<>(referencedBytes.keySet());
    recordedUsage.values().stream()
        .filter(usage -> usage.liveBytes() != 0)
        .forEach(usage -> objectIds.add(usage.objectId()));
    for (ObjectId objectId : objectIds) {
      LedgerEntry usage = recordedUsage.getOrDefault(objectId, new LedgerEntry(objectId, 0, 0));
      long referenced = referencedBytes.getOrDefault(objectId, 0L);
      long listedSize = listedSizes.getOrDefault(objectId, -1L);
      if (listedSize < 0) {
        addProblem("Missing object: key=" + context.formatKey(objectId));
      } else if (usage.liveBytes() != referenced || usage.sizeBytes() != listedSize) {
        addProblem(
            "key=%s has sizeBytes=%d and referencedBytes=%d, but is recorded as %s"
                .formatted(context.formatKey(objectId), listedSize, referenced, usage));
      }
    }
    objectIds.addAll(rootObjectIds);
    snapshot.objects().deadObjects().stream()
        .filter(dead -> objectIds.contains(dead.objectId()))
        .forEach(
            dead ->
                addProblem(
                    "A live object awaits deletion: key=" + context.formatKey(dead.objectId())));
    return new Report(
        snapshot.partitions().size(),
        extentCount.get(),
        objectIds.size(),
        objectIds.stream().mapToLong(id -> listedSizes.getOrDefault(id, 0L)).sum(),
        dataBytes.get(),
        listedSizes.keySet().stream().filter(id -> !objectIds.contains(id)).count(),
        problemCount.get(),
        List.copyOf(problems));
  }

  /** Turns a missing or corrupt block into a problem. Any other failure ends the verification. */
  private CompletableFuture<Void> reportDamage(String subject, CompletableFuture<Void> check) {
    return check.exceptionallyCompose(
        failure -> {
          if (!BlockReader.isMissingOrCorrupt(failure)) {
            return CompletableFuture.failedFuture(failure);
          }
          addProblem(subject + ": " + AsyncLoops.unwrapFailure(failure).getMessage());
          return CompletableFuture.completedFuture(null);
        });
  }

  private void addProblem(String problem) {
    if (problemCount.incrementAndGet() <= MAX_REPORTED_PROBLEM_COUNT) {
      problems.add(problem);
    }
  }
}
