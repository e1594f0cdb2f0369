package io.tidelog.controller;

import io.tidelog.common.Scheduler;
import io.tidelog.metadata.model.Reader;
import io.tidelog.metadata.protocol.ReaderQuery;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The readers that have reported to this leader recently. The list only spreads clients over them,
 * so it needs no storage, and a wrong one costs no correctness. Confined to the state's scheduler.
 */
final class ReaderRegistry {
  private static final long REPORT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** A replay takes all that a reader offers, so a saturated fleet grows by 43% in each step. */
  private static final int TARGET_LOAD_PERCENT = 70;

  /**
   * A partition is hot from this rate of all readers' responses from its tail, and until half of
   * it. Each reader then fetches that tail, which would cost a partition with few consumers more.
   */
  private static final long HOT_BYTES_PER_SECOND = 100_000_000;

  private record Report(Reader reader, long timeNs) {}

  private final Scheduler scheduler;
  private final Map<Integer, Report> reportsByReaderId = new TreeMap<>();

  /** From this time on, a missing report is not due to an election or a pause of the leader. */
  private long completeTimeNs;

  private long queryTimeNs;
  private Set<Long> hotPartitionIds = Set.of();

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
    List<Reader> running = reportsByReaderId.values().stream().map(Report::reader).toList();
    List<Reader> intact =
        running.stream().filter(reader -> reader.unreachableTargets().isEmpty()).toList();
    // In an outage of the object store, all readers still serve the tails.
    List<Reader> readers = intact.isEmpty() ? running : intact;
    hotPartitionIds = findHotPartitions(readers);
    int loadPercent = readers.stream().mapToInt(Reader::loadPercent).sum();
    return new ReaderQuery.Readers(
        readers,
        nowNs - completeTimeNs >= 0,
        Math.max(Math.min(1, readers.size()), Math.ceilDiv(loadPercent, TARGET_LOAD_PERCENT)),
        hotPartitionIds,
        running.stream().filter(reader -> !reader.unreachableTargets().isEmpty()).toList());
  }

  private Set<Long> findHotPartitions(List<Reader> readers) {
    Map<Long, Long> ratesByPartitionId = new HashMap<>();
    for (Reader reader : readers) {
      reader
          .tailBytesPerSecondByPartitionId()
          .forEach((partitionId, rate) -> ratesByPartitionId.merge(partitionId, rate, Long::sum));
    }
    return ratesByPartitionId.entrySet().stream()
        .filter(
            rate ->
                rate.getValue()
                    >= HOT_BYTES_PER_SECOND / (hotPartitionIds.contains(rate.getKey()) ? 2 : 1))
        .map(Map.Entry::getKey)
        .collect(Collectors.toUnmodifiableSet());
  }
}
