package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.state.FleetTable;
import java.util.List;

/** Decides whether retiring a slow WAL helps. Confined to the supervisor's scheduler. */
final class SlowWalPolicy {
  private record RetirementKey(long walEpoch) {}

  private final LeaderContext context;
  private final FleetSlowdown slowdown;
  private final SlowVolumeServices services;

  SlowWalPolicy(LeaderContext context, FleetSlowdown slowdown, SlowVolumeServices services) {
    this.context = context;
    this.slowdown = slowdown;
    this.services = services;
  }

  /**
   * The state machine accepts only a few RetireSlowWal at a time. The WALs of a failing volume
   * service are retired together, as long as a third of the fleet remains.
   */
  void retireIfUseful(Wal wal) {
    var key = new RetirementKey(wal.walEpoch());
    boolean serviceFailing = isServiceFailing(wal);
    if (serviceFailing && canOthersServe(wal)) {
      context.submitCommand(key, new BrokerCommand.RetireWal(wal.walEpoch(), false));
    } else if (slowdown.isStuck(wal) || (!serviceFailing && !slowdown.isFleetSlow())) {
      context.submitCommand(key, new BrokerCommand.RetireSlowWal(wal.walEpoch()));
    }
  }

  /** Returns whether several WALs of its service are slow, and over two thirds elsewhere fast. */
  private boolean isServiceFailing(Wal wal) {
    List<Wal> wals = context.getFleet().getTargetWals();
    List<Wal> remoteWals =
        wals.stream().filter(other -> !services.hasSameService(wal, other)).toList();
    return slowdown.isSlow(wal)
        && wals.stream()
            .anyMatch(
                other ->
                    !other.equals(wal)
                        && slowdown.isSlow(other)
                        && services.hasSameService(wal, other))
        && 3 * remoteWals.stream().filter(slowdown::isFast).count() > 2L * remoteWals.size();
  }

  private boolean canOthersServe(Wal wal) {
    FleetTable fleet = context.getFleet();
    List<Wal> remainingWals =
        fleet.getTargetWals().stream()
            .filter(
                other ->
                    !other.equals(wal) && !context.isPending(new RetirementKey(other.walEpoch())))
            .toList();
    return remainingWals.size() >= fleet.getActiveBrokers().size() / 3
        && context
            .getPlacement()
            .canHoldAllPartitions(remainingWals.stream().map(fleet::getHolder).toList());
  }
}
