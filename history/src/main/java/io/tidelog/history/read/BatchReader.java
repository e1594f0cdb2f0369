package io.tidelog.history.read;

import static io.tidelog.common.Invariants.checkState;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.ColdReadClient;
import io.tidelog.history.api.ReadResult;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.context.HistoryMetrics;
import io.tidelog.history.context.HistorySettings;
import io.tidelog.history.io.BlockReader;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.IndexEntry;
import io.tidelog.metadata.history.PartitionIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;

/**
 * Builds the result of a read from cached extents. Confined to the scheduler, on which its futures
 * complete.
 */
final class BatchReader {
  private final HistoryMetrics metrics;
  private final IndexReader indexReader;
  private final BlockCache extents;
  private final ReadAhead readAhead;
  private final int smallExtentBytes;

  BatchReader(HistoryContext context, IndexReader indexReader, BlockCache extents) {
    metrics = context.metrics();
    this.indexReader = indexReader;
    this.extents = extents;
    smallExtentBytes = context.settings().getValue(HistorySettings.SMALL_EXTENT_BYTES);
    readAhead = new ReadAhead(context.scheduler(), indexReader, extents);
  }

  CompletableFuture<ReadResult> readBatches(
      PartitionIndex index,
      OffsetRange range,
      int maxBytes,
      ColdReadClient client,
      Requester requester) {
    checkState(
        range.startOffset() >= index.logStartOffset(),
        "%s is below logStartOffset=%d",
        range,
        index.logStartOffset());
    return indexReader
        .listEntries(index, range.startOffset(), requester)
        .thenCompose(entries -> indexReader.expandEntries(entries, range, 1, requester))
        .thenCompose(
            entries -> {
              indexReader.requireOffset(entries, range, range.startOffset());
              int boundBytes = computeResultBound(entries, range, maxBytes);
              if (!client.reserveBytes(boundBytes)) {
                throw new RejectedExecutionException(
                    "Cannot reserve sizeBytes=" + boundBytes + " for " + range);
              }
              CompletableFuture<ByteBuf> firstPayload =
                  extents.readPayload(
                      entries.getFirst().location(), entries.getFirst().dataSizeBytes(), requester);
              boolean waited = !firstPayload.isDone();
              return firstPayload.thenCompose(
                  payload -> assembleResult(entries, range, maxBytes, payload, waited));
            });
  }

  /** The first batch may exceed {@code maxBytes}, but not the size of its extent. */
  private static int computeResultBound(List<IndexEntry> entries, OffsetRange range, int maxBytes) {
    long sizeBytes = 0;
    for (IndexEntry entry : entries) {
      if (sizeBytes >= maxBytes || !(entry instanceof Extent) || !range.overlapsEntry(entry)) {
        break;
      }
      sizeBytes += entry.dataSizeBytes();
    }
    return (int) Math.max(entries.getFirst().dataSizeBytes(), Math.min(sizeBytes, maxBytes));
  }

  /**
   * Returns batches of the first extent, and the following extents that are in memory and fit
   * whole. A large extent of another object waits for the next read, so that the partitions of a
   * replay advance through the objects together and can share requests.
   */
  private CompletableFuture<ReadResult> assembleResult(
      List<IndexEntry> entries,
      OffsetRange range,
      int maxBytes,
      ByteBuf firstPayload,
      boolean waited) {
    IndexEntry first = entries.getFirst();
    ByteBuf remaining =
        BlockReader.skipBatchesBelow(
            firstPayload, Math.max(range.startOffset(), first.startOffset()));
    List<ByteBuf> parts = new ArrayList<>();
    long nextOffset = first.endOffset();
    int sizeBytes = remaining.readableBytes();
    boolean missedExtent = false;
    if (sizeBytes > maxBytes || nextOffset > range.endOffset()) {
      nextOffset = range.endOffset();
      sizeBytes = 0;
      while (sizeBytes < remaining.readableBytes()
          && RecordBatches.getBaseOffset(remaining, sizeBytes) < range.endOffset()
          && (sizeBytes == 0
              || sizeBytes + RecordBatches.getSizeBytes(remaining, sizeBytes) <= maxBytes)) {
        nextOffset = RecordBatches.getEndOffset(remaining, sizeBytes);
        sizeBytes += RecordBatches.getSizeBytes(remaining, sizeBytes);
      }
    }
    parts.add(detachSlice(remaining.slice(0, sizeBytes), firstPayload));
    if (nextOffset == first.endOffset()) {
      extents.markConsumed(first.location());
      for (IndexEntry entry : entries.subList(1, entries.size())) {
        boolean fits =
            entry instanceof Extent
                && entry.startOffset() == nextOffset
                && entry.endOffset() <= range.endOffset()
                && sizeBytes + entry.dataSizeBytes() <= maxBytes
                && (entry.dataSizeBytes() < smallExtentBytes / 2
                    || entry.location().objectId().equals(first.location().objectId()));
        ByteBuf payload = fits ? extents.findPayload(entry.location(), Requester.READ_AHEAD) : null;
        if (payload == null) {
          missedExtent = fits;
          break;
        }
        extents.markConsumed(entry.location());
        parts.add(BlockReader.skipBatchesBelow(payload, entry.startOffset()));
        sizeBytes += parts.getLast().readableBytes();
        nextOffset = entry.endOffset();
      }
    }
    readAhead.recordRead(range, nextOffset, entries, waited || missedExtent);
    metrics.deliveredBytes().inc(sizeBytes);
    return addAbortedTransactions(
        entries,
        range,
        Unpooled.wrappedBuffer(
            parts.size(),
            parts.stream().map(RecordBatches::replaceEmptyMarkers).toArray(ByteBuf[]::new)),
        nextOffset);
  }

  /**
   * Copies a slice that is much smaller than {@code payload}, which it would keep in memory after
   * its eviction. The receiver accounts only for the size of the result.
   */
  private static ByteBuf detachSlice(ByteBuf slice, ByteBuf payload) {
    if (slice.readableBytes() >= payload.readableBytes() / 8 * 7) {
      return slice;
    }
    try {
      return slice.copy();
    } finally {
      payload.release();
    }
  }

  private CompletableFuture<ReadResult> addAbortedTransactions(
      List<IndexEntry> entries, OffsetRange range, ByteBuf batches, long nextOffset) {
    return indexReader
        .findAbortedTransactions(entries, range.startOffset(), nextOffset, Requester.READ_AHEAD)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                batches.release();
              }
            })
        .thenApply(aborted -> new ReadResult(batches, nextOffset, aborted));
  }
}
