package io.tidelog.controller;

import io.tidelog.common.Scheduler;
import io.tidelog.controller.ClockReports.Report;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.protocol.ClockQuery;
import io.tidelog.metadata.protocol.ClockQuery.TimeBounds;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes the bounds of the cluster's time as the lower and the upper median of one clock for each
 * host with a broker or a controller. Fewer than three clocks cannot outvote a wrong one, so the
 * nodes' references, which are earlier bounds advanced by monotonic clocks, then count too.
 * Confined to the state's scheduler.
 */
final class ClockAgreement {
  private static final Logger LOG = LoggerFactory.getLogger(ClockAgreement.class);
  private static final long MAX_SKEW_MS = 60_000;
  private static final long WARNING_INTERVAL_MS = 60_000;

  /** How long a new leader waits for sufficient hosts. Exceeds the interval of their reports. */
  private static final long INITIAL_WAIT_MS = 3000;

  /** Two clocks that are this close to the references replace them. */
  private static final long MAX_REFERENCE_DRIFT_MS = 500;

  /** See {@link ClockQuery.AgreedTime} for {@code confirmed}. */
  private record Agreement(
      Map<String, TimeBounds> timesByHostId,
      ClockVotes votes,
      TimeBounds bounds,
      boolean confirmed) {}

  private final ClockReports clockReports;
  private final BrokerOutages outages = new BrokerOutages();
  private final Scheduler scheduler;
  private final String leaderHostId;
  private final String leaderBootId;
  private final List<Integer> followerIds;
  private final Supplier<Collection<Broker>> brokers;
  private long warningTermAgeMs = -WARNING_INTERVAL_MS;

  /** {@code followerIds} has the node.id of each other configured controller. */
  ClockAgreement(
      Scheduler scheduler,
      String leaderHostId,
      String leaderBootId,
      List<Integer> followerIds,
      Supplier<Collection<Broker>> brokers) {
    clockReports = new ClockReports(scheduler);
    this.scheduler = scheduler;
    this.leaderHostId = leaderHostId;
    this.leaderBootId = leaderBootId;
    this.followerIds = followerIds;
    this.brokers = brokers;
  }

  <R> R answerQuery(ClockQuery<R> query) {
    Object result =
        switch (query) {
          case ClockQuery.ExchangeTime request -> exchangeTime(request);
          case ClockQuery.ListClockProblems _ -> {
            Agreement agreement = findAgreement(clockReports.listReports());
            yield new ClockQuery.ClockProblems(
                agreement == null ? List.of() : listProblems(agreement));
          }
        };
    return query.getResultType().cast(result);
  }

  ClockQuery.AgreedTime readTime() {
    List<Report> reports = clockReports.listReports();
    return createAnswer(findAgreement(reports), reports, null);
  }

  /** See {@link BrokerOutages#computeDurationMs}. */
  long computeOutageDurationMs(long windowMs, long marginMs) {
    observeBrokers();
    return outages.computeDurationMs(clockReports.getLeaderTime().termAgeMs(), windowMs, marginMs);
  }

  private void observeBrokers() {
    outages.addObservation(
        clockReports.getLeaderTime().termAgeMs(), !isBrokerMissing(clockReports.listReports()));
  }

  private ClockQuery.AgreedTime exchangeTime(ClockQuery.ExchangeTime request) {
    observeBrokers();
    long termAgeMs = clockReports.getLeaderTime().termAgeMs();
    if (request.reporterId() >= 0) {
      outages.addOutages(termAgeMs, request.outages());
    }
    ClockQuery.OutageHistory history = null;
    if (request.hostId().isEmpty()) {
      brokers.get().stream()
          .filter(broker -> broker.brokerId() == request.reporterId())
          .forEach(broker -> clockReports.addReport(request, broker.hostId()));
    } else if (clockReports.addReport(request, request.hostId())) {
      outages.addHistory(termAgeMs, request.outageHistory());
      history = outages.createHistory(termAgeMs, clockReports.getOldestReportTimeMs());
    }
    List<Report> reports = clockReports.listReports();
    Agreement agreement = findAgreement(reports);
    // Among few clocks, the sender's own clock or reference may be the only right one.
    if (agreement == null
        || (!agreement.votes().hasMajority()
            && !getReporterIds(reports).contains(request.reporterId()))) {
      return createAnswer(null, reports, history);
    }
    if (termAgeMs - warningTermAgeMs >= WARNING_INTERVAL_MS) {
      for (String problem : listProblems(agreement)) {
        LOG.warn("{}", problem);
        warningTermAgeMs = termAgeMs;
      }
    }
    return createAnswer(agreement, reports, history);
  }

  private ClockQuery.AgreedTime createAnswer(
      @Nullable Agreement agreement,
      List<Report> reports,
      ClockQuery.@Nullable OutageHistory history) {
    ClockQuery.LeaderTime leaderTime = clockReports.getLeaderTime();
    if (agreement == null) {
      return new ClockQuery.AgreedTime(0, 0, leaderTime, null, false, history);
    }
    TimeBounds bounds = agreement.bounds();
    long expiryTimeMs = computeExpiryTimeMs(agreement, reports);
    return new ClockQuery.AgreedTime(
        expiryTimeMs == 0 ? 0 : bounds.upperMs(),
        expiryTimeMs,
        leaderTime,
        bounds,
        agreement.confirmed(),
        history);
  }

