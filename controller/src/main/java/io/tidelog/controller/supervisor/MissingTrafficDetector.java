package io.tidelog.controller.supervisor;

import static java.util.Objects.requireNonNull;

import io.tidelog.controller.supervisor.DegradationDetector.Sample;
import io.tidelog.controller.supervisor.PartitionEstimates.Estimate;
import io.tidelog.metadata.model.BrokerHealth;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Wal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntHashSet;

/**
 * Finds a new WAL that has received busy partitions but no request. A client that cannot connect
 * leaves no TCP statistics. Confined to the supervisor's scheduler.
 */
final class MissingTrafficDetector {
  /** The time in which every client follows a move; kafka-go caches its metadata for 6 s. */
  private static final long CLIENT_ARRIVAL_TIMEOUT_MS = 6_500;

  /**
   * The same for a trial, which stalls its partitions if it fails. Homes follow at once, and other
   * clients within a second. A slower one can fail a trial of a healed broker, which is repeated.
   */
  static final long TRIAL_TIMEOUT_MS = 2_500;

  /**
   * A producer whose buffer is full resumes after its delivery timeout, by default 2 to 5 minutes.
   */
  static final long MAX_MOVE_AGE_MS = 360_000;

  /** The time for which reports may still show the traffic of a producer that has finished. */
  private static final long REPORT_LAG_MS = 4_000;

  private static final double MIN_EXPECTED_BATCHES_PER_SECOND = 5;

  /** No comparison with the fleet starts after this many estimates were visited in one tick. */
  private static final int MAX_VISITS_PER_TICK = 100_000;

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
  private final PartitionEstimates estimates;
  private final Map<Long, Observation> observationsByWalEpoch = new HashMap<>();
  private int remainingVisitCount;

  MissingTrafficDetector(LeaderContext context, LoadTracker loads) {
    this.context = context;
    estimates = loads.getEstimates();
  }

  /** Must be called on every tick. */
  void updateObservations(List<Sample> samples) {
    observationsByWalEpoch.keySet().removeIf(epoch -> context.getFleet().findWal(epoch) == null);
    List<Sample> unreached = new ArrayList<>();
    for (Sample sample : samples) {
      if (sample.wal() != null) {
        Observation observation = getObservation(sample);
        BrokerHealth health = sample.report().health();
        observation.reached |=
            health.requestCount() > observation.initialRequestCount
                || health.requestsPerSecond() > 0;
        if (observation.reached) {
          observation.trafficMissing = false;
        } else if (observation.reportTimeMs != sample.report().timeMs()) {
          unreached.add(sample);
        }
      }
    }
    unreached.sort(Comparator.comparingLong(sample -> getObservation(sample).reportTimeMs));
    remainingVisitCount = MAX_VISITS_PER_TICK;
    for (int index = 0; index < unreached.size() && remainingVisitCount > 0; index++) {
      Sample sample = unreached.get(index);
      Observation observation = getObservation(sample);
      observation.reportTimeMs = sample.report().timeMs();
      observation.trafficMissing = isTrafficExpected(sample, requireNonNull(sample.wal()));
    }
  }

  private Observation getObservation(Sample sample) {
    return observationsByWalEpoch.computeIfAbsent(
        requireNonNull(sample.wal()).walEpoch(),
        _ -> new Observation(sample.report().health().requestCount()));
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
    long timeoutMs = sample.isRefilling() ? TRIAL_TIMEOUT_MS : CLIENT_ARRIVAL_TIMEOUT_MS;
    List<Estimate> overdue =
        estimates.getEstimates(wal.walEpoch()).stream()
            .filter(
                estimate ->
                    isComparable(estimate)
                        && estimate.batchesBeforeMove > 0
                        && nowMs - estimate.moveTimeMs > timeoutMs
                        && nowMs - estimate.moveTimeMs < MAX_MOVE_AGE_MS)
            .toList();
    if (sample.isRefilling()) {
      return !overdue.isEmpty();
    }
    return overdue.stream().mapToDouble(estimate -> estimate.batchesBeforeMove).sum()
            >= MIN_EXPECTED_BATCHES_PER_SECOND
        && hasTrafficContinued(wal, overdue);
  }

  /** Compares with the same topics on other WALs, or with all topics if those had no traffic. */
  private boolean hasTrafficContinued(Wal wal, List<Estimate> overdue) {
    long moveTimeMs =
        overdue.stream().mapToLong(estimate -> estimate.moveTimeMs).min().orElseThrow();
    long arrivalDeadlineMs = moveTimeMs + CLIENT_ARRIVAL_TIMEOUT_MS;
    if (estimates.getLastAppendTimeMs() <= arrivalDeadlineMs) {
      return false;
    }
    long silenceStartMs =
        overdue.stream().mapToLong(estimate -> estimate.appendTimeMs).reduce(moveTimeMs, Math::min);
    var topicNumbers = new IntHashSet();
    overdue.forEach(
        estimate -> topicNumbers.add(PartitionIds.getTopicNumber(estimate.partitionId)));
    // Each partition votes +1 if its traffic has continued, and -1 if it has stopped.
    int voteSum = 0;
    int sameTopicVoteSum = 0;
    boolean hasSameTopic = false;
    for (Wal other : context.getFleet().getWals()) {
      if (other.walEpoch() == wal.walEpoch()) {
        continue;
      }
      for (Estimate estimate : estimates.getEstimates(other.walEpoch())) {
        if (isComparable(estimate) && estimate.appendTimeMs >= silenceStartMs - REPORT_LAG_MS) {
          int vote = estimate.appendTimeMs > arrivalDeadlineMs ? 1 : -1;
          voteSum += vote;
          if (topicNumbers.contains(PartitionIds.getTopicNumber(estimate.partitionId))) {
            hasSameTopic = true;
            sameTopicVoteSum += vote;
          }
        }
      }
    }
    remainingVisitCount -= estimates.getEstimateCount();
    return (hasSameTopic ? sameTopicVoteSum : voteSum) > 0;
  }

  private static boolean isComparable(Estimate estimate) {
    return estimate.isReportedByOwner() && !estimate.internal;
  }
}
