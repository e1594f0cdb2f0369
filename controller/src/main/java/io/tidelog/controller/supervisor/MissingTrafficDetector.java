package io.tidelog.controller.supervisor;

import io.tidelog.controller.supervisor.DegradationDetector.Sample;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Wal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds a new WAL that has received busy partitions but no request. A client that cannot connect
 * leaves no TCP statistics. Confined to the supervisor's scheduler.
 */
final class MissingTrafficDetector {
  /** The time in which every client follows a move; kafka-go caches its metadata for 6 s. */
  static final long CLIENT_ARRIVAL_TIMEOUT_MS = 6_500;

  /**
   * A producer whose buffer is full resumes after its delivery timeout, by default 2 to 5 minutes.
   */
  private static final long MAX_MOVE_AGE_MS = 360_000;

  /** The time for which reports may still show the traffic of a producer that has finished. */
  private static final long REPORT_LAG_MS = 4_000;

  private static final double MIN_EXPECTED_BATCHES_PER_SECOND = 5;

  private static final class Observation {
    final long initialRequestCount;
    long reportTimeMs = Long.MIN_VALUE;
    boolean reached;
    boolean trafficMissing;

    Observation(long initialRequestCount) {
      this.initialRequestCount = initialRequestCount;
    }
  }

  private final LeaderContext context;
  private final LoadTracker loads;
  private final Map<Long, Observation> observationsByWalEpoch = new HashMap<>();

  MissingTrafficDetector(LeaderContext context, LoadTracker loads) {
    this.context = context;
    this.loads = loads;
  }

  /** Must be called on every tick. */
  void updateObservations(List<Sample> samples) {
    observationsByWalEpoch.keySet().removeIf(epoch -> context.getFleet().findWal(epoch) == null);
    for (Sample sample : samples) {
      Wal wal = sample.wal();
      if (wal == null) {
        continue;
      }
      LoadTracker.Report report = sample.report();
      long requestCount = report.health().requestCount();
      Observation observation =
          observationsByWalEpoch.computeIfAbsent(
              wal.walEpoch(), _ -> new Observation(requestCount));
      if (observation.reportTimeMs != report.timeMs()) {
        observation.reportTimeMs = report.timeMs();
        observation.reached |=
            requestCount > observation.initialRequestCount
                || report.health().requestsPerSecond() > 0;
        observation.trafficMissing = !observation.reached && isTrafficExpected(sample, wal);
      }
    }
  }

  boolean isTrafficMissing(Sample sample) {
    Observation observation =
        sample.wal() == null ? null : observationsByWalEpoch.get(sample.wal().walEpoch());
    return observation != null && observation.trafficMissing;
  }

  /**
   * Without an earlier symptom, silence counts only if comparable partitions keep their traffic.
   */
  private boolean isTrafficExpected(Sample sample, Wal wal) {
    long nowMs = sample.report().timeMs();
    List<LoadTracker.Activity> overdue =
        loads.listActivities(wal.walEpoch()).stream()
            .filter(
                activity ->
                    activity.batchesBeforeMove() > 0
                        && nowMs - activity.moveTimeMs() > CLIENT_ARRIVAL_TIMEOUT_MS
                        && nowMs - activity.moveTimeMs() < MAX_MOVE_AGE_MS)
            .toList();
    if (sample.isOnTrial()) {
      return !overdue.isEmpty();
    }
    return overdue.stream().mapToDouble(LoadTracker.Activity::batchesBeforeMove).sum()
            >= MIN_EXPECTED_BATCHES_PER_SECOND
        && hasTrafficContinued(wal, overdue);
  }

  /** Compares with the same topics on other WALs, or with all topics if those had no traffic. */
  private boolean hasTrafficContinued(Wal wal, List<LoadTracker.Activity> overdue) {
    long moveTimeMs =
        overdue.stream().mapToLong(LoadTracker.Activity::moveTimeMs).min().orElseThrow();
    long silenceStartMs =
        overdue.stream()
            .mapToLong(LoadTracker.Activity::appendTimeMs)
            .reduce(moveTimeMs, Math::min);
    Set<Integer> topicNumbers =
        overdue.stream()
            .map(activity -> PartitionIds.getTopicNumber(activity.partitionId()))
            .collect(Collectors.toSet());
    List<LoadTracker.Activity> others =
        context.getFleet().getWals().stream()
            .filter(other -> other.walEpoch() != wal.walEpoch())
            .flatMap(other -> loads.listActivities(other.walEpoch()).stream())
            .filter(activity -> activity.appendTimeMs() >= silenceStartMs - REPORT_LAG_MS)
            .toList();
    List<LoadTracker.Activity> sameTopics =
        others.stream()
            .filter(
                activity ->
                    topicNumbers.contains(PartitionIds.getTopicNumber(activity.partitionId())))
            .toList();
    return DegradationDetector.holdsForMajority(
        sameTopics.isEmpty() ? others : sameTopics,
        activity -> activity.appendTimeMs() > moveTimeMs + CLIENT_ARRIVAL_TIMEOUT_MS);
  }
}
