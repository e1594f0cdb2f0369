package io.tidelog.controller.mirror;

import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/**
 * Writes committed frames to one volume, with one write in flight, and confirms them once a later
 * read finds no fence. A {@link FrameClaim} precedes each write. The leader runs one writer for
 * each volume of the pair, and a confirmation by either suffices. Confined to the scheduler.
 */
final class MirrorWriter {
  private static final int MAX_BATCH_SIZE_BYTES = 8 << 20;

  private final TaskScope scope;
  private final MirrorVolume volume;
  private final MirroredState state;
  private final MirrorPair pair;
  private final LongConsumer onIndexConfirmed;
  private final Runnable onTakeover;
  private final ArrayDeque<MirrorFrame> queuedFrames = new ArrayDeque<>();
  private long queuedBytes;
  private boolean writeInFlight;
  private boolean takeoverCheckInFlight;

  MirrorWriter(
      TaskScope scope,
      MirrorVolume volume,
      MirroredState state,
      LongConsumer onIndexConfirmed,
      Runnable onTakeover) {
    this.scope = scope;
    this.volume = volume;
    this.state = state;
    pair = state.getAppliedCursor().pair();
    this.onIndexConfirmed = onIndexConfirmed;
    this.onTakeover = onTakeover;
  }

  /** The first frame must be the first unconfirmed one, and each later frame its successor. */
  void addFrame(MirrorFrame frame) {
    queuedFrames.add(frame);
    queuedBytes += frame.getSizeBytes();
    writeQueuedFrames();
  }

  /** Bounds the queue of a stalled volume, which then lacks frames that the other volume has. */
  void trimQueue(long confirmedIndex) {
    while (queuedBytes > MAX_BATCH_SIZE_BYTES
        && queuedFrames.getFirst().index() <= confirmedIndex) {
      queuedBytes -= queuedFrames.removeFirst().getSizeBytes();
    }
  }

  /** Lets a leader that has nothing to write notice a takeover. */
  void checkForTakeover() {
    if (!takeoverCheckInFlight) {
      takeoverCheckInFlight = true;
      runUnlessTakenOver(() -> takeoverCheckInFlight = false);
    }
  }

  private void runUnlessTakenOver(Runnable nextStep) {
    scope.onSuccess(
        volume.readClaim(FrameClaim.Slot.TAKEOVER),
        claim -> {
          if (pair.equals(state.getAppliedCursor().pair())) {
            (claim.isPresent() && claim.get().conflictsWith(state) ? onTakeover : nextStep).run();
          }
        });
  }

  private void writeQueuedFrames() {
    if (writeInFlight || queuedFrames.isEmpty() || !pair.equals(state.getAppliedCursor().pair())) {
      return;
    }
    long position = queuedFrames.getFirst().start().position();
    var batch = new ByteArrayOutputStream();
    MirrorFrame frame;
    do {
      frame = queuedFrames.removeFirst();
      batch.writeBytes(frame.encodeFrame());
    } while (!queuedFrames.isEmpty() && batch.size() < MAX_BATCH_SIZE_BYTES);
    long lastIndex = frame.index();
    queuedBytes -= batch.size();
    writeInFlight = true;
    Runnable write = () -> writeBatch(position, batch.toByteArray(), lastIndex);
    if (state.hasSpaceForClaims()) {
      scope.onSuccess(
          volume.writeClaim(FrameClaim.Slot.WRITE, FrameClaim.of(frame, state)),
          _ -> runUnlessTakenOver(write));
    } else {
      write.run();
    }
  }

  private void writeBatch(long position, byte[] batch, long lastIndex) {
    scope.onSuccess(
        volume.writeBytes(position, batch).thenCompose(_ -> volume.readFence()),
        fenced -> {
          if (!fenced) {
            writeInFlight = false;
            writeQueuedFrames();
            onIndexConfirmed.accept(lastIndex);
          }
        });
  }
}
