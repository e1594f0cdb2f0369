package io.tidelog.history.maintenance;

import static io.tidelog.common.Invariants.checkState;

import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.format.ObjectKeys;
import io.tidelog.history.format.UsageTable;
import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.history.Shards;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lists one shard's keys and deletes those that were neither committed nor committable in the job's
 * snapshot, which precedes the listing. Any read error ends the job. Foreign keys are left alone.
 */
final class OrphanScanJob {
  private final JobContext context;
  private final MaintenanceJob.OrphanScan job;
  private final Set<ObjectId> knownIds;
  private Iterator<UsageTable.Row> usageTable = Collections.emptyIterator();
  private ObjectId usageTableId = new ObjectId(-1, -1);
  private ObjectId listedId = usageTableId;
  private @Nullable String continuationToken;

  OrphanScanJob(JobContext context, MaintenanceJob.OrphanScan job) {
    this.context = context;
    this.job = job;
    knownIds = new HashSet<>(job.knownObjectIds());
  }

  CompletableFuture<HistoryCommand.JobResult> runJob() {
    return context
        .reader()
        .readUsageTable(job.usageTable())
        .thenAccept(content -> usageTable = content.iterator())
        .thenCompose(_ -> AsyncLoops.repeatWhile(context.getExecutor(), this::scanNextPage))
        .thenApply(_ -> new HistoryCommand.CompleteOrphanScan(job.shard(), context.timeMs()));
  }

  private CompletableFuture<Boolean> scanNextPage() {
    String prefix =
        ObjectKeys.formatPrefix(
            context.history().view().get().clusterId(),
            job.shard() * Shards.MIN_COUNT / job.shardCount());
    return context
        .history()
        .trackRequest(
            MaintenanceRunner.PURPOSE,
            "list",
            0,
            context.store().listObjects(prefix, continuationToken))
        .thenComposeAsync(
            page -> {
              continuationToken = page.continuationToken();
              List<ObjectId> orphanIds = new ArrayList<>();
              for (ObjectStore.ObjectSummary object : page.objects()) {
                ObjectId objectId = ObjectKeys.parseKey(object.key());
                if (objectId != null
                    && object.key().equals(context.history().formatKey(objectId))
                    && objectId.getShard(job.shardCount()) == job.shard()
                    && isOrphan(objectId)) {
                  orphanIds.add(objectId);
                }
              }

              return AsyncLoops.runForEach(
                  context.getExecutor(),
                  AsyncLoops.splitIntoBatches(orphanIds, MaintenanceJob.Deletion.MAX_OBJECT_COUNT),
                  batch -> context.deleteObjects(batch, "orphaned"));
            },
            context.getExecutor())
        .thenApply(_ -> continuationToken != null);
  }

  /**
   * Advances through the usage table in step with the listing, whose order it therefore verifies.
   */
  private boolean isOrphan(ObjectId objectId) {
    checkState(objectId.compareTo(listedId) > 0, "The listing has %s after %s", objectId, listedId);
    listedId = objectId;
    while (usageTableId.compareTo(objectId) < 0 && usageTable.hasNext()) {
      usageTableId = usageTable.next().usage().objectId();
    }
    return !usageTableId.equals(objectId)
        && !knownIds.contains(objectId)
        && job.isBelowCommitBoundary(objectId);
  }
}
