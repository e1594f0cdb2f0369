package io.tidelog.wal;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.common.Completions;
import io.tidelog.common.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One volume of a WAL, as one process uses it. Thread-safe. */
final class WalReplica {
  private final int index;
  private final String volumeId;
  private final BlockVolume volume;
  private final WalLayout layout;
  private final boolean hasPeers;

  /** Whether a poll has ended without its answer, and none has arrived since. */
  private volatile boolean overdue;

  private volatile boolean closed;

  /** Only a recoverer replaces this. */
  @GuardedBy("this")
  private Supplier<CompletableFuture<Void>> startFencing =
      () -> CompletableFuture.completedFuture(null);

  @GuardedBy("this")
  private @Nullable CompletableFuture<Void> fencing;

  @GuardedBy("this")
  private @Nullable CompletableFuture<ReplicaWriter> writer;

  WalReplica(int index, String volumeId, BlockVolume volume, WalLayout layout, boolean hasPeers) {
    this.index = index;
    this.volumeId = volumeId;
    this.volume = volume;
    this.layout = layout;
    this.hasPeers = hasPeers;
  }

  /** Returns the index of its volume in the WAL's list. */
  int getIndex() {
    return index;
  }

  String getVolumeId() {
    return volumeId;
  }

  BlockVolume getVolume() {
    return volume;
  }

  boolean isOverdue() {
    return overdue;
  }

  void setOverdue(boolean overdue) {
    this.overdue = overdue;
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    volume.close();
  }

  /**
   * Reserves the volume and writes its initial markers, unless an earlier call has. Their writes
   * are never repeated, since a failed one could still replace a later marker.
   */
  synchronized CompletableFuture<ReplicaWriter> openWriter(long epoch, Scheduler scheduler) {
    if (writer == null || hasRetriableFailure(writer)) {
      writer =
          reserveVolume(epoch)
              .thenCompose(_ -> volume.openCommitStream())
              .thenCompose(
                  stream -> {
                    ReplicaWriter created =
                        stream.isPresent()
                            ? new StreamWriter(stream.get(), layout.markers(), scheduler)
                            : new ThreeStepWriter(this, layout, scheduler);
                    return verifyNotFenced().thenCompose(_ -> writeInitialMarkers(created));
                  });
    }
    return writer;
  }

  /** Makes every later {@link #readMarkers} follow a reservation and a write of the fence block. */
  synchronized void requireFence(long holderEpoch) {
    startFencing = () -> fenceVolume(holderEpoch);
    fencing = null;
  }

  /** Writes the required fence, unless this process has. */
  synchronized CompletableFuture<Void> awaitFence() {
    if (fencing == null || hasRetriableFailure(fencing)) {
      fencing = startFencing.get();
    }
    return fencing;
  }

  CompletableFuture<ReplicaMarkers> readMarkers() {
    return awaitFence()
        .thenCompose(_ -> ReplicaMarkers.readMarkers(volume, layout))
        // The first read may have been damaged in transit.
        .thenCompose(
            markers ->
                markers.validBlockCount() == 0
                    ? ReplicaMarkers.readMarkers(volume, layout)
                    : CompletableFuture.completedFuture(markers));
  }

  /**
   * Returns whether the reads so far, among them that of {@code markers}, show everything that this
   * replica has confirmed. A single replica has to be trusted.
   */
  CompletableFuture<Boolean> isTrusted(ReplicaMarkers markers) {
    return hasPeers && markers.isIntact()
        ? volume.mayHaveReverted().thenApply(reverted -> !reverted)
        : CompletableFuture.completedFuture(!hasPeers);
  }

  /** Fails if the volume has a fence, or has peers and may have lost its fence in a restart. */
  CompletableFuture<Void> verifyNotFenced() {
    CompletableFuture<Void> read =
        layout
            .fence()
            .readFence(volume)
            .thenAccept(
                fenced -> {
                  if (fenced) {
                    throw new VolumeException(
                        Kind.RESERVATION_CONFLICT, "A recoverer has written " + layout.fence());
                  }
                });
    return hasPeers ? read.thenCompose(_ -> verifyNotRestarted()) : read;
  }

  CompletableFuture<Void> writeParts(List<RingWrite.Part> parts) {
    return parts.size() == 1
        ? writePart(parts.getFirst())
        : Completions.awaitAll(parts.stream().map(this::writePart).toList());
  }

  private CompletableFuture<Void> writePart(RingWrite.Part part) {
    return volume.writeBlocks(part.volumePosition(), part.data().retainedDuplicate());
  }

  private CompletableFuture<Void> verifyNotRestarted() {
    return volume
        .mayHaveReverted()
        .thenAccept(
            reverted -> {
              if (reverted) {
                throw new VolumeException(
                    Kind.REJECTED, "The storage of volumeId=" + volumeId + " has restarted");
              }
            });
  }

  private CompletableFuture<ReplicaWriter> writeInitialMarkers(ReplicaWriter created) {
    return created
        .writeInitialMarkers()
        .handle(
            (_, error) -> {
              if (error != null) {
                throw new WalOpenException(
                    WalOpenException.Reason.UNWRITABLE,
                    "Cannot write the initial markers of volumeId=%s: %s"
                        .formatted(volumeId, Completions.unwrapFailure(error)));
              }
              return created;
            });
  }

  private CompletableFuture<Void> fenceVolume(long holderEpoch) {
    var probeRead = Version1Probe.readProbe(volume, layout);
    return reserveVolume(holderEpoch)
        .thenCompose(_ -> probeRead)
        .thenCompose(probe -> probe.copyToMarker(volume))
        .thenCompose(_ -> layout.fence().writeFence(volume));
  }

  private CompletableFuture<Void> reserveVolume(long epoch) {
    return volume
        .reserveVolume(epoch)
        .thenAccept(
            outcome -> {
              if (outcome == BlockVolume.ReservationOutcome.SUPERSEDED) {
                throw new WalOpenException(
                    WalOpenException.Reason.SUPERSEDED,
                    "volumeId=%s is reserved above epoch=%d".formatted(volumeId, epoch));
              }
            });
  }

  private static boolean hasRetriableFailure(CompletableFuture<?> step) {
    return step.isCompletedExceptionally() && !(step.exceptionNow() instanceof WalOpenException);
  }
}
