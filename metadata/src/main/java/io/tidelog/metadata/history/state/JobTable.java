package io.tidelog.metadata.history.state;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.history.ErasureGroups;
import io.tidelog.metadata.history.HistoryHost;
import io.tidelog.metadata.history.JobInputs;
import io.tidelog.metadata.history.JobKey;
import io.tidelog.metadata.history.JobRecord;
import io.tidelog.metadata.history.MaintenancePolicy;
import io.tidelog.metadata.history.ObjectId;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.HistoryCommand;
import io.tidelog.metadata.protocol.HistoryQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that are running, have failed or have ended their workers. An attempt runs, and reserves
 * its inputs, until its worker reports or loses its registration.
 *
 * <ul>
 *   <li>An index update reserves the root pages of its shard, except those that key compaction
 *       reserved earlier.
 *   <li>A merge and an index update never share a staged object.
 *   <li>Key compaction lets merges continue, and their results leave its extents alone.
 * </ul>
 */
final class JobTable {
  private static final int MAX_CRASH_COUNT = 2;
  private static final int MIN_REPORTED_FAILURE_COUNT = 5;
  private static final int MAX_FAILURE_LENGTH = 500;
  private static final int MAX_RETRY_POLL_COUNT = 4;

  private static final int MAX_SKIP_INTERVAL_COUNT = 32;

  /** Exceeds the longest skip, so that only a job that is no longer due is forgotten. */
  private static final long RECORD_RETENTION_MS = TimeUnit.HOURS.toMillis(48);

  private final HistoryHost host;
  private final IndexTable indexes;
  private final ObjectRegistry objects;
  private final Map<JobKey, JobRecord> jobsByKey = new LinkedHashMap<>();

  JobTable(HistoryHost host, IndexTable indexes, ObjectRegistry objects, List<JobRecord> jobs) {
    this.host = host;
    this.indexes = indexes;
    this.objects = objects;
    jobs.forEach(job -> jobsByKey.put(job.inputs().key(), job));
  }

  List<JobRecord> createSnapshot() {
    return List.copyOf(jobsByKey.values());
  }

  /** Returns whether the job may be planned for the broker of {@code request}. */
  boolean isEligible(JobKey key, HistoryQuery.FindJob request) {
    if (!request.kinds().contains(key.kind()) || request.excludedKeys().contains(key)) {
      return false;
    }
    JobRecord job = jobsByKey.get(key);
    if (job == null) {
      return true;
    }
    int crashCount = countCrashes(job);
    long delayMs =
        crashCount >= MAX_CRASH_COUNT
            ? computeSkipMs(request.policy(), crashCount)
            : request.policy().pollIntervalMs()
                * Math.min(MAX_RETRY_POLL_COUNT, job.failureCount());
    return !isRunning(job) && JobPlanner.hasElapsed(delayMs, job.timeMs(), request.timeMs());
  }

  /**
   * The crashes may be unrelated to the job, so the first skip is only one ordinary interval
   * between jobs. A further crash causes the longest skip. No skip is long enough to endanger the
   * erase deadline.
   */
  private static long computeSkipMs(MaintenancePolicy policy, int crashCount) {
    return Math.min(
        policy.getEraseStepMs(),
        policy.indexIntervalMs() * (crashCount == MAX_CRASH_COUNT ? 1 : MAX_SKIP_INTERVAL_COUNT));
  }

  int getFailureCount(JobKey key) {
    JobRecord job = jobsByKey.get(key);
    return job == null ? 0 : job.failureCount();
  }

  /** Returns when the latest attempt started or failed, or 0 if it succeeded. */
  long getAttemptTimeMs(JobKey key) {
    JobRecord job = jobsByKey.get(key);
    return job == null ? 0 : job.timeMs();
  }

  boolean isIndexUpdateRunning(int shard) {
    return isRunning(jobsByKey.get(new JobKey(JobKey.Kind.INDEX_UPDATE, shard)));
  }

  /** Returns the inputs of the partition's running key compaction, or null. */
  @Nullable JobInputs findReservation(long partitionId) {
    JobRecord job = jobsByKey.get(new JobKey(JobKey.Kind.KEY_COMPACTION, partitionId));
    return job != null && isRunning(job) ? job.inputs() : null;
  }

  /** Returns the staged objects that the running jobs of {@code kind} use. */
  Set<ObjectId> listReservedObjects(JobKey.Kind kind) {
    return jobsByKey.values().stream()
        .filter(job -> job.inputs().key().kind() == kind && isRunning(job))
        .flatMap(job -> job.inputs().smallExtentObjectIds().stream())
        .collect(Collectors.toSet());
  }

  boolean canReserveInputs(JobInputs inputs) {
    JobKey key = inputs.key();
    int shard = findRootShard(key);
    if (isRunning(jobsByKey.get(key))
        || !inputs.smallExtentObjectIds().stream().allMatch(objects::isStaged)
        || (shard >= 0 && indexes.getHeader(shard).revision() != inputs.shardRevision())) {
      return false;
    }
    return switch (key.kind()) {
      case OBJECT_MERGE ->
          Collections.disjoint(
              listReservedObjects(JobKey.Kind.INDEX_UPDATE), inputs.smallExtentObjectIds());
      case INDEX_UPDATE ->
          Collections.disjoint(
              listReservedObjects(JobKey.Kind.OBJECT_MERGE), inputs.smallExtentObjectIds());
      case KEY_COMPACTION -> !isIndexUpdateRunning(shard);
      case DELETION, ERASURE, ORPHAN_SCAN -> true;
    };
  }

