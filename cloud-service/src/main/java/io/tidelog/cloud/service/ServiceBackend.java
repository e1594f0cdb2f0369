package io.tidelog.cloud.service;

import io.netty.channel.EventLoop;
import io.tidelog.cloud.volume.VolumeBackend;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.settings.NodeSettings;
import io.tidelog.common.settings.Settings;
import io.tidelog.rpc.RpcClient;

/** The client of the volume service. */
public final class ServiceBackend implements VolumeBackend {
  @Override
  public String getName() {
    return "service";
  }

  @Override
  public VolumeHost openHost(Settings settings, String hostId, EventLoop eventLoop) {
    return new RemoteVolumeHost(settings.withValue(VolumeSettings.HOST_ID, hostId), eventLoop);
  }

  @Override
  public VolumeHost openControllerHost(Settings settings, String hostId, EventLoop eventLoop) {
    String lockScope =
        settings.hasValue(NodeSettings.NODE_ID)
            ? "controller-" + settings.getValue(NodeSettings.NODE_ID)
            : "";
    return new RemoteVolumeHost(
        settings.withValue(VolumeSettings.HOST_ID, hostId), eventLoop, lockScope);
  }

  @Override
  public VolumeManager openManager(Settings settings, EventLoop eventLoop) {
    return new RemoteVolumeManager(settings, new RpcClient(eventLoop, settings));
  }
}
