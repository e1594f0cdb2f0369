package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Degradation;
import io.tidelog.metadata.state.CoordinatorCapacity;
import io.tidelog.metadata.state.Placement;
import java.util.ArrayList;
import java.util.List;

/** Describes the conditions of the fleet on which an operator should act. */
final class FleetWarnings {
  private FleetWarnings() {}

  /** {@code silentBrokers} have exceeded their session timeout without being fenced. */
  static List<String> listWarnings(
      LeaderContext context, List<Broker> silentBrokers, List<Integer> stalledBrokerIds) {
    List<String> warnings = new ArrayList<>();
    if (!stalledBrokerIds.isEmpty()) {
      warnings.add(
          "Brokers %s complete no write to their WAL. Check the volumes, and the brokers' network to them."
              .formatted(stalledBrokerIds));
    }
    List<Broker> brokers = context.getFleet().getActiveBrokers();
    int partitionCount = context.getPartitions().getPartitionCount();
    long capacity = Placement.sumCapacity(brokers);
    long capacityAfterFailure = context.getPlacement().computeCapacityAfterFailure();
    if (capacity < partitionCount) {
      warnings.add(
          "The active brokers have memory for %d of the %d partitions. Start more brokers."
              .formatted(capacity, partitionCount));
    } else if (capacityAfterFailure < partitionCount) {
      warnings.add(
          "After another failure, the brokers would have memory for %d of the %d partitions."
              .formatted(capacityAfterFailure, partitionCount));
    }
    CoordinatorCapacity.Shortage shortage =
        new CoordinatorCapacity(context.getFleet(), context.getPartitions()).findShortage(brokers);
    if (shortage != null) {
      warnings.add(
          "The active brokers have memory for %d of the %d bytes of groups, offsets and transactional ids. Start more brokers."
              .formatted(shortage.usableBytes(), shortage.totalBytes()));
    }
    if (!silentBrokers.isEmpty()) {
      warnings.add(
          "Brokers %s send no heartbeats. They have stopped, or the controllers are cut off from them."
              .formatted(silentBrokers.stream().map(Broker::brokerId).toList()));
    }
    for (Broker broker : brokers) {
      if (broker.degradation() instanceof Degradation(Degradation.Cause cause, int weightPercent)) {
        warnings.add(
            "Broker %d is degraded (%s) and gets %d%% of its share."
                .formatted(broker.brokerId(), cause, weightPercent));
      }
    }
    return warnings;
  }
}
