package io.tidelog.cloud.device;

import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tidelog.cloud.volume.FenceBlock;
import io.tidelog.cloud.volume.VolumeBackendContract;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.common.settings.Settings;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The contract of all back ends, and the reuse of devices, on a pool of two. */
public abstract class DevicePoolContract extends VolumeBackendContract {
  protected static final String CONTROLLER_HOST_ID = "i-0000000c";
  protected static final Settings SETTINGS =
      new Settings(
          Map.of(
              "volume.backend",
              "device",
              "volume.device.catalog",
              "disk0",
              "volume.device.pool",
              "disk1,disk2",
              "volume.device.hosts",
              String.join(",", OWNER_HOST_ID, STANDBY_HOST_ID, CONTROLLER_HOST_ID)));

  @Test
  void reusesADeviceOnlyAfterItsFormerWriterHasClosedIt() {
    owner.reserveVolume(5).join();
    fence.writeFence(owner).join();
    exhaustPoolAndDeleteVolume();

    owner.close();
    String newVolumeId = retryCall(() -> manager.createVolume("third", CAPACITY_BYTES));
    manager.deleteVolume(volumeId).join();

    assertFails(Kind.NOT_FOUND, ownerHost.openVolume(volumeId));
    standby = attachAndOpen(newVolumeId, standbyHost);
    standby.writeBlocks(0, createBlocks(1, 1)).join();
    assertFalse(new FenceBlock(newVolumeId, fence.position(), 1).readFence(standby).join());
  }

  /** Leaves only the device that the owner has open without a volume. */
  protected void exhaustPoolAndDeleteVolume() {
    retryCall(() -> manager.createVolume("second", CAPACITY_BYTES));
    standby.close();
    deleteVolume(volumeId);
    assertFails(Kind.REJECTED, manager.createVolume("third", CAPACITY_BYTES));
  }
}
