package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes length-prefixed records to the state ring as one byte stream, in small frames that do not
 * delay the data ring's.
 *
 * <p>A record is submitted only after the data that it describes is confirmed, so no recoverer
 * finds state beyond the end that an earlier one committed. Its callback runs once the record
 * itself is confirmed. Confined to the scheduler.
 */
public final class StateWriter {
  private static final class QueuedRecord {
    final ByteBuf remainingBytes;
    final long requiredDataPosition;
    final @Nullable LongConsumer onStartPosition;
    final Runnable onConfirmed;
    boolean started;

    QueuedRecord(
        ByteBuf bytes,
        long requiredDataPosition,
        @Nullable LongConsumer onStartPosition,
        Runnable onConfirmed) {
      this.remainingBytes = bytes;
      this.requiredDataPosition = requiredDataPosition;
      this.onStartPosition = onStartPosition;
      this.onConfirmed = onConfirmed;
    }
  }

  private static final class Write {
    final List<Runnable> callbacks = new ArrayList<>();
    long endPosition;
  }

  private static final int MAX_FRAME_SIZE_BYTES = 256 << 10;

  /** Only handoffs queue that many frames, since a rotation waits for each one. */
  private static final int MAX_IN_FLIGHT_COUNT = 8;

  private final WalWriter writer;
  private final Ring ring;
  private final LongSupplier getConfirmedDataPosition;
  private final ArrayDeque<QueuedRecord> queuedRecords = new ArrayDeque<>();
  private int inFlightCount;
  private long queuedBytes;
  private long position;
  private long confirmedPosition;
  private long startPosition;

  public StateWriter(WalWriter writer, LongSupplier getConfirmedDataPosition) {
    this.writer = writer;
    this.ring = writer.getLayout().stateRing();
    this.getConfirmedDataPosition = getConfirmedDataPosition;
  }

  /**
   * Queues a record, which {@link #submitFrames} writes.
   *
   * @param onStartPosition if present, the record starts a frame, whose position this receives
   */
  public void queueRecord(
      byte[] record,
      long requiredDataPosition,
      @Nullable LongConsumer onStartPosition,
      Runnable onConfirmed) {
    ByteBuf bytes =
        Unpooled.wrappedBuffer(
            ByteBuffer.allocate(Integer.BYTES).putInt(record.length).array(), record);
    queuedBytes += bytes.readableBytes();
    queuedRecords.add(new QueuedRecord(bytes, requiredDataPosition, onStartPosition, onConfirmed));
  }

  /**
   * Makes recovery start at a position from onStartPosition. The ring below it is free once the
   * marker is confirmed; until then a recoverer may be reading from the previous start.
   */
  public void moveStart(long newStartPosition, Runnable onConfirmed) {
    Runnable freeSpace =
        () -> {
          startPosition = newStartPosition;
          onConfirmed.run();
          submitFrames();
        };
    writer.moveStateStart(newStartPosition, freeSpace);
  }

  public long getQueuedBytes() {
    return queuedBytes;
  }

  /** Returns the bytes that recovery would read. */
  public long getUsedBytes() {
    return position - startPosition;
  }

  /** Returns whether nothing more can be written until the start moves. */
  public boolean isFull() {
    return getUsedBytes() >= ring.getSizeBytes();
  }

  /** Writes the queued records whose data is confirmed. */
  public void submitFrames() {
    while (inFlightCount < MAX_IN_FLIGHT_COUNT
        && isNextRecordReady()
        && !isFull()
        && !writer.isStopped()) {
      submitFrame();
    }
  }

  private boolean isNextRecordReady() {
    return !queuedRecords.isEmpty()
        && queuedRecords.getFirst().requiredDataPosition <= getConfirmedDataPosition.getAsLong();
  }

  private void submitFrame() {
    int capacityBytes =
        Math.min(
            (int) Math.min(ring.getRemainingBytes(position), ring.getSizeBytes() - getUsedBytes()),
            Frames.getFrameSizeBytes(
                (int) Math.min(queuedBytes, MAX_FRAME_SIZE_BYTES - Frames.HEADER_SIZE_BYTES)));
    ByteBuf frame =
        ByteBufAllocator.DEFAULT
            .directBuffer(capacityBytes, capacityBytes)
            .writerIndex(Frames.HEADER_SIZE_BYTES);
    var write = new Write();
    while (frame.isWritable() && isNextRecordReady()) {
      QueuedRecord record = queuedRecords.getFirst();
      if (!record.started && record.onStartPosition != null) {
        if (frame.writerIndex() > Frames.HEADER_SIZE_BYTES) {
          break;
        }
        record.onStartPosition.accept(position);
      }
      record.started = true;
      frame.writeBytes(
          record.remainingBytes,
          Math.min(frame.writableBytes(), record.remainingBytes.readableBytes()));
      if (!record.remainingBytes.isReadable()) {
        queuedRecords.removeFirst().remainingBytes.release();
        write.callbacks.add(record.onConfirmed);
      }
    }
    int payloadSizeBytes = frame.writerIndex() - Frames.HEADER_SIZE_BYTES;
    queuedBytes -= payloadSizeBytes;
    inFlightCount++;
    frame.writerIndex(Frames.getFrameSizeBytes(payloadSizeBytes));
    position =
        writer.writeFrame(
            ring,
            position,
            confirmedPosition,
            frame,
            payloadSizeBytes,
            false,
            () -> confirmWrite(write));
    write.endPosition = position;
  }

  private void confirmWrite(Write write) {
    inFlightCount--;
    confirmedPosition = write.endPosition;
    write.callbacks.forEach(Runnable::run);
    submitFrames();
  }
}