  /** Returns null while too few hosts have reported. */
  private @Nullable Agreement findAgreement(List<Report> reports) {
    Map<String, TimeBounds> timesByHostId = new TreeMap<>();
    long wallTimeMs = scheduler.getWallTimeMs();
    timesByHostId.put(leaderHostId, new TimeBounds(wallTimeMs, wallTimeMs));
    long bootTimeMs = wallTimeMs - TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNs());
    Map<String, KernelIdentity> kernelsByHostId = new TreeMap<>();
    kernelsByHostId.put(leaderHostId, new KernelIdentity(leaderBootId, bootTimeMs, wallTimeMs));
    for (Report report : reports) {
      kernelsByHostId.put(
          report.hostId(),
          new KernelIdentity(report.bootId(), report.bootTimeMs(), report.wallTime().lowerMs()));
      timesByHostId.merge(report.hostId(), report.wallTime(), TimeBounds::mergeBounds);
    }
    var votes = new ClockVotes(timesByHostId, kernelsByHostId);
    if (votes.hasMajority()) {
      return new Agreement(timesByHostId, votes, votes.computeMedians(), true);
    }
    if (clockReports.getLeaderTime().termAgeMs() < INITIAL_WAIT_MS && isHostMissing(reports)) {
      return null;
    }
    TimeBounds range = votes.computeRange();
    TimeBounds reference =
        reports.stream()
            .map(Report::reference)
            .filter(Objects::nonNull)
            .reduce(TimeBounds::mergeBounds)
            .orElse(range);
    boolean contradictsReference =
        range.lowerMs() - reference.upperMs() > MAX_REFERENCE_DRIFT_MS
            || reference.lowerMs() - range.upperMs() > MAX_REFERENCE_DRIFT_MS;
    if (votes.getVoteCount() == 1 || (votes.getMinHostCount() == 1 && contradictsReference)) {
      return new Agreement(timesByHostId, votes, range.mergeBounds(reference), false);
    }
    var narrowed =
        new TimeBounds(
            Math.clamp(reference.lowerMs(), range.lowerMs(), range.upperMs()),
            Math.clamp(reference.upperMs(), range.lowerMs(), range.upperMs()));
    // Bounds that come from the references must not replace them, or delays would accumulate.
    boolean confirmed =
        votes.getMinHostCount() > 1
            && narrowed.lowerMs() - range.lowerMs() <= MAX_REFERENCE_DRIFT_MS
            && range.upperMs() - narrowed.upperMs() <= MAX_REFERENCE_DRIFT_MS;
    return new Agreement(timesByHostId, votes, confirmed ? range : narrowed, confirmed);
  }

  /** Returns 0 if nothing may expire. */
  private long computeExpiryTimeMs(Agreement agreement, List<Report> reports) {
    // Two nodes that share a vote often are on two hosts, and a reference limits their lower bound.
    boolean isPairWithReference =
        agreement.timesByHostId().size() > 1
            && reports.stream().anyMatch(report -> report.reference() != null);
    if (agreement.votes().getVoteCount() == 1 && isHostMissing(reports) && !isPairWithReference) {
      return 0;
    }
    // A faulty time server steps many clocks at once.
    long steadyTimeMs = reports.stream().mapToLong(Report::steadyTimeMs).max().orElse(0);
    if (steadyTimeMs > 0) {
      return Math.min(agreement.bounds().lowerMs(), steadyTimeMs);
    }
    // Only new processes have reported, and another broker may have seen such a step.
    return isBrokerMissing(reports) ? 0 : agreement.bounds().lowerMs();
  }

  private boolean isBrokerMissing(List<Report> reports) {
    Set<Integer> reporterIds = getReporterIds(reports);
    return brokers.get().stream()
        .anyMatch(broker -> broker.isRunning() && !reporterIds.contains(broker.brokerId()));
  }

  /** Returns whether a controller, or the host of a broker that is not drained, has no report. */
  private boolean isHostMissing(List<Report> reports) {
    Set<String> hostIds = reports.stream().map(Report::hostId).collect(Collectors.toSet());
    return !getReporterIds(reports)
            .containsAll(followerIds.stream().map(ClockQuery::getControllerReporterId).toList())
        || brokers.get().stream()
            .filter(broker -> broker.phase() != Broker.Phase.DRAINED)
            .map(Broker::hostId)
            .anyMatch(hostId -> !hostId.equals(leaderHostId) && !hostIds.contains(hostId));
  }

  private static Set<Integer> getReporterIds(List<Report> reports) {
    return reports.stream().map(Report::reporterId).collect(Collectors.toSet());
  }

  private static List<String> listProblems(Agreement agreement) {
    List<String> problems = new ArrayList<>();
    int hostCount = agreement.timesByHostId().size();
    String source =
        agreement.confirmed()
            ? "is the %s of %d clocks"
                .formatted(agreement.votes().hasMajority() ? "median" : "earlier", hostCount)
            : "continues from an earlier agreement";
    agreement
        .timesByHostId()
        .forEach(
            (hostId, time) -> {
              long aheadMs = time.upperMs() - agreement.bounds().lowerMs();
              long behindMs = agreement.bounds().lowerMs() - time.lowerMs();
              if (Math.max(aheadMs, behindMs) > MAX_SKEW_MS) {
                problems.add(
                    "The clock of host %s is %d s %s the cluster's time, which %s."
                        .formatted(
                            hostId,
                            TimeUnit.MILLISECONDS.toSeconds(Math.max(aheadMs, behindMs)),
                            aheadMs > behindMs ? "ahead of" : "behind",
                            source));
              }
            });
    return problems;
  }
}
