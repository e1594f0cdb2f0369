package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.volume.BlockVolume;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Reads ranges of a ring from single replicas into memory. Thread-safe. */
final class RangeReader {
  // A small read delays a WAL write that shares the host's bandwidth by about a millisecond.
  private static final int READ_SIZE_BYTES = 512 << 10;

  private final Ring ring;
  private final Executor executor;
  private final int parallelism;
  private final AtomicLong readBytes = new AtomicLong();

  /** {@code parallelism} is the number of reads in flight for each range. */
  RangeReader(Ring ring, Executor executor, int parallelism) {
    this.ring = ring;
    this.executor = executor;
    this.parallelism = parallelism;
  }

  Ring getRing() {
    return ring;
  }

  long getReadBytes() {
    return readBytes.get();
  }

  /**
   * Reads a range within a segment, into {@code target} unless that is null. If a frame that
   * exceeds a segment starts the range, the result is a new buffer with that whole frame.
   */
  CompletableFuture<ByteBuf> readFrames(
      WalReplica replica, long position, int sizeBytes, @Nullable ByteBuf target) {
    if (target == null) {
      return readBytes(replica, position, sizeBytes)
          .thenCompose(buffer -> readSpanningFrame(replica, buffer, position));
    }
    return fillBuffer(replica, position, target.retain().setIndex(0, sizeBytes))
        .whenComplete((_, _) -> target.release())
        .thenCompose(buffer -> readSpanningFrame(replica, buffer, position));
  }

  /**
   * Reads the frame at {@code position} and its segment up to {@code windowBytes}, if it exists.
   */
  CompletableFuture<ByteBuf> readFrameWindow(WalReplica replica, long position, int windowBytes) {
    int minSizeBytes = Math.min(windowBytes, ring.getRemainingBytes(position));
    return readBytes(replica, position, BlockVolume.BLOCK_SIZE_BYTES)
        .thenCompose(
            header -> {
              int payloadSizeBytes = Frames.getPayloadSizeBytes(header, 0);
              return Frames.hasHeader(header, 0, ring, position)
                      && payloadSizeBytes >= 0
                      && payloadSizeBytes
                          <= ring.getRemainingBytes(position) - Frames.HEADER_SIZE_BYTES
                  ? readBytes(
                      replica,
                      position,
                      Math.max(minSizeBytes, Frames.getFrameSizeBytes(payloadSizeBytes)))
                  : readSpanningFrame(replica, header, position);
            });
  }

  CompletableFuture<ByteBuf> readBytes(WalReplica replica, long position, int sizeBytes) {
    return CompletableFuture.supplyAsync(
            () -> Unpooled.wrappedBuffer(new byte[sizeBytes]), executor)
        .thenCompose(buffer -> fillBuffer(replica, position, buffer));
  }

  /** Overwrites {@code target} up to its writer index. Completes once no part is in flight. */
  private CompletableFuture<ByteBuf> fillBuffer(WalReplica replica, long position, ByteBuf target) {
    readBytes.addAndGet(target.writerIndex());
    var readers = new CompletableFuture<?>[parallelism];
    Arrays.setAll(
        readers,
        readerIndex ->
            readParts(replica.getVolume(), position, target, readerIndex * READ_SIZE_BYTES));
    return CompletableFuture.allOf(readers).thenApply(_ -> target);
  }

  private CompletableFuture<ByteBuf> readSpanningFrame(
      WalReplica replica, ByteBuf buffer, long position) {
    int payloadSizeBytes = Frames.getPayloadSizeBytes(buffer, 0);
    return Frames.hasHeader(buffer, 0, ring, position)
            && payloadSizeBytes > ring.segmentSizeBytes() - Frames.HEADER_SIZE_BYTES
            && payloadSizeBytes <= GroupCommitter.getMaxEntrySizeBytes(ring)
        ? readBytes(replica, position, Frames.getFrameSizeBytes(payloadSizeBytes))
        : CompletableFuture.completedFuture(buffer);
  }

  private CompletableFuture<Void> readParts(
      BlockVolume volume, long position, ByteBuf target, int index) {
    if (index >= target.writerIndex()) {
      return CompletableFuture.completedFuture(null);
    }
    int sizeBytes = Math.min(READ_SIZE_BYTES, target.writerIndex() - index);
    return readPart(volume, position + index, target, index, sizeBytes)
        .thenCompose(
            _ -> readParts(volume, position, target, index + parallelism * READ_SIZE_BYTES));
  }

  private CompletableFuture<Void> readPart(
      BlockVolume volume, long position, ByteBuf target, int index, int sizeBytes) {
    int contiguousBytes = ring.getContiguousBytes(position, sizeBytes);
    return volume
        .readBlocks(ring.toVolumePosition(position), contiguousBytes)
        .thenCompose(
            part -> {
              target.setBytes(index, part, part.readerIndex(), contiguousBytes);
              part.release();
              return contiguousBytes == sizeBytes
                  ? CompletableFuture.completedFuture(null)
                  : readPart(
                      volume,
                      position + contiguousBytes,
                      target,
                      index + contiguousBytes,
                      sizeBytes - contiguousBytes);
            });
  }
}
