package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A volume without reservations, whose operations take effect when the test completes them. */
final class SteppedVolume implements BlockVolume {
  private final byte[] content;
  private final List<Runnable> pendingWrites = new ArrayList<>();
  private final List<CompletableFuture<Void>> pendingReads = new ArrayList<>();

  private boolean restarted;
  private boolean missing;

  /** Hosts that pass the same {@code content} share the volume. */
  SteppedVolume(byte[] content) {
    this.content = content;
  }

  void completeWrites() {
    removeAll(pendingWrites).forEach(Runnable::run);
  }

  void completeLastWrite() {
    pendingWrites.removeLast().run();
  }

  void completeReads() {
    removeAll(pendingReads).forEach(read -> read.complete(null));
  }

  void failReads() {
    removeAll(pendingReads)
        .forEach(
            read ->
                read.completeExceptionally(
                    new VolumeException(Kind.UNAVAILABLE, "Injected read error")));
  }

  void markAsRestarted() {
    restarted = true;
  }

  /** Makes later reads fail with NOT_FOUND. */
  void markAsMissing() {
    missing = true;
  }

  int getPendingWriteCount() {
    return pendingWrites.size();
  }

  @Override
  public CompletableFuture<Void> writeBlocks(long position, ByteBuf data) {
    var result = new CompletableFuture<Void>();
    pendingWrites.add(
        () -> {
          data.readBytes(content, (int) position, data.readableBytes()).release();
          result.complete(null);
        });
    return result;
  }

  @Override
  public CompletableFuture<ByteBuf> readBlocks(long position, int sizeBytes) {
    if (missing) {
      return CompletableFuture.failedFuture(new VolumeException(Kind.NOT_FOUND, "Injected loss"));
    }
    pendingReads.add(new CompletableFuture<>());
    return pendingReads
        .getLast()
        .thenApply(_ -> Unpooled.copiedBuffer(content, (int) position, sizeBytes));
  }

  @Override
  public CompletableFuture<ReservationOutcome> reserveVolume(long epoch) {
    return CompletableFuture.completedFuture(ReservationOutcome.RESERVED);
  }

  @Override
  public CompletableFuture<Boolean> mayHaveReverted() {
    return CompletableFuture.completedFuture(restarted);
  }

  @Override
  public void close() {}

  private static <T> List<T> removeAll(List<T> operations) {
    List<T> removed = List.copyOf(operations);
    operations.clear();
    return removed;
  }
}
