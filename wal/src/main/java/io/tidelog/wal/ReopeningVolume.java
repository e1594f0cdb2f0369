package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeHost;
import io.tidelog.common.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A volume that is opened again after an operation finds its handle invalid, as a new attachment
 * leaves it. The failed operation is not repeated.
 *
 * <p>Operations may start on any thread. Only the scheduler changes the state.
 */
public final class ReopeningVolume implements BlockVolume {
  private final VolumeHost host;
  private final String volumeId;
  private final Scheduler scheduler;
  private volatile BlockVolume handle;
  private boolean invalid;
  private boolean opening;
  private boolean closed;

  public ReopeningVolume(
      VolumeHost host, String volumeId, BlockVolume firstHandle, Scheduler scheduler) {
    this.host = host;
    this.volumeId = volumeId;
    this.scheduler = scheduler;
    handle = firstHandle;
  }

  @Override
  public CompletableFuture<Void> writeBlocks(long position, ByteBuf data) {
    return callHandle(volume -> volume.writeBlocks(position, data));
  }

  @Override
  public CompletableFuture<ByteBuf> readBlocks(long position, int sizeBytes) {
    return callHandle(volume -> volume.readBlocks(position, sizeBytes));
  }

  @Override
  public CompletableFuture<ReservationOutcome> reserveVolume(long epoch) {
    return callHandle(volume -> volume.reserveVolume(epoch));
  }

  /** Call it on the scheduler. */
  @Override
  public void close() {
    closed = true;
    handle.close();
  }

  private <T> CompletableFuture<T> callHandle(
      Function<BlockVolume, CompletableFuture<T>> operation) {
    BlockVolume usedHandle = handle;
    CompletableFuture<T> result = operation.apply(usedHandle);
    scheduler.onCompletion(result, _ -> {}, error -> reopenIfInvalid(usedHandle, error));
    return result;
  }

  @SuppressWarnings("ReferenceEquality") // Each open returns a new handle.
  private void reopenIfInvalid(BlockVolume failedHandle, Throwable error) {
    if (failedHandle != handle || opening || closed) {
      return;
    }
    invalid |= VolumeException.hasKind(error, VolumeException.Kind.NOT_ATTACHED);
    if (invalid) {
      opening = true;
      handle.close();
      scheduler.onCompletion(host.openVolume(volumeId), this::replaceHandle, _ -> opening = false);
    }
  }

  private void replaceHandle(BlockVolume opened) {
    handle = opened;
    invalid = false;
    opening = false;
    if (closed) {
      opened.close();
    }
  }
}
