package io.tidelog.cloud.ec2;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.device.MemoryDevice;
import io.tidelog.cloud.volume.VolumeBackend;
import io.tidelog.cloud.volume.VolumeBackendContract;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.cloud.volume.VolumeSettings;
import io.tidelog.common.settings.Settings;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the AWS SDK against {@link MockEc2}, with static credentials. */
class Ec2BackendTest extends VolumeBackendContract {
  private static final String OTHER_ZONE_HOST_ID = "i-0000000c";

  @AutoClose private final MockEc2 ec2 = new MockEc2();
  private final Settings settings =
      new Settings(
          Map.of(
              "volume.backend",
              "ec2",
              "volume.ec2.poll.interval.ms",
              "10",
              "host.id",
              OTHER_ZONE_HOST_ID,
              "volume.ec2.region",
              "test-region",
              "volume.ec2.endpoint",
              ec2.getEndpoint(),
              "volume.ec2.access.key",
              "test",
              "volume.ec2.secret.key",
              "test"));

  @Override
  protected VolumeManager openManager() {
    ec2.zoneByInstanceId.putAll(
        Map.of(OWNER_HOST_ID, "zone-a", STANDBY_HOST_ID, "zone-a", OTHER_ZONE_HOST_ID, "zone-b"));
    return VolumeBackend.loadBackend(settings).openManager(settings, null);
  }

  @Override
  protected VolumeHost openHost(String hostId) {
    return Ec2Backend.createHost(hostId, MemoryDevice.createOpener(ec2.devicesBySerial, hostId));
  }

  @Test
  void rejectsAnAttachmentInAnotherZoneOrAboveTheLimit() {
    assertFails(Kind.REJECTED, manager.attachVolume(volumeId, OTHER_ZONE_HOST_ID));

    ec2.maxAttachmentCount = 1;
    String secondId = manager.createVolume("second", CAPACITY_BYTES, OWNER_PLACEMENT).join();
    assertFails(Kind.REJECTED, manager.attachVolume(secondId, OWNER_HOST_ID));

    ec2.maxAttachmentCount = 2;
    try (VolumeManager restarted = openManager()) {
      restarted.attachVolume(secondId, OWNER_HOST_ID).join();
      assertEquals(2, restarted.listVolumes().join().size());
    }
  }

  @Test
  void reportsThrottlingWithoutRetrying() {
    ec2.throttledRequestCount.set(1);

    assertFails(Kind.THROTTLED, manager.listVolumes());
  }

  @Test
  void createsOneVolumePerTokenWhileListingsAreStale() {
    ec2.staleListingCount.set(3);

    assertEquals(
        volumeId, manager.createVolume(clientToken, CAPACITY_BYTES, OWNER_PLACEMENT).join());
    assertEquals(Set.of(volumeId), ec2.volumes.keySet());
  }

  @ParameterizedTest
  @ValueSource(strings = {"error", "deleting"})
  void replacesAVolumeWhoseCreationFails(String failedState) {
    ec2.creationFailures.add(failedState);

    // The controller repeats a call that has not completed.
    String secondId =
        retryCall(
            () ->
                manager
                    .createVolume("second", CAPACITY_BYTES, OWNER_PLACEMENT)
                    .orTimeout(1, TimeUnit.SECONDS));

    assertTrue(ec2.creationFailures.isEmpty());
    assertEquals("available", ec2.volumes.get(secondId).state().get());
    assertEquals(secondId, manager.createVolume("second", CAPACITY_BYTES, OWNER_PLACEMENT).join());
  }

  @Test
  void detachesButDoesNotAttachATerminatedInstance() {
    ec2.volumes.get(volumeId).stateByInstanceId().remove(STANDBY_HOST_ID);
    ec2.terminatedInstanceIds.add(STANDBY_HOST_ID);
    assertFails(Kind.REJECTED, manager.attachVolume(volumeId, STANDBY_HOST_ID));

    ec2.zoneByInstanceId.remove(STANDBY_HOST_ID);
    manager.detachVolume(volumeId, STANDBY_HOST_ID).join();
  }

  @Test
  void completesAHungDetachmentOnceItIsForced() {
    ec2.detachmentsHang = true;
    var detachment = manager.detachVolume(volumeId, OWNER_HOST_ID);
    manager.createVolume("second", CAPACITY_BYTES).join();
    manager.createVolume("third", CAPACITY_BYTES).join();
    assertFalse(detachment.isDone());

    manager.forceDetachVolume(volumeId, OWNER_HOST_ID).join();

    detachment.join();
    assertFails(Kind.NOT_ATTACHED, fence.readFence(owner));
  }

  @Test
  void namesAWrongSettingAtStartup() {
    var backend = new Ec2Backend();
    assertConfigurationError(
        "InvalidInstanceID.NotFound",
        () -> backend.openManager(settings.withValue(VolumeSettings.HOST_ID, "i-ffffffff"), null));
    assertConfigurationError(
        "AuthFailure",
        () -> backend.openManager(settings.withValue(Ec2Settings.ACCESS_KEY, "wrong"), null));
    assertConfigurationError(
        "volume.ec2.region",
        () -> backend.openManager(settings.withValue(Ec2Settings.REGION, ""), null));
    assertConfigurationError("host.id", () -> backend.openHost(settings, "broker-1", null));
  }
}
