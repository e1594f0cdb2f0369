package io.tidelog.controller;

import io.tidelog.common.Scheduler;
import io.tidelog.common.codec.FeatureLevel;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.SupervisorCommand.AdvanceDeletionClock;
import io.tidelog.metadata.state.ClusterState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores the grace period of deletions, and counts it with this leader's monotonic clock. No wall
 * clock can shorten it, and the time in which no controller leads does not count. One instance
 * serves one term, and is confined to the state's scheduler.
 */
final class DeletionClock implements AutoCloseable {
  private static final long MAX_INTERVAL_MS = 10_000;
  private static final long MIN_INTERVAL_MS = 100;

  /** A deletion becomes final up to two intervals late. */
  private static final int INTERVALS_PER_GRACE_PERIOD = 16;

  private final Scheduler scheduler;
  private final ClusterState state;
  private final Function<Command, CompletableFuture<CommandResult>> submit;
  private final LongSupplier configuredGraceMs;
  private final EraseDelays eraseDelays;
  private final long startClockMs;
  private final long startTimeNs;
  private Scheduler.@Nullable Timer timer;
  private boolean submitting;
  private boolean closed;

  DeletionClock(
      Scheduler scheduler,
      ClusterState state,
      Function<Command, CompletableFuture<CommandResult>> submit,
      LongSupplier configuredGraceMs,
      EraseDelays eraseDelays) {
    this.scheduler = scheduler;
    this.state = state;
    this.submit = submit;
    this.configuredGraceMs = configuredGraceMs;
    this.eraseDelays = eraseDelays;
    startClockMs = state.getDeletionClock().clockMs();
    startTimeNs = scheduler.getTimeNs();
  }

  /** Must be called after each change of the state or of the grace period. */
  void scheduleAdvance() {
    if (closed || submitting || state.getFeatureLevel() < FeatureLevel.RESTORABLE_DELETIONS) {
      return;
    }
    long periodMs = getGraceMs();
    if (periodMs != state.getDeletionClock().graceMs()) {
      submitting = true;
      cancelTimer();
      timer = scheduler.scheduleMs(0, this::advanceClock);
    } else if (timer == null && state.hasRestorableDeletion()) {
      timer =
          scheduler.scheduleMs(
              Math.clamp(periodMs / INTERVALS_PER_GRACE_PERIOD, MIN_INTERVAL_MS, MAX_INTERVAL_MS),
              this::advanceClock);
    }
  }

  private long getGraceMs() {
    return Math.min(configuredGraceMs.getAsLong(), eraseDelays.getMaxGraceMs());
  }

  private void advanceClock() {
    timer = null;
    submitting = true;
    long clockMs =
        startClockMs + TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNs() - startTimeNs);
    long maxGraceMs = Math.min(configuredGraceMs.getAsLong(), eraseDelays.getMaxPendingGraceMs());
    scheduler.onCompletion(
        submit.apply(
            new AdvanceDeletionClock(
                clockMs, getGraceMs(), maxGraceMs, eraseDelays.getMinNewDeletionId())),
        result -> finishAdvance(result.status() == CommandResult.Status.OK),
        _ -> finishAdvance(false));
  }

  private void finishAdvance(boolean succeeded) {
    if (succeeded) {
      submitting = false;
      scheduleAdvance();
    } else if (!closed) {
      timer = scheduler.scheduleMs(MIN_INTERVAL_MS, this::advanceClock);
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancelTask();
    }
  }

  @Override
  public void close() {
    closed = true;
    cancelTimer();
  }
}
