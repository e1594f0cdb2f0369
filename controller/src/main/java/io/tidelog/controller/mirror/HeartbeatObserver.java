package io.tidelog.controller.mirror;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Polls the mirror for the writes of a running controller. Only the intervals between answered
 * polls count as observed time. A slow poll restarts the observation, because its cause may have
 * delayed the heartbeats too. Confined to the scheduler.
 */
final class HeartbeatObserver {
  private static final long POLL_INTERVAL_MS = 250;

  /** After an outage, a controller may first have to time out a heartbeat that was lost. */
  private static final long DURATION_AFTER_STALL_MS =
      MirrorVolume.OPERATION_TIMEOUT_MS + 3 * MirrorVolume.HEARTBEAT_INTERVAL_MS;

  /** Lets an observation end on volumes that are always slow. */
  private static final int MAX_RESTART_COUNT = 10;

  private final TaskScope scope;
  private final Supplier<CompletableFuture<Boolean>> writeDetector;
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();
  private int restartCount;

  private HeartbeatObserver(TaskScope scope, Supplier<CompletableFuture<Boolean>> writeDetector) {
    this.scope = scope;
    this.writeDetector = writeDetector;
  }

  /** Returns true once {@code writeDetector} does, or false after {@code durationMs} without it. */
  static CompletableFuture<Boolean> observeWrites(
      TaskScope scope, long durationMs, Supplier<CompletableFuture<Boolean>> writeDetector) {
    var observer = new HeartbeatObserver(scope, writeDetector);
    observer.schedulePoll(durationMs);
    return observer.result;
  }

  private void schedulePoll(long remainingMs) {
    long startTimeNs = scope.getTimeNs();
    scope.scheduleMs(
        POLL_INTERVAL_MS,
        () ->
            scope.onSuccess(
                writeDetector.get(), written -> handlePoll(written, startTimeNs, remainingMs)));
  }

  private void handlePoll(boolean written, long startTimeNs, long remainingMs) {
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(scope.getTimeNs() - startTimeNs);
    if (written) {
      result.complete(true);
    } else if (elapsedMs > MirrorVolume.HEARTBEAT_INTERVAL_MS && restartCount < MAX_RESTART_COUNT) {
      restartCount++;
      schedulePoll(Math.max(remainingMs, DURATION_AFTER_STALL_MS));
    } else if (remainingMs > POLL_INTERVAL_MS) {
      schedulePoll(remainingMs - POLL_INTERVAL_MS);
    } else {
      result.complete(false);
    }
  }
}
