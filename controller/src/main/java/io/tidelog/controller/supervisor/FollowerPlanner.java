package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.state.FleetTable;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Chooses the standby that follows each WAL, outside the writer's zone if possible, and spreads the
 * followers over the fleet. Confined to the supervisor's scheduler.
 */
final class FollowerPlanner {
  private final LeaderContext context;

  FollowerPlanner(LeaderContext context) {
    this.context = context;
  }

  void reconcileFollowers() {
    if (context.isPending(SupervisorCommand.AssignFollowers.class)) {
      return;
    }
    Map<Long, Integer> walCountByBrokerEpoch = new HashMap<>();
    Collection<Wal> wals = context.getFleet().getWals();
    wals.forEach(wal -> walCountByBrokerEpoch.merge(wal.followerEpoch(), 1, Integer::sum));
    Map<Long, Long> changes = new TreeMap<>();
    for (Wal wal : wals) {
      walCountByBrokerEpoch.merge(wal.followerEpoch(), -1, Integer::sum);
      long followerEpoch = chooseFollower(wal, walCountByBrokerEpoch);
      walCountByBrokerEpoch.merge(followerEpoch, 1, Integer::sum);
      if (followerEpoch != wal.followerEpoch()) {
        changes.put(wal.walEpoch(), followerEpoch);
      }
    }
    if (!changes.isEmpty()) {
      context.submitCommand(
          SupervisorCommand.AssignFollowers.class, new SupervisorCommand.AssignFollowers(changes));
    }
  }

  /** {@code walCountByBrokerEpoch} counts the other WALs that each broker follows. */
  private long chooseFollower(Wal wal, Map<Long, Integer> walCountByBrokerEpoch) {
    if (!wal.isWritable()) {
      boolean hasRecoverer =
          wal.phase() == Wal.Phase.REVOKED && wal.holderBrokerId() != Broker.NO_BROKER;
      return hasRecoverer || context.getOwnedCount(wal) == 0
          ? Wal.NO_FOLLOWER
          : wal.followerEpoch();
    }
    FleetTable fleet = context.getFleet();
    // Only one process of a host can open a volume.
    Broker writer = fleet.getHolder(wal);
    return fleet.getStandbys(wal).stream()
        .filter(broker -> !broker.hostId().equals(writer.hostId()))
        .min(
            Comparator.comparing(Broker::isEvacuated)
                // A new follower starts empty, so a draining one stays until its moves are done.
                .thenComparing(
                    broker ->
                        broker.phase() != Broker.Phase.ACTIVE
                            && broker.brokerEpoch() != wal.followerEpoch())
                .thenComparing(broker -> broker.zone().equals(writer.zone()))
                .thenComparingInt(
                    broker -> walCountByBrokerEpoch.getOrDefault(broker.brokerEpoch(), 0))
                .thenComparing(broker -> broker.brokerEpoch() != wal.followerEpoch()))
        .map(Broker::brokerEpoch)
        .orElse(Wal.NO_FOLLOWER);
  }
}
