package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.volume.BlockVolume;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reads a ring's frames, one segment at a time, into heap memory. Parses on the given executor.
 * Futures fail with a VolumeException or a {@link CorruptWalException}.
 */
public final class RingReader {
  /** Receives the payload of each frame, in order. The buffer stays valid. */
  public interface FrameVisitor {
    void visitFrame(long position, ByteBuf buffer, int payloadIndex, int payloadSizeBytes);
  }

  // A small read delays a WAL write that shares the host's bandwidth by about a millisecond.
  private static final int READ_SIZE_BYTES = 512 << 10;

  /** Twice the largest state frame. */
  private static final int END_WINDOW_BYTES = 512 << 10;

  private final BlockVolume volume;
  private final Ring ring;
  private final Executor executor;
  private final int parallelism;
  private final AtomicLong readBytes = new AtomicLong();

  /** {@code parallelism} is the number of reads in flight. */
  public RingReader(BlockVolume volume, Ring ring, Executor executor, int parallelism) {
    this.volume = volume;
    this.ring = ring;
    this.executor = executor;
    this.parallelism = parallelism;
  }

  /** Returns the bytes that have been requested from the volume. */
  public long getReadBytes() {
    return readBytes.get();
  }

  /** Visits the frames that start in [startPosition, endPosition), all of which must be valid. */
  public CompletableFuture<Void> readFrames(
      long startPosition, long endPosition, FrameVisitor visitor) {
    if (startPosition >= endPosition) {
      return CompletableFuture.completedFuture(null);
    }
    int sizeBytes =
        (int) Math.min(ring.getRemainingBytes(startPosition), endPosition - startPosition);
    return readBytes(startPosition, sizeBytes)
        .thenCompose(buffer -> readSpanningFrame(buffer, startPosition))
        .thenComposeAsync(
            buffer -> {
              long position = visitFrames(buffer, startPosition, visitor);
              if (position < startPosition + sizeBytes) {
                throw new CorruptWalException(
                    "Invalid frame at position=%d, below endPosition=%d", position, endPosition);
              }
              return readFrames(position, endPosition, visitor);
            },
            executor);
  }

  /**
   * Visits the frames from {@code startPosition} up to the first hole, and returns its position.
   * Fails if a frame in the same or the next segment states that the hole was confirmed.
   *
   * @param readAheadCount the segments after the current one that are being read, at least 1
   */
  public CompletableFuture<Long> scanFrames(
      long startPosition, int readAheadCount, FrameVisitor visitor) {
    var reads = new ArrayDeque<CompletableFuture<ByteBuf>>();
    reads.add(readSegment(startPosition));
    return scanSegment(startPosition, reads, readAheadCount, visitor);
  }

  /**
   * Visits the next valid frames of a ring that is still written, and returns the position after
   * them. It reads one block if there is none, and otherwise the first frame or {@code
   * windowBytes}.
   */
  public CompletableFuture<Long> pollFrames(long position, int windowBytes, FrameVisitor visitor) {
    return readFrameWindow(position, windowBytes)
        .thenApplyAsync(buffer -> visitFrames(buffer, position, visitor), executor);
  }

