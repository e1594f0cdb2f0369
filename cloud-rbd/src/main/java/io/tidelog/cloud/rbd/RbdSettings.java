package io.tidelog.cloud.rbd;

import io.tidelog.common.settings.Setting;

/** The settings of volume.backend=rbd. */
public final class RbdSettings {
  public static final Setting<String> CONFIG_FILE =
      Setting.ofString(
          "volume.rbd.config.file",
          "/etc/ceph/ceph.conf",
          "The ceph.conf that names the monitors and the keyring.");
  public static final Setting<String> POOL =
      Setting.ofString(
          "volume.rbd.pool", "tidelog", "The existing Ceph pool in which the volumes are created.");
  public static final Setting<String> USER =
      Setting.ofString(
          "volume.rbd.user",
          "admin",
          "The Ceph user, without the prefix `client.`. It needs `profile rbd` on the monitors and the pool.");

  private RbdSettings() {}
}
