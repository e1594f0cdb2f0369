package io.tidelog.wal;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.CommitStream;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.common.Completions;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A volume that its first operation opens. The next operation opens it again if that has failed, or
 * if an operation has found the handle invalid, as a new attachment leaves it. A failed operation
 * is not repeated, and a commit stream stays with its handle. Thread-safe.
 */
public final class ReopeningVolume implements BlockVolume {
  private final Supplier<CompletableFuture<BlockVolume>> openHandle;

  @GuardedBy("this")
  private @Nullable CompletableFuture<BlockVolume> handle;

  @GuardedBy("this")
  private boolean closed;

  public ReopeningVolume(Supplier<CompletableFuture<BlockVolume>> openHandle) {
    this.openHandle = openHandle;
  }

  @Override
  public CompletableFuture<Void> writeBlocks(long position, ByteBuf data) {
    CompletableFuture<BlockVolume> usedHandle = getHandle();
    var _ =
        usedHandle.whenComplete(
            (_, error) -> {
              if (error != null) {
                data.release();
              }
            });
    return callHandle(usedHandle, volume -> volume.writeBlocks(position, data));
  }

  @Override
  public CompletableFuture<ByteBuf> readBlocks(long position, int sizeBytes) {
    return callHandle(getHandle(), volume -> volume.readBlocks(position, sizeBytes));
  }

  @Override
  public CompletableFuture<ReservationOutcome> reserveVolume(long epoch) {
    return callHandle(getHandle(), volume -> volume.reserveVolume(epoch));
  }

  @Override
  public CompletableFuture<Optional<CommitStream>> openCommitStream() {
    return callHandle(getHandle(), BlockVolume::openCommitStream);
  }

  @Override
  public CompletableFuture<Boolean> mayHaveReverted() {
    return callHandle(getHandle(), BlockVolume::mayHaveReverted);
  }

  @Override
  public synchronized void close() {
    closed = true;
    closeHandle(handle);
  }

  private synchronized CompletableFuture<BlockVolume> getHandle() {
    if (closed) {
      return CompletableFuture.failedFuture(
          new VolumeException(Kind.REJECTED, "The volume is closed"));
    }
    if (handle == null || handle.isCompletedExceptionally()) {
      handle = openHandle.get();
    }
    return handle;
  }

  private <T> CompletableFuture<T> callHandle(
      CompletableFuture<BlockVolume> usedHandle,
      Function<BlockVolume, CompletableFuture<T>> operation) {
    // A future would capture an exception of the write path, which must halt the broker.
    CompletableFuture<T> result =
        usedHandle.state() == Future.State.SUCCESS
            ? operation.apply(usedHandle.resultNow())
            : usedHandle.thenCompose(operation);
    return result.whenComplete(
        (_, error) -> {
          if (error != null
              && VolumeException.hasKind(Completions.unwrapFailure(error), Kind.NOT_ATTACHED)) {
            closeHandle(usedHandle);
          }
        });
  }

  @SuppressWarnings("ReferenceEquality") // Each open returns a new future.
  private synchronized void closeHandle(@Nullable CompletableFuture<BlockVolume> usedHandle) {
    if (usedHandle != null && usedHandle == handle) {
      handle = null;
      var _ = usedHandle.thenAccept(BlockVolume::close);
    }
  }
}
