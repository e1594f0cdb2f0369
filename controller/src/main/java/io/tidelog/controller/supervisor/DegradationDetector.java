package io.tidelog.controller.supervisor;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.BrokerHealth;
import io.tidelog.metadata.model.Degradation.Cause;
import io.tidelog.metadata.model.Wal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compares the brokers' latest reports. Every rule needs other brokers that do better in the same
 * measurement, so a fault or an overload of the whole fleet selects no broker. Confined to the
 * supervisor's scheduler.
 */
final class DegradationDetector {
  private static final long MAX_REPORT_AGE_MS = 5_000;
  private static final long LATE_REPORT_AGE_MS = 1_500;

  /** A time is slow if it exceeds this multiple of its baseline by the margin of its kind. */
  private static final int SLOWDOWN_FACTOR = 4;

  private static final int ROUND_TRIP_MARGIN_MS = 90;
  private static final int MIN_LATENCY_MARGIN_MS = 30;
  private static final int MEAN_LATENCY_MARGIN_MS = 250;
  private static final int MIN_PRODUCE_REQUESTS_PER_SECOND = 4;

  /** Latencies are compared with those of brokers that have at least this fraction of the load. */
  private static final double MIN_COMPARABLE_LOAD = 0.7;

  /** From this utilization, the CPU and not the volume explains slow writes. */
  private static final int SATURATED_CPU_PERCENT = 80;

  /**
   * A write needs several iterations of the broker's event loops. Up to this multiple of their task
   * delay, busy threads and not the volume explain its latency.
   */
  private static final int MAX_WRITE_ITERATION_COUNT = 30;

  /** Reports are 1 s apart, plus up to one heartbeat interval. */
  private static final long REPORT_WINDOW_MS = 1_200;

  private static final double MIN_EXPECTED_BATCHES_PER_SECOND = 5;

  /** The time in which every client follows a move; kafka-go caches its metadata for 6 s. */
  private static final long CLIENT_ARRIVAL_TIMEOUT_MS = 6_000;

  /** The latest reports show the cause from {@code startTimeMs} to {@code endTimeMs}. */
  record Symptom(Cause cause, long startTimeMs, long endTimeMs) {
    boolean isNetworkFault() {
      return cause == Cause.CLIENT_NETWORK || cause == Cause.PEER_NETWORK;
    }
  }

  /** {@code wal} is the broker's OPEN WAL, and {@code utilization} its smoothed load. */
  private record Sample(
      Broker broker, @Nullable Wal wal, LoadTracker.Report report, double utilization) {}

  private final LeaderContext context;
  private final LoadTracker loads;
  private final Map<Integer, Symptom> symptoms = new HashMap<>();
  private final Map<Integer, Long> stallTimeMsByBrokerId = new HashMap<>();
  private final CommonOutage clientOutage = new CommonOutage();
  private final CommonOutage networkOutage = new CommonOutage();
  private final Set<Long> reachedWalEpochs = new HashSet<>();
  private final Map<Long, Long> trafficExpectedMsByWalEpoch = new HashMap<>();

  DegradationDetector(LeaderContext context, LoadTracker loads) {
    this.context = context;
    this.loads = loads;
  }

  @Nullable Symptom findSymptom(int brokerId) {
    return symptoms.get(brokerId);
  }

  void recordStall(int brokerId) {
    stallTimeMsByBrokerId.put(brokerId, context.getTimeMs());
  }

  boolean hasRecentStall() {
    return !stallTimeMsByBrokerId.isEmpty();
  }

  /** Returns whether most brokers have or recently had a slow network, so reports mean little. */
  boolean isFleetNetworkSlow() {
    return networkOutage.isRecent(context.getTimeMs());
  }

  int getSymptomCount() {
    return symptoms.size();
  }

  /** Returns whether the broker's threads are busy enough to cause writes of {@code latencyMs}. */
  boolean isCpuBound(Broker broker, long latencyMs) {
    LoadTracker.Report report = loads.findReport(broker);
    return report != null
        && (report.health().cpuPercent() >= SATURATED_CPU_PERCENT
            || latencyMs <= (long) MAX_WRITE_ITERATION_COUNT * report.health().taskDelayMs());
  }

