package io.tidelog.metadata.protocol;

import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterUpdate;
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

  /** Returns the changes after {@code knownVersion} that every broker receives; all state for 0. */
  record GetUpdate(long knownVersion) implements ClusterQuery<ClusterUpdate> {
    @Override
    public Class<ClusterUpdate> getResultType() {
      return ClusterUpdate.class;
    }
  }

  /** Summarizes brokers, WALs, volumes and recent ownership changes. */
  record DescribeCluster() implements ClusterQuery<ClusterStatus> {
    @Override
    public Class<ClusterStatus> getResultType() {
      return ClusterStatus.class;
    }
  }
}
