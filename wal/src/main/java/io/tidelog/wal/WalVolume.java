package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.common.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The volume of one WAL, as its holder uses it. Once stopped it reports no further write, so that
 * nothing is confirmed after a failure. Confined to the scheduler.
 */
public final class WalVolume {
  private final BlockVolume volume;
  private final WalLayout layout;
  private final Scheduler scheduler;
  private final Consumer<Throwable> onFailure;
  private final TreeMap<Long, Long> submitTickByWriteNumber = new TreeMap<>();
  private long writeCount;
  private long tickCount;
  private boolean stopped;

  /** {@code onFailure} receives the first failed write, after which the volume is stopped. */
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
   * Counts one tick and returns the age, in ticks, of the oldest write in flight. Ticks rather than
   * time measure a stall, so that a pause of this process does not look like one.
   */
  public long advanceTick() {
    tickCount++;
    return submitTickByWriteNumber.isEmpty()
        ? 0
        : tickCount - submitTickByWriteNumber.firstEntry().getValue();
  }

  /** Seals and writes a frame, releases it, and returns the position of the next frame. */
  long writeFrame(
      Ring ring,
      long position,
      long durablePosition,
      ByteBuf frame,
      int payloadSizeBytes,
      boolean endsSegment,
      Runnable onSuccess) {
    Frames.sealFrame(frame, ring, position, durablePosition, payloadSizeBytes, endsSegment);
    long nextPosition = Frames.getNextPosition(frame, 0, ring);
    List<CompletableFuture<Void>> parts = new ArrayList<>(1);
    for (int index = 0; index < frame.writerIndex(); index += BlockVolume.MAX_IO_SIZE_BYTES) {
      int sizeBytes = Math.min(BlockVolume.MAX_IO_SIZE_BYTES, frame.writerIndex() - index);
      parts.add(
          volume.writeBlocks(
              ring.toVolumePosition(position) + index, frame.retainedSlice(index, sizeBytes)));
    }
    frame.release();
    trackWrite(
        parts.size() == 1
            ? parts.getFirst()
            : CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new)),
        onSuccess);
    return nextPosition;
  }

  void writeProbe(long durablePosition, Runnable onSuccess) {
    trackWrite(WalMarkers.writeProbe(volume, layout, durablePosition), onSuccess);
  }

  void writeStartMarker(long markerCount, long stateStartPosition, Runnable onSuccess) {
    trackWrite(
        WalMarkers.writeStartMarker(volume, layout, markerCount, stateStartPosition), onSuccess);
  }

  // A failed write is never repeated: it may still complete, after the ring has wrapped.
  private void trackWrite(CompletableFuture<Void> write, Runnable onSuccess) {
    long writeNumber = writeCount++;
    submitTickByWriteNumber.put(writeNumber, tickCount);
    scheduler.onCompletion(
        write,
        _ -> {
          submitTickByWriteNumber.remove(writeNumber);
          if (!stopped) {
            onSuccess.run();
          }
        },
        error -> {
          if (!stopped) {
            stopped = true;
            onFailure.accept(error);
          }
        });
  }
}
