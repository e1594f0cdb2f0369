package io.tidelog.history.inspect;

import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.io.BlockReader;
import io.tidelog.history.io.ReadFailures;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.UsageEntry;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Checks one snapshot of the index against the usage tables and the bucket, and changes nothing.
 * The cluster may keep running: a missing object is a problem only if a later snapshot still has
 * it. Its memory grows with the number of objects.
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

  private final HistoryContext context;
  private final ObjectStore store;
  private final BlockReader reader;
  private final Findings findings;
  private final IndexVerifier indexVerifier;

  /**
   * Creates a verifier for one run. If {@code readsData}, it also reads and checks every extent.
   */
  public BucketVerifier(HistoryContext context, ObjectStore store, boolean readsData) {
    this.context = context;
    this.store = store;

    reader = new BlockReader(context, store, "verify");
    findings = new Findings(context);
    indexVerifier = new IndexVerifier(context, reader, findings, readsData);
  }

  public CompletableFuture<Report> verifyBucket() {
    return RecordedObjects.loadObjects(context.controller(), reader)
        .thenCompose(this::verifySnapshot);
  }

  private CompletableFuture<Report> verifySnapshot(RecordedObjects recorded) {
    Executor executor = context.executor();

    recorded
        .usageTableFailures()
        .forEach((objectId, failure) -> findings.addDamage("Usage table", objectId, failure));
    return indexVerifier
        .verifyPartitions(recorded.snapshot().partitions())
        .thenCompose(
            _ -> BucketListing.listObjectSizes(store, context.view().get().clusterId(), executor))
        .thenCompose(listedSizes -> restoreOriginalSizes(recorded, listedSizes))
        .thenCompose(
            listedSizes ->
                RecordedObjects.loadObjects(context.controller(), reader)
                    .thenApplyAsync(
                        current -> compareObjects(recorded, listedSizes, current), executor));
  }

  /** Replaces the listed size of each intact rewritten object by its recorded size. */
  private CompletableFuture<Map<ObjectId, Long>> restoreOriginalSizes(
      RecordedObjects recorded, Map<ObjectId, Long> sizes) {
    List<UsageEntry> resized =
        recorded.usageById().values().stream()
            .filter(
                usage ->
                    sizes.getOrDefault(usage.objectId(), usage.sizeBytes()) != usage.sizeBytes())
            .toList();
    return AsyncLoops.runInParallel(
            context.executor(),
            resized,
            usage ->
                ReadFailures.handleDamage(
                    reader
                        .readLayout(usage.objectId())
                        .thenAccept(
                            layout -> {
                              if (!layout.holes().isEmpty()
                                  && layout.sizeBytes()
                                      <= sizes.getOrDefault(usage.objectId(), 0L)) {
                                sizes.put(usage.objectId(), usage.sizeBytes());
                              }
                            }),
                    failure -> findings.addDamage("Header", usage.objectId(), failure)))
        .thenApply(_ -> sizes);
  }

  private Report compareObjects(
      RecordedObjects recorded, Map<ObjectId, Long> listedSizes, RecordedObjects current) {
    Set<ObjectId> objectIds = findings.copyReferencedIds();
    recorded.usageById().keySet().stream()
        .filter(id -> recorded.hasUsageTable(id) && recorded.mayBeLive(id))
        .forEach(objectIds::add);
    objectIds.addAll(recorded.rootObjectIds());
    long replacedCount = 0;
    for (ObjectId objectId : objectIds) {
      Long listedSize = listedSizes.get(objectId);
      if (listedSize != null && !findings.isMissing(objectId)) {
        if (!recorded.rootObjectIds().contains(objectId) && recorded.hasUsageTable(objectId)) {
          findings.verifyUsage(
              recorded.usageById().getOrDefault(objectId, new UsageEntry(objectId, 0, 0, 0)),
              listedSize);
        }
      } else if (listedSize != null
          && current.getLiveBytes(objectId) < recorded.getLiveBytes(objectId)) {
        replacedCount++; // The missing block may have been erased.
      } else if (current.mayBeLive(objectId) || !recorded.mayBeLive(objectId)) {
        findings.addProblem("Missing or truncated object: key=" + context.formatKey(objectId));
      } else {
        replacedCount++;
      }
    }
    recorded.snapshot().objects().unlinkedObjects().stream()
        .filter(dead -> objectIds.contains(dead.objectId()))
        .forEach(
            dead ->
                findings.addProblem(
                    "A live object awaits deletion: key=" + context.formatKey(dead.objectId())));
    return findings.createReport(
        recorded.snapshot().partitions().size(),
        objectIds.size(),
        objectIds.stream().mapToLong(id -> listedSizes.getOrDefault(id, 0L)).sum(),
        listedSizes.keySet().stream()
            .filter(id -> !objectIds.contains(id) && !current.mayBeLive(id))
            .count(),
        replacedCount);
  }
}
