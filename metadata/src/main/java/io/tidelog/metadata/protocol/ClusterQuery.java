package io.tidelog.metadata.protocol;

import io.tidelog.common.codec.Tag;
import io.tidelog.metadata.model.AuditEvent;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.RestorableDeletion;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Queries about ownership and the fleet. */
public sealed interface ClusterQuery<R> extends Query<R> {
  /** Lists the manual reassignments that have not completed. */
  @Tag(101)
  record ListReassignments() implements ClusterQuery<Reassignments> {
    @Override
    public Class<Reassignments> getResultType() {
      return Reassignments.class;
    }
  }

  record Reassignments(Map<Long, Integer> brokerIdByPartitionId) {}

  /** Lists the partitions that have a tail in a WAL, with all their components current. */
  @Tag(102)
  record ListWalPartitions(long walEpoch) implements ClusterQuery<Partitions> {
    @Override
    public Class<Partitions> getResultType() {
      return Partitions.class;
    }
  }

  record Partitions(List<Partition> partitions) {}

  /** Returns the changes after {@code knownVersion} that every broker receives; all state for 0. */
  @Tag(103)
  record GetUpdate(long knownVersion, boolean omitsAcls) implements ClusterQuery<ClusterUpdate> {
    public GetUpdate(long knownVersion) {
      this(knownVersion, false);
    }

    @Override
    public Class<ClusterUpdate> getResultType() {
      return ClusterUpdate.class;
    }
  }

  /** Summarizes brokers, WALs, volumes and recent ownership changes. */
  @Tag(104)
  record DescribeCluster() implements ClusterQuery<ClusterStatus> {
    @Override
    public Class<ClusterStatus> getResultType() {
      return ClusterStatus.class;
    }
  }

  /** Lists the latest audit events that contain {@code text} in any case, the newest first. */
  @Tag(151)
  record ListAuditEvents(Set<AuditEvent.Category> categories, String text, int maxCount)
      implements ClusterQuery<AuditEvents> {
    @Override
    public Class<AuditEvents> getResultType() {
      return AuditEvents.class;
    }
  }

  record AuditEvents(List<AuditEvent> events) {}

  /** Names the nodes that may still serve clients from a view that lacks {@code version}. */
  @Tag(171)
  record ListStaleViews(long version) implements ClusterQuery<StaleViews> {
    @Override
    public Class<StaleViews> getResultType() {
      return StaleViews.class;
    }
  }

  record StaleViews(List<String> holders) {}

  /** Lists the deletions that can still be undone, each topic's in their order. */
  @Tag(141)
  record ListDeletions() implements ClusterQuery<Deletions> {
    @Override
    public Class<Deletions> getResultType() {
      return Deletions.class;
    }
  }

  record Deletions(long version, long graceMs, List<DeletionStatus> deletions) {}

  /**
   * A {@link RestorableDeletion}.
   *
   * @param offsetCount how many offsets it hides beyond those of the earlier deletions
   * @param remainingMs of its grace period
   */
  record DeletionStatus(
      int topicNumber,
      UUID topicId,
      String topicName,
      int partitionCount,
      long deletionId,
      boolean deletesTopic,
      RestorableDeletion.@Nullable Retention previousRetention,
      long offsetCount,
      long ageMs,
      long remainingMs) {}
}
