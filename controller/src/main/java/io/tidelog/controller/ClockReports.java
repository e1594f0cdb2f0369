package io.tidelog.controller;

import io.tidelog.common.Scheduler;
import io.tidelog.metadata.protocol.ClockQuery;
import io.tidelog.metadata.protocol.ClockQuery.ExchangeTime;
import io.tidelog.metadata.protocol.ClockQuery.LeaderTime;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Each node's latest report of its clocks in one term. A report may have waited for a leader or in
 * a socket, so it counts only if its delay has a known limit. Confined to the state's scheduler.
 */
final class ClockReports {
  static final long REPORT_TIMEOUT_MS = 10_000;

  /**
   * The times of an {@link ExchangeTime}, as of {@code termAgeMs}. {@code wallTimeMs} includes
   * {@code assumedDelayMs}.
   */
  private record Report(
      String hostId, long wallTimeMs, long assumedDelayMs, long steadyTimeMs, long termAgeMs) {}

  private final Scheduler scheduler;
  private final String leaderHostId;
  private final long termStartTimeNs;

  /** In the order of their arrival. */
  private final SequencedMap<Integer, Report> reportsByReporterId = new LinkedHashMap<>();

  ClockReports(Scheduler scheduler, String leaderHostId) {
    this.scheduler = scheduler;
    this.leaderHostId = leaderHostId;
    termStartTimeNs = scheduler.getTimeNs();
  }

  long getTermAgeMs() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNs() - termStartTimeNs);
  }

  LeaderTime getLeaderTime() {
    return new LeaderTime(termStartTimeNs, getTermAgeMs());
  }

  /** Returns false if the report is ignored because of its delay. */
  boolean addReport(ExchangeTime request) {
    LeaderTime sent = request.leaderTime();
    if (sent == null || sent.termStartTimeNs() != termStartTimeNs) {
      return false;
    }
    long termAgeMs = getTermAgeMs();
    // A negative difference means that a monotonic clock has jumped or stopped.
    long maxDelayMs = Math.abs(termAgeMs - sent.termAgeMs());
    if (maxDelayMs > ClockQuery.MAX_DELAY_MS) {
      return false;
    }
    Report previous = reportsByReporterId.get(request.reporterId());
    long expectedTimeMs =
        previous == null ? 0 : previous.wallTimeMs() + termAgeMs - previous.termAgeMs();
    long wallTimeMs =
        ClockQuery.estimateUpperTimeMs(request.wallTimeMs(), maxDelayMs, expectedTimeMs);
    reportsByReporterId.putLast(
        request.reporterId(),
        new Report(
            request.hostId(),
            wallTimeMs,
            wallTimeMs - request.wallTimeMs(),
            request.steadyTimeMs(),
            termAgeMs));
    return true;
  }

  int getReportCount() {
    return reportsByReporterId.size();
  }

  boolean hasReport(int reporterId, long maxAgeMs) {
    Report report = reportsByReporterId.get(reporterId);
    return report != null && getTermAgeMs() - report.termAgeMs() <= maxAgeMs;
  }

  /** Advances the recent reports to the present. The latest one of each host.id counts. */
  ClockReadings readClocks() {
    long termAgeMs = getTermAgeMs();
    reportsByReporterId
        .values()
        .removeIf(report -> termAgeMs - report.termAgeMs() > REPORT_TIMEOUT_MS);
    Map<String, Long> wallTimesMs = new HashMap<>();
    long maxErrorMs = 0;
    long steadyTimeMs = 0;
    for (Report report : reportsByReporterId.values()) {
      long ageMs = termAgeMs - report.termAgeMs();
      wallTimesMs.put(report.hostId(), report.wallTimeMs() + ageMs);
      maxErrorMs = Math.max(maxErrorMs, report.assumedDelayMs());
      if (report.steadyTimeMs() > 0) {
        steadyTimeMs = Math.max(steadyTimeMs, report.steadyTimeMs() + ageMs);
      }
    }
    wallTimesMs.put(leaderHostId, scheduler.getWallTimeMs());
    return new ClockReadings(wallTimesMs, maxErrorMs, steadyTimeMs);
  }
}
