package io.tidelog.cloud.device;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.settings.Settings;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DevicePoolTest extends DevicePoolContract {
  private final Map<String, MemoryDevice> devices =
      IntStream.range(0, 4)
          .boxed()
          .collect(
              Collectors.toMap(
                  index -> "disk" + index, _ -> new MemoryDevice(32 << 20, _ -> true)));

  @Override
  protected VolumeManager openManager() {
    return openHost(CONTROLLER_HOST_ID);
  }

  @Override
  protected DevicePoolClient openHost(String hostId) {
    return new DevicePoolClient(SETTINGS, hostId, MemoryDevice.createOpener(devices, hostId));
  }

  @Test
  void reusesTheDeviceOfACrashedWriterOnceItsHostRunsAnotherProcess() {
    exhaustPoolAndDeleteVolume();
    openPool(SETTINGS, OWNER_HOST_ID).releaseUnusedDevices();
    assertFails(Kind.REJECTED, manager.createVolume("third", CAPACITY_BYTES));

    devices.get("disk1").closeOnHost(OWNER_HOST_ID);
    openPool(SETTINGS, OWNER_HOST_ID).releaseUnusedDevices();

    assertEquals("disk1@2", retryCall(() -> manager.createVolume("third", CAPACITY_BYTES)));
  }

  @Test
  void reusesTheDeviceOfARemovedHost() {
    exhaustPoolAndDeleteVolume();
    Settings settings =
        SETTINGS.withValue(DeviceSettings.HOSTS, "-," + STANDBY_HOST_ID + "," + CONTROLLER_HOST_ID);

    try (var client =
        new DevicePoolClient(
            settings, CONTROLLER_HOST_ID, MemoryDevice.createOpener(devices, CONTROLLER_HOST_ID))) {
      assertEquals("disk1@2", retryCall(() -> client.createVolume("third", CAPACITY_BYTES)));
    }
  }

  @Test
  void allocatesADeviceOnceWhereverAnAllocatorPauses() {
    DevicePool paused = openPool(SETTINGS, CONTROLLER_HOST_ID);
    DevicePool other = openPool(SETTINGS, STANDBY_HOST_ID);
    List<String> volumeIds = new ArrayList<>();
    interleaveCalls(
        () -> volumeIds.add(paused.createVolume("paused", CAPACITY_BYTES)),
        () -> volumeIds.add(other.createVolume("other", CAPACITY_BYTES)),
        () -> {
          assertEquals(1, volumeIds.size());
          other.deleteVolume(volumeIds.removeFirst());
        });
  }

  @Test
  void neverOpensAReusedDeviceWhereverAnOpenerPauses() {
    DevicePool paused = openPool(SETTINGS, STANDBY_HOST_ID);
    DevicePool other = openPool(SETTINGS, CONTROLLER_HOST_ID);
    List<String> volumeIds = new ArrayList<>(List.of(other.createVolume("next", CAPACITY_BYTES)));
    List<BlockVolume> opened = new ArrayList<>();
    interleaveCalls(
        () -> opened.add(paused.openVolume(volumeIds.getFirst())),
        () -> {
          other.deleteVolume(volumeIds.getFirst());
          volumeIds.add(other.createVolume("next", CAPACITY_BYTES));
        },
        () -> {
          assertTrue(opened.isEmpty() || volumeIds.size() == 1);
          opened.forEach(BlockVolume::close);
          opened.clear();
          paused.releaseUnusedDevices();
          volumeIds.clear();
          volumeIds.add(retryCall(() -> manager.createVolume("next", CAPACITY_BYTES)));
        });
  }

  @Test
  void refusesADeviceWithForeignContentsAndWritesNothingToIt() {
    MemorySegment content = devices.get("disk3").content;
    content.set(JAVA_BYTE, 65_600, (byte) 1);
    byte[] expected = content.toArray(JAVA_BYTE);

    assertConfigurationError(
        "serial=disk3",
        () -> openPool(SETTINGS.withValue(DeviceSettings.POOL, "disk3"), OWNER_HOST_ID));
    assertConfigurationError(
        "serial=disk3",
        () -> openPool(SETTINGS.withValue(DeviceSettings.CATALOG, "disk3"), OWNER_HOST_ID));

    assertArrayEquals(expected, content.toArray(JAVA_BYTE));
  }

  @Test
  void namesAWrongSettingAtStartup() {
    assertConfigurationError(
        "serial=absent",
        () -> openPool(SETTINGS.withValue(DeviceSettings.POOL, "absent"), OWNER_HOST_ID));
    assertConfigurationError("host.id=absent", () -> openPool(SETTINGS, "absent"));
    assertConfigurationError(
        "Entry 1 of volume.device.hosts",
        () -> openPool(SETTINGS.withValue(DeviceSettings.HOSTS, STANDBY_HOST_ID), STANDBY_HOST_ID));
  }

  private DevicePool openPool(Settings settings, String hostId) {
    return new DevicePool(settings, hostId, MemoryDevice.createOpener(devices, hostId));
  }

  /** Runs {@code second} whole before each catalog transfer of {@code first} in turn. */
  private void interleaveCalls(Runnable first, Runnable second, Runnable checkOutcome) {
    Thread testThread = Thread.currentThread();
    var remainingCount = new AtomicInteger();
    for (int transferCount = 1; remainingCount.get() <= 0; transferCount++) {
      remainingCount.set(transferCount);
      devices.get("disk0").onTransfer =
          _ -> {
            if (Thread.currentThread().equals(testThread)
                && remainingCount.decrementAndGet() == 0) {
              runRefusableCall(second);
            }
          };
      runRefusableCall(first);
      devices.get("disk0").onTransfer = _ -> {};
      checkOutcome.run();
    }
  }

  private static void runRefusableCall(Runnable call) {
    try {
      call.run();
    } catch (VolumeException e) {
      assertTrue(Set.of(Kind.REJECTED, Kind.NOT_FOUND).contains(e.getKind()), e::toString);
    }
  }
}
