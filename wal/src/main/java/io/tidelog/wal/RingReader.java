package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.BlockVolume;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a ring's frames from any replicas that have them, one segment at a time, into heap memory.
 * Parses on the given executor. Futures fail with a VolumeException or a {@link
 * CorruptWalException}.
 */
public final class RingReader {
  /**
   * Receives the payload of each frame, in order. The buffer stays valid. In {@link #readFrames},
   * it is the same for all frames of a segment.
   */
  public interface FrameVisitor {
    void visitFrame(long position, ByteBuf buffer, int payloadIndex, int payloadSizeBytes);
  }

  /** The copies of each frame that {@link #readFrames} reads. All other methods compare copies. */
  public enum CopySelection {
    FIRST_VALID,
    COMPARE_ALL
  }

  /** Twice the largest state frame. */
  private static final int END_WINDOW_BYTES = 512 << 10;

  private final WalStore store;
  private final Ring ring;
  private final Executor executor;
  private final RangeReader rangeReader;

  /** {@code parallelism} is the number of reads in flight on each replica. */
  public RingReader(WalStore store, Ring ring, Executor executor, int parallelism) {
    this.store = store;
    this.ring = ring;
    this.executor = executor;
    rangeReader = new RangeReader(ring, executor, parallelism);
  }

  /** Returns the bytes that have been requested from all replicas. */
  public long getReadBytes() {
    return rangeReader.getReadBytes();
  }

  /** Visits the frames that start in [startPosition, endPosition), all of which must exist. */
  public CompletableFuture<Void> readFrames(
      long startPosition, long endPosition, CopySelection selection, FrameVisitor visitor) {
    return readFrames(startPosition, endPosition, selection, null, visitor);
  }

  /**
   * Reads the first replica's copy of the first segment into {@code target}, unless that is null.
   * The visitor may get another buffer. A read retains {@code target}, also beyond this result.
   */
  public CompletableFuture<Void> readFrames(
      long startPosition,
      long endPosition,
      CopySelection selection,
      @Nullable ByteBuf target,
      FrameVisitor visitor) {
    if (startPosition >= endPosition) {
      return CompletableFuture.completedFuture(null);
    }
    int sizeBytes =
        (int) Math.min(ring.getRemainingBytes(startPosition), endPosition - startPosition);
    long limitPosition = startPosition + sizeBytes;
    var unusedTarget = new AtomicReference<@Nullable ByteBuf>(target);
    return store
        .pollReplicas(
            selection == CopySelection.COMPARE_ALL
                ? ReplicaPoll.Policy.ALL_REPLICAS
                : ReplicaPoll.Policy.forOneCopy(sizeBytes),
            // The poll computes checksums on the thread that completes this.
            replica ->
                rangeReader
                    .readFrames(replica, startPosition, sizeBytes, unusedTarget.getAndSet(null))
                    .whenCompleteAsync((_, _) -> {}, executor),
            buffers -> new FrameCopies(ring, startPosition, buffers).coversRange(limitPosition))
        .thenComposeAsync(
            buffers -> {
              long position =
                  new FrameCopies(ring, startPosition, buffers.values())
                      .visitFrames(limitPosition, visitor);
              if (position < limitPosition) {
                throw new CorruptWalException(
                    "Invalid frame at position=%d, below endPosition=%d", position, endPosition);
              }
              return readFrames(position, endPosition, selection, visitor);
            },
            executor);
  }

  /**
   * Visits the frames from {@code startPosition} up to the end for which the replicas {@linkplain
   * EndVote vote}, and returns it. Fails if a frame in the same or the next segment states that a
   * later position was confirmed.
   *
   * @param readAheadCount the segments after the current one that are being read, at least 1
   */
  public CompletableFuture<Long> scanFrames(
      long startPosition, int readAheadCount, WalMarkerSet markers, FrameVisitor visitor) {
    var reads = new ArrayDeque<CompletableFuture<FrameCopies>>();
    reads.add(readSegment(startPosition));
    return scanSegment(startPosition, reads, readAheadCount, markers, visitor);
  }

  /**
   * Visits the next valid frames of a ring that is still written, and returns the position after
   * them. It reads one block if there is none, and otherwise the first frame or {@code
   * windowBytes}.
   */
  public CompletableFuture<Long> pollFrames(long position, int windowBytes, FrameVisitor visitor) {
    return readCopies(
            position, replica -> rangeReader.readFrameWindow(replica, position, windowBytes))
        .thenApplyAsync(copies -> copies.visitFrames(Long.MAX_VALUE, visitor), executor);
  }

