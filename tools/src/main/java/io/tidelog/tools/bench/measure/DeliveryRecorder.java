package io.tidelog.tools.bench.measure;

import io.tidelog.tools.bench.traffic.TelemetryRecord;
import io.tidelog.tools.bench.traffic.Traffic;
import io.tidelog.tools.checker.DigestChecker;
import io.tidelog.tools.checker.LoadAnomaly;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Measures what the consumers of one group receive and commit, and has it checked. Thread-safe.
 *
 * @param consumedIndexes the partitions that this process consumes for the group
 */
public record DeliveryRecorder(
    String groupId,
    int groupIndex,
    Traffic traffic,
    RunMetrics metrics,
    List<Integer> consumedIndexes,
    DigestChecker.GroupChecks checks) {
  public DeliveryRecorder(
      String groupId,
      int groupIndex,
      Traffic traffic,
      RunMetrics metrics,
      List<Integer> consumedIndexes,
      long[] positions) {
    this(
        groupId,
        groupIndex,
        traffic,
        metrics,
        consumedIndexes,
        metrics.checker().new GroupChecks(groupId, positions));
  }

  public long getNextOffset(int partitionIndex) {
    return checks.getNextOffset(partitionIndex);
  }

  /** Returns the next offset of every consumed partition. */
  public Map<TopicPartition, Long> getPositions() {
    return traffic.layout().mapPartitions(consumedIndexes, this::getNextOffset);
  }

  public void recordDelivery(
      int partitionIndex,
      long offset,
      @Nullable ByteBuffer key,
      @Nullable ByteBuffer value,
      long nowNs) {
    if (value == null || !TelemetryRecord.isValid(key, value, partitionIndex)) {
      var _ = checks.addDelivery(partitionIndex, offset, /* isIntact= */ false, 0);
    } else if (checks.addDelivery(
        partitionIndex, offset, /* isIntact= */ true, TelemetryRecord.getChecksum(value))) {
      metrics.deliveries().addBytes(value.remaining());
      if (TelemetryRecord.getSourceId(value) == traffic.sourceId()) {
        long intendedTimeNs = TelemetryRecord.getIntendedTimeNs(value);
        int streamIndex = groupIndex * traffic.layout().getPartitionCount() + partitionIndex;
        metrics.deliveries().recordLatency(nowNs - intendedTimeNs);
        metrics.consumerPauses().recordCompletion(streamIndex, intendedTimeNs, nowNs);
      }
    }
  }

  /** Records an acknowledged commit, whose first attempt began at {@code startTimeNs}. */
  public void recordCommit(Map<TopicPartition, Long> offsets, long startTimeNs) {
    offsets.forEach(
        (partition, offset) -> checks.addCommit(traffic.layout().getIndex(partition), offset));
    metrics.commitPauses().recordCompletion(groupIndex, startTimeNs, System.nanoTime());
  }

  public void recordError(Object error) {
    metrics
        .checker()
        .getViolations()
        .addViolation(LoadAnomaly.CLIENT_ERROR, "group %s: %s", groupId, error);
  }
}
