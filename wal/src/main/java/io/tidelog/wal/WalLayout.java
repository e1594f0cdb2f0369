package io.tidelog.wal;

import static io.tidelog.common.Invariants.checkState;

import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.FenceBlock;
import io.tidelog.metadata.model.Wal;

/// The regions of a WAL's volume.
///
///     blocks 0 and 1  markers, written alternately: see WalMarkers
///     block 2         the fence block, which only a recoverer writes
///     one quarter     state ring: partition snapshots and batch descriptors
///     the rest        data ring: batches
public record WalLayout(Ring markers, FenceBlock fence, Ring stateRing, Ring dataRing) {
  private static final int MARKER_BLOCK_COUNT = 2;
  private static final long MIN_CAPACITY_BYTES = 512 << 10;

  /** A takeover and a lagging consumer read whole segments, however large the WAL is. */
  private static final int MAX_SEGMENT_SIZE_BYTES = 16 << 20;

  /** The limit in a WAL that was assigned at feature level 1. */
  private static final int LEVEL_1_MAX_SEGMENT_SIZE_BYTES = 64 << 20;

  /** Derives the layout from the WAL's capacity: segments are 1/512 of it, and at least 2 MiB. */
  public static WalLayout of(Wal wal) {
    long capacityBytes = wal.capacityBytes();
    checkState(
        capacityBytes >= MIN_CAPACITY_BYTES,
        "capacityBytes=%d is less than %d",
        capacityBytes,
        MIN_CAPACITY_BYTES);
    int segmentSizeBytes =
        Integer.highestOneBit(
            (int)
                Math.clamp(
                    capacityBytes / 512,
                    Math.min(2 << 20, capacityBytes / 32),
                    wal.replicas() == null
                        ? LEVEL_1_MAX_SEGMENT_SIZE_BYTES
                        : MAX_SEGMENT_SIZE_BYTES));
    int stateSegmentSizeBytes = Math.min(segmentSizeBytes, 4 << 20);
    long seed = wal.walEpoch() << Integer.SIZE ^ Integer.toUnsignedLong(wal.volumeId().hashCode());
    var markers = new Ring(0, BlockVolume.BLOCK_SIZE_BYTES, MARKER_BLOCK_COUNT, seed);
    var fence = new FenceBlock(wal.volumeId(), markers.getSizeBytes(), wal.walEpoch());
    var stateRing =
        new Ring(
            fence.position() + BlockVolume.BLOCK_SIZE_BYTES,
            stateSegmentSizeBytes,
            (int) (capacityBytes / 4 / stateSegmentSizeBytes),
            seed + 1);
    long dataOffset = stateRing.volumeOffset() + stateRing.getSizeBytes();
    return new WalLayout(
        markers,
        fence,
        stateRing,
        new Ring(
            dataOffset,
            segmentSizeBytes,
            (int) ((capacityBytes - dataOffset) / segmentSizeBytes),
            seed + 2));
  }
}
