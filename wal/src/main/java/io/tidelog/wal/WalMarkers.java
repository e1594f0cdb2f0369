package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidelog.cloud.volume.BlockVolume;
import java.util.concurrent.CompletableFuture;

/**
 * The blocks before the rings. Each is an empty frame whose durablePosition field is its value.
 *
 * @param stateStartPosition where the last complete set of snapshots starts in the state ring
 * @param durablePosition a lower bound of the data ring's end
 */
public record WalMarkers(long stateStartPosition, long durablePosition) {
  /** Reads the markers. One that is torn or was never written counts as 0. */
  public static CompletableFuture<WalMarkers> readMarkers(BlockVolume volume, WalLayout layout) {
    Ring ring = layout.markers();
    return volume
        .readBlocks(0, (int) ring.getSizeBytes())
        .thenApply(
            blocks -> {
              try {
                return new WalMarkers(
                    Math.max(getValue(blocks, ring, 0), getValue(blocks, ring, 1)),
                    getValue(blocks, ring, WalLayout.PROBE_BLOCK));
              } finally {
                blocks.release();
              }
            });
  }

  static CompletableFuture<Void> writeStartMarker(
      BlockVolume volume, WalLayout layout, long markerCount, long stateStartPosition) {
    return writeValue(
        volume,
        layout.markers(),
        (int) (markerCount % WalLayout.START_MARKER_COUNT),
        stateStartPosition);
  }

  /** Writes the probe block, which holds nothing that recovery depends on. */
  static CompletableFuture<Void> writeProbe(
      BlockVolume volume, WalLayout layout, long durablePosition) {
    return writeValue(volume, layout.markers(), WalLayout.PROBE_BLOCK, durablePosition);
  }

  private static CompletableFuture<Void> writeValue(
      BlockVolume volume, Ring ring, int blockIndex, long value) {
    long position = ring.getSegmentPosition(blockIndex);
    ByteBuf block =
        ByteBufAllocator.DEFAULT
            .directBuffer(BlockVolume.BLOCK_SIZE_BYTES)
            .writerIndex(BlockVolume.BLOCK_SIZE_BYTES);
    Frames.sealFrame(block, ring, position, value, 0, false);
    return volume.writeBlocks(position, block);
  }

  private static long getValue(ByteBuf blocks, Ring ring, int blockIndex) {
    int index = (int) ring.getSegmentPosition(blockIndex);
    return Frames.isValid(blocks, index, ring, index)
        ? Frames.getDurablePosition(blocks, index)
        : 0;
  }
}
