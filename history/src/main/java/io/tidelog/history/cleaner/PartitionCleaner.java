package io.tidelog.history.cleaner;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.context.HistorySettings;
import io.tidelog.history.format.BlockPayload;
import io.tidelog.history.format.PendingExtent;
import io.tidelog.history.io.BlockReader;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexEntries;
import io.tidelog.metadata.history.IndexRoot.CleanerState;
import io.tidelog.metadata.history.IndexRoot.PassOutcome;
import io.tidelog.metadata.history.RetentionPolicy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compacts the indexed extents of one partition by key. It maps the keys above the cleanOffset, as
 * far as the bounded map reaches, and rewrites every extent up to there. The new extents still
 * cover each offset, though their batches have gaps. Its steps run one after another, on the
 * executor.
 */
public final class PartitionCleaner {
  /**
   * The outcome of one run.
   *
   * @param extents all extents of the partition's index afterwards
   * @param releasedExtents those that were replaced
   * @param horizonAssigned whether a batch got its delete horizon in this run
   */
  public record Result(
      List<Extent> extents,
      List<Extent> releasedExtents,
      CleanerState state,
      boolean horizonAssigned) {}

  private static final long RETENTION_INTERVAL_COUNT = 16;

  private final HistoryContext context;
  private final BlockReader reader;
  private final CleanedOutput output;
  private final long partitionId;
  private final List<Extent> extents;
  private final AbortedRanges aborted;
  private final int extentBytes;
  private final List<Extent> cleanedExtents = new ArrayList<>();
  private final ByteBuf pendingBatches = Unpooled.buffer();
  private boolean mapFull;
  private long maxIntervalIndex;
  private long pendingEndOffset;
  private long pendingMaxTimestamp = -1;

  /** Creates a cleaner for one run. {@code extents} is contiguous and not empty. */
  public PartitionCleaner(
      HistoryContext context,
      BlockReader reader,
      CleanedOutput output,
      long partitionId,
      List<Extent> extents) {
    this.context = context;
    this.reader = reader;
    this.output = output;
    this.partitionId = partitionId;
    this.extents = extents;
    aborted = new AbortedRanges(extents);
    extentBytes = context.settings().getValue(HistorySettings.EXTENT_BYTES);
  }

  /** Runs both passes. */
  public CompletableFuture<Result> cleanPartition(
      RetentionPolicy policy, CleanerState state, PassTimes times) {
    long timeMs = times.lowerTimeMs();
    long cleanOffset = Math.max(state.cleanOffset(), extents.getFirst().startOffset());
    long limitOffset = cleanOffset;
    for (Extent extent : IndexEntries.listEndingAfter(extents, cleanOffset)) {
      if (policy.isWithinMinCompactionLag(extent.maxTimestamp(), timeMs)) {
        break;
      }
      limitOffset = extent.endOffset();
    }
    var offsets =
        new OffsetMap(
            limitOffset - cleanOffset,
            (int)
                Math.min(
                    Integer.MAX_VALUE,
                    context.settings().getValue(HistorySettings.CLEANER_MAP_BYTES)));
    return mapKeys(offsets, cleanOffset, limitOffset)
        .thenCompose(
            mappedOffset -> {
              PassOutcome outcome =
                  mappedOffset == cleanOffset
                      ? PassOutcome.NO_PROGRESS
                      : mapFull ? PassOutcome.MAP_FULL : PassOutcome.COMPLETE;
              return outcome == PassOutcome.NO_PROGRESS
                      && times.expiryTimeMs() < state.deleteHorizonMs()
                  ? CompletableFuture.completedFuture(
                      createResult(
                          extents,
                          List.of(),
                          cleanOffset,
                          state.deleteHorizonMs(),
                          timeMs,
                          outcome,
                          /* horizonAssigned= */ false))
                  : rewriteExtents(offsets, mappedOffset, policy, times, outcome);
            });
  }

  /** Returns the offset below which the keys are mapped and every transaction is decided. */
  private CompletableFuture<Long> mapKeys(OffsetMap offsets, long startOffset, long limitOffset) {
    var scanner = new KeyScanner(offsets, aborted, startOffset, limitOffset);
    return new BatchScan(reader, output, IndexEntries.listEndingAfter(extents, startOffset))
        .visitBatches(context.executor(), scanner::needsMoreBatches, scanner::scanBatch)
        .thenCompose(
            _ -> {
              mapFull |= scanner.getLimitOffset() < limitOffset;
              if (scanner.getDecidedOffset() == scanner.getLimitOffset()) {
                return CompletableFuture.completedFuture(scanner.getLimitOffset());
              }
              // A record of an open transaction must not supersede any other.
              offsets.clearKeys();
              return mapKeys(offsets, startOffset, scanner.getDecidedOffset());
            });
  }

