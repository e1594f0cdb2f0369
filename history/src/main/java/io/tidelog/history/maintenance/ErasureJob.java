package io.tidelog.history.maintenance;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.format.BlockPayload;
import io.tidelog.history.format.ObjectBuilder;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.PendingExtent;
import io.tidelog.history.format.UsageTable;
import io.tidelog.history.io.ReadFailures;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.UsageEntry;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites objects under their own keys, without the extents that the index no longer refers to.
 * The other blocks keep their locations, so no index changes. An extent never regains a reference,
 * so each version of an object has every live block, even if an older PUT completes last.
 */
final class ErasureJob {
  private static final Logger LOG = LoggerFactory.getLogger(ErasureJob.class);
  private static final int MAX_OBJECT_COUNT = 64;

  private record Block(long partitionId, Extent extent) {}

  private final JobContext context;
  private final MaintenanceJob.Erasure job;
  private final List<UsageEntry> usageChanges = new ArrayList<>();
  private long oldestReleaseTimeMs = Long.MAX_VALUE;
  private @Nullable Throwable damage;

  ErasureJob(JobContext context, MaintenanceJob.Erasure job) {
    this.context = context;
    this.job = job;
  }

  CompletableFuture<HistoryCommand.JobResult> runJob() {
    return context
        .reader()
        .readUsageTable(job.header().usageTable())
        .thenCompose(
            table ->
                AsyncLoops.runForEach(
                    context.getExecutor(), selectObjects(table), this::eraseObject))
        .thenCompose(
            _ ->
                damage != null && usageChanges.isEmpty()
                    ? CompletableFuture.failedFuture(damage)
                    : CompletableFuture.completedFuture(
                        new HistoryCommand.CompleteErasure(
                            job.shard(),
                            job.header().generation(),
                            usageChanges,
                            oldestReleaseTimeMs)));
  }

  private List<UsageTable.Row> selectObjects(UsageTable table) {
    List<UsageTable.Row> selected = new ArrayList<>();
    for (UsageTable.Row row : table.applyChanges(job.usageChanges(), context.timeMs(), _ -> {})) {
      if (row.releaseTimeMs() == 0) {
        continue;
      }
      if (row.releaseTimeMs() <= job.maxReleaseTimeMs() && selected.size() < MAX_OBJECT_COUNT) {
        selected.add(row);
      } else {
        deferObject(row);
      }
    }
    return selected;
  }

  private void deferObject(UsageTable.Row row) {
    oldestReleaseTimeMs = Math.min(oldestReleaseTimeMs, row.releaseTimeMs());
  }

  /** Leaves a damaged object to a later job, which fails and is reported once no other remains. */
  private CompletableFuture<Void> eraseObject(UsageTable.Row row) {
    UsageEntry usage = row.usage();
    return ReadFailures.handleDamage(
        context
            .reader()
            .readFooter(usage.objectId(), usage.sizeBytes())
            .thenCompose(footer -> removeDeadBlocks(usage, footer))
            .thenRun(
                () ->
                    usageChanges.add(
                        new UsageEntry(usage.objectId(), 0, 0, -usage.releasedBytes()))),
        failure -> {
          LOG.warn(
              "Cannot erase from key={}: {}",
              context.history().formatKey(usage.objectId()),
              failure.getMessage());
          damage = failure;
          deferObject(row);
        });
  }

  private CompletableFuture<Void> removeDeadBlocks(UsageEntry usage, ObjectFooter footer) {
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
                    ? rewriteObject(usage, footer.kind(), blocks)
                    : CompletableFuture.completedFuture(null))
        .thenCompose(
            _ ->
                context
                    .store()
                    .deleteReplacedVersions(context.history().formatKey(usage.objectId())));
  }

  private CompletableFuture<Void> rewriteObject(
      UsageEntry usage, ObjectFooter.Kind kind, List<Block> blocks) {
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
                  .writeObject(builder.finishObject())
                  .whenComplete((_, _) -> payloads.forEach(ByteBuf::release));
            });
  }
}
