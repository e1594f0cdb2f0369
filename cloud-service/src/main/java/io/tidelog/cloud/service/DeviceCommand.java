package io.tidelog.cloud.service;

import io.netty.buffer.ByteBuf;
import io.tidelog.common.codec.Tag;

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
}
