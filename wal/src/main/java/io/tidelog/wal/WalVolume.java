package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.common.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The volume of one WAL, as its writer uses it. A write is <em>durable</em> once it has completed,
 * and <em>confirmed</em> once the current marker is durable too and a read submitted after both has
 * found no fence. Every recoverer finds a confirmed write and that marker. Once stopped, the volume
 * runs no further callback. Confined to the scheduler.
 */
public final class WalVolume {
  private record Confirmation(long operationNumber, Runnable onConfirmed) {}

  private static final long READ_RETRY_DELAY_MS = 20;

  /** The parts of a larger frame are transferred and stored in parallel. */
  private static final int MAX_WRITE_SIZE_BYTES = 512 << 10;

  private final BlockVolume volume;
  private final WalLayout layout;
  private final Scheduler scheduler;
  private final Consumer<Throwable> onFailure;
  private final TreeMap<Long, Long> submitTickByOperationNumber = new TreeMap<>();
  private final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>();

  private WalMarkers markers = new WalMarkers(0, 0);
  private WalMarkers submittedMarkers = markers;

  /** The last confirmation that needs no marker after {@link #submittedMarkers}. */
  private long coveredOperationNumber;

  private long markerCount;
  private boolean writingMarker;
  private long operationCount;
  private long tickCount;
  private boolean stopped;

  /**
   * {@code onFailure} receives the first failure, after which the volume is stopped. A fence is a
   * RESERVATION_CONFLICT.
   */
  public WalVolume(
      BlockVolume volume, WalLayout layout, Scheduler scheduler, Consumer<Throwable> onFailure) {
    this.volume = volume;
    this.layout = layout;
    this.scheduler = scheduler;
    this.onFailure = onFailure;
  }

  public WalLayout getLayout() {
    return layout;
  }

  public boolean isStopped() {
    return stopped;
  }

  public void stopWrites() {
    stopped = true;
  }

  /**
   * Counts one tick and returns the age, in ticks, of the oldest operation in flight. Ticks rather
   * than time measure a stall, so that a pause of this process does not look like one.
   */
  public long advanceTick() {
    tickCount++;
    return submitTickByOperationNumber.isEmpty()
        ? 0
        : tickCount - submitTickByOperationNumber.firstEntry().getValue();
  }

  /** Seals and writes a frame, releases it, and returns the position of the next frame. */
  long writeFrame(
      Ring ring,
      long position,
      long confirmedPosition,
      ByteBuf frame,
      int payloadSizeBytes,
      boolean endsSegment,
      Runnable onDurable) {
    Frames.sealFrame(frame, ring, position, confirmedPosition, payloadSizeBytes, endsSegment);
    long nextPosition = Frames.getNextPosition(frame, 0, ring);
    List<CompletableFuture<Void>> parts = new ArrayList<>(1);
    int index = 0;
    while (index < frame.writerIndex()) {
      int sizeBytes =
          ring.getContiguousBytes(
              position + index, Math.min(MAX_WRITE_SIZE_BYTES, frame.writerIndex() - index));
      parts.add(
          volume.writeBlocks(
              ring.toVolumePosition(position + index), frame.retainedSlice(index, sizeBytes)));
      index += sizeBytes;
    }
    frame.release();
    trackWrite(
        parts.size() == 1
            ? parts.getFirst()
            : CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new)),
        onDurable);
    return nextPosition;
  }

  /**
   * Runs {@code onConfirmed} once the writes that are durable now are confirmed. Callbacks run in
   * the order of these calls.
   */
  void confirmWrites(Runnable onConfirmed) {
    long operationNumber = beginOperation();
    confirmations.add(new Confirmation(operationNumber, onConfirmed));
    if (!markers.equals(submittedMarkers)) {
      submitMarker();
    } else if (writingMarker) {
      coveredOperationNumber = operationNumber;
    } else {
      readFence(operationNumber);
    }
  }

  /**
   * Sets the data ring's durable prefix, which the next confirmation stores. Recovery reports an
   * invalid frame below {@code durablePosition} as corruption instead of a torn write.
   */
  void setDurablePosition(long durablePosition) {
    markers = new WalMarkers(markers.stateStartPosition(), durablePosition);
  }

  /** Sets where recovery starts in the state ring, which the next confirmation stores. */
  void setStateStartPosition(long stateStartPosition) {
    markers = new WalMarkers(stateStartPosition, markers.durablePosition());
  }

  // With one write in flight, at most one of the two blocks is torn.
  private void submitMarker() {
    if (writingMarker || markers.equals(submittedMarkers) || stopped) {
      return;
    }
    writingMarker = true;
    submittedMarkers = markers;
    coveredOperationNumber = confirmations.getLast().operationNumber();
    trackWrite(
        markers.writeMarker(volume, layout.markers(), markerCount++),
        () -> {
          writingMarker = false;
          // A read concurrent with the marker's write would not prove that a recoverer finds it.
          readFence(coveredOperationNumber);
          submitMarker();
        });
  }

  private void readFence(long operationNumber) {
    if (!awaitsConfirmation(operationNumber)) {
      return;
    }
    scheduler.onCompletion(
        layout.fence().readFence(volume),
        fenced -> {
          if (fenced) {
            reportFailure(
                new VolumeException(
                    Kind.RESERVATION_CONFLICT, "A recoverer has written " + layout.fence()));
          }
          while (awaitsConfirmation(operationNumber)) {
            Confirmation confirmation = confirmations.removeFirst();
            submitTickByOperationNumber.remove(confirmation.operationNumber());
            confirmation.onConfirmed().run();
          }
        },
        error -> {
          if (VolumeException.hasKind(error, Kind.UNAVAILABLE)) {
            scheduler.scheduleMs(READ_RETRY_DELAY_MS, () -> readFence(operationNumber));
          } else {
            reportFailure(error);
          }
        });
  }

  private boolean awaitsConfirmation(long operationNumber) {
    return !stopped
        && !confirmations.isEmpty()
        && confirmations.getFirst().operationNumber() <= operationNumber;
  }

  // A failed write is never repeated: it may still complete, after the ring has wrapped.
  private void trackWrite(CompletableFuture<Void> write, Runnable onDurable) {
    long operationNumber = beginOperation();
    scheduler.onCompletion(
        write,
        _ -> {
          submitTickByOperationNumber.remove(operationNumber);
          if (!stopped) {
            onDurable.run();
          }
        },
        this::reportFailure);
  }

  private long beginOperation() {
    submitTickByOperationNumber.put(operationCount, tickCount);
    return operationCount++;
  }

  private void reportFailure(Throwable error) {
    if (!stopped) {
      stopped = true;
      onFailure.accept(error);
    }
  }
}
