package io.tidelog.controller.mirror;

import io.tidelog.common.Completions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Replays the mirror onto a state from the bucket, and follows each switch to the next pair. */
final class MirrorReader {
  /** Why a replay ended. */
  enum Outcome {
    /** Neither volume has another frame. */
    COMPLETE,
    /** A volume does not exist, so the state may lack confirmed entries. */
    VOLUME_MISSING,
    /** The frames end before an entry that had taken effect. */
    DAMAGED,
    /** Another process of this host has a volume open, so the mirror cannot be read. */
    LOCKED,
    /** A controller still writes to the mirror. */
    IN_USE;

    boolean isIncomplete() {
      return this == VOLUME_MISSING || this == DAMAGED;
    }
  }

  private static final long OBSERVATION_MS = 3 * MirrorVolume.HEARTBEAT_INTERVAL_MS;
  private static final long MISSING_CHECK_INTERVAL_MS = 250;

  /** A process that is exiting may still hold its lock. */
  private static final long LOCK_TIMEOUT_MS = 5_000;

  private final MirrorContext context;
  private final MirroredState state;
  private final boolean fences;
  private final TaskScope scope;
  private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
  private List<MirrorVolume> volumes = List.of();
  private boolean volumeMissing;
  private long lockedDurationMs;

  private MirrorReader(MirrorContext context, MirroredState state, boolean fences) {
    this.context = context;
    this.state = state;
    this.fences = fences;
    scope = new TaskScope(context.scheduler());
  }

  /**
   * Applies every later frame to {@code state}. If {@code fences}, both volumes of a pair are
   * fenced before either is read. Otherwise nothing is written, and the last pair is observed for
   * heartbeats.
   */
  static CompletableFuture<Outcome> replayMirror(
      MirrorContext context, MirroredState state, boolean fences) {
    if (state.getGeneration() == null) {
      return CompletableFuture.completedFuture(Outcome.VOLUME_MISSING);
    }
    var reader = new MirrorReader(context, state, fences);
    reader.openPair();
    reader.checkMissingVolumes();
    return reader.outcome;
  }

  private void openPair() {
    volumes.forEach(MirrorVolume::close);
    volumes = MirrorVolume.openPair(context, state.getAppliedCursor().pair());
    startReplay();
  }

  private void startReplay() {
    if (fences) {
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

  private CompletableFuture<Optional<MirrorFrame>> readNextFrame() {
    return readEachVolume(volume -> volume.readFrame(state.getAppliedCursor()))
        .thenApply(frames -> frames.stream().flatMap(Optional::stream).findFirst());
  }

  private void applyFrame(MirrorFrame frame) {
    state.addEntry(frame.index(), LogEntry.decodeEntry(frame.entry()), frame.entry());
    state.confirmEntries(frame.index());
    if (state.getAppliedCursor().pair().equals(frame.start().pair())) {
      replayNextFrame();
    } else {
      openPair();
    }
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
    if (volumes.stream().anyMatch(MirrorVolume::isMissing)) {
      volumes.stream().filter(MirrorVolume::isMissing).forEach(MirrorVolume::close);
      volumes = volumes.stream().filter(volume -> !volume.isMissing()).toList();
      volumeMissing = true;
      startReplay();
    }
    scope.scheduleMs(MISSING_CHECK_INTERVAL_MS, this::checkMissingVolumes);
  }

  private void finishReplay() {
    if (volumeMissing) {
      reportUnlessInUse(Outcome.VOLUME_MISSING);
      return;
    }
    scope.onSuccess(
        readEachVolume(volume -> volume.readClaim(FrameClaim.Slot.WRITE)),
        claims ->
            reportUnlessInUse(
                claims.stream()
                        .flatMap(Optional::stream)
                        .anyMatch(claim -> claim.confirmedIndex() > state.getAppliedIndex())
                    ? Outcome.DAMAGED
                    : Outcome.COMPLETE));
  }

  private void reportUnlessInUse(Outcome result) {
    if (fences) {
      reportOutcome(result);
      return;
    }
    scope.onSuccess(
        readEachVolume(MirrorVolume::readHeartbeat),
        earlier ->
            scope.scheduleMs(
                OBSERVATION_MS,
                () ->
                    scope.onSuccess(
                        detectWrites(earlier),
                        written -> reportOutcome(written ? Outcome.IN_USE : result))));
  }

  /** A new frame may be a switch, after which the heartbeats go to another pair. */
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
