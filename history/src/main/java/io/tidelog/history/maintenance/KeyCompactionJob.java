package io.tidelog.history.maintenance;

import io.tidelog.common.ClusterClock;
import io.tidelog.common.Completions;
import io.tidelog.history.cleaner.CleanedOutput;
import io.tidelog.history.cleaner.PassTimes;
import io.tidelog.history.format.ObjectBuilder;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.metadata.history.IndexRoot;
import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Compacts one partition by key, and writes its new root page to an object of its own. */
final class KeyCompactionJob {
  /**
   * A record that is uploaded after the plan was appended about this long before it, at the
   * earliest.
   */
  private static final long FLUSH_INTERVAL_MS = 30_000;

  private final JobContext context;
  private final MaintenanceJob.IndexedPartition partition;
  private final UsageChanges usageChanges = new UsageChanges();
  private final CleanedOutput output;
  private final long deadlineMs;
  private final PassTimes times;

  KeyCompactionJob(JobContext context, MaintenanceJob.KeyCompaction job, ClusterClock clock) {
    long upperTimeMs = clock.getTimeMs();
    deadlineMs = upperTimeMs + job.timeoutMs();
    times =
        new PassTimes(
            context.timeMs(),
            Math.max(0, context.timeMs() - job.outageMs()),
            upperTimeMs,
            deadlineMs + PassTimes.INDEX_TIME_TO_LIVE_MS);
    this.context = context;
    partition = job.partition();
    output = context.createCleanedOutput(usageChanges);
  }

  CompletableFuture<HistoryCommand.JobResult> runJob() {
    IndexRoot root = partition.index().history().root();
    return context
        .reader()
        .readPages(root == null ? List.of() : List.of(root.location()))
        .thenApply(
            pages ->
                new RootEditor(
                    partition, pages.isEmpty() ? new byte[0] : pages.getFirst(), usageChanges))
        .thenCompose(
            editor ->
                editor
                    .cleanKeys(context, output, times)
                    // An index update cannot trim a partition while a pass reserves it.
                    .thenCompose(
                        _ ->
                            partition.index().needsTrim()
                                ? output
                                    .writePendingObject()
                                    .thenCompose(_ -> editor.trimFirstExtent(context, output))
                                : CompletableFuture.completedFuture(null))
                    .thenComposeAsync(_ -> writeRoot(editor), context.getExecutor()));
  }

  private CompletableFuture<HistoryCommand.JobResult> writeRoot(RootEditor editor) {
    ObjectBuilder rootObject = context.startObject(ObjectFooter.Kind.PARTITION_ROOT);
    HistoryCommand.IndexChange change = editor.writeRoot(rootObject);
    List<CompletableFuture<Void>> writes =
        List.of(
            output.writePendingObject(),
            change.root() == null
                ? CompletableFuture.completedFuture(null)
                : context.writeCountedObject(rootObject.finishObject(), usageChanges));
    return Completions.awaitAll(writes)
        .thenApply(
            _ ->
                new HistoryCommand.CommitKeyCompaction(
                    change,
                    usageChanges.toList(),
                    estimateDirtyTime(IndexRoot.CleanerState.of(change.root(), List.of())),
                    editor.hasAssignedHorizon() ? deadlineMs : 0));
  }

  /** Estimates when the first record above the new cleanOffset was appended. */
  private long estimateDirtyTime(IndexRoot.CleanerState state) {
    long previousTimeMs = partition.index().history().dirtyTimeMs();
    long latestTimeMs = context.timeMs() - FLUSH_INTERVAL_MS;
    if (state.dirtySizeBytes() == 0) {
      return latestTimeMs;
    }
    return state.passOutcome() == IndexRoot.PassOutcome.COMPLETE
        ? Math.max(previousTimeMs, Math.min(latestTimeMs, state.firstDirtyTimestamp()))
        : previousTimeMs;
  }
}
