package io.tidelog.controller;

import static io.tidelog.common.ClusterClock.MAX_UNCONFIRMED_STEP_MS;
import static io.tidelog.controller.ClockReadings.getLowerMedian;
import static io.tidelog.controller.ClockReadings.getUpperMedian;
import static io.tidelog.controller.ClockReports.REPORT_TIMEOUT_MS;

import io.tidelog.common.Scheduler;
import io.tidelog.common.SteadyClock;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.StoredTime;
import io.tidelog.metadata.protocol.ClockQuery;
import io.tidelog.metadata.protocol.ClockQuery.AgreedTime;
import io.tidelog.metadata.protocol.ClockQuery.TimeBounds;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.state.ClusterState;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the cluster's time during one term: it passes the nodes' reports to an {@link
 * ExpiryClock}, and stores that clock in the controllers' log. Confined to the state's scheduler.
 */
final class ClockAgreement implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClockAgreement.class);
  private static final long WARNING_INTERVAL_MS = 60_000;

  /** A stop of all nodes delays expiry by its duration, and by up to this much more. */
  private static final long STORE_INTERVAL_MS = 10_000;

  /** How long a new leader waits for sufficient hosts. Exceeds the interval of their reports. */
  private static final long INITIAL_WAIT_MS = 3000;

  /** An agreement is reused for 1 ms per this many reports, so that a query takes O(1). */
  private static final int REPORTS_PER_REUSE_MS = 8;

  /** Twice the default interval of orphan scans, which even an idle cluster runs. */
  private static final long MAX_JOB_AGE_MS = TimeUnit.DAYS.toMillis(1);

  /** The times as of {@code termAgeMs}. An {@code expiryTimeMs} of 0 expires nothing. */
  private record Agreement(
      ClockReadings clocks,
      TimeBounds bounds,
      long steadyTimeMs,
      long expiryTimeMs,
      long termAgeMs) {}

  private final Scheduler scheduler;
  private final List<Integer> followerIds;
  private final ClusterState state;
  private final Function<Command, CompletableFuture<CommandResult>> submit;
  private final ClockReports reports;
  private final SteadyClock steadyClock;

  /** Whether this term began before the first topic was created. */
  private final boolean newCluster;

  private @Nullable ExpiryClock expiryClock;
  private @Nullable Agreement agreement;
  private Scheduler.Timer tickTimer;
  private CompletableFuture<?> pendingStore = CompletableFuture.completedFuture(null);
  private long appliedElapsedMs;
  private long storeTermAgeMs = -STORE_INTERVAL_MS;
  private long warningTermAgeMs = -WARNING_INTERVAL_MS;

  /** {@code followerIds} has the node.id of each other configured controller. */
  ClockAgreement(
      Scheduler scheduler,
      String leaderHostId,
      List<Integer> followerIds,
      ClusterState state,
      Function<Command, CompletableFuture<CommandResult>> submit) {
    this.scheduler = scheduler;
    this.followerIds = followerIds;
    this.state = state;
    this.submit = submit;
    reports = new ClockReports(scheduler, leaderHostId);
    steadyClock = new SteadyClock(scheduler);
    newCluster = !state.hasUserTopic();
    StoredTime stored = state.findStoredTime();
    expiryClock = stored == null ? null : new ExpiryClock(stored);
    tickTimer = scheduler.scheduleMs(SteadyClock.READ_INTERVAL_MS, this::runTick);
  }

  <R> R answerQuery(ClockQuery<R> query) {
    Object result =
        switch (query) {
          // The sender's own clock may be the only right one, so the answer must include it.
          case ClockQuery.ExchangeTime request ->
              reports.addReport(request) ? readTime() : createAnswer(null);
          case ClockQuery.ListClockProblems _ -> new ClockQuery.ClockProblems(listProblems());
        };
    return query.getResultType().cast(result);
  }

  AgreedTime readTime() {
    return createAnswer(findAgreement());
  }

  /** See {@link BrokerOutages#computeDurationMs}. */
  long computeOutageDurationMs(long windowMs, long marginMs) {
    return findAgreement() == null || expiryClock == null
        ? Long.MAX_VALUE
        : expiryClock.computeOutageDurationMs(windowMs, marginMs);
  }

  /** Implements {@link io.tidelog.metadata.protocol.OperatorCommand.ConfirmTime}. */
  CompletableFuture<CommandResult> confirmTime(long confirmedTimeMs) {
    Agreement current = updateAgreement();
    if (current == null || current.expiryTimeMs() == 0) {
      return CompletableFuture.failedFuture(
          new IOException("Too few clocks have reported to this leader"));
    }
    long wallTimeMs = getUpperMedian(current.clocks().getWallTimesMs());
    if (confirmedTimeMs < wallTimeMs - MAX_UNCONFIRMED_STEP_MS
        || confirmedTimeMs > wallTimeMs + MAX_UNCONFIRMED_STEP_MS) {
      return CompletableFuture.completedFuture(
          createResult(
              Status.INVALID,
              "The nodes' clocks read %s, which is over an hour from the confirmed time %s. Correct the wrong clocks first"
                  .formatted(formatTime(wallTimeMs), formatTime(confirmedTimeMs)),
              0));
    }
    if (expiryClock == null) {
      return CompletableFuture.completedFuture(createResult(Status.OK, "", 0));
    }
    long newTimeMs = Math.min(wallTimeMs, confirmedTimeMs);
    long stepMs = newTimeMs - expiryClock.getTimeMs();
    CommandResult refusal = stepMs > 0 ? findStepRefusal(current.clocks(), newTimeMs) : null;
    if (refusal != null) {
      return CompletableFuture.completedFuture(refusal);
    }
    LOG.info("An operator confirmed the expiry time {}: stepMs={}", formatTime(newTimeMs), stepMs);
    expiryClock.confirmTime(newTimeMs);
    agreement = null;
    return storeTime(expiryClock)
        .thenApply(result -> createResult(result.status(), result.message(), stepMs));
  }

  /** A forward step deletes data, and any one node may have the only right clock. */
  private @Nullable CommandResult findStepRefusal(ClockReadings clocks, long newTimeMs) {
    List<String> hostIds = clocks.listHostIdsBefore(newTimeMs - MAX_UNCONFIRMED_STEP_MS);
    if (!hostIds.isEmpty()) {
      return createResult(
          Status.INVALID,
          "The clocks disagree: those of hosts %s are over an hour behind the confirmed time %s, and the earliest reads %s. Correct the wrong clocks first"
              .formatted(
                  hostIds, formatTime(newTimeMs), formatTime(clocks.getWallTimesMs().getFirst())),
          0);
    }
    List<String> silentNodes = listSilentNodes();
    return silentNodes.isEmpty()
        ? null
        : createResult(
            Status.UNAVAILABLE,
            "The clocks of %s are unknown, and may be the only right ones. Start these nodes first"
                .formatted(String.join(", ", silentNodes)),
            0);
  }

  private List<String> listSilentNodes() {
    return Stream.concat(
            followerIds.stream()
                .filter(
                    id ->
                        !reports.hasReport(
                            ClockQuery.getControllerReporterId(id), REPORT_TIMEOUT_MS))
                .map(id -> "controller " + id),
            state.getFleet().getBrokers().stream()
                .filter(broker -> broker.phase() != Broker.Phase.DRAINED)
                .filter(broker -> !reports.hasReport(broker.brokerId(), REPORT_TIMEOUT_MS))
                .map(broker -> "broker " + broker.brokerId()))
        .toList();
  }

  @Override
  public void close() {
    tickTimer.cancelTask();
  }

  private void runTick() {
    tickTimer = scheduler.scheduleMs(SteadyClock.READ_INTERVAL_MS, this::runTick);
    long termAgeMs = reports.getTermAgeMs();
    if (updateAgreement() != null
        && expiryClock != null
        && pendingStore.isDone()
        && (termAgeMs - storeTermAgeMs >= STORE_INTERVAL_MS || state.findStoredTime() == null)) {
      storeTermAgeMs = termAgeMs;
      pendingStore = storeTime(expiryClock);
    }
    if (termAgeMs - warningTermAgeMs >= WARNING_INTERVAL_MS) {
      for (String problem : listProblems()) {
        LOG.warn("{}", problem);
        warningTermAgeMs = termAgeMs;
      }
    }
  }

  /** Below the required feature level, only the nodes' reports pass the time to the next leader. */
  private CompletableFuture<CommandResult> storeTime(ExpiryClock clock) {
    return state.getFeatureLevel() >= FeatureLevel.STORED_TIME
        ? submit.apply(new SupervisorCommand.StoreTime(clock.createStoredTime()))
        : CompletableFuture.completedFuture(createResult(Status.OK, "", 0));
  }

  private CommandResult createResult(Status status, String message, long value) {
    return new CommandResult(status, message, state.getVersion(), value, List.of());
  }

  private AgreedTime createAnswer(@Nullable Agreement current) {
    ClockQuery.LeaderTime leaderTime = reports.getLeaderTime();
    if (current == null) {
      return new AgreedTime(0, 0, leaderTime, null);
    }
    long ageMs = leaderTime.termAgeMs() - current.termAgeMs();
    return new AgreedTime(
        current.expiryTimeMs() == 0 ? 0 : current.steadyTimeMs() + ageMs,
        current.expiryTimeMs() == 0 ? 0 : current.expiryTimeMs() + ageMs,
        leaderTime,
        current.bounds().addElapsedTime(ageMs));
  }

  private @Nullable Agreement findAgreement() {
    long reuseMs = reports.getReportCount() / REPORTS_PER_REUSE_MS;
    return agreement != null && reports.getTermAgeMs() - agreement.termAgeMs() < reuseMs
        ? agreement
        : updateAgreement();
  }

  /** Returns null while too few hosts have reported. */
  private @Nullable Agreement updateAgreement() {
    ClockReadings clocks = reports.readClocks();
    long termAgeMs = reports.getTermAgeMs();
    List<Long> wallTimesMs = clocks.getWallTimesMs();
    boolean sufficientHosts = wallTimesMs.size() >= ExpiryClock.MIN_INDEPENDENT_CLOCK_COUNT;
    boolean allBrokersReported =
        haveReported(broker -> broker.phase() != Broker.Phase.DRAINED, REPORT_TIMEOUT_MS);
    boolean allNodesReported = allBrokersReported && haveFollowersReported();
    if (termAgeMs < INITIAL_WAIT_MS && !allNodesReported && !sufficientHosts) {
      return null;
    }
    long elapsedMs = steadyClock.readElapsedMs() - appliedElapsedMs;
    appliedElapsedMs += elapsedMs;
    // Without a stored time, a broker that has yet to report may have the previous leader's.
    boolean mayExpire =
        allNodesReported
            || clocks.getSteadyTimeMs() > 0
            || (termAgeMs >= INITIAL_WAIT_MS && (allBrokersReported || sufficientHosts));
    // Until there is data, the time follows the clocks, of which more are still starting.
    if (expiryClock == null && mayExpire && state.hasUserTopic()) {
      expiryClock = new ExpiryClock(createInitialTime(clocks));
      elapsedMs = 0;
    }
    long timestampMs = getUpperMedian(wallTimesMs);
    long expiryTimeMs = mayExpire ? wallTimesMs.getFirst() : 0;
    if (expiryClock != null) {
      expiryClock.advanceTime(elapsedMs, clocks, allNodesReported);
      expiryClock.observeBrokers(haveReported(Broker::isRunning, BrokerOutages.MAX_SILENCE_MS));
      timestampMs = expiryClock.selectTimestampMs(clocks);
      expiryTimeMs = expiryClock.selectExpiryTimeMs(clocks);
    }
    var bounds = new TimeBounds(Math.min(timestampMs, getLowerMedian(wallTimesMs)), timestampMs);
    long steadyTimeMs = expiryClock == null ? expiryTimeMs : expiryClock.getTimeMs();
    agreement = new Agreement(clocks, bounds, steadyTimeMs, expiryTimeMs, termAgeMs);
    return agreement;
  }

  /** Returns the time of a new cluster, or of one whose feature level stores none. */
  private StoredTime createInitialTime(ClockReadings clocks) {
    TimeBounds bounds = clocks.computeBounds();
    int clockCount = clocks.getWallTimesMs().size();
    long timeMs = bounds.lowerMs();
    if (newCluster) {
      return new StoredTime(timeMs, bounds.upperMs() - timeMs, clockCount, 0, List.of());
    }
    long jobTimeMs = state.getLatestJobTimeMs();
    if (clocks.getSteadyTimeMs() > 0) {
      timeMs = Math.min(timeMs, clocks.getSteadyTimeMs());
    } else if (jobTimeMs > 0 && timeMs - jobTimeMs > MAX_JOB_AGE_MS) {
      timeMs = jobTimeMs;
    }
    timeMs = Math.max(timeMs, jobTimeMs);
    long upperTimeMs = Math.max(timeMs, clocks.getSteadyTimeMs());
    // A larger step of all clocks must not enter the interval, which narrows without confirmation.
    if (bounds.lowerMs() - timeMs <= MAX_UNCONFIRMED_STEP_MS) {
      upperTimeMs = Math.max(upperTimeMs, bounds.upperMs());
    }
    // The earlier outages are unknown.
    return new StoredTime(
        timeMs, upperTimeMs - timeMs, clockCount, 0, List.of(new StoredTime.Outage(0, timeMs)));
  }

  private boolean haveReported(Predicate<Broker> isExpected, long maxAgeMs) {
    return state.getFleet().getBrokers().stream()
        .filter(isExpected)
        .allMatch(broker -> reports.hasReport(broker.brokerId(), maxAgeMs));
  }

  private boolean haveFollowersReported() {
    return followerIds.stream()
        .map(ClockQuery::getControllerReporterId)
        .allMatch(reporterId -> reports.hasReport(reporterId, REPORT_TIMEOUT_MS));
  }

  private List<String> listProblems() {
    Agreement current = findAgreement();
    if (current == null) {
      return List.of();
    }
    List<String> problems = new ArrayList<>();
    long wallTimeMs =
        Math.min(getUpperMedian(current.clocks().getWallTimesMs()), current.bounds().upperMs());
    long lagMs = expiryClock == null ? 0 : wallTimeMs - expiryClock.getTimeMs();
    if (expiryClock != null && expiryClock.getUncertaintyMs() > ClockReadings.MAX_SKEW_MS) {
      problems.add(
          "The first clocks disagreed, so data expires by %s and is stamped with at least %s. Correct the wrong clocks. If this report remains, run `tidelog confirm-time`."
              .formatted(
                  formatTime(expiryClock.getTimeMs()),
                  formatTime(expiryClock.getTimeMs() + expiryClock.getUncertaintyMs())));
    } else if (Math.abs(lagMs) > MAX_UNCONFIRMED_STEP_MS) {
      problems.add(
          "The expiry time is %s, %d minutes %s the nodes' clocks, which read %s. %s If the clocks are right, run `tidelog confirm-time`; otherwise correct them."
              .formatted(
                  formatTime(wallTimeMs - lagMs),
                  TimeUnit.MILLISECONDS.toMinutes(Math.abs(lagMs)),
                  lagMs > 0 ? "behind" : "ahead of",
                  formatTime(wallTimeMs),
                  lagMs > 0
                      ? "Records and offsets are kept that much longer."
                      : "LogAppendTime is ahead by as much."));
    }
    problems.addAll(current.clocks().describeSkewedClocks(current.bounds().upperMs()));
    return problems;
  }

  private static String formatTime(long timeMs) {
    return Instant.ofEpochMilli(timeMs).truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
