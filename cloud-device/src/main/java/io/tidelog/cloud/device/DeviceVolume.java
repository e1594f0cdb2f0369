package io.tidelog.cloud.device;

import io.tidelog.cloud.blocking.BlockingVolume;
import io.tidelog.cloud.volume.ReservableVolume;
import io.tidelog.cloud.volume.ReservationReport;
import java.util.concurrent.CompletableFuture;

/** A volume on a range of a {@link SharedDevice}. */
public final class DeviceVolume extends BlockingVolume implements ReservableVolume {
  private final SharedDevice device;

  /** {@code onClosed} runs once the device is closed, and may block. */
  public DeviceVolume(
      String volumeId,
      SharedDevice device,
      long startPosition,
      long capacityBytes,
      Runnable onClosed) {
    super(
        volumeId,
        device,
        startPosition,
        capacityBytes,
        () -> {
          device.close();
          onClosed.run();
        });
    this.device = device;
  }

  @Override
  public CompletableFuture<Void> registerKey(long key) {
    return executor.submitTask(() -> device.registerKey(key));
  }

  @Override
  public CompletableFuture<Void> acquireReservation(long key) {
    return executor.submitTask(() -> device.acquireReservation(key));
  }

  @Override
  public CompletableFuture<Void> preemptReservation(long key, long victimKey) {
    return executor.submitTask(() -> device.preemptReservation(key, victimKey));
  }

  @Override
  public CompletableFuture<ReservationReport> reportReservation() {
    return executor.submitCall(device::reportReservation);
  }
}
