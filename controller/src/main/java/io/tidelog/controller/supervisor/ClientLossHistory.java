package io.tidelog.controller.supervisor;

import java.util.HashMap;
import java.util.Map;

/**
 * Finds client hosts with packet loss, from paths that failed and then recovered without an
 * evacuation. Not thread-safe.
 */
final class ClientLossHistory {
  private static final long WINDOW_MS = 60_000;

  /** {@code commonOutage} is whether most paths of the host had failed together. */
  private record Recovery(int brokerId, boolean commonOutage) {}

  private final Map<Integer, Map<Recovery, Long>> recoveryTimesMsByHash = new HashMap<>();

  void recordRecovery(int brokerId, int hash, boolean commonOutage, long nowMs) {
    recoveryTimesMsByHash
        .computeIfAbsent(hash, _ -> new HashMap<>())
        .put(new Recovery(brokerId, commonOutage), nowMs);
  }

  void expireRecoveries(long nowMs) {
    for (Map<Recovery, Long> timesMs : recoveryTimesMsByHash.values()) {
      timesMs.values().removeIf(timeMs -> nowMs - timeMs > WINDOW_MS);
    }
    recoveryTimesMsByHash.values().removeIf(Map::isEmpty);
  }

  /**
   * Returns whether the host's losses on other paths may explain a failure at {@code brokerId}.
   * With {@code allHostsUnreachable}, neither one other broker nor a common outage suffices.
   */
  boolean hasLossOnOtherPaths(int brokerId, int hash, boolean allHostsUnreachable) {
    var recoveries =
        recoveryTimesMsByHash.getOrDefault(hash, Map.of()).keySet().stream()
            .filter(recovery -> recovery.brokerId() != brokerId);
    return allHostsUnreachable
        ? recoveries.filter(recovery -> !recovery.commonOutage()).count() > 1
        : recoveries.findAny().isPresent();
  }
}
