package io.tidelog.controller.mirror;

import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/**
 * Writes committed frames to one volume, with one write in flight, and confirms them once a later
 * read finds no fence. The leader runs one writer for each volume of the pair, and a confirmation
 * by either suffices. Confined to the scheduler.
 */
final class MirrorWriter {
  private static final int MAX_BATCH_SIZE_BYTES = 8 << 20;

  private final TaskScope scope;
  private final MirrorVolume volume;
  private final LongConsumer onIndexConfirmed;
  private final ArrayDeque<MirrorFrame> queuedFrames = new ArrayDeque<>();
  private long queuedBytes;
  private boolean writeInFlight;

  MirrorWriter(TaskScope scope, MirrorVolume volume, LongConsumer onIndexConfirmed) {
    this.scope = scope;
    this.volume = volume;
    this.onIndexConfirmed = onIndexConfirmed;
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

  private void writeQueuedFrames() {
    if (writeInFlight || queuedFrames.isEmpty()) {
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
    scope.onSuccess(
        volume.writeBytes(position, batch.toByteArray()).thenCompose(_ -> volume.readFence()),
        fenced -> {
          if (!fenced) {
            writeInFlight = false;
            writeQueuedFrames();
            onIndexConfirmed.accept(lastIndex);
          }
        });
  }
}
