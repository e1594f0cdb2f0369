package io.tidelog.metadata.protocol;

import io.tidelog.common.codec.Tag;
import io.tidelog.metadata.history.HistorySnapshot;
import io.tidelog.metadata.history.JobKey;
import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.MaintenancePolicy;
import io.tidelog.metadata.history.PartitionIndex;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Queries about the part of the log that is in objects. */
public sealed interface HistoryQuery<R> extends Query<R> {
  /** Returns the bytes that each partition has in objects. */
  @Tag(201)
  record DescribeSizes(List<Long> partitionIds) implements HistoryQuery<Sizes> {
    @Override
    public Class<Sizes> getResultType() {
      return Sizes.class;
    }
  }

  record Sizes(Map<Long, Long> sizeBytesByPartitionId) {}

  /**
   * Returns the index of each partition, in the same order.
   *
   * @param requiredBackupVersion makes the leader write a backup if its latest has a lower version
   */
  @Tag(202)
  record DescribeIndexes(List<Long> partitionIds, long requiredBackupVersion)
      implements HistoryQuery<Indexes> {
    public DescribeIndexes(List<Long> partitionIds) {
      this(partitionIds, 0);
    }

    @Override
    public Class<Indexes> getResultType() {
      return Indexes.class;
    }
  }

  /**
   * The indexes at one version of the state.
   *
   * @param backupVersion of the latest backup that this leader has stored, or 0
   */
  record Indexes(List<PartitionIndex> indexes, long stateVersion, long backupVersion) {}

  /**
   * Returns a broker's job of one of {@code kinds} that is due at the cluster time {@code timeMs}.
   */
  @Tag(203)
  record FindJob(
      long brokerEpoch,
      long timeMs,
      MaintenancePolicy policy,
      List<JobKey> excludedKeys,
      List<JobKey.Kind> kinds)
      implements HistoryQuery<FoundJob> {
    @Override
    public Class<FoundJob> getResultType() {
      return FoundJob.class;
    }
  }

  record FoundJob(@Nullable MaintenanceJob job) {}

  /** Returns the whole history state, for verification. */
  @Tag(204)
  record DescribeHistory() implements HistoryQuery<HistorySnapshot> {
    @Override
    public Class<HistorySnapshot> getResultType() {
      return HistorySnapshot.class;
    }
  }

  /**
   * Describes each job that is skipped or keeps failing.
   *
   * @param eraseDelayMs that of the brokers' policy, or 0 if unknown. The leader supplies it
   */
  @Tag(205)
  record ListJobProblems(long eraseDelayMs) implements HistoryQuery<JobProblems> {
    public ListJobProblems() {
      this(0);
    }

    @Override
    public Class<JobProblems> getResultType() {
      return JobProblems.class;
    }
  }

  record JobProblems(List<String> problems) {}
}
