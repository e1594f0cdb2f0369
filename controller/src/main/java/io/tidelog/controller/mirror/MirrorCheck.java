package io.tidelog.controller.mirror;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.common.Completions;
import io.tidelog.common.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks, for a leader whose disks may be old or copied, that no other leader uses the current set
 * and that the log has every frame on it, and then takes the set over with a {@link FrameClaim}.
 * Confined to the scheduler.
 */
final class MirrorCheck implements AutoCloseable {
  static final String OTHER_LEADER_PROBLEM =
      "Another leader writes to the mirror, so data.directory is a copy from a running cluster. Stop these controllers.";

  private static final long OBSERVATION_MS = 4 * MirroredLog.CHECK_INTERVAL_MS;

  /** Exceeds the heartbeats that the former leaders of one quorum can have in flight. */
  private static final int FOREIGN_HEARTBEAT_COUNT = 5;

  private final TaskScope scope;
  private final MirroredState state;
  private final ConsensusLog consensus;
  private final Proposer proposer;
  private final long leaderTerm;
  private final CompletableFuture<MirrorFrame> firstOwnFrame = new CompletableFuture<>();
  private boolean otherLeaderActive;

  MirrorCheck(
      Scheduler scheduler,
      MirroredState state,
      ConsensusLog consensus,
      Proposer proposer,
      long leaderTerm) {
    scope = new TaskScope(scheduler);
    this.state = state;
    this.consensus = consensus;
    this.proposer = proposer;
    this.leaderTerm = leaderTerm;
  }

  /** Completes once all volumes have passed, and fails as soon as one shows a conflict. */
  CompletableFuture<Void> checkVolumes(List<MirrorVolume> volumes, AddressCheck addressCheck) {
    return runOnVolumes(volumes, this::checkVolume)
        .thenCompose(_ -> addressCheck.verifyAddresses())
        .thenComposeAsync(_ -> claimVolumes(volumes), scope);
  }

  void onFrameCommitted(MirrorFrame frame) {
    if (!scope.isClosed() && LogEntry.decodeEntry(frame.entry()).leaderTerm() == leaderTerm) {
      firstOwnFrame.complete(frame);
    }
  }

  /** Claims a frame that no other log has, and then repeats the comparison. */
  private CompletableFuture<Void> claimVolumes(List<MirrorVolume> volumes) {
    MirrorCursor end = state.getCommittedCursor();
    // After a committed switch the next set is claimed, and a full set accepts only a switch.
    if (!end.volumeSet().equals(state.getAppliedCursor().volumeSet())
        || end.position() + 2L * BlockVolume.BLOCK_SIZE_BYTES > end.volumeSet().getFrameLimit()) {
      return CompletableFuture.completedFuture(null);
    }
    var _ = proposer.submitAction(new LogEntry.PublishConfirmedIndex());
    return firstOwnFrame
        .thenApplyAsync(frame -> FrameClaim.of(frame, state), scope)
        .thenCompose(
            claim ->
                runOnVolumes(volumes, volume -> volume.writeClaim(FrameClaim.Slot.TAKEOVER, claim)))
        .thenCompose(_ -> runOnVolumes(volumes, this::compareFrames));
  }

  /**
   * Runs {@code step} on every volume that exists. One that merely does not answer may have an
   * unconfirmed frame, which a restore would later take for this log's.
   */
  private CompletableFuture<Void> runOnVolumes(
      List<MirrorVolume> volumes, Function<MirrorVolume, CompletableFuture<Void>> step) {
    List<CompletableFuture<Void>> checks =
        volumes.stream().map(step).map(CompletableFuture::copy).toList();
    skipMissingVolume(volumes, checks);
    var result = new CompletableFuture<Void>();
    checks.forEach(check -> scope.onCompletion(check, _ -> {}, result::completeExceptionally));
    scope.onCompletion(Completions.awaitAll(checks), result::complete, _ -> {});
    return result;
  }

