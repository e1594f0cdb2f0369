package io.tidelog.tools.bench;

import io.tidelog.tools.bench.measure.DeliveryVerifier;
import io.tidelog.tools.bench.measure.LoadViolations;
import io.tidelog.tools.bench.measure.RecordDigests;
import io.tidelog.tools.client.ClusterClient;
import io.tidelog.tools.client.TopicLayout;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/**
 * Compares what the clients of one process recorded with the cluster's offsets.
 *
 * @param partitionIndexes the partitions whose end offsets this process verifies
 * @param initialEndOffsets by partition index, from before the load
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
record RunVerifier(
    ClusterClient cluster,
    TopicLayout layout,
    LoadViolations violations,
    List<DeliveryVerifier> groups,
    List<Integer> partitionIndexes,
    long[] initialEndOffsets) {
  boolean haveGroupsReachedEnd(RecordDigests acknowledged) {
    return groups.stream()
        .allMatch(
            group ->
                group.getConsumedIndexes().stream()
                    .allMatch(
                        index ->
                            group.getNextOffset(index)
                                >= getExpectedEndOffset(index, acknowledged)));
  }

  void verifyCommits() {
    for (DeliveryVerifier group : groups) {
      Map<TopicPartition, Long> committed =
          cluster.readCommittedOffsets(
              group.getGroupId(),
              group.getConsumedIndexes().stream().map(layout::getPartition).toList());
      for (int index : group.getConsumedIndexes()) {
        group.verifyCommit(index, committed.get(layout.getPartition(index)));
      }
    }
  }

  /** Checks that the partitions and every group have exactly the acknowledged records. */
  void verifyRecords(RecordDigests acknowledged) {
    long[] endOffsets = cluster.listOffsets(layout, partitionIndexes, OffsetSpec.latest());
    // A failed send may have been stored, and already fails the run of its process.
    boolean hasFailedSend = violations.getCounts().containsKey(LoadViolations.Kind.FAILED_SEND);
    for (int index : partitionIndexes) {
      long expectedEndOffset = getExpectedEndOffset(index, acknowledged);
      boolean mayHaveMore =
          hasFailedSend || acknowledged.getValue(index, RecordDigests.Field.FAILURE_COUNT) > 0;
      if (endOffsets[index] < expectedEndOffset
          || (endOffsets[index] > expectedEndOffset && !mayHaveMore)) {
        violations.addViolation(
            endOffsets[index] < expectedEndOffset
                ? LoadViolations.Kind.UNDELIVERED
                : LoadViolations.Kind.DUPLICATED,
            "%s ends at offset %d, expected %d"
                .formatted(layout.getPartition(index), endOffsets[index], expectedEndOffset));
      }
    }
    for (DeliveryVerifier group : groups) {
      for (int index : group.getConsumedIndexes()) {
        group.verifyPosition(index, getExpectedEndOffset(index, acknowledged));
        group.verifyContent(index, acknowledged);
      }
    }
  }

  private long getExpectedEndOffset(int partitionIndex, RecordDigests acknowledged) {
    return initialEndOffsets[partitionIndex]
        + acknowledged.getValue(partitionIndex, RecordDigests.Field.RECORD_COUNT);
  }
}
