package io.tidelog.controller.client;

import io.tidelog.common.ClusterClock;
import io.tidelog.common.Scheduler;
import io.tidelog.common.SteadyClock;
import io.tidelog.metadata.protocol.ClockQuery;
import io.tidelog.metadata.protocol.ClockQuery.AgreedTime;
import io.tidelog.metadata.protocol.ClockQuery.LeaderTime;
import io.tidelog.metadata.protocol.ClockQuery.OutageHistory;
import io.tidelog.metadata.protocol.ClockQuery.TimeBounds;
import io.tidelog.metadata.protocol.ControllerClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's {@link ClusterClock}. It reports the local wall time to the controller leader, and
 * extrapolates the leader's answer with the monotonic clock. It stops with its scheduler.
 */
public final class SynchronizedClock implements ClusterClock {
  private static final long EXCHANGE_INTERVAL_MS = 2000;
  private static final long RETRY_DELAY_MS = 100;

  /** Bounds the effect of a monotonic clock that jumps, as it may when a machine resumes. */
  private static final long MAX_EXTRAPOLATION_MS = 5000;

  private static final int MAX_OUTAGE_COUNT = 64;

  private record Sample<T>(T value, long receiveTimeNs) {}

  private final int reporterId;
  private final String hostId;
  private final String bootId;
  private final Scheduler scheduler;
  private final ControllerClient controller;
  private final CompletableFuture<Void> readiness = new CompletableFuture<>();
  private final List<Sample<Long>> outageDurationsMs = new CopyOnWriteArrayList<>();

  /** The total of the outages beyond MAX_OUTAGE_COUNT, with the end of the latest of them. */
  private volatile Sample<Long> evictedOutageDurationMs = new Sample<>(0L, 0);

  private volatile @Nullable Sample<Long> upperBound;
  private volatile @Nullable Sample<Long> lowerBound;
  private volatile long uncertaintyMs;

  // Confined to the scheduler.
  private @Nullable SteadyClock steadyClock;
  private @Nullable Sample<LeaderTime> leaderTime;
  private @Nullable Sample<TimeBounds> reference;
  private @Nullable Sample<OutageHistory> outageHistory;
  private long historyTermStartTimeNs;

  private SynchronizedClock(
      int reporterId,
      String hostId,
      String bootId,
      Scheduler scheduler,
      ControllerClient controller) {
    this.reporterId = reporterId;
    this.hostId = hostId;
    this.bootId = bootId;
    this.scheduler = scheduler;
    this.controller = controller;
  }

  /** See {@link ClockQuery.ExchangeTime} for {@code reporterId}. */
  public static SynchronizedClock startClock(
      int reporterId,
      String hostId,
      String bootId,
      Scheduler scheduler,
      ControllerClient controller) {
    var clock = new SynchronizedClock(reporterId, hostId, bootId, scheduler, controller);
    scheduler.execute(clock::exchangeTime);
    return clock;
  }

  /**
   * Completes once this clock is synchronized, or once it finds a leader of an earlier release,
   * which counts the clocks of registered brokers only.
   */
  public CompletableFuture<Void> getReadiness() {
    return readiness;
  }

  @Override
  public long getTimeMs() {
    Sample<Long> latest = upperBound;
    return latest == null ? scheduler.getWallTimeMs() : latest.value() + getAgeMs(latest);
  }

  @Override
  public long getAgreedTimeMs() {
    Sample<Long> latest = lowerBound;
    return latest == null ? 0 : latest.value() + Math.min(getAgeMs(latest), MAX_EXTRAPOLATION_MS);
  }

  @Override
  public long getUncertaintyMs() {
    return uncertaintyMs;
  }

  @Override
  public long getOutageDurationMs(long windowMs) {
    return Stream.concat(outageDurationsMs.stream(), Stream.of(evictedOutageDurationMs))
        .filter(outage -> getAgeMs(outage) <= windowMs)
        .mapToLong(Sample::value)
        .sum();
  }

  @Override
  public boolean isSynchronized() {
    return upperBound != null;
  }

