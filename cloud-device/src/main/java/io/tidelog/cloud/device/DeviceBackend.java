package io.tidelog.cloud.device;

import io.netty.channel.EventLoop;
import io.tidelog.cloud.volume.VolumeBackend;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.settings.Settings;

/** Volumes on a fixed pool of block devices that an operator has attached to every host. */
public final class DeviceBackend implements VolumeBackend {
  @Override
  public String getName() {
    return "device";
  }

  @Override
  public VolumeHost openHost(Settings settings, String hostId, EventLoop eventLoop) {
    return new DevicePoolClient(settings, hostId, SysfsOpener.fromSettings(settings));
  }

  @Override
  public VolumeManager openManager(Settings settings, EventLoop eventLoop) {
    return new DevicePoolClient(
        settings, settings.getValue(VolumeSettings.HOST_ID), SysfsOpener.fromSettings(settings));
  }
}
