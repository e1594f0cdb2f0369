package io.tidelog.history.io;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.object.ObjectStoreException;
import io.tidelog.common.Completions;
import io.tidelog.history.context.HistoryContext;
import io.tidelog.history.format.Blocks;
import io.tidelog.history.format.ObjectLayout;
import io.tidelog.metadata.history.BlockLocation;
import io.tidelog.metadata.history.CorruptDataException;
import io.tidelog.metadata.history.ObjectId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads neighboring blocks of one object with one request. It assumes the layout that it last saw.
 * A checksum covers the block's position, so a changed layout fails the read, which then loads it
 * and repeats. Thread-safe.
 */
final class RangeReader {
  private static final Logger LOG = LoggerFactory.getLogger(RangeReader.class);
  private static final int MAX_CACHED_HOLE_COUNT = 65_536;
  private static final int MAX_INVALID_RANGE_COUNT = 3;

  private final HistoryContext context;
  private final ObjectStore store;
  private final String purpose;
  private final Map<ObjectId, ObjectLayout> layouts = new ConcurrentHashMap<>();
  private final AtomicInteger cachedHoleCount = new AtomicInteger();

  RangeReader(HistoryContext context, ObjectStore store, String purpose) {
    this.context = context;
    this.store = store;
    this.purpose = purpose;
  }

  /**
   * Returns the payloads of {@code range}, which is in position order. The caller releases them.
   */
  CompletableFuture<List<ByteBuf>> readRange(List<BlockLocation> range, boolean decompresses) {
    return attemptRead(range, decompresses, 1);
  }

  private CompletableFuture<List<ByteBuf>> attemptRead(
      List<BlockLocation> range, boolean decompresses, int attemptCount) {
    ObjectId objectId = range.getFirst().objectId();
    ObjectLayout assumed = layouts.getOrDefault(objectId, ObjectLayout.DENSE);
    if (range.stream().anyMatch(location -> assumed.translatePosition(location.position()) < 0)) {
      // An object that was restored from a replica has the block again.
      return loadLayout(objectId)
          .thenCompose(
              current ->
                  current.equals(assumed)
                      ? CompletableFuture.failedFuture(
                          new ObjectStoreException(
                              ObjectStoreException.Kind.NOT_FOUND,
                              "A block was erased from key=" + context.formatKey(objectId),
                              null))
                      : readRange(range, decompresses));
    }
    int position = assumed.translatePosition(range.getFirst().position());
    int sizeBytes =
        assumed.translatePosition(range.getLast().position())
            + range.getLast().sizeBytes()
            - position;
    return sendRequest(objectId, position, sizeBytes)
        .thenApplyAsync(
            buffer -> decodeBlocks(buffer, range, assumed, decompresses),
            decompresses ? context.executor() : Runnable::run)
        .exceptionallyCompose(
            failure -> {
              if (!ReadFailures.isMissingOrCorrupt(failure)) {
                return CompletableFuture.failedFuture(failure);
              }
              return loadLayout(objectId)
                  .thenCompose(
                      current -> {
                        if (!current.equals(assumed)) {
                          return readRange(range, decompresses);
                        }
                        // The header may have been damaged in transit, or a late PUT may have
                        // restored it.
                        if (ReadFailures.isMissing(failure)
                            && attemptCount < MAX_INVALID_RANGE_COUNT) {
                          return attemptRead(range, decompresses, attemptCount + 1);
                        }
                        if (!ReadFailures.isMissing(failure)) {
                          context.metrics().corruptBlocks().inc();
                          LOG.error(
                              "Corrupt object: key={}: {}",
                              context.formatKey(objectId),
                              Completions.unwrapFailure(failure).getMessage());
                        }
                        return CompletableFuture.failedFuture(failure);
                      });
            });
  }

  CompletableFuture<ObjectLayout> loadLayout(ObjectId objectId) {
    return readBytes(objectId, 0, ObjectLayout.PREFIX_SIZE_BYTES)
        .thenCompose(
            prefix -> {
              int headerBytes = ObjectLayout.readHeaderSize(prefix);
              return headerBytes == 0
                  ? CompletableFuture.completedFuture(prefix)
                  : readHeader(objectId, headerBytes);
            })
        .thenApply(
            header -> {
              ObjectLayout layout = ObjectLayout.decodeHeader(header);
              if (cachedHoleCount.addAndGet(1 + layout.holes().size()) > MAX_CACHED_HOLE_COUNT) {
                layouts.clear();
                cachedHoleCount.set(0);
              }
              layouts.put(objectId, layout);
              return layout;
            });
  }

  CompletableFuture<ByteBuffer> readBytes(ObjectId objectId, int storedPosition, int sizeBytes) {
    return sendRequest(objectId, storedPosition, sizeBytes)
        .thenApply(buffer -> ByteBuffer.wrap(BlockReader.consumeBytes(buffer)));
  }

  /** No checksum has covered {@code sizeBytes} yet, so it may have been damaged in transit. */
  private CompletableFuture<ByteBuffer> readHeader(ObjectId objectId, int sizeBytes) {
    return readBytes(objectId, 0, sizeBytes)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    Completions.unwrapFailure(failure) instanceof ObjectStoreException refusal
                            && refusal.getKind() == ObjectStoreException.Kind.INVALID_RANGE
                        ? new CorruptDataException(
                            "The header's sizeBytes=" + sizeBytes + " exceeds the object")
                        : failure));
  }

  private CompletableFuture<ByteBuf> sendRequest(
      ObjectId objectId, int storedPosition, int sizeBytes) {
    return context.trackRequest(
        purpose,
        "get",
        sizeBytes,
        store.readRange(context.formatKey(objectId), storedPosition, sizeBytes));
  }

  private static List<ByteBuf> decodeBlocks(
      ByteBuf buffer, List<BlockLocation> range, ObjectLayout layout, boolean decompresses) {
    List<ByteBuf> payloads = new ArrayList<>();
    int baseIndex = buffer.readerIndex() - layout.translatePosition(range.getFirst().position());
    try {
      for (BlockLocation location : range) {
        int index = baseIndex + layout.translatePosition(location.position());
        payloads.add(
            decompresses
                ? Blocks.decodeBlock(buffer, index, location)
                : Blocks.verifyBlock(buffer, index, location).retain());
      }
      return payloads;
    } finally {
      buffer.release();
      if (payloads.size() < range.size()) {
        payloads.forEach(ByteBuf::release);
      }
    }
  }
}
