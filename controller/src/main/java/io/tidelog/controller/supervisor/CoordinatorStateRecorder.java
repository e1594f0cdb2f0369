package io.tidelog.controller.supervisor;

import io.tidelog.common.codec.FeatureLevel;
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
  private final Reports stored = new Reports();
  private final Reports heap = new Reports();

  CoordinatorStateRecorder(LeaderContext context) {
    this.context = context;
  }

  void addReport(CoordinatorState report) {
    stored.addReport(report.sizeBytesByPartitionId(), report.capacityBytesByBrokerId());
    if (report.heap() != null) {
      heap.addReport(
          report.heap().sizeBytesByPartitionId(), report.heap().capacityBytesByBrokerId());
    }
  }

  void recordChanges() {
    CoordinatorState recorded = context.getPartitions().getCoordinatorState();
    stored.addRecorded(recorded.sizeBytesByPartitionId(), recorded.capacityBytesByBrokerId());
    if (recorded.heap() != null) {
      heap.addRecorded(
          recorded.heap().sizeBytesByPartitionId(), recorded.heap().capacityBytesByBrokerId());
    }
    Map<Long, Long> sizes = stored.listSizes();
    Map<Long, Long> heapSizes = heap.listSizes();
    Map<Integer, Long> heapCapacities = heap.listCapacities();
    Map<Integer, Long> capacities = stored.listCapacities();
    var current =
        new CoordinatorState(
            sizes,
            sizes.isEmpty() ? Map.of() : capacities,
            heapSizes.isEmpty() || context.getFeatureLevel() < FeatureLevel.COORDINATOR_HEAP
                ? null
                : new CoordinatorState.Heap(heapSizes, heapCapacities));
    if (!current.equals(recorded)) {
      context.submitCommand(this, new SupervisorCommand.RecordCoordinatorState(current));
    }
  }

  /** The latest sizes and capacities in one unit. */
  private final class Reports {
    private final Map<Long, Long> sizes = new HashMap<>();
    private final Map<Integer, Long> capacities = new HashMap<>();

    void addReport(Map<Long, Long> reportedSizes, Map<Integer, Long> reportedCapacities) {
      reportedSizes.forEach(
          (partitionId, sizeBytes) ->
              sizes.put(partitionId, CoordinatorState.roundSize(sizeBytes)));
      capacities.putAll(reportedCapacities);
    }

    void addRecorded(Map<Long, Long> recordedSizes, Map<Integer, Long> recordedCapacities) {
      recordedSizes.forEach(sizes::putIfAbsent);
      recordedCapacities.forEach(capacities::putIfAbsent);
    }

    /** Drops the deleted partitions, and omits the small ones. */
    Map<Long, Long> listSizes() {
      sizes
          .keySet()
          .removeIf(partitionId -> context.getPartitions().findPartition(partitionId) == null);
      Map<Long, Long> result = new TreeMap<>(sizes);
      result.values().removeIf(sizeBytes -> sizeBytes <= 0);
      return result;
    }

    /** Drops the removed brokers. */
    Map<Integer, Long> listCapacities() {
      capacities.keySet().removeIf(brokerId -> context.getFleet().findBroker(brokerId) == null);
      return new TreeMap<>(capacities);
    }
  }
}
