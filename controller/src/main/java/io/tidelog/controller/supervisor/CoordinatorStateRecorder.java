package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.CoordinatorState;
import io.tidelog.metadata.protocol.SupervisorCommand;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Copies the {@link CoordinatorState} that brokers report into the replicated state, because a new
 * leader must know the sizes of a failed broker. Confined to the supervisor's scheduler.
 */
final class CoordinatorStateRecorder {

  private final LeaderContext context;
  private final Map<Long, Long> reportedSizes = new HashMap<>();
  private final Map<Integer, Long> reportedCapacities = new HashMap<>();

  CoordinatorStateRecorder(LeaderContext context) {
    this.context = context;
  }

  void addReport(CoordinatorState report) {
    report
        .sizeBytesByPartitionId()
        .forEach(
            (partitionId, sizeBytes) ->
                reportedSizes.put(partitionId, CoordinatorState.roundSize(sizeBytes)));
    reportedCapacities.putAll(report.capacityBytesByBrokerId());
  }

  void recordChanges() {
    CoordinatorState recorded = context.getPartitions().getCoordinatorState();
    recorded.sizeBytesByPartitionId().forEach(reportedSizes::putIfAbsent);
    recorded.capacityBytesByBrokerId().forEach(reportedCapacities::putIfAbsent);
    reportedSizes
        .keySet()
        .removeIf(partitionId -> context.getPartitions().findPartition(partitionId) == null);
    reportedCapacities
        .keySet()
        .removeIf(brokerId -> context.getFleet().findBroker(brokerId) == null);
    Map<Long, Long> sizes = new TreeMap<>(reportedSizes);
    sizes.values().removeIf(sizeBytes -> sizeBytes <= 0);
    CoordinatorState current =
        sizes.isEmpty()
            ? CoordinatorState.EMPTY
            : new CoordinatorState(sizes, new TreeMap<>(reportedCapacities));
    if (!current.equals(recorded)) {
      context.submitCommand(this, new SupervisorCommand.RecordCoordinatorState(current));
    }
  }
}
