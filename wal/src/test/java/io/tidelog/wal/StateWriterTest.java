package io.tidelog.wal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.common.ManualScheduler;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A state ring of 256 KiB in segments of 32 KiB. */
class StateWriterTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final SteppedVolume host = new SteppedVolume(new byte[1 << 20]);
  private final WalStore store = WalFixtures.createStore(1, host, scheduler);
  private final WalLayout layout = store.getLayout();
  private final StateWriter writer =
      new StateWriter(WalFixtures.awaitResult(host, store.openWriter(Assertions::fail)), () -> 0);

  @ParameterizedTest
  @ValueSource(ints = {1, 16_000, 28_000, 32_000, 200_000})
  void fillsTheWholeRingAndKeepsItReadableFromAnyStartPosition(int freedBytes) {
    var startPosition = new AtomicLong();
    writer.queueRecord(new byte[freedBytes], 0, null, () -> {});
    byte[] record = new byte[300_000];
    new Random(1).nextBytes(record);
    writer.queueRecord(record, 0, startPosition::set, Assertions::fail);
    writer.submitFrames();
    completeOperations();
    writer.moveStart(startPosition.get(), () -> {});
    completeOperations();

    assertTrue(writer.isFull());
    assertEquals(layout.stateRing().getSizeBytes(), writer.getUsedBytes());

    WalMarkerSet markers = WalFixtures.awaitResult(host, store.readMarkers());
    var reader = new RingReader(store, layout.stateRing(), Runnable::run, 2);
    ByteBuf expected = Unpooled.buffer().writeInt(record.length).writeBytes(record);
    expected.writerIndex(expected.writerIndex() - (int) writer.getQueuedBytes());
    for (boolean isFollower : new boolean[] {false, true}) {
      ByteBuf scanned = Unpooled.buffer();
      RingReader.FrameVisitor visitor =
          (_, buffer, index, sizeBytes) -> scanned.writeBytes(buffer, index, sizeBytes);
      var endPosition =
          isFollower
              ? reader.scanLastFrames(startPosition.get(), 0, markers, visitor)
              : reader.scanFrames(startPosition.get(), 3, markers, visitor);
      completeOperations();
      assertEquals(startPosition.get() + writer.getUsedBytes(), endPosition.resultNow());
      assertEquals(expected, scanned);
    }
  }

  private void completeOperations() {
    for (int step = 0; step < 30; step++) {
      scheduler.runFor(1);
      host.completeWrites();
      host.completeReads();
    }
  }
}
