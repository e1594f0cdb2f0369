package io.tidelog.cloud.volume.protocol;

import io.netty.buffer.ByteBuf;

/** The operations of {@link io.tidelog.cloud.volume.BlockVolume}. */
public sealed interface DeviceCommand {
  record Write(long position, ByteBuf data) implements DeviceCommand {}

  record Read(long position, int sizeBytes) implements DeviceCommand {}

  record Register(long key) implements DeviceCommand {}

  record ReplaceKey(long currentKey, long newKey) implements DeviceCommand {}

  record Acquire(long key) implements DeviceCommand {}

  record Preempt(long key, long victimKey) implements DeviceCommand {}

  record ReportReservation() implements DeviceCommand {}
}
