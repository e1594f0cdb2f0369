package io.tidelog.controller;

import io.tidelog.common.ClusterClock;
import io.tidelog.metadata.protocol.ClockQuery;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The clocks of at least one host, at one moment. Every list of times is in ascending order. */
final class ClockReadings {
  private static final long MAX_SKEW_MS = 60_000;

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
