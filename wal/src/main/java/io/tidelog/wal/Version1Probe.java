package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.BlockVolume;
import java.util.concurrent.CompletableFuture;

/**
 * The part of {@link io.tidelog.common.codec.Version1Migration} that writes to a volume. Version 1
 * kept the data ring's durable position in a probe frame, where the fence block is now.
 *
 * @param markers those of the volume, with the probe's position, or 0 without a probe
 * @param olderBlockIndex the marker block that can be torn without a loss
 */
public record Version1Probe(WalLayout layout, WalMarkers markers, int olderBlockIndex) {
  /** A writer of version 1 has stopped before the upgrade, so this read needs no fence. */
  public static CompletableFuture<Version1Probe> readProbe(BlockVolume volume, WalLayout layout) {
    int probeIndex = (int) layout.fence().position();
    return volume
        .readBlocks(0, probeIndex + BlockVolume.BLOCK_SIZE_BYTES)
        .thenApply(
            blocks -> {
              try {
                long firstStart = getStoredPosition(blocks, layout, 0);
                long secondStart = getStoredPosition(blocks, layout, BlockVolume.BLOCK_SIZE_BYTES);
                return new Version1Probe(
                    layout,
                    new WalMarkers(
                        Math.max(firstStart, secondStart),
                        getStoredPosition(blocks, layout, probeIndex),
                        0),
                    firstStart <= secondStart ? 0 : 1);
              } finally {
                blocks.release();
              }
            });
  }

  /**
   * Copies the probe's position, if any, to a marker. It must complete before the fence's write.
   */
  public CompletableFuture<Void> copyToMarker(BlockVolume volume) {
    return markers.durablePosition() == 0
        ? CompletableFuture.completedFuture(null)
        : markers.writeMarker(volume, layout.markers(), olderBlockIndex);
  }

  private static long getStoredPosition(ByteBuf blocks, WalLayout layout, int index) {
    return Frames.isValid(blocks, index, layout.markers(), index)
        ? Frames.getConfirmedPosition(blocks, index)
        : 0;
  }
}
