package io.tidelog.log;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.wal.WalLayout;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
 * closes only this WAL.
 */
final class RecoveredWal extends HeldWal {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveredWal.class);

  private final LogContext containedContext;

  private SegmentSource segments = new LostTails();

  /** Null unless this broker followed the WAL. Only the first attempt to recover uses it. */
  private WalFollower.@Nullable FollowedWal followed;

  private LoadBudget.@Nullable Reservation scanMemory;

  /** The view version from which the tails are known to match the view. */
  private long readyVersion = Long.MAX_VALUE;

  RecoveredWal(LogContext context, Wal wal, WalFollower.@Nullable FollowedWal followed) {
    super(context, wal);
    this.followed = followed;
    containedContext = new LogContext(context, this::runContained);
  }

  @Override
  void openWal() {
    if (wal.isLost()) {
      readyVersion = 0;
    } else if (followed != null) {
      opener.adoptVolume(followed.volume());
    } else {
      opener.openVolume();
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
            tails.checkCoverage(wal.walEpoch(), context.getView());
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

  @Override
  public void onReserved(BlockVolume volume) {
    CompletableFuture<WalRecovery> recovery;
    if (followed == null) {
      recovery =
          CompletableFuture.completedFuture(
              new WalRecovery(volume, WalLayout.of(wal), context.dependencies.worker()));
    } else {
      context.countEvent(LogEvent.WAL_RECOVERED_BY_FOLLOWER);
      recovery = followed.recovery();
      followed = null;
    }
    ClusterView view = context.getView();
    context.scheduler.onCompletion(
        recovery.thenCompose(started -> started.recoverWal(wal, view, this::reserveScanMemory)),
        result -> {
          releaseScanMemory();
          if (wal.endPosition() == Wal.UNKNOWN_END) {
            commitEnd(volume, result);
          } else if (!isClosed()) {
            context.countEvent(LogEvent.WAL_RECOVERED_AT_COMMITTED_END);
            adoptTails(volume, result, 0);
          }
        },
        error -> {
          releaseScanMemory();
          opener.retryStep(() -> onReserved(volume), error);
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

  private void commitEnd(BlockVolume volume, WalRecovery.Result recovered) {
    context.submitUntilDecided(
        new BrokerCommand.CommitWalEnd(wal.walEpoch(), wal.holderEpoch(), recovered.endPosition()),
        () -> !isClosed(),
        result -> {
          if (result.status() == CommandResult.Status.OK) {
            context.countEvent(LogEvent.WAL_RECOVERED);
            adoptTails(volume, recovered, result.version());
          } else {
            onSuperseded();
          }
        });
  }

  private void adoptTails(BlockVolume volume, WalRecovery.Result result, long commitVersion) {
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
        new SegmentLoader(
            containedContext,
            wal.holderEpoch(),
            volume,
            WalLayout.of(wal).dataRing(),
            null,
            () -> endPosition,
            () -> endPosition);
    // The writer released tails on views of up to this version.
    readyVersion = commitVersion;
    context.effects.addEffect(LogEffects.Kind.WAL_OPENED);
  }

  private void runContained(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      closeAsCorrupt(e);
    }
  }

  /** Returns the result of {@code task} or, after its exception, that of {@code getFallback}. */
  private <T> T callContained(Supplier<T> task, Supplier<T> getFallback) {
    try {
      return task.get();
    } catch (RuntimeException e) {
      closeAsCorrupt(e);
      return getFallback.get();
    }
  }

  private void closeAsCorrupt(RuntimeException error) {
    opener.reportCorruption(error);
    close(false);
  }
}
