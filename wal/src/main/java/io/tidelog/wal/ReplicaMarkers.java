package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.CommitStream;
import java.util.concurrent.CompletableFuture;

/**
 * The marker blocks of one replica.
 *
 * @param highest of the valid blocks. One that is torn, damaged or was never written is ignored
 */
record ReplicaMarkers(WalMarkers highest, int validBlockCount) {
  static CompletableFuture<ReplicaMarkers> readMarkers(BlockVolume volume, WalLayout layout) {
    Ring ring = layout.markers();
    return volume
        .readBlocks(0, (int) ring.getSizeBytes())
        .thenApply(
            blocks -> {
              try {
                return parseBlocks(blocks, ring);
              } finally {
                blocks.release();
              }
            });
  }

  /** Returns whether the newest marker cannot be in an invalid block. */
  boolean isIntact() {
    return validBlockCount == CommitStream.MARKER_BLOCK_COUNT;
  }

  private static ReplicaMarkers parseBlocks(ByteBuf blocks, Ring ring) {
    WalMarkers highest = WalMarkers.INITIAL;
    int validBlockCount = 0;
    for (int index = 0; index < ring.getSizeBytes(); index += ring.segmentSizeBytes()) {
      if (Frames.isValid(blocks, index, ring, index)) {
        highest = highest.mergeMarkers(WalMarkers.parseMarker(blocks, index));
        validBlockCount++;
      }
    }
    return new ReplicaMarkers(highest, validBlockCount);
  }
}
