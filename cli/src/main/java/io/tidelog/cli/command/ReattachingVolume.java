package io.tidelog.cli.command;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.common.Completions;
import io.tidelog.wal.ReopeningVolume;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a volume from a host that the controller has not recorded, and that its audit therefore
 * detaches every few seconds. One operation runs at a time. Thread-safe.
 */
final class ReattachingVolume implements BlockVolume {
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final Supplier<CompletableFuture<BlockVolume>> attachAndOpen;
  private BlockVolume volume;
  private CompletableFuture<?> lastOperation = CompletableFuture.completedFuture(null);
  private boolean closed;

  /** Each further attempt to attach a missing volume would take as long as an attachment. */
  private volatile @Nullable Throwable absence;

  ReattachingVolume(Supplier<CompletableFuture<BlockVolume>> attachAndOpen) {
    this.attachAndOpen = attachAndOpen;
    volume = new ReopeningVolume(attachAndOpen);
  }

  @Override
  public CompletableFuture<ByteBuf> readBlocks(long position, int sizeBytes) {
    return queueOperation(opened -> opened.readBlocks(position, sizeBytes));
  }

  @Override
  public CompletableFuture<Boolean> mayHaveReverted() {
    return queueOperation(BlockVolume::mayHaveReverted);
  }

  private synchronized <T> CompletableFuture<T> queueOperation(
      Function<BlockVolume, CompletableFuture<T>> operation) {
    CompletableFuture<T> result = lastOperation.thenCompose(_ -> runAttempt(operation, 1));
    lastOperation = result.handle((_, _) -> null);
    return result;
  }

  private synchronized <T> CompletableFuture<T> runAttempt(
      Function<BlockVolume, CompletableFuture<T>> operation, int attemptCount) {
    Throwable knownAbsence = absence;
    if (knownAbsence != null) {
      return CompletableFuture.failedFuture(knownAbsence);
    }
    if (attemptCount > 1 && !closed) {
      volume.close();
      volume = new ReopeningVolume(attachAndOpen);
    }
    return operation
        .apply(volume)
        .exceptionallyCompose(
            error -> {
              Throwable cause = Completions.unwrapFailure(error);
              if (VolumeException.hasKind(cause, VolumeException.Kind.NOT_FOUND)) {
                absence = cause;
              }
              return attemptCount < MAX_ATTEMPT_COUNT && mayBeDetached(cause)
                  ? runAttempt(operation, attemptCount + 1)
                  : CompletableFuture.failedFuture(error);
            });
  }

  /** A detached device reports an I/O error, and an attachment fails during a detachment. */
  private static boolean mayBeDetached(Throwable error) {
    return VolumeException.hasKind(error, VolumeException.Kind.NOT_ATTACHED)
        || VolumeException.hasKind(error, VolumeException.Kind.UNAVAILABLE);
  }

  @Override
  public CompletableFuture<Void> writeBlocks(long position, ByteBuf data) {
    throw new UnsupportedOperationException("The volume is read-only");
  }

  @Override
  public CompletableFuture<ReservationOutcome> reserveVolume(long epoch) {
    throw new UnsupportedOperationException("The volume is read-only");
  }

  @Override
  public synchronized void close() {
    closed = true;
    volume.close();
  }
}
