package io.tidelog.history;

import io.tidelog.common.ClusterClock;
import io.tidelog.common.Scheduler;

/** A cluster whose clocks all agree with {@code scheduler}. */
record SchedulerClock(Scheduler scheduler) implements ClusterClock {
  @Override
  public long getTimeMs() {
    return scheduler.getWallTimeMs();
  }

  @Override
  public long getAgreedTimeMs() {
    return scheduler.getWallTimeMs();
  }
}
