package io.tidelog.log;

import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.CommandResult;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A revoked WAL that this broker recovers, hands off and uploads.
 *
 * <p>Its tails come from a volume and may violate any invariant. Stopping the process for that
 * would stop every broker that inherits the WAL, in turn. All code that reads the tails therefore
 * runs in {@link #runContained}, calls nothing outside this WAL synchronously, and on an exception
 * closes only this WAL. After a lack of direct memory, it recovers the WAL again.
 */
final class RecoveredWal extends HeldWal {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveredWal.class);

  private static final long UNLOAD_DELAY_TICK_COUNT = 2_000 / TICK_MS;
  private static final long RELOAD_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  /** Whether the tails are in memory. Only an idle WAL leaves the first phase. */
  private enum LoadPhase {
    FIRST_LOAD,
    UNLOADED,
    RELOAD_REQUESTED,
    RELOADED
  }

  private final LogContext containedContext;
  private LoadPhase loadPhase = LoadPhase.FIRST_LOAD;

  /** The partitions of this WAL for which the view shows an attempt. */
  private final Set<Long> attemptedPartitionIds = new HashSet<>();

  private long idleTickCount;
  private long reloadStartNs;
  private boolean recovering;

  /** Whether the last read of {@link #probeVolume} has yet to succeed. */
  private boolean probePending;

  private SegmentSource segments = new LostTails();

  /** Null unless this broker followed the WAL. Only the first attempt to recover uses it. */
  private WalFollower.@Nullable FollowedWal followed;

  private LoadBudget.@Nullable Reservation scanMemory;

  /** The view version from which the tails are known to match the view. */
  private long readyVersion = Long.MAX_VALUE;

  RecoveredWal(LogContext context, Wal wal, WalFollower.@Nullable FollowedWal followed) {
    super(context, wal, followed == null ? context.createStore(wal) : followed.store());
    this.followed = followed;
    containedContext = new LogContext(context, this::runContained);
  }

  @Override
  void openWal() {
    if (wal.isLost()) {
      readyVersion = 0;
    } else {
      opener.runStep(() -> store.fenceReplicas(wal), _ -> recoverTails());
    }
  }

  @Override
  boolean tryActivateWal() {
    if (tailManager != null || isClosed() || context.getView().version() < readyVersion) {
      return false;
    }
    runContained(
        () -> {
          // One missing tail keeps all partitions offline, before any is handed off.
          if (!wal.isLost()) {
            tails.checkCoverage(wal.walEpoch(), context.getView(), context.heldPartitions);
          }
          tailManager = new TailManager(containedContext, wal, tails, this, segments, null);
        });
    return isReady();
  }

  @Override
  public boolean isWritable() {
    return false;
  }

  @Override
  long getUnuploadedBytes() {
    return callContained(tails::getUnuploadedBytes, () -> 0L);
  }

  @Override
  void reconcilePartition(long partitionId, @Nullable Partition partition) {
    runContained(() -> getTailManager().reconcilePartition(partitionId, partition));
  }

  @Override
  void finishReconciliation() {
    runContained(getTailManager()::finishReconciliation);
  }

  @Override
  void runTick() {
    runContained(getTailManager()::maintainBacklog);
    attemptedPartitionIds.removeIf(
        partitionId -> !isAttempted(context.getView().findPartition(partitionId)));
    idleTickCount = attemptedPartitionIds.isEmpty() ? idleTickCount + 1 : 0;
  }

  /** Must be called for each changed partition, also while the WAL is not ready. */
  void recordAttempt(Partition partition) {
    if (isAttempted(partition)) {
      attemptedPartitionIds.add(partition.partitionId());
      idleTickCount = 0;
      if (loadPhase == LoadPhase.UNLOADED) {
        loadPhase = LoadPhase.RELOAD_REQUESTED;
        probeVolume();
      }
    }
  }

  /** Drops the tails if none is being handed off, and no reader or upload needs them. */
  void unloadTailsIfIdle() {
    if (isReady()
        && !wal.isLost()
        && idleTickCount >= UNLOAD_DELAY_TICK_COUNT
        && tails.hasOpenTail()
        && callContained(() -> tails.getUnuploadedSegments().isEmpty(), () -> false)) {
      LOG.info("Unloading walEpoch={}, whose partitions have no target", wal.walEpoch());
      loadPhase = LoadPhase.UNLOADED;
      dropTails();
    }
  }

  private void dropTails() {
    tailManager = null;
    readyVersion = Long.MAX_VALUE;
    tails.removeAllTails();
    segments.releaseSegments(Long.MAX_VALUE);
  }

  boolean isUnloaded() {
    return loadPhase == LoadPhase.UNLOADED;
  }

  /** A reload counts against the broker's memory, so none starts on a volume that fails reads. */
  boolean needsReload() {
    return loadPhase == LoadPhase.RELOAD_REQUESTED && !probePending;
  }

  /** Makes {@link #needsReload} false until a read of the volume succeeds. */
  void probeVolume() {
    probePending = true;
    context.scheduler.onCompletion(
        store.readMarkers(),
        _ -> probePending = false,
        error -> opener.retryStep(this::probeVolume, error));
  }

  boolean hasReloadedPartitions() {
    return loadPhase == LoadPhase.RELOADED && (!isReady() || tails.hasOpenTail());
  }

  boolean isReloadOverdue() {
    return recovering && context.scheduler.getTimeNs() - reloadStartNs > RELOAD_TIMEOUT_NS;
  }

  void reloadTails() {
    reloadStartNs = context.scheduler.getTimeNs();
    loadPhase = LoadPhase.RELOADED;
    recoverTails();
  }

  private boolean isAttempted(@Nullable Partition partition) {
    return partition != null
        && partition.walEpoch() == wal.walEpoch()
        && partition.attempt() != null;
  }

  @Override
  CompletableFuture<PeerResponse> handlePeerRequest(PeerRequest request) {
    TailReader reader = getTailManager().getReader();
    return callContained(
        () ->
            switch (request) {
              case PeerRequest.TransferStates _ ->
                  PeerResponse.refuseRequest("walEpoch=%d is revoked", wal.walEpoch());
              case PeerRequest.ReadTail read -> reader.readTail(read);
              case PeerRequest.SearchTail search -> reader.searchTail(search);
            },
        () -> PeerResponse.refuseRequest("walEpoch=%d is corrupt", wal.walEpoch()));
  }

  private void recoverTails() {
    recovering = true;
    CompletableFuture<WalRecovery> recovery;
    if (followed == null) {
      recovery =
          CompletableFuture.completedFuture(new WalRecovery(store, context.dependencies.worker()));
    } else {
      context.countEvent(LogEvent.WAL_RECOVERED_BY_FOLLOWER);
      recovery = followed.recovery();
      followed = null;
    }
    ClusterView view = context.getView();
    // A reload uses the end that this holder has committed.
    Wal current = view.wals().getOrDefault(wal.walEpoch(), wal);
    context.scheduler.onCompletion(
        recovery.thenCompose(started -> started.recoverWal(current, view, this::reserveScanMemory)),
        result -> {
          releaseScanMemory();
          if (current.endPosition() == Wal.UNKNOWN_END) {
            commitEnd(result);
          } else if (!isClosed()) {
            context.countEvent(LogEvent.WAL_RECOVERED_AT_COMMITTED_END);
            runContained(() -> adoptTails(result, 0));
          }
        },
        error -> {
          releaseScanMemory();
          opener.retryStep(this::recoverTails, error);
        });
  }

  @Override
  void onClosed(List<WalTail> removedTails, boolean fenced) {
    releaseScanMemory();
    segments.releaseSegments(Long.MAX_VALUE);
  }

  /** Only an operator may declare the volume lost. */
  @Override
  public void onVolumeMissing() {}

  @Override
  public void runAfterAppends(Runnable task) {
    containedContext.scheduler.execute(task);
  }

  /** The volume is deleted as a whole. */
  @Override
  public void trimSegments(long number) {}

  /** Any thread may call this. The result does not complete if the WAL closes first. */
  private CompletableFuture<Void> reserveScanMemory(long sizeBytes) {
    var granted = new CompletableFuture<Void>();
    context.scheduler.execute(
        () -> {
          if (!isClosed()) {
            scanMemory =
                context.recoveryBudget.reserveMemory(sizeBytes, () -> granted.complete(null));
          }
        });
    return granted;
  }

  private void releaseScanMemory() {
    if (scanMemory != null) {
      scanMemory.releaseMemory();
      scanMemory = null;
    }
  }

  private void commitEnd(WalRecovery.Result recovered) {
    context.submitUntilDecided(
        new BrokerCommand.CommitWalEnd(
            wal.walEpoch(), wal.holderEpoch(), recovered.endPosition(), store.isEndUnverified()),
        () -> !isClosed(),
        result -> {
          if (result.status() == CommandResult.Status.OK) {
            context.countEvent(LogEvent.WAL_RECOVERED);
            runContained(() -> adoptTails(recovered, result.version()));
          } else {
            onSuperseded();
          }
        });
  }

  private void adoptTails(WalRecovery.Result result, long commitVersion) {
    recovering = false;
    LOG.info(
        "Recovered walEpoch={} with endPosition={}, tailCount={}, stateReadBytes={}, dataReadBytes={}",
        wal.walEpoch(),
        result.endPosition(),
        result.tails().size(),
        result.stateReadBytes(),
        result.dataReadBytes());
    result.tails().forEach(tails::addTail);
    long endPosition = result.endPosition();
    segments =
        new SegmentLoader(containedContext, wal, store, null, () -> endPosition, () -> endPosition);
    // The writer released tails on views of up to this version.
    readyVersion = commitVersion;
    context.effects.addEffect(LogEffects.Kind.WAL_OPENED);
  }

  private void runContained(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | OutOfMemoryError e) {
      handleFailure(e);
    }
  }

  /** Returns the result of {@code task} or, after its exception, that of {@code getFallback}. */
  private <T> T callContained(Supplier<T> task, Supplier<T> getFallback) {
    try {
      return task.get();
    } catch (RuntimeException | OutOfMemoryError e) {
      handleFailure(e);
      return getFallback.get();
    }
  }

  private void handleFailure(Throwable error) {
    if (wal.isLost() || !(error instanceof OutOfMemoryError)) {
      opener.reportCorruption(error);
      close(false);
    } else if (!recovering) {
      recovering = true;
      dropTails();
      opener.retryStep(this::recoverTails, error);
    }
  }
}
