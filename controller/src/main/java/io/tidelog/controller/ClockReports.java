package io.tidelog.controller;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.common.Scheduler;
import io.tidelog.metadata.protocol.ClockQuery;
import io.tidelog.metadata.protocol.ClockQuery.ExchangeTime;
import io.tidelog.metadata.protocol.ClockQuery.LeaderTime;
import io.tidelog.metadata.protocol.ClockQuery.TimeBounds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Each node's latest report of its clocks in one term. A report may have waited for a leader or in
 * a socket, so it counts only if its delay has a known limit. Confined to the state's scheduler.
 */
final class ClockReports {
  static final long REPORT_TIMEOUT_MS = 10_000;

  /** The components are those of {@link ExchangeTime}, as of {@code termAgeMs}. */
  record Report(
      int reporterId,
      String hostId,
      String bootId,
      long bootTimeMs,
      TimeBounds wallTime,
      long steadyTimeMs,
      @Nullable TimeBounds reference,
      long termAgeMs) {
    Report advanceTime(long newTermAgeMs) {
      long elapsedMs = newTermAgeMs - termAgeMs;
      return new Report(
          reporterId,
          hostId,
          bootId,
          bootTimeMs,
          wallTime.addElapsedTime(elapsedMs),
          steadyTimeMs == 0 ? 0 : steadyTimeMs + elapsedMs,
          reference == null ? null : reference.addElapsedTime(elapsedMs),
          newTermAgeMs);
    }
  }

  private record Arrival(ExchangeTime request, long termAgeMs) {}

  private final Scheduler scheduler;
  private final long termStartTimeNs;
  private final Map<Integer, Report> reportsByReporterId = new HashMap<>();
  private final Map<Integer, Arrival> arrivalsByReporterId = new HashMap<>();

  ClockReports(Scheduler scheduler) {
    this.scheduler = scheduler;
    termStartTimeNs = scheduler.getTimeNs();
  }

  LeaderTime getLeaderTime() {
    return new LeaderTime(
        termStartTimeNs, TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNs() - termStartTimeNs));
  }

  /** Returns false if the report is ignored because of its delay. */
  @CanIgnoreReturnValue
  boolean addReport(ExchangeTime request, String hostId) {
    long termAgeMs = getLeaderTime().termAgeMs();
    long maxDelayMs = computeMaxDelayMs(request, termAgeMs);
    arrivalsByReporterId.put(request.reporterId(), new Arrival(request, termAgeMs));
    if (maxDelayMs > ClockQuery.MAX_DELAY_MS) {
      return false;
    }
    Report previous = reportsByReporterId.get(request.reporterId());
    Report expected = previous == null ? null : previous.advanceTime(termAgeMs);
    // Without a leaderTime, most of maxDelayMs is the interval between two reports.
    long delayMs = request.leaderTime() == null ? 0 : maxDelayMs;
    TimeBounds reference = request.reference();
    reportsByReporterId.put(
        request.reporterId(),
        new Report(
            request.reporterId(),
            hostId,
            request.bootId(),
            request.bootTimeMs(),
            addDelay(
                new TimeBounds(request.wallTimeMs(), request.wallTimeMs()),
                delayMs,
                expected == null ? null : expected.wallTime()),
            request.steadyTimeMs(),
            reference == null
                ? null
                : addDelay(reference, delayMs, expected == null ? null : expected.reference()),
            termAgeMs));
    return true;
  }

  /** Returns the term's age at the oldest report that {@link #listReports} last returned. */
  long getOldestReportTimeMs() {
    return reportsByReporterId.values().stream().mapToLong(Report::termAgeMs).min().orElse(0);
  }

  /** Returns the recent reports, advanced to the present. */
  List<Report> listReports() {
    long termAgeMs = getLeaderTime().termAgeMs();
    long minTermAgeMs = termAgeMs - REPORT_TIMEOUT_MS;
    arrivalsByReporterId.values().removeIf(arrival -> arrival.termAgeMs() < minTermAgeMs);
    reportsByReporterId.values().removeIf(report -> report.termAgeMs() < minTermAgeMs);
    return reportsByReporterId.values().stream()
        .map(report -> report.advanceTime(termAgeMs))
        .toList();
  }

  /** Returns Long.MAX_VALUE if the delay has no known limit. */
  private long computeMaxDelayMs(ExchangeTime request, long termAgeMs) {
    LeaderTime sent = request.leaderTime();
    if (sent != null) {
      // A negative difference means that a monotonic clock has jumped or stopped.
      return sent.termStartTimeNs() == termStartTimeNs
          ? Math.abs(termAgeMs - sent.termAgeMs())
          : Long.MAX_VALUE;
    }
    // A broker of an earlier release, which sends no hostId, never has a leaderTime. It creates a
    // report only after the answer to its previous one.
    Arrival previous = arrivalsByReporterId.get(request.reporterId());
    return !request.hostId().isEmpty() || previous == null || previous.request().equals(request)
        ? Long.MAX_VALUE
        : termAgeMs - previous.termAgeMs();
  }

  private static TimeBounds addDelay(
      TimeBounds sent, long maxDelayMs, @Nullable TimeBounds expected) {
    return new TimeBounds(
        sent.lowerMs(),
        ClockQuery.estimateUpperTimeMs(
            sent.upperMs(), maxDelayMs, expected == null ? 0 : expected.upperMs()));
  }
}
