package io.tidelog.history.maintenance;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.RetentionPolicy;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.protocol.HistoryCommand;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the topic policies on which a job's result depends. */
final class AppliedPolicies {
  private AppliedPolicies() {}

  /** Returns, by topic number, the planned policies under which {@code result} removes records. */
  static Map<Integer, RetentionPolicy> listPolicies(
      MaintenanceJob job, HistoryCommand.@Nullable JobResult result) {
    Map<Integer, RetentionPolicy> policies = new TreeMap<>();
    if (job instanceof MaintenanceJob.KeyCompaction compaction && result != null) {
      long partitionId = compaction.partition().index().history().partitionId();
      policies.put(PartitionIds.getTopicNumber(partitionId), compaction.partition().policy());
    } else if (job instanceof MaintenanceJob.IndexUpdate update
        && result instanceof HistoryCommand.CommitIndex commit) {
      Map<Long, HistoryCommand.IndexChange> changesByPartitionId = new TreeMap<>();
      commit.partitions().forEach(change -> changesByPartitionId.put(change.partitionId(), change));
      for (MaintenanceJob.IndexedPartition partition : update.partitions()) {
        long partitionId = partition.index().history().partitionId();
        int topicNumber = PartitionIds.getTopicNumber(partitionId);
        HistoryCommand.IndexChange change = changesByPartitionId.get(partitionId);
        if (change != null && change.expired() != null) {
          // It keeps no more than the index's policy, so its check covers both.
          policies.put(topicNumber, requireNonNull(partition.visible()).policy());
        } else if (change != null && change.logStartOffset() > partition.index().logStartOffset()) {
          policies.putIfAbsent(topicNumber, partition.policy());
        }
      }
    }
    return policies;
  }
}
