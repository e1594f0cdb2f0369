package io.tidelog.volumeservice;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cloud.service.VolumeRequest;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.Completions;
import io.tidelog.common.Scheduler;
import java.io.IOException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The volumes of one service node and the effects of management calls. Confined to the scheduler.
 */
final class VolumeCatalog {
  private static final long MAX_CAPACITY_BYTES = 1L << 40;
  private static final int MAX_NAME_LENGTH = 255;

  private final Map<String, VolumeDevice> devices = new TreeMap<>();
  private final Map<String, CompletableFuture<String>> pendingCreationsByToken = new HashMap<>();
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final VolumeStorage storage;
  private final DeviceRules rules;

  VolumeCatalog(
      DeviceRules rules,
      Scheduler scheduler,
      RandomGenerator random,
      VolumeStorage storage,
      List<VolumeState> existingVolumes) {
    this.rules = rules;
    this.scheduler = scheduler;
    this.random = random;
    this.storage = storage;
    existingVolumes.forEach(
        state -> devices.put(state.volumeId(), new VolumeDevice(state, storage, true)));
  }

  VolumeDevice getDevice(String volumeId) {
    VolumeDevice device = devices.get(volumeId);
    if (device == null) {
      throw new VolumeException(Kind.NOT_FOUND, "volumeId=" + volumeId + " does not exist");
    }
    return device;
  }

  List<VolumeManager.VolumeDescription> listVolumes() {
    return streamStates().map(VolumeState::createDescription).toList();
  }

  /** The result completes on the scheduler. */
  CompletableFuture<String> createVolume(VolumeRequest.CreateVolume request) throws IOException {
    long capacityBytes = request.capacityBytes();
    verifyArgument(
        capacityBytes > 0 && capacityBytes <= MAX_CAPACITY_BYTES,
        "capacityBytes=" + capacityBytes + " is not from 1 byte to 1 TiB");
    verifyArgument(
        request.idPrefix().matches("[a-z0-9-]{1,32}"),
        "idPrefix must be 1 to 32 lowercase letters, digits or hyphens");
    verifyArgument(
        request.clientToken().length() <= MAX_NAME_LENGTH,
        "clientToken is longer than " + MAX_NAME_LENGTH);
    Optional<VolumeState> existingState =
        streamStates().filter(state -> state.clientToken().equals(request.clientToken())).findAny();
    if (existingState.isPresent()) {
      return CompletableFuture.completedFuture(existingState.get().volumeId());
    }
    CompletableFuture<String> pendingResult = pendingCreationsByToken.get(request.clientToken());
    if (pendingResult != null) {
      return pendingResult;
    }
    var state =
        new VolumeState(
            request.idPrefix() + HexFormat.of().toHexDigits(random.nextLong()),
            request.clientToken(),
            capacityBytes,
            Map.of(),
            Reservation.NONE);
    CompletableFuture<Void> creation = storage.createVolume(state);
    var result = new CompletableFuture<String>();
    pendingCreationsByToken.put(state.clientToken(), result);
    var _ =
        creation.whenCompleteAsync(
            (_, error) -> {
              pendingCreationsByToken.remove(state.clientToken());
              if (error == null) {
                devices.put(state.volumeId(), new VolumeDevice(state, storage, false));
                result.complete(state.volumeId());
              } else {
                result.completeExceptionally(Completions.unwrapFailure(error));
              }
            },
            creation.isDone() ? Runnable::run : scheduler);
    return result;
  }

  void attachVolume(String volumeId, String hostId) throws IOException {
    VolumeDevice device = getDevice(volumeId);
    if (device.getState().isAttached(hostId)) {
      return;
    }
    verifyArgument(
        !hostId.isEmpty() && hostId.length() <= MAX_NAME_LENGTH,
        "hostId must have 1 to " + MAX_NAME_LENGTH + " characters");
    verifyArgument(
        device.getState().handleIdsByHostId().size() < rules.maxHostsPerVolume(),
        "volumeId=" + volumeId + " has reached volume.max.hosts=" + rules.maxHostsPerVolume());
    verifyArgument(
        countAttachments(hostId) < rules.maxVolumesPerHost(),
        "hostId=" + hostId + " has reached volume.host.max.volumes=" + rules.maxVolumesPerHost());
    device.saveState(device.getState().withAttachment(hostId, random.nextLong()));
  }

  void detachVolume(String volumeId, String hostId) throws IOException {
    VolumeDevice device = getDevice(volumeId);
    VolumeState state = device.getState().withoutAttachment(hostId);
    device.saveState(
        rules.detachUnregisters()
            ? state.withReservation(state.reservation().unregisterHost(hostId))
            : state);
  }

  void deleteVolume(String volumeId) throws IOException {
    VolumeDevice device = devices.get(volumeId);
    verifyArgument(
        device == null || device.getState().handleIdsByHostId().isEmpty(),
        "volumeId=" + volumeId + " is still attached");
    destroyVolume(volumeId);
  }

  @CanIgnoreReturnValue
  boolean destroyVolume(String volumeId) throws IOException {
    if (!devices.containsKey(volumeId)) {
      return false;
    }
    storage.deleteVolume(volumeId);
    devices.remove(volumeId).endStream(Kind.NOT_FOUND, "A deletion", () -> {});
    return true;
  }

  private long countAttachments(String hostId) {
    return streamStates().filter(state -> state.isAttached(hostId)).count();
  }

  private Stream<VolumeState> streamStates() {
    return devices.values().stream().map(VolumeDevice::getState);
  }

  private static void verifyArgument(boolean valid, String message) {
    if (!valid) {
      throw new VolumeException(Kind.REJECTED, message);
    }
  }
}
