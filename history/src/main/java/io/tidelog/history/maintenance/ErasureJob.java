package io.tidelog.history.maintenance;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.format.BlockPayload;
import io.tidelog.history.format.ObjectBuilder;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.PendingExtent;
import io.tidelog.history.format.UsageTable;
import io.tidelog.metadata.history.ErasureGroups;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.UsageEntry;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites objects under their own keys, without the extents that the index no longer refers to.
 * The other blocks keep their locations, so no index changes. An extent never regains a reference,
 * so each version of an object has every live block. The PUT is conditional, so that a late one
 * cannot restore what another job has erased. Thread-safe.
 */
final class ErasureJob {
  private static final Logger LOG = LoggerFactory.getLogger(ErasureJob.class);

  private static final int OBJECTS_PER_WORKER = 32;

  // About twice the time that the rewrite of one object takes on S3.
  private static final long REWRITE_OVERHEAD_MS = 2000;
  private static final long REWRITE_BYTES_PER_MS = 20_000;

  private record Block(long partitionId, Extent extent) {}

  private final JobContext context;
  private final MaintenanceJob.Erasure job;
  private final List<UsageEntry> usageChanges = Collections.synchronizedList(new ArrayList<>());
  private final AtomicLong oldestReleaseTimeMs = new AtomicLong(Long.MAX_VALUE);
  private volatile @Nullable Throwable lastFailure;

  ErasureJob(JobContext context, MaintenanceJob.Erasure job) {
    this.context = context;
    this.job = job;
  }

  CompletableFuture<HistoryCommand.JobResult> runJob() {
    return context
        .reader()
        .readUsageTable(job.header().usageTable())
        .thenCompose(table -> eraseObjects(listDueObjects(table)))
        .thenCompose(
            _ ->
                lastFailure != null && usageChanges.isEmpty()
                    ? CompletableFuture.failedFuture(lastFailure)
                    : CompletableFuture.completedFuture(
                        new HistoryCommand.CompleteErasure(
                            job.group(),
                            job.header().generation(),
                            List.copyOf(usageChanges),
                            oldestReleaseTimeMs.get())));
  }

  /** Returns the due objects of the job's group, with the oldest release first. */
  private List<UsageTable.Row> listDueObjects(UsageTable table) {
    List<UsageTable.Row> due = new ArrayList<>();
    for (UsageTable.Row row : table.applyChanges(job.usageChanges(), context.timeMs(), _ -> {})) {
      if (row.releaseTimeMs() == 0
          || ErasureGroups.getGroup(row.usage().objectId(), job.shardCount()) != job.group()) {
        continue;
      }
      if (row.releaseTimeMs() <= job.maxReleaseTimeMs()) {
        due.add(row);
      } else {
        deferObject(row);
      }
    }
    due.sort(Comparator.comparingLong(UsageTable.Row::releaseTimeMs));
    return due;
  }

  private CompletableFuture<Void> eraseObjects(List<UsageTable.Row> due) {
    LongSummaryStatistics sizes =
        due.stream().mapToLong(row -> row.usage().liveBytes()).summaryStatistics();
    int workerCount = computeWorkerCount(sizes);

    int selectedCount = Math.min(due.size(), workerCount * OBJECTS_PER_WORKER);
    due.subList(selectedCount, due.size()).forEach(this::deferObject);
    return AsyncLoops.runWithWorkers(
        context.getExecutor(),
        due.subList(0, selectedCount),
        workerCount,
        row ->
            context.rewriteLimiter().runRewrite(row.usage().liveBytes(), () -> eraseObject(row)));
  }

  /** Returns the fewest concurrent rewrites that finish in time. */
  private int computeWorkerCount(LongSummaryStatistics sizes) {
    long sequentialMs =
        sizes.getCount() * REWRITE_OVERHEAD_MS + sizes.getSum() / REWRITE_BYTES_PER_MS;
    long requiredCount = Math.ceilDiv(sequentialMs, Math.max(1, job.availableMs()));

    return Math.clamp(requiredCount, 1, RewriteLimiter.MAX_RUNNING_COUNT);
  }

  private void deferObject(UsageTable.Row row) {
    oldestReleaseTimeMs.accumulateAndGet(row.releaseTimeMs(), Math::min);
  }

  /**
   * Leaves an object that fails to a later job, which fails and is reported once no other remains.
   */
  private CompletableFuture<Void> eraseObject(UsageTable.Row row) {
    UsageEntry usage = row.usage();
    String key = context.history().formatKey(usage.objectId());
    return context
        .history()
        .trackRequest(MaintenanceRunner.PURPOSE, "get", 0, context.store().readEntityTag(key))
        .thenCompose(
            entityTag ->
                context
                    .reader()
                    .readFooter(usage.objectId(), usage.sizeBytes())
                    .thenCompose(footer -> removeDeadBlocks(usage, footer, entityTag)))
        .thenRun(
            () -> usageChanges.add(new UsageEntry(usage.objectId(), 0, 0, -usage.releasedBytes())))
        .exceptionally(
            failure -> {
              LOG.warn("Cannot erase from key={}: {}", key, failure.getMessage());
              lastFailure = failure;
              deferObject(row);
              return null;
            });
  }

  private CompletableFuture<Void> removeDeadBlocks(
      UsageEntry usage, ObjectFooter footer, String entityTag) {
    if (footer.kind() != ObjectFooter.Kind.DATA && footer.kind() != ObjectFooter.Kind.STAGED_DATA) {
      return CompletableFuture.completedFuture(null);
    }
    List<Block> blocks = new ArrayList<>();
    footer
        .entriesByPartitionId()
        .forEach(
            (partitionId, entries) ->
                entries.forEach(entry -> blocks.add(new Block(partitionId, (Extent) entry))));
    blocks.sort(Comparator.comparingInt(block -> block.extent().location().position()));
    return new ReferenceFinder(context, footer, usage.liveBytes())
        .findReferencedBlocks()
        .thenCompose(
            referenced ->
                blocks.removeIf(block -> !referenced.contains(block.extent().location()))
                    ? rewriteObject(usage, footer.kind(), blocks, entityTag)
                    : CompletableFuture.completedFuture(null))
        .thenCompose(
            _ ->
                context
                    .store()
                    .deleteReplacedVersions(context.history().formatKey(usage.objectId())));
  }

  private CompletableFuture<Void> rewriteObject(
      UsageEntry usage, ObjectFooter.Kind kind, List<Block> blocks, String entityTag) {
    return context
        .reader()
        .readStoredBlocks(blocks.stream().map(block -> block.extent().location()).toList())
        .thenCompose(
            payloads -> {
              var builder = new ObjectBuilder(usage.objectId(), kind);
              for (int index = 0; index < blocks.size(); index++) {
                Extent extent = blocks.get(index).extent();
                builder.skipTo(extent.location().position());
                builder.addExtent(
                    new PendingExtent(
                        blocks.get(index).partitionId(),
                        extent.startOffset(),
                        extent.endOffset(),
                        extent.maxTimestamp(),
                        extent.abortedTransactions(),
                        BlockPayload.concatenateBuffers(List.of(payloads.get(index)))
                            .withDataSize((int) extent.dataSizeBytes())));
              }
              builder.skipTo((int) usage.sizeBytes());
              return context
                  .writer()
                  .replaceObject(builder.finishObject(), entityTag)
                  .whenComplete((_, _) -> payloads.forEach(ByteBuf::release));
            });
  }
}
