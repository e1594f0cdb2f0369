package io.tidelog.cloud.device;

import io.tidelog.cloud.volume.ReservationReport;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A shared device in memory, with Write Exclusive reservations and one open per host. */
public final class MemoryDevice {
  final MemorySegment content;

  /** Receives the host's id before each read and write. */
  volatile Consumer<String> onTransfer = _ -> {};

  private final Set<String> openHostIds = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> keysByHostId = new ConcurrentHashMap<>();
  private final Predicate<String> isAttached;
  private volatile String holderHostId;

  public MemoryDevice(int capacityBytes, Predicate<String> isAttached) {
    content = MemorySegment.ofArray(new byte[capacityBytes]);
    this.isAttached = isAttached;
  }

  public static SharedDevice.Opener createOpener(
      Map<String, MemoryDevice> devicesBySerial, String hostId) {
    return serial -> {
      MemoryDevice device = devicesBySerial.get(serial);
      requireCondition(device != null && device.isAttached.test(hostId), Kind.NOT_ATTACHED);
      requireCondition(device.openHostIds.add(hostId), Kind.LOCKED);
      return device.new Handle(hostId);
    };
  }

  /** Closes the device as the kernel does for a process that exits. */
  void closeOnHost(String hostId) {
    openHostIds.remove(hostId);
  }

  private static void requireCondition(boolean condition, Kind kind) {
    if (!condition) {
      throw new VolumeException(kind, kind.name());
    }
  }

  private final class Handle implements SharedDevice {
    private final String hostId;

    Handle(String hostId) {
      this.hostId = hostId;
    }

    @Override
    public long getCapacityBytes() {
      return content.byteSize();
    }

    @Override
    public void writeBytes(long position, MemorySegment buffer) {
      MemorySegment range = beginTransfer(position, buffer);
      requireCondition(
          holderHostId == null || hostId.equals(holderHostId), Kind.RESERVATION_CONFLICT);
      range.copyFrom(buffer);
    }

    @Override
    public void readBytes(long position, MemorySegment buffer) {
      buffer.copyFrom(beginTransfer(position, buffer));
    }

    @Override
    public void registerKey(long key) {
      keysByHostId.put(hostId, key);
    }

    @Override
    public void acquireReservation(long key) {
      holderHostId = hostId;
    }

    @Override
    public void preemptReservation(long key, long victimKey) {
      holderHostId = hostId;
      keysByHostId.values().remove(victimKey);
    }

    @Override
    public void clearReservation(long key) {
      holderHostId = null;
      keysByHostId.clear();
    }

    @Override
    public ReservationReport reportReservation() {
      return new ReservationReport(
          List.copyOf(keysByHostId.values()),
          holderHostId == null ? ReservationReport.NO_HOLDER : keysByHostId.get(holderHostId));
    }

    @Override
    public void close() {
      closeOnHost(hostId);
    }

    private MemorySegment beginTransfer(long position, MemorySegment buffer) {
      onTransfer.accept(hostId);
      requireCondition(isAttached.test(hostId), Kind.NOT_ATTACHED);
      return content.asSlice(position, buffer.byteSize());
    }
  }
}
