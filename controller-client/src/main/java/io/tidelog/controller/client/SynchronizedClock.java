package io.tidelog.controller.client;

import io.tidelog.common.ClusterClock;
import io.tidelog.common.Scheduler;
import io.tidelog.common.SteadyClock;
import io.tidelog.metadata.protocol.ClockQuery;
import io.tidelog.metadata.protocol.ClockQuery.AgreedTime;
import io.tidelog.metadata.protocol.ClockQuery.LeaderTime;
import io.tidelog.metadata.protocol.ClockQuery.TimeBounds;
import io.tidelog.metadata.protocol.ControllerClient;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

  private record Sample<T>(T value, long receiveTimeNs) {}

  private final int reporterId;
  private final String hostId;
  private final Scheduler scheduler;
  private final ControllerClient controller;
  private final CompletableFuture<Void> readiness = new CompletableFuture<>();

  private volatile @Nullable Sample<Long> upperBound;
  private volatile @Nullable Sample<Long> lowerBound;
  private volatile long uncertaintyMs;

  // Confined to the scheduler.
  private final SteadyClock steadyClock;
  private @Nullable Sample<LeaderTime> leaderTime;

  /** The leader's steadyTimeMs, less the reading of steadyClock. */
  private long steadyOffsetMs;

  private SynchronizedClock(
      int reporterId, String hostId, Scheduler scheduler, ControllerClient controller) {

    this.reporterId = reporterId;
    this.hostId = hostId;
    steadyClock = new SteadyClock(scheduler);
    this.scheduler = scheduler;
    this.controller = controller;
  }

  /** See {@link ClockQuery.ExchangeTime} for {@code reporterId}. */
  public static SynchronizedClock startClock(
      int reporterId, String hostId, Scheduler scheduler, ControllerClient controller) {

    var clock = new SynchronizedClock(reporterId, hostId, scheduler, controller);
    scheduler.execute(clock::exchangeTime);
    scheduler.execute(clock::advanceSteadyClock);
    return clock;
  }

  /** Completes once this clock is synchronized. */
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
    scheduler.onCompletion(
        controller.runQuery(
            new ClockQuery.ExchangeTime(
                reporterId,
                scheduler.getWallTimeMs(),
                lowerBound == null ? 0 : steadyOffsetMs + steadyClock.readElapsedMs(),
                hostId,
                sentLeaderTime)),
        answer -> {
          long delayMs = applyAnswer(answer, sendTimeNs) ? EXCHANGE_INTERVAL_MS : RETRY_DELAY_MS;
          // A leader does not count a report without a time of its own term.
          boolean termChanged =
              sentLeaderTime == null
                  || sentLeaderTime.termStartTimeNs() != answer.leaderTime().termStartTimeNs();
          scheduler.scheduleMs(termChanged ? 0 : delayMs, this::exchangeTime);
          if (isSynchronized()) {
            readiness.complete(null);
          }
        },
        _ -> scheduler.scheduleMs(EXCHANGE_INTERVAL_MS, this::exchangeTime));
  }

  /** Returns false if the answer is unusable, or if this clock still has no lower bound. */
  private boolean applyAnswer(AgreedTime answer, long sendTimeNs) {
    long timeNs = scheduler.getTimeNs();
    leaderTime = new Sample<>(answer.leaderTime(), timeNs);
    long maxDelayMs = TimeUnit.NANOSECONDS.toMillis(timeNs - sendTimeNs);
    TimeBounds bounds = answer.bounds();
    if (bounds == null || maxDelayMs > ClockQuery.MAX_DELAY_MS) {
      return false;
    }
    Sample<Long> previous = upperBound;
    long upperMs =
        ClockQuery.estimateUpperTimeMs(
            bounds.upperMs(),
            maxDelayMs,
            previous == null
                ? 0
                : previous.value()
                    + TimeUnit.NANOSECONDS.toMillis(timeNs - previous.receiveTimeNs()));
    uncertaintyMs = bounds.upperMs() - bounds.lowerMs();
    upperBound = new Sample<>(upperMs, timeNs);
    if (answer.expiryTimeMs() > 0) {
      lowerBound = new Sample<>(answer.expiryTimeMs(), timeNs);
      long offsetMs = answer.steadyTimeMs() - steadyClock.readElapsedMs();
      // An offset that this answer's delay can explain is the more accurate one.
      if (steadyOffsetMs < offsetMs || steadyOffsetMs > offsetMs + maxDelayMs) {
        steadyOffsetMs = offsetMs;
      }
    }
    return lowerBound != null;
  }

  /** An exchange waits for a leader, so it cannot measure the time without one. */
  private void advanceSteadyClock() {
    var _ = steadyClock.readElapsedMs();
    scheduler.scheduleTick(SteadyClock.READ_INTERVAL_MS, this::advanceSteadyClock);
  }
}
