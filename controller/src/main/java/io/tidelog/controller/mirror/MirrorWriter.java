package io.tidelog.controller.mirror;

import io.tidelog.common.Completions;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Writes committed frames to one volume, with one write in flight, and confirms them once a later
 * read finds no fence. A {@link FrameClaim} precedes each write. The leader runs one writer for
 * each volume of the set, and {@link WriteQuorum} combines their confirmations. Confined to the
 * scheduler.
 */
final class MirrorWriter {
  private static final int MAX_BATCH_SIZE_BYTES = 8 << 20;

  private final TaskScope scope;
  private final MirrorVolume volume;
  private final MirroredState state;
  private final VolumeSet volumeSet;
  private final Runnable onProgress;
  private final Runnable onTakeover;
  private final ArrayDeque<MirrorFrame> queuedFrames = new ArrayDeque<>();
  private long queuedBytes;
  private long confirmedIndex;
  private long trustedIndex;
  private boolean writeInFlight;
  private boolean takeoverCheckInFlight;

  MirrorWriter(
      TaskScope scope,
      MirrorVolume volume,
      MirroredState state,
      Runnable onProgress,
      Runnable onTakeover) {
    this.scope = scope;
    this.volume = volume;
    this.state = state;
    volumeSet = state.getAppliedCursor().volumeSet();
    this.onProgress = onProgress;
    this.onTakeover = onTakeover;
  }

  /** The first frame must be the first unconfirmed one, and each later frame its successor. */
  void addFrame(MirrorFrame frame) {
    queuedFrames.add(frame);
    queuedBytes += frame.getSizeBytes();
    writeQueuedFrames();
  }

  /** Bounds the queue of a stalled volume, which then lacks frames that the others have. */
  void trimQueue(long appliedIndex) {
    while (queuedBytes > MAX_BATCH_SIZE_BYTES && queuedFrames.getFirst().index() <= appliedIndex) {
      queuedBytes -= queuedFrames.removeFirst().getSizeBytes();
    }
  }

  WriteQuorum.Progress getProgress() {
    return new WriteQuorum.Progress(confirmedIndex, trustedIndex, volume.isMissing());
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
          if (volumeSet.equals(state.getAppliedCursor().volumeSet())) {
            (claim.isPresent() && claim.get().conflictsWith(state) ? onTakeover : nextStep).run();
          }
        });
  }

  private void writeQueuedFrames() {
    if (writeInFlight
        || queuedFrames.isEmpty()
        || !volumeSet.equals(state.getAppliedCursor().volumeSet())) {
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
    byte[] frames = batch.toByteArray();
    Runnable write = () -> writeBatch(position, frames, lastIndex);
    if (state.hasSpaceForClaims()) {
      scope.onSuccess(
          Completions.awaitAll(
              List.of(
                  volume.writeClaim(FrameClaim.Slot.WRITE, FrameClaim.of(frame, state)),
                  volume.writeFrameCopies(position, frames))),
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
            scope.onSuccess(
                volume.checkForRestart(), restarted -> confirmBatch(lastIndex, restarted));
          }
        });
  }

  private void confirmBatch(long lastIndex, boolean restarted) {
    confirmedIndex = lastIndex;
    if (!restarted) {
      trustedIndex = lastIndex;
    }
    writeInFlight = false;
    writeQueuedFrames();
    onProgress.run();
  }
}
