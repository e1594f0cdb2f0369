package io.tidelog.wal;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.common.Scheduler;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Confirms a write on a plain volume in three sequential steps: it and all earlier writes of its
 * ring are durable, a marker that states this is durable, and a read has found no fence.
 *
 * <p>A failed write is never repeated: it may still complete, after the ring has wrapped.
 */
final class ThreeStepWriter implements ReplicaWriter {
  private static final class PendingWrite {
    final WalMarkers markers;
    final Runnable onConfirmed;
    final Consumer<Throwable> onFailure;
    boolean durable;
    long confirmationNumber;

    PendingWrite(WalMarkers markers, Runnable onConfirmed, Consumer<Throwable> onFailure) {
      this.markers = markers;
      this.onConfirmed = onConfirmed;
      this.onFailure = onFailure;
    }
  }

  private static final long READ_RETRY_DELAY_MS = 20;

  private final WalReplica replica;
  private final BlockVolume volume;
  private final WalLayout layout;
  private final Scheduler scheduler;
  private final ArrayDeque<PendingWrite> dataWrites = new ArrayDeque<>();
  private final ArrayDeque<PendingWrite> stateWrites = new ArrayDeque<>();

  /** The last write of each durable prefix that awaits its marker or its fence read. */
  private final ArrayDeque<PendingWrite> confirmations = new ArrayDeque<>();

  private WalMarkers markers = WalMarkers.INITIAL;
  private WalMarkers submittedMarkers = markers;
  private long confirmationCount;

  /** The last confirmation that needs no marker after {@link #submittedMarkers}. */
  private long coveredConfirmationNumber;

  private long markerCount;
  private boolean writingMarker;
  private boolean stopped;

  ThreeStepWriter(WalReplica replica, WalLayout layout, Scheduler scheduler) {
    this.replica = replica;
    this.volume = replica.getVolume();
    this.layout = layout;
    this.scheduler = scheduler;
  }

  @Override
  public CompletableFuture<Void> writeInitialMarkers() {
    return CompletableFuture.allOf(
        WalMarkers.INITIAL.writeMarker(volume, layout.markers(), 0),
        WalMarkers.INITIAL.writeMarker(volume, layout.markers(), 1));
  }

  @Override
  public void submitWrite(RingWrite write, Runnable onConfirmed, Consumer<Throwable> onFailure) {
    ArrayDeque<PendingWrite> writes =
        write.ring().equals(layout.dataRing()) ? dataWrites : stateWrites;
    var pending = new PendingWrite(write.markers(), onConfirmed, onFailure);
    writes.add(pending);
    if (write.parts().isEmpty()) {
      completeWrite(writes, pending);
    } else {
      scheduler.onCompletion(
          replica.writeParts(write.parts()), _ -> completeWrite(writes, pending), onFailure);
    }
  }

  @Override
  public void stopWrites() {
    stopped = true;
  }

  private void completeWrite(ArrayDeque<PendingWrite> writes, PendingWrite completed) {
    completed.durable = true;
    PendingWrite last = null;
    while (!writes.isEmpty() && writes.getFirst().durable) {
      last = writes.removeFirst();
      markers = markers.mergeMarkers(last.markers);
    }
    if (last == null) {
      return;
    }
    last.confirmationNumber = ++confirmationCount;
    confirmations.add(last);
    if (!markers.equals(submittedMarkers)) {
      submitMarker();
    } else if (writingMarker) {
      coveredConfirmationNumber = confirmationCount;
    } else {
      readFence(confirmationCount);
    }
  }

  // With one write in flight, at most one of the two blocks is torn.
  private void submitMarker() {
    if (writingMarker || markers.equals(submittedMarkers) || stopped) {
      return;
    }
    writingMarker = true;
    submittedMarkers = markers;
    coveredConfirmationNumber = confirmationCount;
    scheduler.onCompletion(
        markers.writeMarker(volume, layout.markers(), markerCount++),
        _ -> {
          writingMarker = false;
          // A read concurrent with the marker's write would not prove that a recoverer finds it.
          readFence(coveredConfirmationNumber);
          submitMarker();
        },
        confirmations.getLast().onFailure);
  }

  private void readFence(long confirmationNumber) {
    if (!awaitsConfirmation(confirmationNumber)) {
      return;
    }
    Consumer<Throwable> onFailure = confirmations.getFirst().onFailure;
    scheduler.onCompletion(
        replica.verifyNotFenced(),
        _ -> {
          while (awaitsConfirmation(confirmationNumber)) {
            confirmations.removeFirst().onConfirmed.run();
          }
        },
        error -> {
          if (VolumeException.hasKind(error, Kind.UNAVAILABLE)) {
            scheduler.scheduleMs(READ_RETRY_DELAY_MS, () -> readFence(confirmationNumber));
          } else {
            onFailure.accept(error);
          }
        });
  }

  private boolean awaitsConfirmation(long confirmationNumber) {
    return !stopped
        && !confirmations.isEmpty()
        && confirmations.getFirst().confirmationNumber <= confirmationNumber;
  }
}
