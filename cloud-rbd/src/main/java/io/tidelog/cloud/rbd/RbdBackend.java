package io.tidelog.cloud.rbd;

import io.netty.channel.EventLoop;
import io.tidelog.cloud.blocking.BlockingExecutor;
import io.tidelog.cloud.blocking.BlockingHost;
import io.tidelog.cloud.volume.VolumeBackend;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;

/** Volumes as Ceph RBD images, through librbd. */
public final class RbdBackend implements VolumeBackend {
  @Override
  public String getName() {
    return "rbd";
  }

  @Override
  public VolumeHost openHost(Settings settings, String hostId, EventLoop eventLoop) {
    var ceph = new Ceph();
    connectAtStartup(ceph, settings).close();
    return new BlockingHost(
        hostId,
        new BlockingExecutor("hostId=" + hostId, () -> {}),
        volumeId -> RbdVolume.openVolume(new RadosPool(ceph, settings), volumeId));
  }

  @Override
  public VolumeManager openManager(Settings settings, EventLoop eventLoop) {
    return new RbdManager(connectAtStartup(new Ceph(), settings));
  }

  private static RadosPool connectAtStartup(Ceph ceph, Settings settings) {
    RadosPool pool;
    try {
      pool = new RadosPool(ceph, settings);
    } catch (VolumeException e) {
      throw new ConfigurationException(String.valueOf(e.getMessage()));
    }
    try {
      pool.verifyPermissions();
      return pool;
    } catch (VolumeException e) {
      pool.close();
      throw new ConfigurationException(
          "volume.rbd.user=%s cannot use volume.rbd.pool=%s. It needs 'profile rbd' on the monitors and on the pool: %s"
              .formatted(
                  settings.getValue(RbdSettings.USER),
                  settings.getValue(RbdSettings.POOL),
                  e.getMessage()));
    }
  }
}
