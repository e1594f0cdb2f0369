package io.tidelog.controller.supervisor;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Limits how many different brokers one kind of evidence evacuates in an hour. Not thread-safe. */
final class EvacuationBudget {
  private static final long WINDOW_MS = 3_600_000;

  private final Map<Integer, Long> evacuationTimeMsByBrokerId = new HashMap<>();
  private final Set<Integer> reservedBrokerIds = new HashSet<>();

  /** Releases the reservations of the brokers that were not evacuated within WINDOW_MS. */
  void releaseReservations(long nowMs) {
    evacuationTimeMsByBrokerId.values().removeIf(timeMs -> nowMs - timeMs > WINDOW_MS);
    reservedBrokerIds.retainAll(evacuationTimeMsByBrokerId.keySet());
  }

  /** Returns whether {@code brokerId} is one of at most {@code maxBrokerCount} reserved brokers. */
  boolean reserveBroker(int brokerId, int maxBrokerCount) {
    if (reservedBrokerIds.size() < maxBrokerCount) {
      reservedBrokerIds.add(brokerId);
    }
    return reservedBrokerIds.contains(brokerId);
  }

  /** Keeps the broker's reservation, if it has one, for WINDOW_MS. */
  void recordEvacuation(int brokerId, long nowMs) {
    if (reservedBrokerIds.contains(brokerId)) {
      evacuationTimeMsByBrokerId.put(brokerId, nowMs);
    }
  }
}
