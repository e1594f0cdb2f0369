package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.volume.BlockVolume;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The contents of a marker block: a frame whose confirmedPosition field is stateStartPosition, and
 * whose payload has durablePosition, stateEndPosition and replicaProgress, or a prefix of them. All
 * only increase.
 *
 * @param stateStartPosition where the last complete set of snapshots starts in the state ring
 * @param durablePosition every data frame below it was durable on this replica before the marker's
 *     write. A fenced writer can raise it beyond the end that a recoverer has committed
 * @param stateEndPosition the same for the state ring, or 0 in a WAL with one replica
 * @param replicaProgress for each volume of the WAL, the {@link #getProgress} that it had confirmed
 *     to the writer. Empty in a WAL with one replica
 */
public record WalMarkers(
    long stateStartPosition,
    long durablePosition,
    long stateEndPosition,
    List<Long> replicaProgress) {
  static final WalMarkers INITIAL = new WalMarkers(0, 0, 0);

  private static final int POSITIONS_SIZE_BYTES = 2 * Long.BYTES;

  WalMarkers(long stateStartPosition, long durablePosition, long stateEndPosition) {
    this(stateStartPosition, durablePosition, stateEndPosition, List.of());
  }

  /** Parses the valid marker at {@code index}. */
  static WalMarkers parseMarker(ByteBuf blocks, int index) {
    int sizeBytes = Frames.getPayloadSizeBytes(blocks, index);
    int payloadIndex = index + Frames.HEADER_SIZE_BYTES;
    List<Long> progress = new ArrayList<>();
    for (int offset = POSITIONS_SIZE_BYTES;
        offset + Long.BYTES <= sizeBytes;
        offset += Long.BYTES) {
      progress.add(blocks.getLong(payloadIndex + offset));
    }
    return new WalMarkers(
        Frames.getConfirmedPosition(blocks, index),
        sizeBytes >= Long.BYTES ? blocks.getLong(payloadIndex) : 0,
        sizeBytes >= POSITIONS_SIZE_BYTES ? blocks.getLong(payloadIndex + Long.BYTES) : 0,
        progress);
  }

  /** Returns whether no marker covers a frame. */
  public boolean isInitial() {
    return equals(INITIAL);
  }

  /** Returns the sum of both rings' ends. */
  long getProgress() {
    return durablePosition + stateEndPosition;
  }

  long getReplicaProgress(int replicaIndex) {
    return replicaIndex < replicaProgress.size() ? replicaProgress.get(replicaIndex) : 0;
  }

  /** Returns the higher value of each position. */
  WalMarkers mergeMarkers(WalMarkers other) {
    return new WalMarkers(
        Math.max(stateStartPosition, other.stateStartPosition),
        Math.max(durablePosition, other.durablePosition),
        Math.max(stateEndPosition, other.stateEndPosition),
        other.sumReplicaProgress() > sumReplicaProgress()
            ? other.replicaProgress
            : replicaProgress);
  }

  /** Orders the lists of one writer, since each element only increases. */
  private long sumReplicaProgress() {
    long sum = 0;
    for (long progress : replicaProgress) {
      sum += progress;
    }
    return sum;
  }

  /** Returns the leading bytes of the marker block {@code blockIndex}. */
  byte[] encodeMarker(Ring ring, int blockIndex) {
    int payloadSizeBytes = POSITIONS_SIZE_BYTES + replicaProgress.size() * Long.BYTES;
    byte[] bytes = new byte[Frames.HEADER_SIZE_BYTES + payloadSizeBytes];
    ByteBuf frame =
        Unpooled.wrappedBuffer(bytes)
            .writerIndex(Frames.HEADER_SIZE_BYTES)
            .writeLong(durablePosition)
            .writeLong(stateEndPosition);
    replicaProgress.forEach(frame::writeLong);
    Frames.writeHeader(
        frame,
        ring,
        ring.getSegmentPosition(blockIndex),
        stateStartPosition,
        payloadSizeBytes,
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
