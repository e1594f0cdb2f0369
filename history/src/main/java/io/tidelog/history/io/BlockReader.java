package io.tidelog.history.io;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.context.AsyncLoops;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.ObjectLayout;
import io.tidelog.history.format.UsageTable;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.ObjectId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads, verifies and decompresses blocks. Thread-safe. */
public final class BlockReader {

  private static final int MAX_RANGE_BYTES = 8 << 20;
  private static final int MAX_SKIPPED_BYTES = 4096;
  private static final int MAX_PARALLEL_REQUEST_COUNT = 8;
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final long RETRY_DELAY_MS = 200;

  private final HistoryContext context;
  private final RangeReader rangeReader;

  /** Creates a reader whose requests are counted under the label {@code purpose}. */
  public BlockReader(HistoryContext context, ObjectStore store, String purpose) {
    this.context = context;
    rangeReader = new RangeReader(context, store, purpose);
  }

  /** Copies a payload to the heap and releases it. */
  public static byte[] consumeBytes(ByteBuf payload) {
    byte[] bytes = ByteBufUtil.getBytes(payload);
    payload.release();
    return bytes;
  }

  /** Returns the part of an extent's payload from the batch that contains {@code offset}. */
  public static ByteBuf skipBatchesBelow(ByteBuf batches, long offset) {
    int index = 0;
    while (index < batches.readableBytes()
        && RecordBatches.getEndOffset(batches, index) <= offset) {
      index += RecordBatches.getSizeBytes(batches, index);
    }
    return batches.slice(index, batches.readableBytes() - index);
  }

  /**
   * Reads neighboring blocks, in position order, with one attempt, and leaves them compressed. The
   * caller releases the payloads.
   */
  public CompletableFuture<List<ByteBuf>> readRange(List<BlockLocation> range) {
    return rangeReader.readRange(range, false);
  }

  /**
   * Reads a layout with a few attempts. A header whose magic number is damaged in transit looks
   * absent, so only repeated reads establish that an object is dense.
   */
  public CompletableFuture<ObjectLayout> readLayout(ObjectId objectId) {
    return confirmLayout(objectId, 1);
  }

  /** Reads the footer of an object that had {@code originalSizeBytes} when it was committed. */
  public CompletableFuture<ObjectFooter> readFooter(ObjectId objectId, long originalSizeBytes) {
    return retryRead(() -> rangeReader.loadLayout(objectId), 1)
        .thenCompose(layout -> readFooter(objectId, originalSizeBytes, layout));
  }

  public CompletableFuture<ObjectFooter> readFooter(
      ObjectId objectId, long originalSizeBytes, ObjectLayout layout) {
    int storedBytes =
        layout.holes().isEmpty() ? Math.toIntExact(originalSizeBytes) : layout.sizeBytes();
    Supplier<CompletableFuture<List<ByteBuf>>> read =
        () ->
            rangeReader
                .readBytes(
                    objectId,
                    storedBytes - ObjectFooter.SUFFIX_SIZE_BYTES,
                    ObjectFooter.SUFFIX_SIZE_BYTES)
                .thenApply(
                    suffix ->
                        ObjectFooter.locateFooter(
                            objectId, layout.computeEndPosition(storedBytes), suffix.getLong()))
                .thenCompose(location -> rangeReader.readRange(List.of(location), true));
    return retryRead(read, 1)
        .thenApplyAsync(
            pages -> ObjectFooter.decodeFooter(consumeBytes(pages.getFirst())), context.executor());
  }

  /** Like {@link #readBlocks}, but leaves the payloads compressed. */
  public CompletableFuture<List<ByteBuf>> readStoredBlocks(List<BlockLocation> locations) {
    return readPayloads(locations, false);
  }

  /**
   * Reads payloads in the order of {@code locations}, which must be distinct, with one request for
   * adjacent blocks and a few attempts for each request. The caller releases them.
   */
  public CompletableFuture<List<ByteBuf>> readBlocks(List<BlockLocation> locations) {
    return readPayloads(locations, true);
  }

