package io.tidelog.volumeservice;

import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.codec.Stored;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Everything about a volume, except its data, that survives a power loss.
 *
 * @param handleIdsByHostId the attached hosts, each with the handle of its attachment
 */
@Stored("volume-state")
public record VolumeState(
    String volumeId,
    String clientToken,
    long capacityBytes,
    Map<String, Long> handleIdsByHostId,
    Reservation reservation) {
  VolumeState withReservation(Reservation newReservation) {
    return new VolumeState(volumeId, clientToken, capacityBytes, handleIdsByHostId, newReservation);
  }

  VolumeState withAttachment(String hostId, long handleId) {
    var handleIds = new TreeMap<>(handleIdsByHostId);
    handleIds.put(hostId, handleId);
    return new VolumeState(volumeId, clientToken, capacityBytes, handleIds, reservation);
  }

  VolumeState withoutAttachment(String hostId) {
    var handleIds = new TreeMap<>(handleIdsByHostId);
    handleIds.remove(hostId);
    return new VolumeState(volumeId, clientToken, capacityBytes, handleIds, reservation);
  }

  boolean isAttached(String hostId) {
    return handleIdsByHostId.containsKey(hostId);
  }

  VolumeManager.VolumeDescription createDescription() {
    return new VolumeManager.VolumeDescription(
        volumeId, capacityBytes, List.copyOf(handleIdsByHostId.keySet()), clientToken);
  }
}
