package io.tidelog.cloud.device;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates and reuses a fixed pool of devices, with only reads and writes of a {@link Catalog}.
 * Thread-safe; calls block.
 *
 * <p>Both protocols write this host's slot and then read the others, so that of two concurrent
 * hosts at least one sees the other:
 *
 * <ul>
 *   <li>An opener sets its open flag, and proceeds only if the volume is still allocated.
 *   <li>An allocator proposes the next generation, and proceeds only if no other host has that
 *       generation or an open flag.
 * </ul>
 *
 * <p>A host clears its flag only while it has the device open exclusively itself. A device is thus
 * reused only after every former user has closed it, exited or rebooted. A paused process keeps one
 * device out of use, and blocks no other host.
 */
final class DevicePool {
  private static final Logger LOG = LoggerFactory.getLogger(DevicePool.class);
  private static final int OPEN_ATTEMPT_COUNT = 1_000;
  private static final long OPEN_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long CLEARING_KEY = 1;

  private final SharedDevice.Opener opener;
  private final String hostId;
  private final String catalogSerial;
  private final List<String> serials;
  private final List<String> hostIds;

  /** Verifies the settings and the devices, and labels those that are blank. */
  DevicePool(Settings settings, String hostId, SharedDevice.Opener opener) {
    this.opener = opener;
    this.hostId = hostId;
    catalogSerial = settings.getValue(DeviceSettings.CATALOG);
    serials = settings.getValue(DeviceSettings.POOL);
    hostIds = settings.getValue(DeviceSettings.HOSTS);
    if (catalogSerial.isEmpty() || serials.isEmpty() || serials.contains(catalogSerial)) {
      throw new ConfigurationException(
          "volume.backend=device needs volume.device.catalog, and other devices in volume.device.pool");
    }
    try {
      verifyHost(hostId);
      runSession(
          catalog ->
              serials.stream()
                  .filter(serial -> !catalog.getOwnSlot().openSerials().contains(serial))
                  .forEach(this::verifyDevice));
    } catch (VolumeException e) {
      throw new ConfigurationException("Cannot use the device pool: " + e.getMessage());
    }
  }

  String createVolume(String clientToken, long capacityBytes) {
    return callSession(
        catalog -> {
          for (String serial : serials) {
            if (findByToken(catalog, clientToken).isEmpty()) {
              allocateIfUnused(catalog, serial, clientToken, capacityBytes);
            }
          }
          return findByToken(catalog, clientToken)
              .orElseThrow(
                  () ->
                      new VolumeException(
                          Kind.REJECTED,
                          "volume.device.pool has no unused device of at least %d bytes"
                              .formatted(capacityBytes + DeviceLabel.SIZE_BYTES)))
              .getVolumeId();
        });
  }

  void updateAttachment(String volumeId, String attachedHostId, boolean attached) {
    if (attached) {
      verifyHost(attachedHostId);
    }
    runSession(
        catalog ->
            catalog.writeAllocation(
                getVolume(catalog, volumeId).withAttachment(attachedHostId, attached)));
  }

  void deleteVolume(String volumeId) {
    runSession(
        catalog ->
            findVolume(catalog, volumeId)
                .ifPresent(
                    volume -> {
                      if (!volume.attachedHostIds().isEmpty()) {
                        throw new VolumeException(
                            Kind.REJECTED, "volumeId=" + volumeId + " is still attached");
                      }
                      catalog.writeAllocation(
                          Allocation.createDeleted(volume.serial(), volume.generation()));
                    }));
  }

  List<Allocation> listVolumes() {
    return callSession(catalog -> streamVolumes(catalog).toList());
  }

  BlockVolume openVolume(String volumeId) {
    return callSession(
        catalog -> {
          catalog.writeOpenFlag(getVolume(catalog, volumeId).serial(), true);
          catalog.readSlots();
          Allocation volume = getVolume(catalog, volumeId);
          return new DeviceVolume(
              volumeId,
              openLabeledDevice(volume.serial()),
              DeviceLabel.SIZE_BYTES,
              volume.capacityBytes(),
              this::releaseUnusedDevices);
        });
  }

  /** Removes the open flags and the proposals that no process of this host uses any more. */
  void releaseUnusedDevices() {
    try {
      runSession(
          catalog -> {
            CatalogSlot slot = catalog.getOwnSlot();
            slot.allocationsBySerial().values().stream()
                .filter(allocation -> allocation.phase() == Allocation.Phase.PROPOSED)
                .forEach(proposal -> catalog.writeAllocation(proposal.withdrawProposal()));
            slot.openSerials()
                .forEach(serial -> runIfUsable(serial, _ -> catalog.writeOpenFlag(serial, false)));
          });
    } catch (VolumeException e) {
      LOG.warn("Cannot release the unused devices of hostId={}: {}", hostId, e.getMessage());
    }
  }

