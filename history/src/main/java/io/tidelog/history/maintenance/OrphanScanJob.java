package io.tidelog.history.maintenance;

import static io.tidelog.common.Invariants.checkState;

import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.history.AsyncLoops;
import io.tidelog.history.format.ObjectKeys;
import io.tidelog.metadata.history.LedgerEntry;
import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.ObjectId;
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
  private Iterator<LedgerEntry> ledger = Collections.emptyIterator();
  private ObjectId ledgerId = new ObjectId(-1, -1);
  private ObjectId listedId = ledgerId;
  private @Nullable String continuationToken;

  OrphanScanJob(JobContext context, MaintenanceJob.OrphanScan job) {
    this.context = context;
    this.job = job;
    knownIds = new HashSet<>(job.knownObjectIds());
  }

  CompletableFuture<Long> runJob() {
    return context
        .reader()
        .readLedger(job.ledger())
        .thenAccept(content -> ledger = content.iterator())
        .thenCompose(_ -> AsyncLoops.repeatWhile(context.getExecutor(), this::scanNextPage))
        .thenCompose(
            _ ->
                context
                    .writer()
                    .commitCommand(
                        new HistoryCommand.CompleteOrphanScan(job.shard(), context.timeMs())));
  }

  private CompletableFuture<Boolean> scanNextPage() {
    String prefix =
        ObjectKeys.formatPrefix(context.history().view().get().clusterId(), job.shard());
    return context
        .history()
        .metrics()
        .countRequest(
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

  /** Advances through the ledger in step with the listing, whose order it therefore verifies. */
  private boolean isOrphan(ObjectId objectId) {
    checkState(objectId.compareTo(listedId) > 0, "The listing has %s after %s", objectId, listedId);
    listedId = objectId;
    while (ledgerId.compareTo(objectId) < 0 && ledger.hasNext()) {
      ledgerId = ledger.next().objectId();
    }
    return !ledgerId.equals(objectId)
        && !knownIds.contains(objectId)
        && job.isBelowCommitBoundary(objectId);
  }
}
