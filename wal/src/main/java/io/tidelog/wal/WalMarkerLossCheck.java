package io.tidelog.wal;

import io.netty.buffer.ByteBuf;
import io.tidelog.cloud.volume.BlockVolume;
import java.util.concurrent.CompletableFuture;

/// Distinguishes two damaged markers from a WAL that has never completed one. It serves the WALs
/// that need not have [initial markers][WalStore#hasInitialMarkers].
///
/// One marker write is in flight at a time, so after the first has completed, a crash leaves at
/// least one valid block. Each of these proves that the first has completed:
///
///     a data frame with confirmedPosition > 0   a marker precedes each confirmation
///     descriptors with scanPosition > 0         they are written after their data is confirmed
///     a state frame beyond the ring's size      a marker precedes the reuse of space
///
/// Only the last holds for format version 1. One instance serves one recovery, on its worker.
public final class WalMarkerLossCheck {
  private final Ring stateRing;
  private long confirmedPosition;

  public WalMarkerLossCheck(WalLayout layout) {
    stateRing = layout.stateRing();
  }

  /** Receives each data frame that the recovery scans. */
  public void visitDataFrame(ByteBuf buffer, int payloadIndex) {
    int index = payloadIndex - Frames.HEADER_SIZE_BYTES;
    if (!Frames.isVersion1(buffer, index)) {
      confirmedPosition = Math.max(confirmedPosition, Frames.getConfirmedPosition(buffer, index));
    }
  }

  /**
   * Fails with a {@link CorruptWalException} if the writer has completed a marker. Call it after
   * the scan of a WAL that had no valid marker after its fence.
   */
  public CompletableFuture<Void> verifyNoMarkerWasWritten(
      RingReader stateReader, long scanPosition) {
    return stateReader
        .readSegment(0)
        .thenAccept(
            segment -> {
              if (confirmedPosition > 0
                  || segment.buffers().stream()
                      .anyMatch(copy -> provesMarkerWrite(copy, scanPosition))) {
                throw new CorruptWalException(
                    "Both markers are invalid, so the end is unknown; scanPosition=%d,"
                        + " confirmedPosition=%d",
                    scanPosition, confirmedPosition);
              }
            });
  }

  private boolean provesMarkerWrite(ByteBuf stateSegment, long scanPosition) {
    for (int index = 0; index < stateSegment.writerIndex(); index += BlockVolume.BLOCK_SIZE_BYTES) {
      long position = Frames.getPosition(stateSegment, index);
      if (Frames.isValid(stateSegment, index, stateRing, position)
          && (position >= stateRing.getSizeBytes()
              || (scanPosition > 0 && !Frames.isVersion1(stateSegment, index)))) {
        return true;
      }
    }
    return false;
  }
}
