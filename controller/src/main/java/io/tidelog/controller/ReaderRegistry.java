package io.tidelog.controller;

import io.tidelog.common.Scheduler;
import io.tidelog.metadata.model.Reader;
import io.tidelog.metadata.protocol.ReaderQuery;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The readers that have reported to this leader recently. The list only spreads clients over them,
 * so it needs no storage, and a wrong one costs no correctness. Confined to the state's scheduler.
 */
final class ReaderRegistry {
  private static final long REPORT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** A replay takes all that a reader offers, so a saturated fleet grows by 43% in each step. */
  private static final int TARGET_LOAD_PERCENT = 70;

  private record Report(Reader reader, long timeNs) {}

  private final Scheduler scheduler;
  private final Map<Integer, Report> reportsByReaderId = new TreeMap<>();

  /** From this time on, a missing report is not due to an election or a pause of the leader. */
  private long completeTimeNs;

  private long queryTimeNs;

  ReaderRegistry(Scheduler scheduler) {
    this.scheduler = scheduler;
    queryTimeNs = scheduler.getTimeNs();
    completeTimeNs = queryTimeNs + REPORT_TIMEOUT_NS;
  }

  ReaderQuery.Readers answerQuery(ReaderQuery query) {
    long nowNs = scheduler.getTimeNs();
    if (nowNs - queryTimeNs > REPORT_TIMEOUT_NS / 2 && !reportsByReaderId.isEmpty()) {
      completeTimeNs = nowNs + REPORT_TIMEOUT_NS;
    }
    queryTimeNs = nowNs;
    reportsByReaderId.values().removeIf(report -> nowNs - report.timeNs() > REPORT_TIMEOUT_NS);
    if (query instanceof ReaderQuery.ReportReader(Reader reader, boolean stopping)) {
      if (stopping) {
        reportsByReaderId.remove(reader.readerId());
      } else {
        reportsByReaderId.put(reader.readerId(), new Report(reader, nowNs));
      }
    }
    List<Reader> readers = reportsByReaderId.values().stream().map(Report::reader).toList();
    int loadPercent = readers.stream().mapToInt(Reader::loadPercent).sum();
    return new ReaderQuery.Readers(
        readers,
        nowNs - completeTimeNs >= 0,
        Math.max(Math.min(1, readers.size()), Math.ceilDiv(loadPercent, TARGET_LOAD_PERCENT)));
  }
}
