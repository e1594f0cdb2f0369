package io.tidelog.cli.command;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a volume from a host that the controller has not recorded, and that its audit therefore
 * detaches every few seconds. A read blocks its caller. Thread-safe.
 */
final class ReattachingVolume implements BlockVolume {
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final Supplier<BlockVolume> attachAndOpen;
  private @Nullable BlockVolume volume;

  ReattachingVolume(Supplier<BlockVolume> attachAndOpen) {
    this.attachAndOpen = attachAndOpen;
  }

  @Override
  public synchronized CompletableFuture<ByteBuf> readBlocks(long position, int sizeBytes) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        if (volume == null) {
          volume = attachAndOpen.get();
        }
        return CompletableFuture.completedFuture(volume.readBlocks(position, sizeBytes).join());
      } catch (CompletionException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT || !mayBeDetached(e)) {
          return CompletableFuture.failedFuture(e);
        }
        close();
      }
    }
  }

  /** A detached device reports an I/O error, and an attachment fails during a detachment. */
  private static boolean mayBeDetached(CompletionException error) {
    return error.getCause() instanceof VolumeException cause
        && (cause.getKind() == VolumeException.Kind.NOT_ATTACHED
            || cause.getKind() == VolumeException.Kind.UNAVAILABLE);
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
    if (volume != null) {
      volume.close();
      volume = null;
    }
  }
}
