package io.tidelog.controller.mirror;

import io.tidelog.cloud.volume.VolumeManager;
import io.tidelog.common.Completions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replays the mirror onto a state from the bucket, and follows each switch to the next set. */
final class MirrorReader {
  enum Mode {
    /** Writes nothing, and observes the last set for heartbeats. */
    INSPECT,
    /** Also rewrites a block in each poll, because a stall of writes hides the heartbeats. */
    PROBE,
    /** Fences each volume that it uses before it reads any. */
    FENCE
  }

  /** Why a replay ended. */
  enum Outcome {
    /** No volume has another frame. */
    COMPLETE,
    /** Too few volumes exist, so the state may lack confirmed entries. */
    VOLUME_MISSING,
    /** Like {@link #VOLUME_MISSING}, but its storage has no volume of the cluster at all. */
    STORAGE_UNVERIFIED,
    /** The frames end before the backup, as on a former copy of the volumes. */
    OUTDATED,
    /** The frames end before an entry that had taken effect. */
    DAMAGED,
    /** The frames end before the index that the leader has stored in the bucket. */
    REVERTED,
    /** Another process of this host has a volume open, so the mirror cannot be read. */
    LOCKED,
    /** A controller still writes to the mirror. */
    IN_USE;

    boolean isIncomplete() {
      return this == VOLUME_MISSING
          || this == STORAGE_UNVERIFIED
          || this == DAMAGED
          || this == REVERTED;
    }

