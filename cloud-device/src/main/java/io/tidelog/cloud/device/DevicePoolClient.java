package io.tidelog.cloud.device;

import io.tidelog.cloud.blocking.BlockingExecutor;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.settings.Settings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Runs a {@link DevicePool} on threads, and periodically releases what a crashed process left. */
final class DevicePoolClient implements VolumeHost, VolumeManager {
  private static final long RELEASE_INTERVAL_SECONDS = 30;

  private final String hostId;
  private final DevicePool pool;
  private final BlockingExecutor executor;

  @SuppressWarnings(
      "FutureReturnValueIgnored") // The task logs its failures, and ends with the timer.
  DevicePoolClient(Settings settings, String hostId, SharedDevice.Opener opener) {
    this.hostId = hostId;
    pool = new DevicePool(settings, hostId, opener);
    ScheduledExecutorService timer =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("device-pool").factory());
    timer.scheduleWithFixedDelay(
        pool::releaseUnusedDevices, 0, RELEASE_INTERVAL_SECONDS, TimeUnit.SECONDS);
    executor = new BlockingExecutor("The device pool", timer::shutdown);
  }

  @Override
  public String getHostId() {
    return hostId;
  }

  @Override
  public CompletableFuture<BlockVolume> openVolume(String volumeId) {
    return executor.submitCall(() -> pool.openVolume(volumeId));
  }

  @Override
  public CompletableFuture<String> createVolume(String clientToken, long capacityBytes) {
    return executor.submitCall(() -> pool.createVolume(clientToken, capacityBytes));
  }

  @Override
  public CompletableFuture<Void> attachVolume(String volumeId, String hostId) {
    return executor.submitTask(() -> pool.updateAttachment(volumeId, hostId, true));
  }

  @Override
  public CompletableFuture<Void> detachVolume(String volumeId, String hostId) {
    return executor.submitTask(() -> pool.updateAttachment(volumeId, hostId, false));
  }

  @Override
  public CompletableFuture<Void> deleteVolume(String volumeId) {
    return executor.submitTask(() -> pool.deleteVolume(volumeId));
  }

  @Override
  public CompletableFuture<List<VolumeDescription>> listVolumes() {
    return executor.submitCall(
        () ->
            pool.listVolumes().stream()
                .map(
                    volume ->
                        new VolumeDescription(
                            volume.getVolumeId(),
                            volume.capacityBytes(),
                            volume.attachedHostIds(),
                            volume.clientToken()))
                .toList());
  }

  @Override
  public void close() {
    executor.close();
  }
}
