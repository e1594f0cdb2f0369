package io.tidelog.metadata.protocol;

import io.tidelog.metadata.model.ClusterStatus;
import java.util.Map;

/** Queries about ownership and the fleet. */
public sealed interface ClusterQuery<R> extends Query<R> {
  /** Lists the manual reassignments that have not completed. */
  record ListReassignments() implements ClusterQuery<Reassignments> {
    @Override
    public Class<Reassignments> getResultType() {
      return Reassignments.class;
    }
  }

  record Reassignments(Map<Long, Integer> brokerIdByPartitionId) {}

  /** Summarizes brokers, WALs, volumes and recent ownership changes. */
  record DescribeCluster() implements ClusterQuery<ClusterStatus> {
    @Override
    public Class<ClusterStatus> getResultType() {
      return ClusterStatus.class;
    }
  }
}