  private void skipMissingVolume(List<MirrorVolume> volumes, List<CompletableFuture<Void>> checks) {
    List<MirrorVolume> missing = volumes.stream().filter(MirrorVolume::isMissing).toList();
    if (volumes.size() - missing.size() >= VolumeSet.READ_QUORUM) {
      missing.forEach(volume -> checks.get(volumes.indexOf(volume)).complete(null));
    }
    if (!checks.stream().allMatch(CompletableFuture::isDone)) {
      scope.scheduleMs(MirroredLog.CHECK_INTERVAL_MS, () -> skipMissingVolume(volumes, checks));
    }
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
    waitUntilIdle(volume, 0, idle);
    return idle.thenCompose(_ -> compareFrames(volume))
        .thenCompose(_ -> compareClaim(volume, FrameClaim.Slot.TAKEOVER));
  }

  /** {@code foreignCount} counts the successive heartbeats that no peer can have written. */
  private void waitUntilIdle(MirrorVolume volume, int foreignCount, CompletableFuture<Void> idle) {
    if (foreignCount == FOREIGN_HEARTBEAT_COUNT) {
      idle.completeExceptionally(new MirrorConflictException(OTHER_LEADER_PROBLEM));
      return;
    }
    scope.onSuccess(
        observeLeaderHeartbeat(volume),
        written -> {
          otherLeaderActive = written;
          if (written) {
            scope.onCompletion(
                consensus.confirmNoPeerLeads(),
                _ -> waitUntilIdle(volume, foreignCount + 1, idle),
                _ -> waitUntilIdle(volume, 0, idle));
          } else {
            idle.complete(null);
          }
        });
  }

  /**
   * A live cluster writes no leader heartbeat while it replaces its leader, or while writes stall.
   * Each poll therefore includes a write.
   */
  private CompletableFuture<Boolean> observeLeaderHeartbeat(MirrorVolume volume) {
    return volume
        .readLeaderHeartbeat()
        .thenCompose(
            firstHeartbeat ->
                HeartbeatObserver.observeWrites(
                    scope,
                    OBSERVATION_MS + consensus.getFailoverDurationMs(),
                    () ->
                        volume
                            .writeHeartbeat()
                            .thenCompose(_ -> volume.readLeaderHeartbeat())
                            .thenApply(heartbeat -> !heartbeat.equals(firstHeartbeat))));
  }

  /** Fails if {@code volume} is fenced, or differs from the log after the last applied frame. */
  private CompletableFuture<Void> compareFrames(MirrorVolume volume) {
    List<CompletableFuture<?>> checks = new ArrayList<>();
    for (MirrorFrame frame : state.getUnconfirmedFrames()) {
      checks.add(compareFrame(volume, frame.start(), frame));
    }
    MirrorCursor end = state.getCommittedCursor();
    if (end.volumeSet().equals(state.getAppliedCursor().volumeSet())) {
      checks.add(compareFrame(volume, end, null));
    }
    checks.add(compareClaim(volume, FrameClaim.Slot.WRITE));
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

  /** Fails if a write of a frame that the log lacks may still be in flight. */
  private CompletableFuture<Void> compareClaim(MirrorVolume volume, FrameClaim.Slot slot) {
    return volume
        .readClaim(slot)
        .thenAccept(
            claim -> {
              if (claim.isPresent() && claim.get().conflictsWith(state)) {
                throw MirrorConflictException.requireRestore(
                    "The controllers' log is damaged or older than the mirror: it lacks the entry for position=%d on volumeId=%s."
                        .formatted(claim.get().position(), volume.getVolumeId()));
              }
            });
  }

  private static CompletableFuture<Void> compareFrame(
      MirrorVolume volume, MirrorCursor start, @Nullable MirrorFrame expected) {
    return MirrorVolume.readUnlessPresent(
            volume.readFrame(start), () -> volume.readFrameCopy(start))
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
