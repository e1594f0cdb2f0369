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
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.UsageEntry;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites objects under their own keys, without the extents that the index no longer refers to.
 * The other blocks keep their locations, so no index changes. An extent never regains a reference,
 * so each version of an object has every live block. The PUT is conditional, so that a late one
 * cannot restore what another job has erased. It follows a backup of the controller that lacks
 * those references too. Thread-safe.
 */
final class ErasureJob {
  private static final Logger LOG = LoggerFactory.getLogger(ErasureJob.class);

  private static final int OBJECTS_PER_WORKER = 32;

  // About twice the time that the rewrite of one object takes on S3.
  private static final long REWRITE_OVERHEAD_MS = 2000;
  private static final long REWRITE_BYTES_PER_MS = 20_000;

  /** The job waits for this fraction of its available time before it requests a backup. */
  private static final int BACKUP_DELAY_DIVISOR = 8;

  private record Block(long partitionId, Extent extent) {}

  /** {@code encodedFooter} lists the blocks that remain. */
  private record Rewrite(UsageTable.Row row, String entityTag, byte[] encodedFooter) {}

  private final JobContext context;
  private final MaintenanceJob.Erasure job;
  private final List<UsageEntry> usageChanges = Collections.synchronizedList(new ArrayList<>());
  private final AtomicLong oldestReleaseTimeMs = new AtomicLong(Long.MAX_VALUE);
  private final Queue<Rewrite> rewrites = new ConcurrentLinkedQueue<>();
  private final BackupBarrier backupBarrier;
  private volatile @Nullable Throwable lastFailure;

  ErasureJob(JobContext context, MaintenanceJob.Erasure job) {
    this.context = context;
    this.job = job;
    backupBarrier = new BackupBarrier(context.history());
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
            row -> runStep(row, () -> planRewrite(row)))
        .thenCompose(
            _ ->
                rewrites.isEmpty()
                    ? CompletableFuture.<Void>completedFuture(null)
                    : backupBarrier.awaitBackup(job.availableMs() / BACKUP_DELAY_DIVISOR))
        .thenCompose(
            _ ->
                AsyncLoops.runWithWorkers(
                    context.getExecutor(),
                    List.copyOf(rewrites),
                    workerCount,
                    rewrite ->
                        runStep(
                            rewrite.row(),
                            () ->
                                rewriteObject(rewrite)
                                    .thenCompose(_ -> finishObject(rewrite.row().usage())))));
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
  private CompletableFuture<Void> runStep(
      UsageTable.Row row, Supplier<CompletableFuture<Void>> step) {
    return context
        .rewriteLimiter()
        .runRewrite(
            row.usage().liveBytes(),
            () ->
                step.get()
                    .exceptionally(
                        failure -> {
                          LOG.warn(
                              "Cannot erase from key={}: {}",
                              context.history().formatKey(row.usage().objectId()),
                              failure.getMessage());
                          lastFailure = failure;
                          deferObject(row);
                          return null;
                        }));
  }

  private CompletableFuture<Void> planRewrite(UsageTable.Row row) {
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
                    .thenCompose(footer -> findDeadBlocks(row, footer, entityTag)));
  }

  /** Adds a rewrite of the object, or finishes it if it has no dead extent. */
  private CompletableFuture<Void> findDeadBlocks(
      UsageTable.Row row, ObjectFooter footer, String entityTag) {
    if (footer.kind() != ObjectFooter.Kind.DATA && footer.kind() != ObjectFooter.Kind.STAGED_DATA) {
      clearReleasedBytes(row.usage());
      return CompletableFuture.completedFuture(null);
    }
    return new ReferenceFinder(context, footer, row.usage().liveBytes(), backupBarrier)
        .findReferencedBlocks()
        .thenCompose(
            referenced -> {
              Map<Long, List<IndexEntry>> remaining =
                  new LinkedHashMap<>(footer.entriesByPartitionId());
              remaining.replaceAll(
                  (_, entries) ->
                      entries.stream()
                          .filter(entry -> referenced.contains(entry.location()))
                          .toList());
              if (remaining.equals(footer.entriesByPartitionId())) {
                return finishObject(row.usage());
              }
              remaining.values().removeIf(List::isEmpty);
              rewrites.add(
                  new Rewrite(
                      row, entityTag, new ObjectFooter(footer.kind(), remaining).encodeFooter()));
              return CompletableFuture.completedFuture(null);
            });
  }

  private CompletableFuture<Void> finishObject(UsageEntry usage) {
    return context
        .store()
        .deleteReplacedVersions(context.history().formatKey(usage.objectId()))
        .thenRun(() -> clearReleasedBytes(usage));
  }

  private void clearReleasedBytes(UsageEntry usage) {
    usageChanges.add(new UsageEntry(usage.objectId(), 0, 0, -usage.releasedBytes()));
  }

  private CompletableFuture<Void> rewriteObject(Rewrite rewrite) {
    UsageEntry usage = rewrite.row().usage();
    ObjectFooter footer = ObjectFooter.decodeFooter(rewrite.encodedFooter());
    List<Block> blocks = new ArrayList<>();
    footer
        .entriesByPartitionId()
        .forEach(
            (partitionId, entries) ->
                entries.forEach(entry -> blocks.add(new Block(partitionId, (Extent) entry))));
    blocks.sort(Comparator.comparingInt(block -> block.extent().location().position()));
    return context
        .reader()
        .readStoredBlocks(blocks.stream().map(block -> block.extent().location()).toList())
        .thenCompose(
            payloads -> {
              var builder = new ObjectBuilder(usage.objectId(), footer.kind());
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
                  .replaceObject(builder.finishObject(), rewrite.entityTag())
                  .whenComplete((_, _) -> payloads.forEach(ByteBuf::release));
            });
  }
}