  /**
   * Equals {@link #scanFrames} for a ring that ends about {@code expectedBytes} after {@code
   * startPosition}. It reads whole segments only if it finds a frame header at the hole, within
   * END_WINDOW_BYTES after it, or at the start of the next segment.
   */
  public CompletableFuture<Long> scanLastFrames(
      long startPosition, long expectedBytes, FrameVisitor visitor) {
    int remainingBytes = ring.getRemainingBytes(startPosition);
    return readBytes(
            startPosition,
            Math.min(
                remainingBytes, Math.clamp(expectedBytes, 0, remainingBytes) + END_WINDOW_BYTES))
        .thenComposeAsync(
            buffer -> {
              long position = visitFrames(buffer, startPosition, visitor);
              long foundBytes = position - startPosition;
              if (foundBytes > 0) {
                boolean underestimated = foundBytes >= expectedBytes + END_WINDOW_BYTES / 2;
                return scanLastFrames(
                    position,
                    underestimated ? 2 * foundBytes : Math.max(0, expectedBytes - foundBytes),
                    visitor);
              }
              long nextPosition = position + remainingBytes;
              int nextSizeBytes =
                  Math.clamp(
                      END_WINDOW_BYTES - remainingBytes,
                      BlockVolume.BLOCK_SIZE_BYTES,
                      ring.segmentSizeBytes());
              // The hole is read twice, since the first read may have been damaged in transit.
              return readBytes(position, BlockVolume.BLOCK_SIZE_BYTES)
                  .thenCombine(
                      readBytes(nextPosition, nextSizeBytes),
                      (hole, next) ->
                          hasAnyHeader(buffer, position)
                              || hasAnyHeader(hole, position)
                              || hasAnyHeader(next, nextPosition))
                  .thenCompose(
                      found ->
                          found
                              ? scanFrames(position, 1, visitor)
                              : CompletableFuture.completedFuture(position));
            },
            executor);
  }

  private boolean hasAnyHeader(ByteBuf buffer, long startPosition) {
    for (int index = 0; index < buffer.writerIndex(); index += BlockVolume.BLOCK_SIZE_BYTES) {
      if (Frames.hasHeader(buffer, index, ring, startPosition + index)) {
        return true;
      }
    }
    return false;
  }

  /** {@code reads} has consecutive segments, the first from {@code startPosition}. */
  private CompletableFuture<Long> scanSegment(
      long startPosition,
      ArrayDeque<CompletableFuture<ByteBuf>> reads,
      int readAheadCount,
      FrameVisitor visitor) {
    long segmentNumber = ring.getSegmentNumber(startPosition);
    while (reads.size() <= readAheadCount) {
      reads.add(readSegment(ring.getSegmentPosition(segmentNumber + reads.size())));
    }
    return reads
        .removeFirst()
        .thenCompose(buffer -> readSpanningFrame(buffer, startPosition))
        .thenComposeAsync(
            buffer -> {
              long nextSegmentPosition = ring.alignToSegment(startPosition + buffer.writerIndex());
              if (buffer.writerIndex() > ring.segmentSizeBytes()) {
                reads.clear();
                reads.add(readSegment(nextSegmentPosition));
              }
              long position = visitFrames(buffer, startPosition, visitor);
              if (position == nextSegmentPosition) {
                return scanSegment(position, reads, readAheadCount, visitor);
              }
              return rereadFrame(position)
                  .thenComposeAsync(
                      valid -> {
                        if (valid) {
                          return scanFrames(position, readAheadCount, visitor);
                        }
                        checkNoFrameCoversHole(buffer, startPosition, position);
                        return reads
                            .getFirst()
                            .thenApplyAsync(
                                nextBuffer -> {
                                  checkNoFrameCoversHole(nextBuffer, nextSegmentPosition, position);
                                  return position;
                                },
                                executor);
                      },
                      executor);
            },
            executor);
  }

  /**
   * Returns the whole frame if {@code buffer} starts one that exceeds a segment, or else itself.
   */
  private CompletableFuture<ByteBuf> readSpanningFrame(ByteBuf buffer, long position) {
    int payloadSizeBytes = Frames.getPayloadSizeBytes(buffer, 0);
    return Frames.hasHeader(buffer, 0, ring, position)
            && payloadSizeBytes > ring.segmentSizeBytes() - Frames.HEADER_SIZE_BYTES
            && payloadSizeBytes <= GroupCommitter.getMaxEntrySizeBytes(ring)
        ? readBytes(position, Frames.getFrameSizeBytes(payloadSizeBytes))
        : CompletableFuture.completedFuture(buffer);
  }

  /**
   * Returns whether a second read finds a valid frame: the first may have been damaged in transit.
   */
  private CompletableFuture<Boolean> rereadFrame(long position) {
    return readFrameWindow(position, 0)
        .thenApplyAsync(frame -> Frames.isValid(frame, 0, ring, position), executor);
  }

