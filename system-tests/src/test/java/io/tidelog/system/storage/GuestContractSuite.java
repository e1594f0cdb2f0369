package io.tidelog.system.storage;

import io.tidelog.cloud.device.DevicePoolContract;
import io.tidelog.cloud.device.DeviceSettings;
import io.tidelog.cloud.volume.VolumeBackend;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.settings.Settings;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

@EnabledIfSystemProperty(named = LinuxDeviceTest.GUEST_PROPERTY, matches = "true")
class GuestContractSuite extends DevicePoolContract {
  private final VolumeBackend backend = VolumeBackend.loadBackend(SETTINGS);

  @Override
  protected VolumeManager openManager() {
    return backend.openManager(getSettings(CONTROLLER_HOST_ID), null);
  }

  @Override
  protected VolumeHost openHost(String hostId) {
    return backend.openHost(getSettings(hostId), hostId, null);
  }

  private static Settings getSettings(String hostId) {
    return SETTINGS
        .withValue(VolumeSettings.HOST_ID, hostId)
        .withValue(DeviceSettings.SYSFS_DIRECTORY, "/hosts/" + hostId);
  }
}
