package io.tidelog.metadata.history.state;

import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.HistoryHost;
import io.tidelog.metadata.history.IndexRoot.CleanerState;
import io.tidelog.metadata.history.IndexRoot.PassOutcome;
import io.tidelog.metadata.history.JobInputs;
import io.tidelog.metadata.history.JobKey;
import io.tidelog.metadata.history.MaintenanceJob;
import io.tidelog.metadata.history.PartitionHistory;
import io.tidelog.metadata.history.PartitionIndex;
import io.tidelog.metadata.history.RetentionPolicy;
import io.tidelog.metadata.protocol.HistoryQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides when a partition is compacted by key. */
final class KeyCompactionPlanner {
  /** A pass costs two PUTs, so one over fewer new bytes waits for history.index.interval.ms. */
  private static final long MIN_UNDELAYED_DIRTY_BYTES = 32 << 20;

  private static final long MIN_TIMEOUT_MS = 5000;
  private static final long MAX_BASE_TIMEOUT_MS = 300_000;
  private static final long MIN_PASS_BYTES_PER_MS = 5000;

  private final HistoryHost host;
  private final IndexTable indexes;
  private final ObjectRegistry objects;
  private final JobTable jobs;

  KeyCompactionPlanner(
      HistoryHost host, IndexTable indexes, ObjectRegistry objects, JobTable jobs) {
    this.host = host;
    this.indexes = indexes;
    this.objects = objects;
    this.jobs = jobs;
  }

  /** Returns the job of the due partition whose latest pass or failure is the oldest, or null. */
  @Nullable MaintenanceJob planJob(List<Integer> shards, HistoryQuery.FindJob request) {
    if (!request.kinds().contains(JobKey.Kind.KEY_COMPACTION)) {
      return null;
    }
    var policies = new PolicyCache(host);
    MaintenanceJob job = null;
    long oldestPassTimeMs = Long.MAX_VALUE;
    for (PartitionHistory history :
        shards.stream()
            .filter(shard -> !jobs.isIndexUpdateRunning(shard))
            .flatMap(shard -> indexes.getHistories(shard).stream())
            .filter(candidate -> policies.getPolicy(candidate).compacted())
            .toList()) {
      RetentionPolicy policy = policies.getPolicy(history);
      var key = new JobKey(JobKey.Kind.KEY_COMPACTION, history.partitionId());
      if (!jobs.isEligible(key, request)) {
        continue;
      }
      long passTimeMs =
          Math.max(
              CleanerState.of(history.root(), List.of()).passTimeMs(), jobs.getAttemptTimeMs(key));
      if (passTimeMs >= oldestPassTimeMs) {
        continue;
      }
      PartitionIndex index = indexes.describePartition(history.partitionId());
      List<Extent> foldable = index.decodeFoldableExtents();
      // Only the result of a pass clears or confirms a failure.
      if (jobs.getFailureCount(key) > 0
          || isDue(history, CleanerState.of(history.root(), foldable), policy, request)) {
        oldestPassTimeMs = passTimeMs;
        job =
            new MaintenanceJob.KeyCompaction(
                new JobInputs(
                    key,
                    indexes.getHeader(indexes.getShard(history.partitionId())).revision(),
                    objects.listStagedIds(foldable),
                    index.getUploadedOffset()),
                new MaintenanceJob.IndexedPartition(
                    index,
                    policy,
                    foldable.size(),
                    policies.getGraceMs(history),
                    /* visible= */ null),
                computeTimeoutMs(history, request, jobs.getFailureCount(key)),
                /* outageMs= */ 0);
      }
    }
    return job;
  }

  /** Returns whether a pass at {@code timeMs} would have nothing to remove from {@code index}. */
  static boolean isClean(PartitionIndex index, long timeMs) {
    CleanerState state = CleanerState.of(index.history().root(), index.decodeFoldableExtents());
    return state.dirtySizeBytes() == 0
        && state.passOutcome() != PassOutcome.MAP_FULL
        && timeMs < state.deleteHorizonMs();
  }

  /** The timeout prolongs the life of tombstones, so it grows only after a failure. */
  private static long computeTimeoutMs(
      PartitionHistory history, HistoryQuery.FindJob request, int failureCount) {
    long timeoutMs =
        Math.clamp(request.policy().indexIntervalMs(), MIN_TIMEOUT_MS, MAX_BASE_TIMEOUT_MS)
            + history.computeDataSizeBytes() / MIN_PASS_BYTES_PER_MS;
    return timeoutMs * (1L + failureCount);
  }

  private static boolean isDue(
      PartitionHistory history,
      CleanerState state,
      RetentionPolicy policy,
      HistoryQuery.FindJob request) {
    long timeMs = request.timeMs();
    long idleMs = Math.abs(timeMs - state.passTimeMs());
    boolean intervalElapsed = idleMs >= request.policy().indexIntervalMs();
    if (state.passOutcome() == PassOutcome.MAP_FULL
        || (intervalElapsed && timeMs >= state.deleteHorizonMs())) {
      return true;
    }
    if (state.dirtySizeBytes() == 0
        || policy.isWithinMinCompactionLag(state.firstDirtyTimestamp(), timeMs)
        || (!intervalElapsed && idleMs < request.policy().pollIntervalMs())) {
      return false;
    }
    // Producers choose the timestamps, and a merge raises an extent's, so the append time counts
    // too.
    long dirtyAgeMs =
        timeMs
            - Math.min(
                state.firstDirtyTimestamp(),
                history.dirtyTimeMs() == 0 ? timeMs : history.dirtyTimeMs());
    boolean blocked = state.passOutcome() == PassOutcome.NO_PROGRESS;
    // The wait for a poll, and a pass that takes as long, must end within the lag.
    if (dirtyAgeMs >= policy.maxCompactionLagMs() - 2 * request.policy().pollIntervalMs()) {
      return !blocked || intervalElapsed || idleMs >= policy.maxCompactionLagMs();
    }
    return (intervalElapsed || (!blocked && state.dirtySizeBytes() >= MIN_UNDELAYED_DIRTY_BYTES))
        && policy.exceedsDirtyRatio(
            state.dirtySizeBytes(), history.computeDataSizeBytes(), dirtyAgeMs);
  }
}
