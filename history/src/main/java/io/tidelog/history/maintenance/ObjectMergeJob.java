package io.tidelog.history.maintenance;

import io.netty.buffer.ByteBuf;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.context.HistorySettings;
import io.tidelog.history.format.BlockPayload;
import io.tidelog.history.format.ObjectBuilder;
import io.tidelog.history.format.ObjectContent;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.PendingExtent;
import io.tidelog.history.io.ReadFailures;
import io.tidelog.history.upload.ObjectPacker;
import io.tidelog.history.upload.ObjectPacker.Item;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexCodec;
import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.MaintenanceJob.PartitionExtents;
import io.tidelog.metadata.history.RetentionPolicy;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges each partition's contiguous small extents and sorts them into retention classes. It reads
 * the parts of one output at a time, so its memory is one object, whatever the number of inputs.
 */
final class ObjectMergeJob {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectMergeJob.class);
  private static final int MAX_CLASS_COUNT = 8;

  /** An extent expires as a whole, so it may span only this fraction of the retention time. */
  private static final int RETENTION_SPAN_DIVISOR = 16;

  /** Contiguous extents that become one. */
  private record Merge(long partitionId, List<Extent> parts) {}

  private final JobContext context;
  private final MaintenanceJob.ObjectMerge job;
  private final List<HistoryCommand.NewObject> outputs = new ArrayList<>();
  private final Map<Long, List<Extent>> mergedExtents = new TreeMap<>();

  ObjectMergeJob(JobContext context, MaintenanceJob.ObjectMerge job) {
    this.context = context;
    this.job = job;
  }

  CompletableFuture<HistoryCommand.JobResult> runJob() {
    int objectBytes = context.getSetting(HistorySettings.OBJECT_BYTES);
    int extentBytes = context.getSetting(HistorySettings.EXTENT_BYTES);
    List<Item<Merge>> merges =
        job.partitions().stream()
            .flatMap(partition -> planMerges(partition, extentBytes).stream())
            .toList();
    boolean staged =
        ObjectPacker.sumSizeBytes(merges) < objectBytes / ObjectPacker.MIN_OBJECT_SIZE_DIVISOR;
    List<List<Item<Merge>>> classes =
        ObjectPacker.groupByLifetime(merges, staged ? 1 : MAX_CLASS_COUNT);
    classes.forEach(items -> ObjectPacker.sortForReplay(items, Merge::partitionId));
    List<List<Merge>> objects =
        classes.stream()
            .flatMap(
                items ->
                    ObjectPacker.splitEvenly(
                        items, Math.ceilDiv(ObjectPacker.sumSizeBytes(items), objectBytes))
                        .stream())
            .toList();
    return AsyncLoops.runForEach(
            context.getExecutor(),
            objects,
            object ->
                writeOutput(
                    object, staged ? ObjectFooter.Kind.STAGED_DATA : ObjectFooter.Kind.DATA))
        .thenApply(
            _ ->
                new HistoryCommand.CommitMerge(
                    context.brokerEpoch(),
                    context.timeMs(),
                    job.inputs().smallExtentObjectIds(),
                    outputs,
                    mergedExtents.entrySet().stream()
                        .map(
                            entry ->
                                new PartitionExtents(
                                    entry.getKey(), IndexCodec.encodeEntries(entry.getValue())))
                        .toList()));
  }

  private List<Item<Merge>> planMerges(PartitionExtents partition, int extentBytes) {
    RetentionPolicy policy = context.history().getRetentionPolicy(partition.partitionId());
    List<Extent> extents = IndexCodec.decodeExtents(partition.extents());
    List<Item<Merge>> merges = new ArrayList<>();
    long maxSizeBytes = Math.min(extentBytes, policy.retentionBytes() / RETENTION_SPAN_DIVISOR);
    for (int endIndex = 0; endIndex < extents.size(); ) {
      int startIndex = endIndex;
      long sizeBytes = extents.get(endIndex++).dataSizeBytes();
      while (endIndex < extents.size()
          && extents.get(endIndex).startOffset() == extents.get(endIndex - 1).endOffset()
          && sizeBytes + extents.get(endIndex).dataSizeBytes() <= maxSizeBytes
          && !postponesRemoval(policy, extents.get(startIndex), extents.get(endIndex))) {
        sizeBytes += extents.get(endIndex++).dataSizeBytes();
      }
      merges.add(
          new Item<>(
              new Merge(partition.partitionId(), extents.subList(startIndex, endIndex)),
              sizeBytes,
              ObjectPacker.estimateLifetimeMs(policy)));
    }
    return merges;
  }

  /** Returns whether the maxTimestamp of {@code next} would keep {@code first} for too long. */
  private boolean postponesRemoval(RetentionPolicy policy, Extent first, Extent next) {
    return isInLaterInterval(first, next, policy.retentionMs())
        || (policy.compacted()
            && policy.isWithinMinCompactionLag(next.maxTimestamp(), context.timeMs())
            && isInLaterInterval(first, next, policy.minCompactionLagMs()));
  }

  /**
   * The intervals are fixed, because a merged extent keeps only its highest timestamp, and may be
   * merged again.
   */
  private static boolean isInLaterInterval(Extent first, Extent next, long lifetimeMs) {
    long intervalMs = Math.max(1, lifetimeMs / RETENTION_SPAN_DIVISOR);
    return next.maxTimestamp() / intervalMs > first.maxTimestamp() / intervalMs;
  }

  /**
   * Leaves the parts where they are if one is unreadable, so that it does not block later merges.
   */
  private CompletableFuture<Void> writeOutput(List<Merge> merges, ObjectFooter.Kind kind) {
    List<ByteBuf> payloads = new ArrayList<>();
    return ReadFailures.handleDamage(
            context
                .extentLoader()
                .readExtents(merges.stream().flatMap(merge -> merge.parts().stream()).toList())
                .thenAccept(payloads::addAll),
            failure ->
                LOG.warn(
                    "A merge leaves extentCount={} unmerged: {}",
                    merges.size(),
                    failure.getMessage()))
        .thenComposeAsync(
            _ ->
                payloads.isEmpty()
                    ? CompletableFuture.<Void>completedFuture(null)
                    : context.writer().writeObject(buildOutput(merges, payloads, kind)),
            context.getExecutor())
        .whenComplete((_, _) -> payloads.forEach(ByteBuf::release));
  }

  private ObjectContent buildOutput(
      List<Merge> merges, List<ByteBuf> payloads, ObjectFooter.Kind kind) {
    ObjectBuilder builder = context.startObject(kind);
    int payloadIndex = 0;
    for (Merge merge : merges) {
      List<Extent> parts = merge.parts();
      Extent merged =
          builder.addExtent(
              new PendingExtent(
                  merge.partitionId(),
                  parts.getFirst().startOffset(),
                  parts.getLast().endOffset(),
                  parts.stream().mapToLong(Extent::maxTimestamp).max().orElseThrow(),
                  parts.stream().flatMap(part -> part.abortedTransactions().stream()).toList(),
                  BlockPayload.concatenateBuffers(
                      payloads.subList(payloadIndex, payloadIndex + parts.size()))));
      mergedExtents.computeIfAbsent(merge.partitionId(), _ -> new ArrayList<>()).add(merged);
      payloadIndex += parts.size();
    }
    ObjectContent content = builder.finishObject();
    outputs.add(content.describeObject());
    return content;
  }
}
