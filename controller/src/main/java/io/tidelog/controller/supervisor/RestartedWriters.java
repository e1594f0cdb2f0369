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

  void trackTakeovers(LeaderContext context) {
    FleetTable fleet = context.getFleet();
    List<Wal> sources =
        fleet.getWals().stream()
            .filter(wal -> !wal.isWritable() && context.getOwnedCount(wal) > 0)
            .toList();
    if (sources.isEmpty()) {
      writerHostIdByWalEpoch.clear();
    }
    sources.forEach(
        wal -> writerHostIdByWalEpoch.put(wal.walEpoch(), fleet.getVolume(wal).writerHostId()));
  }

  /**
   * Counts the sources' writers that are not known to have stopped and hold none of {@code
   * targetWals}. A host without a registration counts, since its broker may have restarted on
   * another host.
   */
  int countWithoutTarget(FleetTable fleet, List<Wal> targetWals) {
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