  /**
   * Reads the frame at {@code position} and its segment up to {@code windowBytes}, if it exists.
   */
  private CompletableFuture<ByteBuf> readFrameWindow(long position, int windowBytes) {
    int minSizeBytes = Math.min(windowBytes, ring.getRemainingBytes(position));
    return readBytes(position, BlockVolume.BLOCK_SIZE_BYTES)
        .thenCompose(
            header -> {
              int payloadSizeBytes = Frames.getPayloadSizeBytes(header, 0);
              return Frames.hasHeader(header, 0, ring, position)
                      && payloadSizeBytes >= 0
                      && payloadSizeBytes
                          <= ring.getRemainingBytes(position) - Frames.HEADER_SIZE_BYTES
                  ? readBytes(
                      position, Math.max(minSizeBytes, Frames.getFrameSizeBytes(payloadSizeBytes)))
                  : readSpanningFrame(header, position);
            });
  }

  private long visitFrames(ByteBuf buffer, long startPosition, FrameVisitor visitor) {
    long position = startPosition;
    while (position - startPosition < buffer.writerIndex()) {
      int index = (int) (position - startPosition);
      if (!Frames.isValid(buffer, index, ring, position)) {
        break;
      }
      visitor.visitFrame(
          position,
          buffer,
          index + Frames.HEADER_SIZE_BYTES,
          Frames.getPayloadSizeBytes(buffer, index));
      position = Frames.getNextPosition(buffer, index, ring);
    }
    return position;
  }

  private void checkNoFrameCoversHole(ByteBuf buffer, long startPosition, long holePosition) {
    for (int index = (int) Math.max(0, holePosition - startPosition);
        index < buffer.writerIndex();
        index += BlockVolume.BLOCK_SIZE_BYTES) {
      if (Frames.isValid(buffer, index, ring, startPosition + index)
          && Frames.getConfirmedPosition(buffer, index) > holePosition) {
        throw new CorruptWalException(
            "Invalid frame at position=%d, below confirmedPosition=%d",
            holePosition, Frames.getConfirmedPosition(buffer, index));
      }
    }
  }

  CompletableFuture<ByteBuf> readSegment(long position) {
    return readBytes(position, ring.getRemainingBytes(position));
  }

  private CompletableFuture<ByteBuf> readBytes(long position, int sizeBytes) {
    readBytes.addAndGet(sizeBytes);
    return CompletableFuture.supplyAsync(() -> new byte[sizeBytes], executor)
        .thenCompose(
            bytes -> {
              var readers = new CompletableFuture<?>[parallelism];
              Arrays.setAll(
                  readers,
                  readerIndex -> readParts(position, bytes, readerIndex * READ_SIZE_BYTES));
              return CompletableFuture.allOf(readers).thenApply(_ -> Unpooled.wrappedBuffer(bytes));
            });
  }

  private CompletableFuture<Void> readParts(long position, byte[] bytes, int index) {
    if (index >= bytes.length) {
      return CompletableFuture.completedFuture(null);
    }
    int sizeBytes = Math.min(READ_SIZE_BYTES, bytes.length - index);
    return readPart(position + index, bytes, index, sizeBytes)
        .thenCompose(_ -> readParts(position, bytes, index + parallelism * READ_SIZE_BYTES));
  }

  private CompletableFuture<Void> readPart(long position, byte[] bytes, int index, int sizeBytes) {
    int contiguousBytes = ring.getContiguousBytes(position, sizeBytes);
    return volume
        .readBlocks(ring.toVolumePosition(position), contiguousBytes)
        .thenCompose(
            part -> {
              part.readBytes(bytes, index, contiguousBytes).release();
              return contiguousBytes == sizeBytes
                  ? CompletableFuture.completedFuture(null)
                  : readPart(
                      position + contiguousBytes,
                      bytes,
                      index + contiguousBytes,
                      sizeBytes - contiguousBytes);
            });
  }
}