  private CompletableFuture<List<ByteBuf>> readPayloads(
      List<BlockLocation> locations, boolean decompresses) {
    Map<BlockLocation, ByteBuf> payloads = new ConcurrentHashMap<>();
    return AsyncLoops.runWithWorkers(
            context.executor(),
            groupAdjacentBlocks(locations),
            MAX_PARALLEL_REQUEST_COUNT,
            range ->
                retryRead(() -> rangeReader.readRange(range, decompresses), 1)
                    .thenAccept(
                        buffers ->
                            IntStream.range(0, range.size())
                                .forEach(
                                    index -> payloads.put(range.get(index), buffers.get(index)))))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                payloads.values().forEach(ByteBuf::release);
              }
            })
        .thenApply(
            _ ->
                locations.stream()
                    .map(location -> requireNonNull(payloads.get(location)))
                    .toList());
  }

  /** Like {@link #readBlocks}, but copies the payloads to the heap. */
  public CompletableFuture<List<byte[]>> readPages(List<BlockLocation> locations) {
    return readBlocks(locations)
        .thenApplyAsync(
            payloads -> payloads.stream().map(BlockReader::consumeBytes).toList(),
            context.executor());
  }

  /** Like {@link #readBlocks}, but omits the batches below each extent's startOffset. */
  public CompletableFuture<List<ByteBuf>> readExtents(List<Extent> extents) {
    return readBlocks(extents.stream().map(Extent::location).toList())
        .thenApply(
            payloads ->
                IntStream.range(0, extents.size())
                    .mapToObj(
                        index ->
                            skipBatchesBelow(payloads.get(index), extents.get(index).startOffset()))
                    .toList());
  }

  /** Reads a shard's usage table, which is empty if {@code location} is null. */
  public CompletableFuture<UsageTable> readUsageTable(@Nullable BlockLocation location) {
    return location == null
        ? CompletableFuture.completedFuture(UsageTable.EMPTY)
        : readPages(List.of(location)).thenApply(pages -> new UsageTable(pages.getFirst()));
  }

  private static List<List<BlockLocation>> groupAdjacentBlocks(List<BlockLocation> locations) {
    List<List<BlockLocation>> ranges = new ArrayList<>();
    for (BlockLocation location :
        locations.stream()
            .sorted(
                Comparator.comparing(BlockLocation::objectId)
                    .thenComparingInt(BlockLocation::position))
            .toList()) {
      List<BlockLocation> range = ranges.isEmpty() ? null : ranges.getLast();
      if (range == null
          || !range.getLast().objectId().equals(location.objectId())
          || location.position() - range.getLast().getEndPosition() > MAX_SKIPPED_BYTES
          || location.getEndPosition() - range.getFirst().position() > MAX_RANGE_BYTES) {
        range = new ArrayList<>();
        ranges.add(range);
      }
      range.add(location);
    }
    return ranges;
  }

  private CompletableFuture<ObjectLayout> confirmLayout(ObjectId objectId, int readCount) {
    return retryRead(() -> rangeReader.loadLayout(objectId), 1)
        .thenCompose(
            layout ->
                layout.holes().isEmpty() && readCount < MAX_ATTEMPT_COUNT
                    ? confirmLayout(objectId, readCount + 1)
                    : CompletableFuture.completedFuture(layout));
  }

  private <T> CompletableFuture<T> retryRead(
      Supplier<CompletableFuture<T>> read, int attemptCount) {
    return read.get()
        .exceptionallyCompose(
            failure ->
                attemptCount == MAX_ATTEMPT_COUNT || ReadFailures.isMissing(failure)
                    ? CompletableFuture.failedFuture(failure)
                    : context
                        .awaitDelay(RETRY_DELAY_MS << attemptCount)
                        .thenCompose(_ -> retryRead(read, attemptCount + 1)));
  }
}
