package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidelog.common.Completions;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Brings the last data frames of a recovery to a write quorum. The writer may not have confirmed
 * them, but clients can read them once the end is committed. Copies get no marker, which would
 * claim the frames before them too. One instance serves one scan, on its worker.
 */
public final class FrameReplicator implements RingReader.FrameVisitor {
  private record Frame(long position, ByteBuf bytes) {}

  private final WalStore store;
  private final Ring ring;
  private final RangeReader reader;
  private final Executor executor;
  private final ArrayDeque<Frame> unconfirmedFrames = new ArrayDeque<>();

  public FrameReplicator(WalStore store, Executor executor) {
    this.store = store;
    this.executor = executor;
    ring = store.getLayout().dataRing();
    reader = new RangeReader(ring, executor, 4);
  }

  @Override
  public void visitFrame(long position, ByteBuf buffer, int payloadIndex, int payloadSizeBytes) {
    ByteBuf frame = Frames.sliceFrame(buffer, payloadIndex - Frames.HEADER_SIZE_BYTES);
    unconfirmedFrames.removeIf(
        earlier -> earlier.position() < Frames.getConfirmedPosition(frame, 0));
    if (store.getWriteQuorum() > 1) {
      unconfirmedFrames.add(new Frame(position, frame));
    }
  }

  /** Completes once a write quorum, or every replica that exists, has the visited frames. */
  public CompletableFuture<?> replicateFrames(WalMarkerSet markerSet) {
    List<Frame> frames = List.copyOf(unconfirmedFrames);
    return frames.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : store.pollReplicas(
            ReplicaPoll.Policy.ALL_REPLICAS,
            replica ->
                markerSet
                    .loadMarkers(replica)
                    .thenCompose(markers -> copyUnmarkedFrames(replica, markers, frames))
                    .thenApply(_ -> true),
            answers -> answers.size() >= store.getWriteQuorum());
  }

  private CompletableFuture<Void> copyUnmarkedFrames(
      WalReplica replica, ReplicaMarkers markers, List<Frame> frames) {
    return Completions.awaitAll(
        frames.stream()
            .filter(frame -> frame.position() >= markers.highest().durablePosition())
            .map(frame -> copyFrameIfMissing(replica, frame))
            .toList());
  }

  /** A power loss could tear the rewrites of a confirmed frame on all its replicas. */
  private CompletableFuture<Void> copyFrameIfMissing(WalReplica replica, Frame frame) {
    int usedBytes = frame.bytes().writerIndex();
    int sizeBytes = Frames.getFrameSizeBytes(usedBytes - Frames.HEADER_SIZE_BYTES);
    return reader
        .readBytes(replica, frame.position(), sizeBytes)
        .thenComposeAsync(
            stored -> {
              if (stored.slice(0, usedBytes).equals(frame.bytes())) {
                return CompletableFuture.completedFuture(null);
              }
              ByteBuf padded =
                  ByteBufAllocator.DEFAULT
                      .directBuffer(sizeBytes)
                      .writeBytes(frame.bytes(), 0, usedBytes)
                      .writeZero(sizeBytes - usedBytes);
              try {
                return replica.writeParts(RingWrite.splitFrame(ring, frame.position(), padded));
              } finally {
                padded.release();
              }
            },
            executor);
  }
}
