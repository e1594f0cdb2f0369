package io.tidelog.wal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.common.ManualScheduler;
import io.tidelog.metadata.model.Wal;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Volumes without a valid marker. Blocks that a test does not write have random content. */
class WalMarkerLossCheckTest {
  private static final int BLOCK_SIZE_BYTES = BlockVolume.BLOCK_SIZE_BYTES;
  private static final long WAL_EPOCH = 7;

  private final byte[] content = new byte[1 << 20];
  private final SteppedVolume volume = new SteppedVolume(content);
  private final WalLayout layout = createLayout(WAL_EPOCH);

  WalMarkerLossCheckTest() {
    new Random(1).nextBytes(content);
  }

  @Test
  void acceptsACrashThatTearsTheFirstMarker() {
    // State frames without data are confirmed without a marker.
    storeFrame(layout.stateRing(), 0, 0, 2);
    storeFrame(layout.stateRing(), BLOCK_SIZE_BYTES, BLOCK_SIZE_BYTES, 2);
    storeFrame(layout.dataRing(), 0, 0, 2);
    storeFrame(layout.dataRing(), BLOCK_SIZE_BYTES, 0, 2);

    assertFalse(reportsCorruption(0));
  }

  @Test
  void acceptsTheFramesOfAnEarlierWalOnTheVolume() {
    WalLayout earlier = createLayout(WAL_EPOCH - 1);
    storeFrame(earlier.markers(), 0, BLOCK_SIZE_BYTES, 2);
    storeFrame(earlier.stateRing(), earlier.stateRing().getSizeBytes(), BLOCK_SIZE_BYTES, 2);
    storeFrame(earlier.dataRing(), 0, BLOCK_SIZE_BYTES, 2);

    assertFalse(reportsCorruption(0));
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void reportsAConfirmedDataFrameAfterVersion1(int formatVersion, boolean expectedCorrupt) {
    storeFrame(layout.dataRing(), 0, 0, formatVersion);
    storeFrame(layout.dataRing(), BLOCK_SIZE_BYTES, BLOCK_SIZE_BYTES, formatVersion);

    assertEquals(expectedCorrupt, reportsCorruption(0));
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void reportsDescribedDataAfterVersion1(int formatVersion, boolean expectedCorrupt) {
    storeFrame(layout.stateRing(), 0, 0, formatVersion);

    assertEquals(expectedCorrupt, reportsCorruption(BLOCK_SIZE_BYTES));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void reportsAWrappedStateRingWhoseFirstBlockIsInvalid(int formatVersion) {
    Ring ring = layout.stateRing();
    storeFrame(ring, ring.getSizeBytes() + BLOCK_SIZE_BYTES, 0, formatVersion);

    assertTrue(reportsCorruption(0));
  }

  private boolean reportsCorruption(long scanPosition) {
    WalStore store = WalFixtures.createStore(WAL_EPOCH, volume, new ManualScheduler());
    WalMarkerSet markers = WalFixtures.awaitResult(volume, store.readMarkers());
    assertTrue(markers.getHighestMarkers().isInitial());
    var check = new WalMarkerLossCheck(layout);
    var result =
        new RingReader(store, layout.dataRing(), Runnable::run, 1)
            .scanFrames(
                scanPosition,
                1,
                markers,
                (_, frame, payloadIndex, _) -> check.visitDataFrame(frame, payloadIndex))
            .thenCompose(
                _ ->
                    check.verifyNoMarkerWasWritten(
                        new RingReader(store, layout.stateRing(), Runnable::run, 1), scanPosition));
    while (!result.isDone()) {
      volume.completeReads();
    }
    if (result.isCompletedExceptionally()) {
      assertInstanceOf(CorruptWalException.class, result.exceptionNow());
    }
    return result.isCompletedExceptionally();
  }

  private void storeFrame(Ring ring, long position, long confirmedPosition, int formatVersion) {
    ByteBuf frame =
        Unpooled.wrappedBuffer(content, (int) ring.toVolumePosition(position), BLOCK_SIZE_BYTES);
    Frames.sealFrame(frame, ring, position, confirmedPosition, 0, false);
    frame.setShort(Integer.BYTES, formatVersion);
    var checksum = new CRC32C();
    checksum.update(frame.nioBuffer(Integer.BYTES, Frames.HEADER_SIZE_BYTES - Integer.BYTES));
    frame.setInt(0, (int) checksum.getValue());
  }

  private WalLayout createLayout(long walEpoch) {
    return WalLayout.of(
        new Wal(
            walEpoch, "volume", content.length, Wal.Phase.REVOKED, 0, walEpoch, Wal.UNKNOWN_END));
  }
}