  private void allocateIfUnused(
      Catalog catalog, String serial, String clientToken, long capacityBytes) {
    Allocation previous =
        catalog.getAllocations().getOrDefault(serial, Allocation.createDeleted(serial, 0));
    if (previous.phase() != Allocation.Phase.DELETED || catalog.isOpenOnAnyHost(serial)) {
      return;
    }
    var proposal =
        new Allocation(
            serial,
            previous.generation() + 1,
            Allocation.Phase.PROPOSED,
            0,
            clientToken,
            capacityBytes,
            List.of());
    runIfUsable(
        serial,
        device -> {
          if (device.getCapacityBytes() - DeviceLabel.SIZE_BYTES < capacityBytes) {
            return;
          }
          catalog.writeAllocation(proposal);
          catalog.readSlots();
          boolean contended =
              catalog.isOpenOnAnyHost(serial)
                  || catalog
                          .getAllocationsOfOtherHosts()
                          .getOrDefault(serial, previous)
                          .generation()
                      >= proposal.generation();
          catalog.writeAllocation(
              !contended && tryClearReservation(device)
                  ? proposal.withPhase(Allocation.Phase.ALLOCATED)
                  : proposal.withdrawProposal());
        });
  }

  private static boolean tryClearReservation(SharedDevice device) {
    try {
      device.registerKey(CLEARING_KEY);
      device.clearReservation(CLEARING_KEY);
      return true;
    } catch (VolumeException e) {
      LOG.warn("Skipping a device whose reservation cannot be cleared: {}", e.getMessage());
      return false;
    }
  }

  /** Runs {@code action} unless the device has failed, or a process of this host has it open. */
  private void runIfUsable(String serial, Consumer<SharedDevice> action) {
    SharedDevice device;
    try {
      device = openLabeledDevice(serial);
    } catch (VolumeException e) {
      if (e.getKind() != Kind.LOCKED) {
        LOG.warn("Skipping the device with serial={}: {}", serial, e.getMessage());
      }
      return;
    }
    try (device) {
      action.accept(device);
    }
  }

  private void verifyDevice(String serial) {
    try (SharedDevice device = openLabeledDevice(serial)) {
      var _ = device.reportReservation();
    } catch (VolumeException e) {
      throw new VolumeException(e.getKind(), "serial=" + serial + ": " + e.getMessage());
    }
  }

  private SharedDevice openLabeledDevice(String serial) {
    SharedDevice device = opener.openDevice(serial);
    try {
      new DeviceLabel(catalogSerial, serial).claimDevice(device);
      return device;
    } catch (VolumeException e) {
      device.close();
      throw e;
    }
  }

  private void runSession(Consumer<Catalog> session) {
    var _ =
        callSession(
            catalog -> {
              session.accept(catalog);
              return catalog;
            });
  }

  private synchronized <T> T callSession(Function<Catalog, T> session) {
    try (SharedDevice device = openCatalogDevice()) {
      return session.apply(new Catalog(device, hostIds, hostId));
    }
  }

  private SharedDevice openCatalogDevice() {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return openLabeledDevice(catalogSerial);
      } catch (VolumeException e) {
        if (e.getKind() != Kind.LOCKED || attemptCount == OPEN_ATTEMPT_COUNT) {
          throw e;
        }
        LockSupport.parkNanos(OPEN_RETRY_DELAY_NS);
      }
    }
  }

  private void verifyHost(String id) {
    if (!hostIds.contains(id) || id.equals(DeviceSettings.REMOVED_HOST)) {
      throw new VolumeException(
          Kind.REJECTED, "host.id=%s is not in volume.device.hosts=%s".formatted(id, hostIds));
    }
  }

  private static Stream<Allocation> streamVolumes(Catalog catalog) {
    return catalog.getAllocations().values().stream()
        .filter(allocation -> allocation.phase() == Allocation.Phase.ALLOCATED);
  }

  private static Optional<Allocation> findByToken(Catalog catalog, String clientToken) {
    return streamVolumes(catalog)
        .filter(volume -> volume.clientToken().equals(clientToken))
        .findFirst();
  }

  private static Optional<Allocation> findVolume(Catalog catalog, String volumeId) {
    return streamVolumes(catalog)
        .filter(volume -> volume.getVolumeId().equals(volumeId))
        .findFirst();
  }

  private static Allocation getVolume(Catalog catalog, String volumeId) {
    return findVolume(catalog, volumeId)
        .orElseThrow(
            () -> new VolumeException(Kind.NOT_FOUND, "volumeId=" + volumeId + " does not exist"));
  }
}
