package io.tidelog.log;

import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Wal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A WAL during one holder epoch of this broker. Confined to the log's thread. */
sealed interface HeldWal permits WriterWal, RecoveredWal {
  long TICK_MS = 250;

  /** Returns the WAL as it was granted to this holder. */
  Wal getWal();

  /** Starts to reserve the volume and, for a recoverer, to read it. */
  void openWal();

  /** Becomes ready if the volume and the view allow it, and returns whether it did so now. */
  boolean tryActivateWal();

  /** Returns whether the tails follow the view. */
  boolean isReady();

  List<WalTail> getAllTails();

  long sumOverTails(ToLongFunction<WalTail> getValue);

  /** See {@link TailManager#reconcilePartition}. The WAL must be ready. */
  void reconcilePartition(long partitionId, @Nullable Partition partition);

  /** See {@link TailManager#finishReconciliation}. The WAL must be ready. */
  void finishReconciliation();

  /** Runs every {@link #TICK_MS} while the WAL is ready. */
  void runTick();

  /** The WAL must be ready. */
  CompletableFuture<PeerResponse> handlePeerRequest(PeerRequest request);

  /** Discards everything. {@code fenced} tells that another holder may have the partitions. */
  void close(boolean fenced);
}
