package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.state.FleetTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Distinguishes a restart of the fleet from a scale-out. In both, most brokers have no WAL, but
 * only in a restart have they had one. Confined to the supervisor's scheduler.
 */
final class RestartedWriters {
  /** The source of each takeover since the last time that none was in progress. */
  private final Map<Long, String> writerHostIdByWalEpoch = new HashMap<>();

  /** Whether every partition was in a REVOKED WAL at some time during those takeovers. */
  private boolean allOwnersRevoked;

  void trackTakeovers(LeaderContext context) {
    FleetTable fleet = context.getFleet();
    List<Wal> owners =
        fleet.getWals().stream().filter(wal -> context.getOwnedCount(wal) > 0).toList();
    List<Wal> sources = owners.stream().filter(wal -> !wal.isWritable()).toList();
    if (sources.isEmpty()) {
      writerHostIdByWalEpoch.clear();
      allOwnersRevoked = false;
    } else {
      allOwnersRevoked |= owners.stream().allMatch(wal -> wal.phase() == Wal.Phase.REVOKED);
    }
    sources.forEach(
        wal -> writerHostIdByWalEpoch.put(wal.walEpoch(), fleet.getVolume(wal).writerHostId()));
  }

  /** The count alone misses a graceful stop, whose drains leave all partitions with one writer. */
  boolean isFleetRestarting(FleetTable fleet, List<Wal> targetWals) {
    return allOwnersRevoked || countWithoutTarget(fleet, targetWals) > targetWals.size();
  }

  /**
   * Counts the sources' writers that are not known to have stopped and hold none of {@code
   * targetWals}. A host without a registration counts, since its broker may have restarted on
   * another host.
   */
  private int countWithoutTarget(FleetTable fleet, List<Wal> targetWals) {
    List<String> hostIds = new ArrayList<>();
    for (String hostId : writerHostIdByWalEpoch.values()) {
      // A broker that has restarted repeatedly has written several sources.
      if (Collections.frequency(hostIds, hostId)
          < Math.max(1, fleet.getHostBrokers(hostId).size())) {
        hostIds.add(hostId);
      }
    }
    targetWals.forEach(wal -> hostIds.remove(fleet.getHolder(wal).hostId()));
    fleet.getBrokers().stream()
        .filter(broker -> !broker.isRunning())
        .forEach(broker -> hostIds.remove(broker.hostId()));
    return hostIds.size();
  }
}
