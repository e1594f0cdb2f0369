package io.tidelog.controller.client;

import io.tidelog.common.ClusterClock;
import io.tidelog.common.Scheduler;
import io.tidelog.common.SteadyClock;
import io.tidelog.metadata.protocol.ClockQuery;
import io.tidelog.metadata.protocol.ControllerClient;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A broker's {@link ClusterClock}. It reports the local wall time to the controller leader, and
 * extrapolates the leader's answer with the monotonic clock. It stops with its scheduler.
 */
public final class SynchronizedClock implements ClusterClock {
  private static final long EXCHANGE_INTERVAL_MS = 2000;
  private static final long RETRY_DELAY_MS = 250;

  /** Bounds the effect of a monotonic clock that jumps, as it may when a machine resumes. */
  private static final long MAX_EXTRAPOLATION_MS = 5000;

  private record Agreement(long timeMs, long expiryTimeMs, long receiveTimeNs) {}

  private final int brokerId;
  private final Scheduler scheduler;
  private final SteadyClock steadyClock;
  private final ControllerClient controller;
  private volatile @Nullable Agreement agreement;

  private SynchronizedClock(int brokerId, Scheduler scheduler, ControllerClient controller) {
    this.brokerId = brokerId;
    this.scheduler = scheduler;
    steadyClock = new SteadyClock(scheduler);
    this.controller = controller;
  }

  public static ClusterClock startClock(
      int brokerId, Scheduler scheduler, ControllerClient controller) {
    var clock = new SynchronizedClock(brokerId, scheduler, controller);
    scheduler.execute(clock::exchangeTime);
    return clock;
  }

  @Override
  public long getTimeMs() {
    Agreement latest = agreement;
    return latest == null ? scheduler.getWallTimeMs() : latest.timeMs() + getAgeMs(latest);
  }

  @Override
  public long getAgreedTimeMs() {
    Agreement latest = agreement;
    return latest == null
        ? 0
        : latest.expiryTimeMs() + Math.min(getAgeMs(latest), MAX_EXTRAPOLATION_MS);
  }

  private long getAgeMs(Agreement latest) {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNs() - latest.receiveTimeNs());
  }

  private void exchangeTime() {
    long sendTimeNs = scheduler.getTimeNs();
    scheduler.onCompletion(
        controller.runQuery(
            new ClockQuery.ExchangeTime(
                brokerId, scheduler.getWallTimeMs(), steadyClock.readTimeMs())),
        agreed -> {
          long timeNs = scheduler.getTimeNs();
          // After a slow exchange, such as one across a pause, the answer's age is unknown.
          boolean usable =
              agreed.timeMs() > 0
                  && TimeUnit.NANOSECONDS.toMillis(timeNs - sendTimeNs) <= MAX_EXTRAPOLATION_MS;
          if (usable) {
            agreement = new Agreement(agreed.timeMs(), agreed.expiryTimeMs(), timeNs);
          }
          scheduler.scheduleMs(usable ? EXCHANGE_INTERVAL_MS : RETRY_DELAY_MS, this::exchangeTime);
        },
        _ -> scheduler.scheduleMs(EXCHANGE_INTERVAL_MS, this::exchangeTime));
  }
}
