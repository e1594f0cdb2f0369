package io.tidelog.controller.mirror;

import io.tidelog.common.Completions;
import io.tidelog.common.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks, for a leader whose disks may be old or copied, that no other leader uses the current pair
 * and that the log has every frame on it. Confined to the scheduler.
 */
final class MirrorCheck implements AutoCloseable {
  private static final long OBSERVATION_MS = 4 * MirroredLog.CHECK_INTERVAL_MS;

  private final TaskScope scope;
  private final MirroredState state;
  private boolean otherLeaderActive;

  MirrorCheck(Scheduler scheduler, MirroredState state) {
    scope = new TaskScope(scheduler);
    this.state = state;
  }

  /** Completes once all volumes have passed, and fails as soon as one shows a conflict. */
  CompletableFuture<Void> checkVolumes(List<MirrorVolume> volumes) {
    var result = new CompletableFuture<Void>();
    List<CompletableFuture<Void>> checks = volumes.stream().map(this::checkVolume).toList();
    checks.forEach(check -> scope.onCompletion(check, _ -> {}, result::completeExceptionally));
    scope.onCompletion(Completions.awaitAll(checks), result::complete, _ -> {});
    return result;
  }

  boolean isOtherLeaderActive() {
    return otherLeaderActive && !scope.isClosed();
  }

  @Override
  public void close() {
    scope.close();
  }

  private CompletableFuture<Void> checkVolume(MirrorVolume volume) {
    var idle = new CompletableFuture<Void>();
    scope.onSuccess(
        volume.readLeaderHeartbeat(), heartbeat -> waitUntilIdle(volume, heartbeat, idle));
    return idle.thenCompose(_ -> compareFrames(volume));
  }

  private void waitUntilIdle(
      MirrorVolume volume, long previousHeartbeat, CompletableFuture<Void> idle) {
    Consumer<Long> compareHeartbeat =
        heartbeat -> {
          otherLeaderActive = heartbeat != previousHeartbeat;
          if (otherLeaderActive) {
            waitUntilIdle(volume, heartbeat, idle);
          } else {
            idle.complete(null);
          }
        };
    scope.scheduleMs(
        OBSERVATION_MS, () -> scope.onSuccess(volume.readLeaderHeartbeat(), compareHeartbeat));
  }

  /** Fails if {@code volume} is fenced, or differs from the log after the last applied frame. */
  private CompletableFuture<Void> compareFrames(MirrorVolume volume) {
    List<CompletableFuture<?>> checks = new ArrayList<>();
    for (MirrorFrame frame : state.getUnconfirmedFrames()) {
      checks.add(compareFrame(volume, frame.start(), frame));
    }
    MirrorCursor end = state.getCommittedCursor();
    if (end.pair().equals(state.getAppliedCursor().pair())) {
      checks.add(compareFrame(volume, end, null));
    }
    checks.addFirst(
        volume
            .readFence()
            .thenAccept(
                fenced -> {
                  if (fenced) {
                    throw MirrorConflictException.reportFence();
                  }
                }));
    return Completions.awaitAll(checks);
  }

  private static CompletableFuture<Void> compareFrame(
      MirrorVolume volume, MirrorCursor start, @Nullable MirrorFrame expected) {
    return volume
        .readFrame(start)
        .thenAccept(
            stored -> {
              if (stored.isPresent()
                  && (expected == null || stored.get().hash() != expected.hash())) {
                throw MirrorConflictException.requireRestore(
                    "The controllers' log is damaged or older than the mirror: it lacks the entry with index=%d on volumeId=%s."
                        .formatted(stored.get().index(), volume.getVolumeId()));
              }
            });
  }
}
