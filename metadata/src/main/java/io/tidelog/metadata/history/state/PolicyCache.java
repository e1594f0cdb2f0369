package io.tidelog.metadata.history.state;

import io.tidelog.metadata.history.HistoryHost;
import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.PartitionHistory;
import io.tidelog.metadata.history.PartitionIndex;
import io.tidelog.metadata.history.RetentionPolicy;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.RestorableDeletion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses each topic's retention settings once while one job is planned. */
final class PolicyCache {
  private record Policies(
      RetentionPolicy current, RetentionPolicy retained, boolean hasDeletions, long graceMs) {}

  private final HistoryHost host;
  private final Map<Integer, Policies> policiesByTopicNumber = new HashMap<>();

  PolicyCache(HistoryHost host) {
    this.host = host;
  }

  /** Returns the policy of the index, which keeps what a restoration may need. */
  RetentionPolicy getPolicy(PartitionHistory history) {
    return getPolicies(history).retained();
  }

  /** Returns null if retention can hide no record that {@link #getPolicy} keeps. */
  MaintenanceJob.@Nullable VisibleLog findVisibleLog(PartitionIndex index) {
    Policies policies = getPolicies(index.history());
    Partition partition =
        policies.hasDeletions() && policies.current().hasRetentionLimit()
            ? host.findPartition(index.history().partitionId())
            : null;
    return partition != null
            && partition.logStartOffset() < index.getUploadedOffset()
            && (partition.hiddenOffsetCount() > 0
                || !policies.current().equals(policies.retained()))
        ? new MaintenanceJob.VisibleLog(partition.logStartOffset(), policies.current())
        : null;
  }

  long getGraceMs(PartitionHistory history) {
    return getPolicies(history).graceMs();
  }

  private Policies getPolicies(PartitionHistory history) {
    return policiesByTopicNumber.computeIfAbsent(
        PartitionIds.getTopicNumber(history.partitionId()), this::resolvePolicies);
  }

  private Policies resolvePolicies(int topicNumber) {
    RetentionPolicy current = host.getRetentionPolicy(topicNumber);
    RetentionPolicy retained = current;
    List<RestorableDeletion> deletions = host.getDeletions(topicNumber);
    for (RestorableDeletion deletion : deletions) {
      RestorableDeletion.Retention previous = deletion.previousRetention();
      if (previous != null) {
        retained = retained.raiseLimits(previous.retentionMs(), previous.retentionBytes());
      }
    }
    return new Policies(current, retained, !deletions.isEmpty(), host.getGraceMs(topicNumber));
  }
}