  /** Must be called on every tick. */
  void updateSymptoms() {
    stallTimeMsByBrokerId
        .values()
        .removeIf(timeMs -> context.getTimeMs() - timeMs > MAX_REPORT_AGE_MS);
    reachedWalEpochs.removeIf(walEpoch -> context.getFleet().findWal(walEpoch) == null);
    trafficExpectedMsByWalEpoch
        .keySet()
        .removeIf(
            walEpoch -> loads.getWalLoad(walEpoch).batches() < MIN_EXPECTED_BATCHES_PER_SECOND);
    List<Sample> samples = collectSamples();
    Map<Integer, List<Integer>> timesMsByPeerId =
        groupRoundTrips(samples, BrokerHealth::roundTripMsByPeerId);
    boolean hasSlowClient =
        samples.stream()
            .flatMap(sample -> sample.report().health().roundTripMsByClientHash().values().stream())
            .anyMatch(timeMs -> timeMs > ROUND_TRIP_MARGIN_MS);
    Map<Integer, List<Integer>> timesMsByClientHash =
        hasSlowClient ? groupRoundTrips(samples, BrokerHealth::roundTripMsByClientHash) : Map.of();
    // One degraded broker of three is on two thirds of the paths, so the median is no baseline.
    List<Integer> peerTimesMs =
        timesMsByPeerId.values().stream().flatMap(List::stream).sorted().toList();
    int peerBaselineMs = peerTimesMs.isEmpty() ? 0 : peerTimesMs.get(peerTimesMs.size() / 4);
    List<Sample> producing = samples.stream().filter(this::hasLatency).toList();
    if (holdsForMajority(samples, sample -> hasUnreachableClients(sample.report()))) {
      clientOutage.recordOutage(context.getTimeMs());
    }
    symptoms.clear();
    if (holdsForMajority(context.getFleet().getActiveBrokers(), this::hasSlowNetwork)) {
      networkOutage.recordOutage(context.getTimeMs());
    }
    if (isFleetNetworkSlow()) {
      return;
    }
    for (Sample sample : samples) {
      Cause cause;
      if (hasSlowPeerPaths(sample, timesMsByPeerId, peerBaselineMs)) {
        cause = Cause.PEER_NETWORK;
      } else if (((isTrafficMissing(sample) && !producing.isEmpty())
              || hasSlowClientPaths(sample, timesMsByClientHash))
          && !clientOutage.isRecent(context.getTimeMs())) {
        cause = Cause.CLIENT_NETWORK;
      } else {
        cause = findLatencyCause(sample, producing);
      }
      if (cause != null) {
        symptoms.put(sample.broker().brokerId(), createSymptom(cause, sample.report()));
      }
    }
  }

  /**
   * A minimum latency covers the report's whole window, and retransmission timeouts most of it.
   * Slow peer paths are in the reports of several brokers, so they count until now.
   */
  private Symptom createSymptom(Cause cause, LoadTracker.Report report) {
    long endTimeMs = cause == Cause.PEER_NETWORK ? context.getTimeMs() : report.timeMs();
    boolean coversWindow =
        cause == Cause.SLOW_VOLUME
            || (cause == Cause.CLIENT_NETWORK && hasUnreachableClients(report));
    return new Symptom(cause, endTimeMs - (coversWindow ? REPORT_WINDOW_MS : 0), endTimeMs);
  }

  private boolean hasSlowNetwork(Broker broker) {
    LoadTracker.Report report = loads.findReport(broker);
    return report != null
        && (context.getTimeMs() - report.timeMs() > LATE_REPORT_AGE_MS
            || holdsForMajority(
                report.health().roundTripMsByPeerId().values(),
                timeMs -> timeMs > ROUND_TRIP_MARGIN_MS));
  }

  private static boolean hasUnreachableClients(LoadTracker.Report report) {
    return holdsForMajority(
        report.health().roundTripMsByClientHash().values(),
        timeMs -> timeMs == BrokerHealth.MAX_ROUND_TRIP_MS);
  }

  private List<Sample> collectSamples() {
    List<Sample> samples = new ArrayList<>();
    for (Broker broker : context.getFleet().getBrokers()) {
      LoadTracker.Report report = loads.findReport(broker);
      if (broker.isRunning()
          && report != null
          && context.getTimeMs() - report.timeMs() < MAX_REPORT_AGE_MS) {
        Wal wal = context.getFleet().findOpenWal(broker.brokerId());
        double utilization =
            wal == null
                ? 0
                : loads
                    .getWalLoad(wal.walEpoch())
                    .divideByUnit(loads.getBrokerCapacity())
                    .computeMaxRate();
        samples.add(new Sample(broker, wal, report, utilization));
      }
    }
    return samples;
  }

  /** Returns the sorted times that the brokers report for each destination. */
  private static Map<Integer, List<Integer>> groupRoundTrips(
      List<Sample> samples, Function<BrokerHealth, Map<Integer, Integer>> getTimesMs) {
    Map<Integer, List<Integer>> timesMsByKey = new HashMap<>();
    for (Sample sample : samples) {
      getTimesMs
          .apply(sample.report().health())
          .forEach(
              (key, timeMs) ->
                  timesMsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(timeMs));
    }
    timesMsByKey.values().forEach(Collections::sort);
    return timesMsByKey;
  }

