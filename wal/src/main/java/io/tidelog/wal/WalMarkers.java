package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidelog.cloud.volume.BlockVolume;
import java.util.concurrent.CompletableFuture;

/**
 * The contents of a marker block: a frame whose confirmedPosition field is stateStartPosition, and
 * whose optional 8-byte payload is durablePosition. Both values only increase.
 *
 * @param stateStartPosition where the last complete set of snapshots starts in the state ring
 * @param durablePosition every data frame below it was durable before the marker's write. A fenced
 *     writer can raise it beyond the end that a recoverer has committed
 */
public record WalMarkers(long stateStartPosition, long durablePosition) {
  /**
   * Returns the highest values of both blocks. One that is torn or was never written is ignored.
   */
  public static CompletableFuture<WalMarkers> readMarkers(BlockVolume volume, WalLayout layout) {
    Ring ring = layout.markers();
    return volume
        .readBlocks(0, (int) ring.getSizeBytes())
        .thenApply(
            blocks -> {
              try {
                return parseMarkers(blocks, ring);
              } finally {
                blocks.release();
              }
            });
  }

  /** Returns whether neither block was valid: no writer stores two positions of 0. */
  public boolean isAbsent() {
    return stateStartPosition == 0 && durablePosition == 0;
  }

  /** Consecutive values of {@code writeNumber} select alternate blocks. */
  CompletableFuture<Void> writeMarker(BlockVolume volume, Ring ring, long writeNumber) {
    long position = ring.getSegmentPosition(writeNumber % ring.segmentCount());
    ByteBuf block =
        ByteBufAllocator.DEFAULT
            .directBuffer(BlockVolume.BLOCK_SIZE_BYTES)
            .writerIndex(BlockVolume.BLOCK_SIZE_BYTES)
            .setLong(Frames.HEADER_SIZE_BYTES, durablePosition);
    Frames.sealFrame(block, ring, position, stateStartPosition, Long.BYTES, false);
    return volume.writeBlocks(position, block);
  }

  private static WalMarkers parseMarkers(ByteBuf blocks, Ring ring) {
    long stateStartPosition = 0;
    long durablePosition = 0;
    for (int index = 0; index < ring.getSizeBytes(); index += ring.segmentSizeBytes()) {
      if (Frames.isValid(blocks, index, ring, index)) {
        stateStartPosition =
            Math.max(stateStartPosition, Frames.getConfirmedPosition(blocks, index));
        if (Frames.getPayloadSizeBytes(blocks, index) >= Long.BYTES) {
          durablePosition =
              Math.max(durablePosition, blocks.getLong(index + Frames.HEADER_SIZE_BYTES));
        }
      }
    }
    return new WalMarkers(stateStartPosition, durablePosition);
  }
}
