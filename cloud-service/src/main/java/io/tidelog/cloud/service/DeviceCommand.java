package io.tidelog.cloud.service;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.common.codec.Tag;
import java.util.List;

/** The operations of {@link io.tidelog.cloud.volume.ReservableVolume}. */
public sealed interface DeviceCommand {
  @Tag(1)
  record Write(long position, ByteBuf data) implements DeviceCommand {}

  @Tag(2)
  record Read(long position, int sizeBytes) implements DeviceCommand {}

  @Tag(3)
  record Register(long key) implements DeviceCommand {}

  @Tag(5)
  record Acquire(long key) implements DeviceCommand {}

  @Tag(6)
  record Preempt(long key, long victimKey) implements DeviceCommand {}

  @Tag(7)
  record ReportReservation() implements DeviceCommand {}

  @Tag(8)
  record OpenStream() implements DeviceCommand {}

  @Tag(9)
  record CheckRestart() implements DeviceCommand {}

  /** One request of a {@link io.tidelog.cloud.volume.CommitStream}. Sequences start at 0. */
  @Tag(10)
  record Commit(
      long streamId, long sequence, long position, ByteBuf data, List<byte[]> markerVariants)
      implements DeviceCommand {
    /** Returns the size that limits and metrics count. A marker or a fence check is one block. */
    public int getSizeBytes() {
      boolean hasOnlyData = data.isReadable() && markerVariants.isEmpty();
      return data.readableBytes() + (hasOnlyData ? 0 : BlockVolume.BLOCK_SIZE_BYTES);
    }
  }
}
