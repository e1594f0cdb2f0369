package io.tidelog.wal;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Writes one replica. The replica <em>confirms</em> a write once it and all earlier writes of its
 * ring, and then a marker that covers them, were durable before the replica's fence.
 */
sealed interface ReplicaWriter permits StreamWriter, ThreeStepWriter {
  /** Makes both marker blocks valid. It completes before any other call. */
  CompletableFuture<Void> writeInitialMarkers();

  /**
   * Starts {@code write}. Call it on the scheduler, which also runs the callbacks. A confirmation
   * implies those of the ring's earlier writes, whose callbacks may run later or never. A fence is
   * a failure of the kind RESERVATION_CONFLICT.
   */
  void submitWrite(RingWrite write, Runnable onConfirmed, Consumer<Throwable> onFailure);

  /** Starts no further operation for the submitted writes. Call it on the scheduler. */
  default void stopWrites() {}
}