  private long getAgeMs(Sample<?> sample) {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNs() - sample.receiveTimeNs());
  }

  private void exchangeTime() {
    long sendTimeNs = scheduler.getTimeNs();
    // Computed before the other readings, so that a pause among them counts as a delay.
    LeaderTime sentLeaderTime =
        leaderTime == null
            ? null
            : new LeaderTime(
                leaderTime.value().termStartTimeNs(),
                leaderTime.value().termAgeMs() + getAgeMs(leaderTime));
    long wallTimeMs = scheduler.getWallTimeMs();
    long bootTimeMs = wallTimeMs - TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNs());
    scheduler.onCompletion(
        controller.runQuery(
            new ClockQuery.ExchangeTime(
                reporterId,
                wallTimeMs,
                steadyClock == null ? 0 : steadyClock.readTimeMs(),
                hostId,
                sentLeaderTime,
                reference == null ? null : reference.value().addElapsedTime(getAgeMs(reference)),
                bootId,
                bootTimeMs,
                listOutages(),
                findEarlierHistory(sentLeaderTime))),
        answer -> {
          long delayMs = applyAnswer(answer, sendTimeNs) ? EXCHANGE_INTERVAL_MS : RETRY_DELAY_MS;
          LeaderTime answered = answer.leaderTime();
          // A leader does not count a report without a time of its own term.
          boolean termChanged =
              answered != null
                  && (sentLeaderTime == null
                      || sentLeaderTime.termStartTimeNs() != answered.termStartTimeNs());
          scheduler.scheduleMs(termChanged ? 0 : delayMs, this::exchangeTime);
          if (answered == null || isSynchronized()) {
            readiness.complete(null);
          }
        },
        _ -> scheduler.scheduleMs(EXCHANGE_INTERVAL_MS, this::exchangeTime));
  }

  /** Returns false if the answer is unusable, or if this clock still has no lower bound. */
  private boolean applyAnswer(AgreedTime answer, long sendTimeNs) {
    long timeNs = scheduler.getTimeNs();
    leaderTime = answer.leaderTime() == null ? null : new Sample<>(answer.leaderTime(), timeNs);
    long maxDelayMs = TimeUnit.NANOSECONDS.toMillis(timeNs - sendTimeNs);
    if (answer.outageHistory() != null
        && answer.leaderTime() != null
        && maxDelayMs <= ClockQuery.MAX_DELAY_MS) {
      outageHistory = new Sample<>(answer.outageHistory(), timeNs);
      historyTermStartTimeNs = answer.leaderTime().termStartTimeNs();
    }
    TimeBounds bounds = answer.bounds();
    long upperMs = bounds == null ? answer.timeMs() : bounds.upperMs();
    if (upperMs <= 0 || maxDelayMs > ClockQuery.MAX_DELAY_MS) {
      return false;
    }
    Sample<Long> previous = upperBound;
    upperMs =
        ClockQuery.estimateUpperTimeMs(
            upperMs,
            maxDelayMs,
            previous == null
                ? 0
                : previous.value()
                    + TimeUnit.NANOSECONDS.toMillis(timeNs - previous.receiveTimeNs()));
    uncertaintyMs = bounds == null ? 0 : bounds.upperMs() - bounds.lowerMs();
    upperBound = new Sample<>(upperMs, timeNs);
    if (bounds != null && answer.confirmed()) {
      reference = new Sample<>(new TimeBounds(bounds.lowerMs(), upperMs), timeNs);
    }
    if (answer.expiryTimeMs() > 0) {
      recordOutage(timeNs);
      lowerBound = new Sample<>(answer.expiryTimeMs(), timeNs);
      if (steadyClock == null) {
        // This process may have started after a forward step that the cluster does not follow yet.
        long stepMs = (bounds == null ? answer.timeMs() : bounds.lowerMs()) - answer.expiryTimeMs();
        steadyClock = new SteadyClock(scheduler, this::getTimeMs, upperMs - stepMs);
      }
    }
    return lowerBound != null;
  }

  private List<ClockQuery.Outage> listOutages() {
    List<ClockQuery.Outage> outages = new ArrayList<>();
    outageDurationsMs.forEach(
        past -> outages.add(new ClockQuery.Outage(past.value(), getAgeMs(past))));
    Sample<Long> latest = lowerBound;
    if (latest != null && getAgeMs(latest) > MAX_EXTRAPOLATION_MS) {
      outages.add(new ClockQuery.Outage(getAgeMs(latest), 0));
    }
    return outages;
  }

  /** A leader must not receive its own history, whose times each round trip would shift. */
  private @Nullable OutageHistory findEarlierHistory(@Nullable LeaderTime sentLeaderTime) {
    return outageHistory == null
            || sentLeaderTime == null
            || sentLeaderTime.termStartTimeNs() == historyTermStartTimeNs
        ? null
        : outageHistory.value().addElapsedTime(getAgeMs(outageHistory));
  }

  private void recordOutage(long endTimeNs) {
    Sample<Long> previous = lowerBound;
    if (previous != null && getAgeMs(previous) > MAX_EXTRAPOLATION_MS) {
      outageDurationsMs.add(new Sample<>(getAgeMs(previous), endTimeNs));
      if (outageDurationsMs.size() > MAX_OUTAGE_COUNT) {
        Sample<Long> oldest = outageDurationsMs.getFirst();
        evictedOutageDurationMs =
            new Sample<>(evictedOutageDurationMs.value() + oldest.value(), oldest.receiveTimeNs());
        outageDurationsMs.removeFirst();
      }
    }
  }
}
