package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidelog.cloud.volume.BlockVolume;
import java.util.concurrent.CompletableFuture;

/**
 * The contents of a marker block: a frame whose confirmedPosition field is stateStartPosition, and
 * whose optional 8-byte payload is confirmedPosition. Both values only increase.
 *
 * @param stateStartPosition where the last complete set of snapshots starts in the state ring
 * @param confirmedPosition a lower bound of the data ring's end
 */
public record WalMarkers(long stateStartPosition, long confirmedPosition) {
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

  /** Consecutive values of {@code writeNumber} select alternate blocks. */
  CompletableFuture<Void> writeMarker(BlockVolume volume, Ring ring, long writeNumber) {
    long position = ring.getSegmentPosition(writeNumber % ring.segmentCount());
    ByteBuf block =
        ByteBufAllocator.DEFAULT
            .directBuffer(BlockVolume.BLOCK_SIZE_BYTES)
            .writerIndex(BlockVolume.BLOCK_SIZE_BYTES)
            .setLong(Frames.HEADER_SIZE_BYTES, confirmedPosition);
    Frames.sealFrame(block, ring, position, stateStartPosition, Long.BYTES, false);
    return volume.writeBlocks(position, block);
  }

  private static WalMarkers parseMarkers(ByteBuf blocks, Ring ring) {
    long stateStartPosition = 0;
    long confirmedPosition = 0;
    for (int index = 0; index < ring.getSizeBytes(); index += ring.segmentSizeBytes()) {
      if (Frames.isValid(blocks, index, ring, index)) {
        stateStartPosition =
            Math.max(stateStartPosition, Frames.getConfirmedPosition(blocks, index));
        if (Frames.getPayloadSizeBytes(blocks, index) >= Long.BYTES) {
          confirmedPosition =
              Math.max(confirmedPosition, blocks.getLong(index + Frames.HEADER_SIZE_BYTES));
        }
      }
    }
    return new WalMarkers(stateStartPosition, confirmedPosition);
  }
}