  /** The second pass, over the extents that have an offset below {@code mappedOffset}. */
  private CompletableFuture<Result> rewriteExtents(
      OffsetMap offsets,
      long mappedOffset,
      RetentionPolicy policy,
      PassTimes times,
      PassOutcome outcome) {
    int rewrittenCount =
        Math.min(extents.size(), IndexEntries.findFirstEndingAfter(extents, mappedOffset - 1) + 1);
    List<Extent> rewritten = extents.subList(0, rewrittenCount);
    var filter =
        new KeyFilter(
            offsets,
            aborted,
            mappedOffset,
            rewritten.getLast().endOffset(),
            times,
            policy.deleteRetentionMs());
    return new BatchScan(reader, output, rewritten)
        .visitBatches(
            context.executor(),
            () -> true,
            (batch, source) ->
                addBatch(filter.filterBatch(batch, source), policy, times.lowerTimeMs()))
        .thenApply(
            _ -> {
              finishExtent();
              return createResult(
                  Stream.concat(cleanedExtents.stream(), extents.stream().skip(rewrittenCount))
                      .toList(),
                  rewritten,
                  mappedOffset,
                  filter.getDeleteHorizonMs(),
                  times.lowerTimeMs(),
                  outcome,
                  filter.hasAssignedHorizon());
            });
  }

  private void addBatch(@Nullable ByteBuffer batch, RetentionPolicy policy, long timeMs) {
    if (batch == null) {
      return;
    }
    ByteBuf bytes = Unpooled.wrappedBuffer(batch);
    long endOffset = RecordBatches.getEndOffset(bytes, 0);
    long timestamp = RecordBatches.getMaxTimestamp(bytes, 0);
    if (timestamp < 0) {
      timestamp =
          extents.get(IndexEntries.findFirstEndingAfter(extents, endOffset - 1)).maxTimestamp();
    }
    // An extent expires as a whole. The clamp bounds the number of extents for any timestamps.
    long intervalMs = Math.max(1, policy.retentionMs() / RETENTION_INTERVAL_COUNT);
    long intervalIndex =
        Math.clamp(
            timestamp / intervalMs,
            timeMs / intervalMs - 2 * RETENTION_INTERVAL_COUNT,
            timeMs / intervalMs + RETENTION_INTERVAL_COUNT);
    if (pendingBatches.isReadable()
        && (pendingBatches.readableBytes() + batch.remaining() > extentBytes
            || intervalIndex > maxIntervalIndex)) {
      finishExtent();
    }
    maxIntervalIndex = Math.max(maxIntervalIndex, intervalIndex);
    pendingBatches.writeBytes(batch);
    pendingEndOffset = endOffset;
    pendingMaxTimestamp = Math.max(pendingMaxTimestamp, timestamp);
  }

  /** Adds an extent without aborted transactions: those that end in it have no batch left. */
  private void finishExtent() {
    long startOffset =
        cleanedExtents.isEmpty()
            ? extents.getFirst().startOffset()
            : cleanedExtents.getLast().endOffset();
    cleanedExtents.add(
        output.addExtent(
            new PendingExtent(
                partitionId,
                startOffset,
                pendingEndOffset,
                pendingMaxTimestamp,
                List.of(),
                BlockPayload.wrapBytes(ByteBufUtil.getBytes(pendingBatches)))));
    pendingBatches.clear();
    pendingMaxTimestamp = -1;
  }

  private static Result createResult(
      List<Extent> extents,
      List<Extent> releasedExtents,
      long cleanOffset,
      long deleteHorizonMs,
      long timeMs,
      PassOutcome outcome,
      boolean horizonAssigned) {
    List<Extent> dirty = IndexEntries.listEndingAfter(extents, cleanOffset);
    return new Result(
        extents,
        releasedExtents,
        new CleanerState(
            cleanOffset,
            IndexEntries.sumDataSizeBytes(dirty),
            dirty.isEmpty() ? 0 : dirty.getFirst().maxTimestamp(),
            deleteHorizonMs,
            timeMs,
            outcome),
        horizonAssigned);
  }
}
