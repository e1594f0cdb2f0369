package io.tidelog.log;

import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.wal.CorruptWalException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A revoked WAL that this broker recovers, hands off and uploads.
 *
 * <p>The states travel to their targets while the controller commits the WAL's end. Only the
 * handoffs' commits and the uploads wait for that.
 *
 * <p>Its tails come from a volume and may violate any invariant. Stopping the process for that
 * would stop every broker that inherits the WAL, in turn. All code that reads the tails therefore
 * runs in {@link #runContained}, calls nothing outside this WAL synchronously, and on an exception
 * closes only this WAL. After a lack of direct memory, it recovers the WAL again.
 */
final class RecoveredWal extends HeldWal {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveredWal.class);

  private final LogContext containedContext;
  private final OfflineTails offlineTails;
  private boolean recovering;

  /** The most bytes that one attempt to recover has read. Any thread may access this. */
  private final AtomicLong recoveredBytes = new AtomicLong();

  /** Whether the controller has confirmed this holder since a read found damage. */
  private boolean holderConfirmed;

  private SegmentSource segments = new LostTails();

  /** Null unless this broker followed the WAL. Only the first attempt to recover uses it. */
  private WalFollower.@Nullable FollowedWal followed;

  private LoadBudget.@Nullable Reservation scanMemory;

  /** Whether {@link #tails} has the result of a recovery. */
  private boolean recovered;

  /** The end that this holder uses, from its first recovery on. */
  private long endPosition;

  private boolean endCommitted;

  RecoveredWal(LogContext context, Wal wal, WalFollower.@Nullable FollowedWal followed) {
    super(context, wal, followed == null ? context.createStore(wal) : followed.store());
    this.followed = followed;
    endPosition = wal.endPosition();
    endCommitted = endPosition != Wal.UNKNOWN_END;
    containedContext = new LogContext(context, this::runContained);
    offlineTails = new OfflineTails(context, wal, tails);
  }

  @Override
  void openWal() {
    if (wal.isLost()) {
      recovered = true;
    } else {
      opener.runStep(() -> store.fenceReplicas(wal), _ -> recoverTails());
    }
  }

  @Override
  boolean tryActivateWal() {
    if (tailManager != null || isClosed() || !recovered) {
      return false;
    }
    runContained(
        () -> {
          // One missing tail keeps all partitions offline, before any is handed off.
          if (wal.isLost() || checkCoverage()) {
            tailManager = new TailManager(containedContext, wal, tails, this, segments, null);
          }
        });
    return isReady();
  }

  /** Until the commit of the end, a gap may mean that this holder is superseded. */
  private boolean checkCoverage() {
    try {
      tails.checkCoverage(wal.walEpoch(), context.getView(), context.heldPartitions);
      return true;
    } catch (CorruptWalException e) {
      if (endCommitted) {
        throw e;
      }
      return false;
    }
  }

  @Override
  public boolean isEndDecided() {
    return endCommitted;
  }

  @Override
  public boolean isWritable() {
    return false;
  }

  @Override
  long getUnuploadedBytes() {
    return callContained(tails::getUnuploadedBytes, () -> 0L) + offlineTails.getUnuploadedBytes();
  }

  @Override
  void reconcilePartition(long partitionId, @Nullable Partition partition) {
    runContained(
        () -> {
          if (offlineTails.prepareTail(partitionId, partition)) {
            getTailManager().reconcilePartition(partitionId, partition);
          }
        });
  }

  @Override
  void finishReconciliation() {
    runContained(getTailManager()::finishReconciliation);
  }

  @Override
  void runTick() {
    runContained(
        () -> {
          if (!wal.isLost()) {
            offlineTails.runTick(getTailManager());
          }
          getTailManager().maintainBacklog();
        });
  }

  /** Returns whether its partitions have no target, and take little memory. */
  boolean isUnloaded() {
    return offlineTails.isEncoded();
  }

  /** Rises while a recovery makes progress, but not while it repeats a failure. */
  long getRecoveredBytes() {
    return recoveredBytes.get();
  }

  private void dropTails() {
    tailManager = null;
    recovered = false;
    tails.removeAllTails();
    offlineTails.removeAllTails();
    segments.releaseSegments(Long.MAX_VALUE);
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
    Wal current = view.wals().getOrDefault(wal.walEpoch(), wal).withEndPosition(endPosition);
    context.scheduler.onCompletion(
        recovery.thenCompose(
            started ->
                started.recoverWal(
                    current,
                    view,
                    this::reserveScanMemory,
                    readBytes -> recoveredBytes.accumulateAndGet(readBytes, Math::max))),
        result -> {
          releaseScanMemory();
          if (isClosed()) {
            return;
          }
          if (endPosition == Wal.UNKNOWN_END) {
            endPosition = result.endPosition();
            commitEnd();
          } else {
            context.countEvent(LogEvent.WAL_RECOVERED_AT_COMMITTED_END);
          }
          runContained(() -> adoptTails(result));
        },
        error -> {
          releaseScanMemory();
          retryRecovery(error);
        });
  }

  /**
   * A superseded holder with a stale view may read replicas that are being deleted, which looks
   * like damage. An empty commit asks the controller first.
   */
  private void retryRecovery(Throwable error) {
    // Only the fence finds a replica that was declared lost and has returned.
    Runnable nextAttempt = wal.getLostVolumeIds().isEmpty() ? this::recoverTails : this::openWal;
    if (holderConfirmed || !(error instanceof CorruptWalException)) {
      opener.retryStep(nextAttempt, error);
      return;
    }
    context.submitUntilDecided(
        new BrokerCommand.CommitHandoffs(wal.walEpoch(), wal.holderEpoch(), List.of()),
        () -> !isClosed(),
        result -> {
          holderConfirmed = true;
          if (result.status() == CommandResult.Status.STALE_EPOCH) {
            onSuperseded();
          } else {
            opener.retryStep(nextAttempt, error);
          }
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

  private void commitEnd() {
    context.submitUntilDecided(
        new BrokerCommand.CommitWalEnd(
            wal.walEpoch(), wal.holderEpoch(), endPosition, store.isEndUnverified()),
        () -> !isClosed(),
        result -> {
          if (result.status() == CommandResult.Status.OK) {
            context.countEvent(LogEvent.WAL_RECOVERED);
            endCommitted = true;
            context.effects.addEffect(LogEffects.Kind.WAL_OPENED);
          } else {
            onSuperseded();
          }
        });
  }

  private void adoptTails(WalRecovery.Result result) {
    recovering = false;
    LOG.info(
        "Recovered walEpoch={} with endPosition={}, tailCount={}, stateReadBytes={}, dataReadBytes={}",
        wal.walEpoch(),
        result.endPosition(),
        result.tails().size(),
        result.stateReadBytes(),
        result.dataReadBytes());
    result.tails().forEach(tails::addTail);
    segments =
        new SegmentLoader(
            containedContext, wal, store, null, result::endPosition, result::endPosition);
    // The writer released tails only on views before the revocation, which this broker has seen.
    recovered = true;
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