  /**
   * Equals {@link #scanFrames} for a ring that ends about {@code expectedBytes} after {@code
   * startPosition}. It reads whole segments only if it finds a frame header at the hole, within
   * END_WINDOW_BYTES after it, or at the start of the next segment.
   */
  public CompletableFuture<Long> scanLastFrames(
      long startPosition, long expectedBytes, WalMarkerSet markers, FrameVisitor visitor) {
    int remainingBytes = ring.getRemainingBytes(startPosition);
    return readRange(
            startPosition,
            Math.min(
                remainingBytes, Math.clamp(expectedBytes, 0, remainingBytes) + END_WINDOW_BYTES))
        .thenComposeAsync(
            window -> {
              long position = window.visitFrames(Long.MAX_VALUE, visitor);
              long foundBytes = position - startPosition;
              if (foundBytes > 0) {
                boolean underestimated = foundBytes >= expectedBytes + END_WINDOW_BYTES / 2;
                return scanLastFrames(
                    position,
                    underestimated ? 2 * foundBytes : Math.max(0, expectedBytes - foundBytes),
                    markers,
                    visitor);
              }
              int nextSizeBytes =
                  Math.clamp(
                      END_WINDOW_BYTES - remainingBytes,
                      BlockVolume.BLOCK_SIZE_BYTES,
                      ring.segmentSizeBytes());
              return voteOnEnd(position, markers)
                  .thenCombine(
                      readRange(position + remainingBytes, nextSizeBytes),
                      (hole, next) ->
                          window.hasAnyHeader() || hole.hasAnyHeader() || next.hasAnyHeader())
                  .thenCompose(
                      found ->
                          found
                              ? scanFrames(position, 1, markers, visitor)
                              : CompletableFuture.completedFuture(position));
            },
            executor);
  }

  /** {@code reads} has consecutive segments, the first from {@code startPosition}. */
  private CompletableFuture<Long> scanSegment(
      long startPosition,
      ArrayDeque<CompletableFuture<FrameCopies>> reads,
      int readAheadCount,
      WalMarkerSet markers,
      FrameVisitor visitor) {
    long segmentNumber = ring.getSegmentNumber(startPosition);
    long segmentEndPosition = ring.getSegmentPosition(segmentNumber + 1);
    while (reads.size() <= readAheadCount) {
      reads.add(readSegment(ring.getSegmentPosition(segmentNumber + reads.size())));
    }
    return reads
        .removeFirst()
        .thenComposeAsync(
            segment -> {
              long position = segment.visitFrames(segmentEndPosition, visitor);
              if (position == segmentEndPosition) {
                return scanSegment(position, reads, readAheadCount, markers, visitor);
              } else if (position > segmentEndPosition) {
                return scanFrames(position, readAheadCount, markers, visitor);
              }
              return voteOnEnd(position, markers)
                  .thenComposeAsync(
                      hole -> {
                        long nextPosition = hole.visitFrames(position + 1, visitor);
                        return nextPosition > position
                            ? scanFrames(nextPosition, readAheadCount, markers, visitor)
                            : checkNoFrameCoversHole(position, segment, reads.getFirst());
                      },
                      executor);
            },
            executor);
  }

  /** Returns {@code holePosition}, which is in {@code segment}. */
  private CompletableFuture<Long> checkNoFrameCoversHole(
      long holePosition, FrameCopies segment, CompletableFuture<FrameCopies> nextSegment) {
    segment.checkNoFrameCoversHole(holePosition);
    boolean spansSegments =
        segment.getEndPosition() - segment.startPosition() > ring.segmentSizeBytes();
    return (spansSegments
            ? readSegment(ring.alignToSegment(segment.getEndPosition()))
            : nextSegment)
        .thenApplyAsync(
            next -> {
              next.checkNoFrameCoversHole(holePosition);
              return holePosition;
            },
            executor);
  }

  /** The vote reads the hole again, which also corrects a read that was damaged in transit. */
  private CompletableFuture<FrameCopies> voteOnEnd(long position, WalMarkerSet markers) {
    return new EndVote(store, rangeReader, markers, executor, position).runVote();
  }

  CompletableFuture<FrameCopies> readSegment(long position) {
    return readCopies(
        position,
        replica ->
            rangeReader.readFrames(replica, position, ring.getRemainingBytes(position), null));
  }

  private CompletableFuture<FrameCopies> readRange(long position, int sizeBytes) {
    return readCopies(position, replica -> rangeReader.readBytes(replica, position, sizeBytes));
  }

  private CompletableFuture<FrameCopies> readCopies(
      long position, Function<WalReplica, CompletableFuture<ByteBuf>> readCopy) {
    return store
        .pollReadQuorum(readCopy)
        .thenApply(buffers -> new FrameCopies(ring, position, buffers.values()));
  }
}
