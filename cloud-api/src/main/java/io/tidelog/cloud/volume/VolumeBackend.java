package io.tidelog.cloud.volume;

import io.netty.channel.EventLoop;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import java.util.ServiceLoader;

/**
 * One value of volume.backend, which its module provides through {@link ServiceLoader}. Both
 * factories throw a {@link ConfigurationException} that names a wrong setting.
 */
public interface VolumeBackend {
  static VolumeBackend loadBackend(Settings settings) {
    String name = settings.getValue(VolumeSettings.BACKEND);
    for (VolumeBackend backend : ServiceLoader.load(VolumeBackend.class)) {
      if (backend.getName().equals(name)) {
        return backend;
      }
    }
    throw new ConfigurationException(
        "volume.backend=%s needs the module cloud-%s on the class path".formatted(name, name));
  }

  String getName();

  /** A back end with non-blocking I/O runs its writes on {@code eventLoop}. */
  VolumeHost openHost(Settings settings, String hostId, EventLoop eventLoop);

  /** As {@link #openHost} for the mirror, which every controller of a host keeps open. */
  default VolumeHost openControllerHost(Settings settings, String hostId, EventLoop eventLoop) {
    return openHost(settings, hostId, eventLoop);
  }

  VolumeManager openManager(Settings settings, EventLoop eventLoop);
}