  void startAttempt(HistoryCommand.StartJob command) {
    JobKey key = command.inputs().key();
    JobRecord previous =
        jobsByKey.getOrDefault(key, new JobRecord(command.inputs(), null, 0, 0, 0, ""));
    removeEndedJobs(command.timeMs() - RECORD_RETENTION_MS);
    jobsByKey.put(
        key,
        new JobRecord(
            command.inputs(),
            command.attemptId(),
            command.timeMs(),
            countCrashes(previous),
            previous.failureCount(),
            previous.lastFailure()));
    advanceRevision(key);
  }

  @Nullable JobRecord findAttempt(ObjectId attemptId) {
    return jobsByKey.values().stream()
        .filter(job -> attemptId.equals(job.attemptId()))
        .findFirst()
        .orElse(null);
  }

  void removeJob(JobRecord job) {
    jobsByKey.remove(job.inputs().key());
    advanceRevision(job.inputs().key());
  }

  void recordFailure(JobRecord job, long timeMs, String failure) {
    JobKey key = job.inputs().key();
    jobsByKey.put(
        key,
        new JobRecord(
            JobInputs.of(key.kind(), key.subject()),
            null,
            timeMs,
            job.crashCount(),
            job.failureCount() + 1,
            failure.substring(0, Math.min(MAX_FAILURE_LENGTH, failure.length()))));
  }

  void cancelAttempts(long brokerEpoch) {
    jobsByKey
        .values()
        .removeIf(job -> job.attemptId() != null && job.attemptId().writerEpoch() == brokerEpoch);
  }

  /** Forgets the jobs that are not running and whose timeMs is below {@code limitTimeMs}. */
  void removeEndedJobs(long limitTimeMs) {
    jobsByKey.values().removeIf(job -> job.timeMs() < limitTimeMs && !isRunning(job));
  }

  /** {@code eraseDelayMs} is that of the brokers' policy, or 0 if it is unknown. */
  List<String> listProblems(long eraseDelayMs) {
    List<String> problems = new ArrayList<>();
    jobsByKey.forEach(
        (key, job) -> {
          if (isObsolete(job, eraseDelayMs)) {
            return;
          }
          String name = key.toString();
          if (key.kind() == JobKey.Kind.KEY_COMPACTION) {
            Topic topic =
                requireNonNull(host.findTopic(PartitionIds.getTopicNumber(key.subject())));
            name =
                key.kind()
                    + " of "
                    + topic.name()
                    + "-"
                    + PartitionIds.getPartitionIndex(key.subject());
          }
          if (countCrashes(job) >= MAX_CRASH_COUNT) {
            problems.add(
                "The job %s is skipped, because %d brokers failed while they ran it. `tidelog history jobs --retry` runs it again."
                    .formatted(name, countCrashes(job)));
          } else if (job.failureCount() >= MIN_REPORTED_FAILURE_COUNT) {
            problems.add(
                "The job %s has failed %d times: %s"
                    .formatted(name, job.failureCount(), job.lastFailure()));
          }
        });
    if (jobsByKey.values().stream().anyMatch(job -> job.inputs().late() && isRunning(job))) {
      problems.add(
          "Erasure has used three quarters of history.erase.deadline.ms and is not finished. More brokers or a higher cache.cold.bytes make it faster.");
    }
    return problems;
  }

  /**
   * Returns whether the job's inputs have gone without it, so that no attempt clears its record.
   */
  private boolean isObsolete(JobRecord job, long eraseDelayMs) {
    JobKey key = job.inputs().key();
    return switch (key.kind()) {
      case ERASURE -> {
        int group = (int) key.subject();
        List<Long> releaseTimesMs =
            indexes.getHeader(ErasureGroups.getShard(group)).releaseTimesMs();
        yield releaseTimesMs.isEmpty()
            || releaseTimesMs.get(group % ErasureGroups.COUNT_PER_SHARD)
                > job.timeMs() - eraseDelayMs;
      }
      case OBJECT_MERGE ->
          objects.getSmallExtentObjects().stream()
              .noneMatch(staged -> staged.brokerId() == key.subject());
      case KEY_COMPACTION -> {
        int topicNumber = PartitionIds.getTopicNumber(key.subject());
        yield host.findTopic(topicNumber) == null
            || !host.getRetentionPolicy(topicNumber).compacted()
            || KeyCompactionPlanner.isClean(indexes.describePartition(key.subject()), job.timeMs());
      }
      case DELETION, INDEX_UPDATE, ORPHAN_SCAN -> false;
    };
  }

  private boolean isRunning(@Nullable JobRecord job) {
    return job != null
        && job.attemptId() != null
        && host.findRegistration(job.attemptId().writerEpoch()) != null;
  }

  private int countCrashes(JobRecord job) {
    return job.crashCount() + (job.attemptId() != null && !isRunning(job) ? 1 : 0);
  }

  /** Returns the shard in which the job replaces root pages, or -1. */
  private int findRootShard(JobKey key) {
    return switch (key.kind()) {
      case INDEX_UPDATE -> (int) key.subject();
      case KEY_COMPACTION -> indexes.getShard(key.subject());
      case DELETION, ERASURE, OBJECT_MERGE, ORPHAN_SCAN -> -1;
    };
  }

  private void advanceRevision(JobKey key) {
    int shard = findRootShard(key);
    if (shard >= 0) {
      indexes.setHeader(shard, indexes.getHeader(shard).withNextRevision());
    }
  }
}