  /**
   * Requires both directions, since only this broker sees dead peers as slow. An overdue report or
   * a stalled write counts as a slow outgoing path.
   */
  private boolean hasSlowPeerPaths(
      Sample sample, Map<Integer, List<Integer>> timesMsByPeerId, int baselineMs) {
    Predicate<Integer> isSlowPath = timeMs -> isSlow(timeMs, baselineMs, ROUND_TRIP_MARGIN_MS);
    return (context.getTimeMs() - sample.report().timeMs() > REPORT_WINDOW_MS
            || stallTimeMsByBrokerId.containsKey(sample.broker().brokerId())
            || holdsForMajority(
                sample.report().health().roundTripMsByPeerId().values(), isSlowPath))
        && holdsForMajority(
            timesMsByPeerId.getOrDefault(sample.broker().brokerId(), List.of()), isSlowPath);
  }

  /** Compares each client host's time with the median of all brokers that report this host. */
  private static boolean hasSlowClientPaths(
      Sample sample, Map<Integer, List<Integer>> timesMsByClientHash) {
    List<Boolean> outcomes = new ArrayList<>();
    sample
        .report()
        .health()
        .roundTripMsByClientHash()
        .forEach(
            (hash, timeMs) -> {
              List<Integer> timesMs = timesMsByClientHash.getOrDefault(hash, List.of());
              if (timesMs.size() > 1) {
                outcomes.add(
                    isSlow(timeMs, timesMs.get((timesMs.size() - 1) / 2), ROUND_TRIP_MARGIN_MS));
              }
            });
    return holdsForMajority(outcomes, slow -> slow);
  }

  /**
   * A client that cannot connect leaves no TCP statistics. Its partitions had traffic on their
   * previous owners, but no request arrives for the new WAL.
   */
  private boolean isTrafficMissing(Sample sample) {
    if (sample.wal() == null) {
      return false;
    }
    long walEpoch = sample.wal().walEpoch();
    if (sample.report().health().requestsPerSecond() > 0
        || sample.report().load().computeMaxRate() > 0) {
      reachedWalEpochs.add(walEpoch);
    }
    long nowMs = context.getTimeMs();
    return !reachedWalEpochs.contains(walEpoch)
        && nowMs - trafficExpectedMsByWalEpoch.computeIfAbsent(walEpoch, _ -> nowMs)
            > CLIENT_ARRIVAL_TIMEOUT_MS;
  }

  /** The latency of a nearly full WAL is that of the object store. */
  private boolean hasLatency(Sample sample) {
    return sample.wal() != null
        && !loads.isWalNearlyFull(sample.wal())
        && sample.report().health().produceRequestsPerSecond() >= MIN_PRODUCE_REQUESTS_PER_SECOND;
  }

  private @Nullable Cause findLatencyCause(Sample sample, List<Sample> producing) {
    if (!hasLatency(sample)) {
      return null;
    }
    if (!isCpuBound(sample.broker(), sample.report().health().minProduceLatencyMs())
        && isLatencyOutlier(
            sample, producing, BrokerHealth::minProduceLatencyMs, MIN_LATENCY_MARGIN_MS)) {
      return Cause.SLOW_VOLUME;
    }
    return isLatencyOutlier(
            sample, producing, BrokerHealth::meanProduceLatencyMs, MEAN_LATENCY_MARGIN_MS)
        ? Cause.SLOW_REQUESTS
        : null;
  }

  /** Requires that a third of the other brokers have a comparable load and are much faster. */
  private static boolean isLatencyOutlier(
      Sample sample,
      List<Sample> producing,
      ToIntFunction<BrokerHealth> getLatencyMs,
      int marginMs) {
    int latencyMs = getLatencyMs.applyAsInt(sample.report().health());
    int requiredCount = Math.max(1, Math.ceilDiv(producing.size() - 1, 3));
    return latencyMs > marginMs
        && producing.stream()
                .filter(
                    other ->
                        other.utilization() >= MIN_COMPARABLE_LOAD * sample.utilization()
                            && isSlow(
                                latencyMs,
                                getLatencyMs.applyAsInt(other.report().health()),
                                marginMs))
                .limit(requiredCount)
                .count()
            == requiredCount;
  }

  private static boolean isSlow(long timeMs, long baselineMs, int marginMs) {
    return timeMs > SLOWDOWN_FACTOR * baselineMs + marginMs;
  }

  private static <T> boolean holdsForMajority(Collection<T> values, Predicate<T> condition) {
    return 2 * values.stream().filter(condition).count() > values.size();
  }
}
