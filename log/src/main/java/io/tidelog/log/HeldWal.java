package io.tidelog.log;

import static java.util.Objects.requireNonNull;

import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Wal;
import io.tidelog.wal.WalStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A WAL during one holder epoch of this broker. Confined to the log's thread. */
abstract sealed class HeldWal implements WalOpener.Listener, TailManager.Holder
    permits WriterWal, RecoveredWal {
  static final long TICK_MS = 250;

  private static final Logger LOG = LoggerFactory.getLogger(HeldWal.class);

  final LogContext context;
  final Wal wal;
  final TailTable tails = new TailTable();
  final WalStore store;
  final WalOpener opener;

  /** Present once the WAL is activated. */
  @Nullable TailManager tailManager;

  HeldWal(LogContext context, Wal wal, WalStore store) {
    this.context = context;
    this.wal = wal;
    this.store = store;
    opener = new WalOpener(context, wal, store, this);
  }

  /** Returns the WAL as it was granted to this holder. */
  Wal getWal() {
    return wal;
  }

  /** Starts to reserve the replicas and, for a recoverer, to read them. */
  abstract void openWal();

  /** Becomes ready if the volume and the view allow it, and returns whether it did so now. */
  abstract boolean tryActivateWal();

  /** Returns whether the tails follow the view. */
  boolean isReady() {
    return tailManager != null && !isClosed();
  }

  @Override
  public boolean isClosed() {
    return opener.isClosed();
  }

  List<WalTail> getAllTails() {
    return tails.getAllTails();
  }

  abstract long getUnuploadedBytes();

  /** See {@link Flusher#isStalled}. */
  boolean isUploadStalled() {
    return isReady() && getTailManager().isUploadStalled();
  }

  /** See {@link TailManager#reconcilePartition}. The WAL must be ready. */
  abstract void reconcilePartition(long partitionId, @Nullable Partition partition);

  /** See {@link TailManager#finishReconciliation}. The WAL must be ready. */
  abstract void finishReconciliation();

  /** Runs every {@link #TICK_MS} while the WAL is ready. */
  abstract void runTick();

  /** The WAL must be ready. */
  abstract CompletableFuture<PeerResponse> handlePeerRequest(PeerRequest request);

  /** Discards everything. {@code fenced} tells that another holder may have the partitions. */
  void close(boolean fenced) {
    if (!isClosed()) {
      LOG.info("Closing walEpoch={}, fenced={}", wal.walEpoch(), fenced);
      opener.close();
      context.dependencies.history().setFlushRate(wal.holderEpoch(), Long.MAX_VALUE);
      onClosed(tails.removeAllTails(), fenced);
    }
  }

  /** Runs once, at the end of {@link #close}. */
  void onClosed(List<WalTail> removedTails, boolean fenced) {}

  @Override
  public void onSuperseded() {
    close(true);
  }

  TailManager getTailManager() {
    return requireNonNull(tailManager);
  }
}