    Outcome withLostDecisions() {
      return this == COMPLETE || this == OUTDATED ? REVERTED : this;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(MirrorReader.class);
  private static final long OBSERVATION_MS = 3 * MirrorVolume.HEARTBEAT_INTERVAL_MS;

  private static final long MISSING_CHECK_INTERVAL_MS = 250;

  /** A process that is exiting may still hold its lock. */
  private static final long LOCK_TIMEOUT_MS = 5_000;

  private final MirrorContext context;
  private final MirroredState state;
  private final Mode mode;
  private final boolean trustsRestartedVolumes;
  private final TaskScope scope;
  private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();

  /** The missing volumes of each set that has too few left. */
  private final Set<String> missingVolumeIds = new HashSet<>();

  private final List<String> skippedMissingVolumeIds = new ArrayList<>();
  private final List<String> passedVolumeIds = new ArrayList<>();
  private List<MirrorVolume> volumes = List.of();
  private long lockedDurationMs;

  /** Whether the current set is read without a volume that does not answer. */
  private boolean volumeSkipped;

  private boolean waitReported;

  private MirrorReader(
      MirrorContext context, MirroredState state, Mode mode, boolean trustsRestartedVolumes) {
    this.trustsRestartedVolumes = trustsRestartedVolumes;
    this.context = context;
    this.state = state;
    this.mode = mode;
    scope = new TaskScope(context.scheduler());
  }

  /** Applies every later frame to {@code state}. */
  static CompletableFuture<Outcome> replayMirror(
      MirrorContext context, MirroredState state, Mode mode, boolean trustsRestartedVolumes) {
    if (state.getGeneration() == null) {
      return CompletableFuture.completedFuture(Outcome.VOLUME_MISSING);
    }
    var reader = new MirrorReader(context, state, mode, trustsRestartedVolumes);
    reader.openSet();
    reader.checkMissingVolumes();
    return reader.outcome;
  }

  private void openSet() {
    volumes.forEach(MirrorVolume::close);
    context.updateServices(state);
    volumes = MirrorVolume.openSet(context, state.getAppliedCursor().volumeSet());
    volumeSkipped = false;
    skippedMissingVolumeIds.clear();
    for (MirrorVolume volume : volumes) {
      volume.monitorOperations();
      var _ = volume.checkForRestart();
    }
    startReplay();
  }

  private void startReplay() {
    if (mode == Mode.FENCE) {
      scope.onSuccess(
          Completions.awaitAll(volumes.stream().map(MirrorVolume::writeFence).toList()),
          _ -> replayNextFrame());
    } else {
      replayNextFrame();
    }
  }

  private void replayNextFrame() {
    scope.onSuccess(
        readNextFrame(), frame -> frame.ifPresentOrElse(this::applyFrame, this::finishReplay));
  }

  /**
   * A copy replaces a damaged frame. It may be a defeated leader's, so any frame has precedence.
   */
  private CompletableFuture<Optional<MirrorFrame>> readNextFrame() {
    MirrorCursor cursor = state.getAppliedCursor();
    return MirrorVolume.readUnlessPresent(
        findFrame(volume -> volume.readFrame(cursor)),
        () -> findFrame(volume -> volume.readFrameCopy(cursor)));
  }

  private CompletableFuture<Optional<MirrorFrame>> findFrame(
      Function<MirrorVolume, CompletableFuture<Optional<MirrorFrame>>> read) {
    return readEachVolume(read)
        .thenApply(frames -> frames.stream().flatMap(Optional::stream).findFirst());
  }

  private void applyFrame(MirrorFrame frame) {
    state.addEntry(frame.index(), LogEntry.decodeEntry(frame.entry()), frame.entry());
    state.confirmEntries(frame.index());
    if (state.getAppliedCursor().volumeSet().equals(frame.start().volumeSet())) {
      replayNextFrame();
    } else {
      openSet();
      passedVolumeIds.addAll(frame.start().volumeSet().volumeIds());
      while (passedVolumeIds.size() > MirrorRotation.MAX_ATTACHED_RETIRED_COUNT) {
        detachVolume(passedVolumeIds.removeFirst());
      }
    }
  }

  /** An outage of the bucket may have left more sets than this host can attach. */
  private void detachVolume(String volumeId) {
    var _ =
        scope.retryCall(
            "detach the mirror's retired volumeId=" + volumeId,
            TaskScope.CLOUD_TIMEOUT_MS,
            () ->
                MirrorRotation.ignoreMissingVolume(
                    context
                        .volumeManager()
                        .forceDetachVolume(volumeId, context.volumeHost().getHostId())));
  }

  /** Continues without a missing volume, whose operations never complete. */
  private void checkMissingVolumes() {
    lockedDurationMs =
        volumes.stream().anyMatch(MirrorVolume::isLocked)
            ? lockedDurationMs + MISSING_CHECK_INTERVAL_MS
            : 0;
    if (lockedDurationMs > LOCK_TIMEOUT_MS) {
      reportOutcome(Outcome.LOCKED);
      return;
    }
    if (volumeSkipped && volumes.stream().anyMatch(MirrorVolume::isMissing)) {
      openSet();
    } else if (volumes.stream().anyMatch(MirrorVolume::isMissing)) {
      for (MirrorVolume volume : volumes.stream().filter(MirrorVolume::isMissing).toList()) {
        skippedMissingVolumeIds.add(volume.getVolumeId());
        volume.close();
      }
      volumes = volumes.stream().filter(volume -> !volume.isMissing()).toList();
      if (volumes.size() < state.getAppliedCursor().volumeSet().getRestoreQuorum()) {
        missingVolumeIds.addAll(skippedMissingVolumeIds);
      }
      startReplay();
    } else if (volumes.size() > VolumeSet.READ_QUORUM) {
      skipStalledVolume();
    }
    scope.scheduleMs(MISSING_CHECK_INTERVAL_MS, this::checkMissingVolumes);
  }

  /** Two volumes suffice, unless one of them may have an old disk. */
  private void skipStalledVolume() {
    List<MirrorVolume> answering = volumes.stream().filter(volume -> !volume.isStalled()).toList();
    if (answering.size() != VolumeSet.READ_QUORUM) {
      return;
    }
    if (trustsRestartedVolumes || answering.stream().noneMatch(MirrorVolume::hasRestarted)) {
      volumes.stream().filter(MirrorVolume::isStalled).forEach(MirrorVolume::close);
      volumes = answering;
      volumeSkipped = true;
      startReplay();
    } else if (!waitReported) {
      waitReported = true;
      LOG.warn(
          "Only the mirror's volumeIds={} answer, and a service of theirs has restarted, possibly with an old disk. Start the third volume's service, with an empty disk if its own is lost. If the two kept their disks, you can add --force instead.",
          answering.stream().map(MirrorVolume::getVolumeId).toList());
    }
  }

  /** Repeats the check for restarts, which covers only earlier reads. */
  private void finishReplay() {
    if (volumeSkipped && !trustsRestartedVolumes) {
      scope.onSuccess(
          readEachVolume(MirrorVolume::checkForRestart),
          restarts -> {
            if (restarts.contains(true)) {
              openSet();
            } else {
              classifyEnd();
            }
          });
    } else {
      classifyEnd();
    }
  }

  private void classifyEnd() {
    if (!missingVolumeIds.isEmpty()) {
      scope.onSuccess(
          verifyStorage(),
          verified ->
              reportUnlessInUse(verified ? Outcome.VOLUME_MISSING : Outcome.STORAGE_UNVERIFIED));
      return;
    }
    scope.onSuccess(
        readEachVolume(volume -> volume.hasDataBefore(state.getAppliedCursor())),
        results -> checkClaims(results.contains(true) ? Outcome.COMPLETE : Outcome.OUTDATED));
  }

  private void checkClaims(Outcome undamagedResult) {
    scope.onSuccess(
        readEachVolume(volume -> volume.readClaim(FrameClaim.Slot.WRITE)),
        claims ->
            reportUnlessInUse(
                claims.stream()
                        .flatMap(Optional::stream)
                        .anyMatch(claim -> claim.confirmedIndex() > state.getAppliedIndex())
                    ? Outcome.DAMAGED
                    : undamagedResult));
  }

  /** Returns whether the service of each missing volume lists a volume of this cluster. */
  private CompletableFuture<Boolean> verifyStorage() {
    VolumeManager manager = context.volumeManager();
    return scope
        .retryCall("list the volumes", TaskScope.CLOUD_TIMEOUT_MS, manager::listVolumes)
        .thenApply(
            descriptions ->
                descriptions.stream()
                    .filter(volume -> volume.clientToken().contains(state.getClusterId()))
                    .map(volume -> manager.getServiceId(volume.volumeId()))
                    .toList()
                    .containsAll(missingVolumeIds.stream().map(manager::getServiceId).toList()));
  }

  private void reportUnlessInUse(Outcome result) {
    if (mode == Mode.FENCE) {
      reportOutcome(result);
      return;
    }
    scope.onSuccess(
        readEachVolume(MirrorVolume::readHeartbeat)
            .thenCompose(
                heartbeats ->
                    HeartbeatObserver.observeWrites(
                        scope,
                        OBSERVATION_MS,
                        () -> probeWrites().thenCompose(_ -> detectWrites(heartbeats)))),
        written -> reportOutcome(written ? Outcome.IN_USE : result));
  }

  private CompletableFuture<Void> probeWrites() {
    return mode == Mode.PROBE
        ? Completions.awaitAll(volumes.stream().map(MirrorVolume::rewriteLeaderHeartbeat).toList())
        : CompletableFuture.completedFuture(null);
  }

  /** A new frame may be a switch, after which the heartbeats go to another set. */
  private CompletableFuture<Boolean> detectWrites(List<Long> earlierHeartbeats) {
    return readEachVolume(MirrorVolume::readHeartbeat)
        .thenCombine(
            readNextFrame(),
            (heartbeats, frame) -> !heartbeats.equals(earlierHeartbeats) || frame.isPresent());
  }

  private <T> CompletableFuture<List<T>> readEachVolume(
      Function<MirrorVolume, CompletableFuture<T>> read) {
    List<CompletableFuture<T>> reads = volumes.stream().map(read).toList();
    return Completions.awaitAll(reads)
        .thenApply(_ -> reads.stream().map(CompletableFuture::join).toList());
  }

  private void reportOutcome(Outcome result) {
    scope.close();
    volumes.forEach(MirrorVolume::close);
    outcome.complete(result);
  }
}
