package io.tidelog.controller;

import io.tidelog.common.ClusterClock;
import io.tidelog.metadata.protocol.ClockQuery;
import io.tidelog.metadata.protocol.ClockQuery.TimeBounds;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** The clocks of at least one host, at one moment. Every list of times is in ascending order. */
final class ClockReadings {
  static final long MAX_SKEW_MS = 60_000;
  private static final Pattern DEFAULT_HOST_ID = Pattern.compile("(broker|controller)-\\d+");

  private final Map<String, Long> wallTimesMsByHostId;
  private final List<Long> wallTimesMs;
  private final long maxErrorMs;
  private final long steadyTimeMs;

  ClockReadings(Map<String, Long> wallTimesMsByHostId, long maxErrorMs, long steadyTimeMs) {
    this.maxErrorMs = maxErrorMs;
    this.wallTimesMsByHostId = wallTimesMsByHostId;
    wallTimesMs = wallTimesMsByHostId.values().stream().sorted().toList();
    this.steadyTimeMs = steadyTimeMs;
  }

  static long getLowerMedian(List<Long> timesMs) {
    return timesMs.get((timesMs.size() - 1) / 2);
  }

  static long getUpperMedian(List<Long> timesMs) {
    return timesMs.get(timesMs.size() / 2);
  }

  List<Long> getWallTimesMs() {
    return wallTimesMs;
  }

  /** Returns how many of these clocks are certain to be on at least two machines. */
  int getIndependentCount() {
    return wallTimesMsByHostId.keySet().stream().anyMatch(DEFAULT_HOST_ID.asMatchPredicate())
        ? ExpiryClock.MIN_INDEPENDENT_CLOCK_COUNT
        : 2;
  }

  /**
   * Returns bounds that contain the true time unless several machines are wrong, or the only one.
   * Each bound omits a clock only if a majority on at least two machines contradicts it.
   */
  TimeBounds computeBounds() {
    int clockCount = wallTimesMs.size();
    int quorumSize = Math.min(clockCount, Math.max(clockCount / 2 + 1, getIndependentCount()));
    return new TimeBounds(
        wallTimesMs.get(clockCount - quorumSize), wallTimesMs.get(quorumSize - 1));
  }

  /** Returns by how much a wall time may be ahead of its clock, to allow for a delayed report. */
  long getMaxErrorMs() {
    return maxErrorMs;
  }

  /** Returns the latest {@link ClockQuery.ExchangeTime#steadyTimeMs}, or 0 if no node has one. */
  long getSteadyTimeMs() {
    return steadyTimeMs;
  }

  /** Omits the clocks that are behind {@code expiryTimeMs}, a time that has already passed. */
  List<Long> listPlausibleTimesMs(long expiryTimeMs) {
    return wallTimesMs.stream()
        .filter(timeMs -> timeMs >= expiryTimeMs - ClockQuery.MAX_DELAY_MS)
        .toList();
  }

  /** Returns the plausible times that {@code expiryTimeMs} may reach without a confirmation. */
  List<Long> listAgreeingTimesMs(long expiryTimeMs) {
    return listPlausibleTimesMs(expiryTimeMs).stream()
        .filter(timeMs -> timeMs - expiryTimeMs <= ClusterClock.MAX_UNCONFIRMED_STEP_MS)
        .toList();
  }

  List<String> listHostIdsBefore(long timeMs) {
    return wallTimesMsByHostId.entrySet().stream()
        .filter(host -> host.getValue() < timeMs)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  List<String> describeSkewedClocks(long clusterTimeMs) {
    return wallTimesMsByHostId.entrySet().stream()
        .filter(host -> Math.abs(host.getValue() - clusterTimeMs) > MAX_SKEW_MS)
        .sorted(Map.Entry.comparingByKey())
        .map(
            host ->
                "The clock of host %s is %d s %s the cluster's time."
                    .formatted(
                        host.getKey(),
                        TimeUnit.MILLISECONDS.toSeconds(Math.abs(host.getValue() - clusterTimeMs)),
                        host.getValue() > clusterTimeMs ? "ahead of" : "behind"))
        .toList();
  }
}
