package io.tidelog.cli.command;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReattachingVolumeTest {
  private int closeCount;

  @Test
  void continuesAfterEveryDetachment() {
    try (var volume = new ReattachingVolume(() -> openVolume(2, Kind.NOT_ATTACHED))) {
      for (long position = 0; position < 100; position++) {
        assertEquals(position, volume.readBlocks(position, 8).join().readLong());
      }
    }
    assertEquals(50, closeCount);
  }

  @ParameterizedTest
  @CsvSource({"UNAVAILABLE,10", "NOT_FOUND,1"})
  void reportsAPersistentError(Kind kind, int expectedAttemptCount) {
    try (var volume = new ReattachingVolume(() -> openVolume(0, kind))) {
      assertTrue(VolumeException.hasKind(volume.readBlocks(0, 8).exceptionNow(), kind));
    }
    assertEquals(expectedAttemptCount, closeCount);
  }

  @Test
  void attachesAMissingVolumeOnlyOnce() {
    var attachmentCount = new AtomicInteger();
    try (var volume =
        new ReattachingVolume(
            () -> {
              attachmentCount.incrementAndGet();
              return CompletableFuture.failedFuture(
                  new VolumeException(Kind.NOT_FOUND, "injected"));
            })) {
      for (int count = 0; count < 10; count++) {
        assertTrue(VolumeException.hasKind(volume.readBlocks(0, 8).exceptionNow(), Kind.NOT_FOUND));
      }
    }
    assertEquals(1, attachmentCount.get());
  }

  /** The volume returns each read's position, and fails after {@code maxReadCount} reads. */
  private CompletableFuture<BlockVolume> openVolume(int maxReadCount, Kind errorKind) {
    return CompletableFuture.completedFuture(
        new BlockVolume() {
          private int readCount;

          @Override
          public CompletableFuture<ByteBuf> readBlocks(long position, int sizeBytes) {
            return readCount++ < maxReadCount
                ? CompletableFuture.completedFuture(Unpooled.copyLong(position))
                : CompletableFuture.failedFuture(new VolumeException(errorKind, "injected"));
          }

          @Override
          public CompletableFuture<Void> writeBlocks(long position, ByteBuf data) {
            throw new AssertionError("Unexpected write");
          }

          @Override
          public CompletableFuture<ReservationOutcome> reserveVolume(long epoch) {
            throw new AssertionError("Unexpected reservation");
          }

          @Override
          public void close() {
            closeCount++;
          }
        });
  }
}
