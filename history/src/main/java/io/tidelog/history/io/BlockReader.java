package io.tidelog.history.io;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.common.Completions;
import io.tidelog.history.AsyncLoops;
import io.tidelog.history.HistoryContext;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.history.format.Blocks;
import io.tidelog.history.format.Ledger;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.history.Extent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and verifies blocks, with one attempt per request. Thread-safe. */
public final class BlockReader {
  private static final Logger LOG = LoggerFactory.getLogger(BlockReader.class);
  private static final int MAX_RANGE_BYTES = 8 << 20;
  private static final int MAX_SKIPPED_BYTES = 4096;
  private static final int MAX_PARALLEL_REQUEST_COUNT = 8;
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final long RETRY_DELAY_MS = 200;

  private final HistoryContext context;
  private final ObjectStore store;
  private final String purpose;

  /** Creates a reader whose requests are counted under the label {@code purpose}. */
  public BlockReader(HistoryContext context, ObjectStore store, String purpose) {
    this.context = context;
    this.store = store;
    this.purpose = purpose;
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

  /** Reads one block's payload, which the caller releases. */
  public CompletableFuture<ByteBuf> readBlock(BlockLocation location) {
    return readRange(List.of(location)).thenApply(List::getFirst);
  }

  /**
   * Reads payloads in the order of {@code locations}, which must be distinct, with one request for
   * adjacent blocks and a few attempts for each request. The caller releases them.
   */
  public CompletableFuture<List<ByteBuf>> readBlocks(List<BlockLocation> locations) {
    Map<BlockLocation, ByteBuf> payloads = new ConcurrentHashMap<>();
    Queue<List<BlockLocation>> ranges = new ConcurrentLinkedQueue<>(groupAdjacentBlocks(locations));
    Supplier<CompletableFuture<Boolean>> readNextRange =
        () -> {
          List<BlockLocation> range = ranges.poll();
          if (range == null) {
            return CompletableFuture.completedFuture(false);
          }
          return retryRange(range, 1)
              .whenComplete(
                  (buffers, failure) -> {
                    if (failure != null) {
                      ranges.clear();
                    } else {
                      IntStream.range(0, range.size())
                          .forEach(index -> payloads.put(range.get(index), buffers.get(index)));
                    }
                  })
              .thenApply(_ -> true);
        };
    return Completions.awaitAll(
            IntStream.range(0, Math.min(ranges.size(), MAX_PARALLEL_REQUEST_COUNT))
                .mapToObj(_ -> AsyncLoops.repeatWhile(context.executor(), readNextRange))
                .toList())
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

  /** Reads a shard's ledger, which is empty if {@code location} is null. */
  public CompletableFuture<Ledger> readLedger(@Nullable BlockLocation location) {
    return location == null
        ? CompletableFuture.completedFuture(Ledger.EMPTY)
        : readPages(List.of(location)).thenApply(pages -> new Ledger(pages.getFirst()));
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

  private CompletableFuture<List<ByteBuf>> retryRange(List<BlockLocation> range, int attemptCount) {
    return readRange(range)
        .exceptionallyCompose(
            failure ->
                attemptCount == MAX_ATTEMPT_COUNT || ReadFailures.isMissing(failure)
                    ? CompletableFuture.failedFuture(failure)
                    : context
                        .awaitDelay(RETRY_DELAY_MS << attemptCount)
                        .thenCompose(_ -> retryRange(range, attemptCount + 1)));
  }

  private CompletableFuture<List<ByteBuf>> readRange(List<BlockLocation> range) {
    String key = context.formatKey(range.getFirst().objectId());
    int position = range.getFirst().position();
    int sizeBytes = range.getLast().getEndPosition() - position;
    return context
        .metrics()
        .countRequest(purpose, "get", sizeBytes, store.readRange(key, position, sizeBytes))
        .thenApply(
            buffer -> {
              try {
                List<ByteBuf> payloads =
                    range.stream()
                        .map(
                            location ->
                                Blocks.verifyBlock(
                                    buffer,
                                    buffer.readerIndex() + location.position() - position,
                                    location))
                        .toList();
                buffer.retain(payloads.size());
                return payloads;
              } catch (CorruptDataException e) {
                context.metrics().corruptBlocks().inc();
                LOG.error("Corrupt object: key={}: {}", key, e.getMessage());
                throw e;
              } finally {
                buffer.release();
              }
            });
  }
}
