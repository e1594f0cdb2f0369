package io.tidelog.controller;

import io.tidelog.common.Scheduler;
import io.tidelog.common.SteadyClock;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.protocol.ClockQuery;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes the cluster's time as the lower median of the leader's wall clock and one clock for each
 * host with a running broker. Of two clocks, that is the earlier one. A delayed report only makes a
 * clock look earlier. Confined to the state's scheduler.
 */
final class ClockAgreement {
  private static final Logger LOG = LoggerFactory.getLogger(ClockAgreement.class);
  private static final long REPORT_TIMEOUT_MS = 10_000;
  private static final long MAX_SKEW_MS = 60_000;
  private static final long WARNING_INTERVAL_MS = 60_000;

  /** With the leader's, this many clocks outvote a wrong one in either direction. */
  private static final int SUFFICIENT_HOST_COUNT = 3;

  private record Report(long wallTimeMs, long steadyTimeMs, long monotonicTimeMs) {}

  private final Scheduler scheduler;
  private final String leaderHostId;
  private final SteadyClock steadyClock;
  private final Supplier<Collection<Broker>> brokers;
  private final Map<Integer, Report> reportsByBrokerId = new HashMap<>();
  private long warningTimeMs;

  ClockAgreement(Scheduler scheduler, String leaderHostId, Supplier<Collection<Broker>> brokers) {
    this.scheduler = scheduler;
    this.leaderHostId = leaderHostId;
    this.brokers = brokers;
    steadyClock = new SteadyClock(scheduler);
    warningTimeMs = getMonotonicTimeMs() - WARNING_INTERVAL_MS;
  }

  <R> R answerQuery(ClockQuery<R> query) {
    Object result =
        switch (query) {
          case ClockQuery.ExchangeTime request -> exchangeTime(request);
          case ClockQuery.ListClockProblems _ ->
              new ClockQuery.ClockProblems(listProblems(readClocks()));
        };
    return query.getResultType().cast(result);
  }

  private ClockQuery.AgreedTime exchangeTime(ClockQuery.ExchangeTime request) {
    long monotonicTimeMs = getMonotonicTimeMs();
    reportsByBrokerId.put(
        request.brokerId(),
        new Report(request.wallTimeMs(), request.steadyTimeMs(), monotonicTimeMs));
    Map<String, Long> timesByClock = readClocks();
    if (monotonicTimeMs - warningTimeMs >= WARNING_INTERVAL_MS) {
      for (String problem : listProblems(timesByClock)) {
        LOG.warn("{}", problem);
        warningTimeMs = monotonicTimeMs;
      }
    }
    long timeMs = timesByClock.isEmpty() ? 0 : computeMedian(timesByClock);
    // A faulty time server steps many clocks at once.
    long latestSteadyTimeMs =
        reportsByBrokerId.values().stream()
            .mapToLong(report -> report.steadyTimeMs() + monotonicTimeMs - report.monotonicTimeMs())
            .reduce(steadyClock.readTimeMs(), Math::max);
    return new ClockQuery.AgreedTime(timeMs, Math.min(timeMs, latestSteadyTimeMs));
  }

  /** Returns the time of each clock by its description, or none while too few have reported. */
  private Map<String, Long> readClocks() {
    long monotonicTimeMs = getMonotonicTimeMs();
    reportsByBrokerId
        .values()
        .removeIf(report -> monotonicTimeMs - report.monotonicTimeMs() > REPORT_TIMEOUT_MS);
    List<Broker> running = brokers.get().stream().filter(Broker::isRunning).toList();
    Map<String, Long> timesByClock = new TreeMap<>();
    for (Broker broker : running) {
      Report report = reportsByBrokerId.get(broker.brokerId());
      if (report != null) {
        timesByClock.merge(
            "host " + broker.hostId(),
            report.wallTimeMs() + monotonicTimeMs - report.monotonicTimeMs(),
            Math::min);
      }
    }
    long hostCount = running.stream().map(Broker::hostId).distinct().count();
    if (timesByClock.size() < Math.clamp(hostCount, 1, SUFFICIENT_HOST_COUNT)) {
      return Map.of();
    }
    // A clock that the leader shares with a broker counts once.
    if (!timesByClock.containsKey("host " + leaderHostId)) {
      timesByClock.put("the controller leader", scheduler.getWallTimeMs());
    }
    return timesByClock;
  }

  private static long computeMedian(Map<String, Long> timesByClock) {
    return timesByClock.values().stream().sorted().toList().get((timesByClock.size() - 1) / 2);
  }

  private static List<String> listProblems(Map<String, Long> timesByClock) {
    List<String> problems = new ArrayList<>();
    long agreedTimeMs = timesByClock.isEmpty() ? 0 : computeMedian(timesByClock);
    timesByClock.forEach(
        (clock, timeMs) -> {
          long skewMs = timeMs - agreedTimeMs;
          if (Math.abs(skewMs) > MAX_SKEW_MS) {
            problems.add(
                "The clock of %s is %d s %s the cluster's time, which is the %s of %d clocks."
                    .formatted(
                        clock,
                        TimeUnit.MILLISECONDS.toSeconds(Math.abs(skewMs)),
                        skewMs > 0 ? "ahead of" : "behind",
                        timesByClock.size() < 3 ? "earlier" : "median",
                        timesByClock.size()));
          }
        });
    return problems;
  }

  private long getMonotonicTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNs());
  }
}
