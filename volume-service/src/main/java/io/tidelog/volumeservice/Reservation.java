package io.tidelog.volumeservice;

import static java.util.Objects.requireNonNull;

import io.tidelog.cloud.volume.ReservationReport;
import io.tidelog.cloud.volume.VolumeException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The NVMe reservation rules for the type Write Exclusive, as an immutable state machine. Identity
 * is the host, keys are unordered, and a preempted host may register again. A refused transition
 * throws a {@link VolumeException}.
 *
 * @param holderHostId null if there is no reservation, in which case every host may write
 */
public record Reservation(Map<String, Long> keysByHostId, @Nullable String holderHostId) {
  static final Reservation NONE = new Reservation(Map.of(), null);

  void verifyWriteAccess(String hostId) {
    if (holderHostId != null && !holderHostId.equals(hostId)) {
      throw createConflict(hostId, "the holder is hostId=" + holderHostId);
    }
  }

  Reservation registerKey(String hostId, long key) {
    var keys = new TreeMap<>(keysByHostId);
    keys.put(hostId, key);
    return new Reservation(keys, holderHostId);
  }

  Reservation acquireReservation(String hostId, long key) {
    verifyKey(hostId, key);
    verifyWriteAccess(hostId);
    return new Reservation(keysByHostId, hostId);
  }

  /** Unregisters the other hosts that have {@code victimKey}. It never creates a reservation. */
  Reservation preemptReservation(
      String hostId, long key, long victimKey, boolean unknownVictimConflicts) {
    verifyKey(hostId, key);
    if (unknownVictimConflicts && !keysByHostId.containsValue(victimKey)) {
      throw createConflict(hostId, "no registrant has victimKey=" + victimKey);
    }
    boolean holderPreempted = holderHostId != null && hasKey(holderHostId, victimKey);
    var remainingKeys = new TreeMap<>(keysByHostId);
    remainingKeys.keySet().removeIf(other -> !other.equals(hostId) && hasKey(other, victimKey));
    return new Reservation(remainingKeys, holderPreempted ? hostId : holderHostId);
  }

  Reservation unregisterHost(String hostId) {
    var remainingKeys = new TreeMap<>(keysByHostId);
    remainingKeys.remove(hostId);
    return new Reservation(remainingKeys, hostId.equals(holderHostId) ? null : holderHostId);
  }

  ReservationReport createReport() {
    return new ReservationReport(
        List.copyOf(keysByHostId.values()),
        holderHostId == null
            ? ReservationReport.NO_HOLDER
            : requireNonNull(keysByHostId.get(holderHostId)));
  }

  private boolean hasKey(String hostId, long key) {
    return Long.valueOf(key).equals(keysByHostId.get(hostId));
  }

  private void verifyKey(String hostId, long key) {
    if (!hasKey(hostId, key)) {
      throw createConflict(hostId, "it is not registered with key=" + key);
    }
  }

  private static VolumeException createConflict(String hostId, String reason) {
    return new VolumeException(
        VolumeException.Kind.RESERVATION_CONFLICT,
        "Reservation conflict for hostId=" + hostId + ": " + reason);
  }
}
