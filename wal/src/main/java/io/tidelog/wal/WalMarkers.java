package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.volume.BlockVolume;
import java.util.concurrent.CompletableFuture;

/**
 * The contents of a marker block: a frame whose confirmedPosition field is stateStartPosition, and
 * whose payload has durablePosition and stateEndPosition, or a prefix of them. All only increase.
 *
 * @param stateStartPosition where the last complete set of snapshots starts in the state ring
 * @param durablePosition every data frame below it was durable on this replica before the marker's
 *     write. A fenced writer can raise it beyond the end that a recoverer has committed
 * @param stateEndPosition the same for the state ring, or 0 in a WAL with one replica
 */
public record WalMarkers(long stateStartPosition, long durablePosition, long stateEndPosition) {
  static final WalMarkers INITIAL = new WalMarkers(0, 0, 0);

  private static final int PAYLOAD_SIZE_BYTES = 2 * Long.BYTES;

  /** Parses the valid marker at {@code index}. */
  static WalMarkers parseMarker(ByteBuf blocks, int index) {
    int sizeBytes = Frames.getPayloadSizeBytes(blocks, index);
    int payloadIndex = index + Frames.HEADER_SIZE_BYTES;
    return new WalMarkers(
        Frames.getConfirmedPosition(blocks, index),
        sizeBytes >= Long.BYTES ? blocks.getLong(payloadIndex) : 0,
        sizeBytes >= PAYLOAD_SIZE_BYTES ? blocks.getLong(payloadIndex + Long.BYTES) : 0);
  }

  /** Returns whether no marker covers a frame. */
  public boolean isInitial() {
    return equals(INITIAL);
  }

  /** Returns the higher value of each position. */
  WalMarkers mergeMarkers(WalMarkers other) {
    return new WalMarkers(
        Math.max(stateStartPosition, other.stateStartPosition),
        Math.max(durablePosition, other.durablePosition),
        Math.max(stateEndPosition, other.stateEndPosition));
  }

  /** Returns the leading bytes of the marker block {@code blockIndex}. */
  byte[] encodeMarker(Ring ring, int blockIndex) {
    byte[] bytes = new byte[Frames.HEADER_SIZE_BYTES + PAYLOAD_SIZE_BYTES];
    ByteBuf frame =
        Unpooled.wrappedBuffer(bytes)
            .setLong(Frames.HEADER_SIZE_BYTES, durablePosition)
            .setLong(Frames.HEADER_SIZE_BYTES + Long.BYTES, stateEndPosition);
    Frames.writeHeader(
        frame,
        ring,
        ring.getSegmentPosition(blockIndex),
        stateStartPosition,
        PAYLOAD_SIZE_BYTES,
        false);
    return bytes;
  }

  /** Consecutive values of {@code writeNumber} select alternate blocks. */
  CompletableFuture<Void> writeMarker(BlockVolume volume, Ring ring, long writeNumber) {
    int blockIndex = (int) (writeNumber % ring.segmentCount());
    byte[] bytes = encodeMarker(ring, blockIndex);
    return volume.writeBlocks(
        ring.getSegmentPosition(blockIndex),
        ByteBufAllocator.DEFAULT
            .directBuffer(BlockVolume.BLOCK_SIZE_BYTES)
            .writeBytes(bytes)
            .writeZero(BlockVolume.BLOCK_SIZE_BYTES - bytes.length));
  }
}
