package io.tidelog.wal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.common.ManualScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries of any size, up to several segments, on a ring that wraps. */
class SpanningFrameTest implements GroupCommitter.Listener<String> {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final byte[] content = new byte[1 << 20];
  private final SteppedVolume host = new SteppedVolume(content);
  private final WalStore store = WalFixtures.createStore(1, host, scheduler);
  private final Ring ring = store.getLayout().dataRing();
  private final RingReader reader = new RingReader(store, ring, Runnable::run, 2);
  private final GroupCommitter<String> committer =
      new GroupCommitter<>(
          WalFixtures.awaitResult(host, store.openWriter(Assertions::fail)),
          scheduler,
          1_000,
          1,
          this);

  /** They cover no frame, so the scans rely on the frames alone. */
  private final WalMarkerSet markers = WalFixtures.awaitResult(host, store.readMarkers());

  private final Random random = new Random(1);
  private ByteBuf segment;

  @Test
  void readsBackEveryEntry() {
    for (int round = 0; round < 300; round++) {
      long startPosition = committer.getFramePosition();
      committer.trimSegments(ring.getSegmentNumber(startPosition));
      List<ByteBuf> expected = List.of(appendEntry(drawSizeBytes()), appendEntry(drawSizeBytes()));
      completeOperations();

      List<ByteBuf> scanned = new ArrayList<>();
      List<ByteBuf> read = new ArrayList<>();
      var scanEnd = reader.scanFrames(startPosition, 1, markers, collectPayloads(scanned));
      List<ByteBuf> last = new ArrayList<>();
      var lastEnd = reader.scanLastFrames(startPosition, 0, markers, collectPayloads(last));
      var reading =
          reader.readFrames(
              startPosition,
              committer.getConfirmedPosition(),
              RingReader.CopySelection.FIRST_VALID,
              collectPayloads(read));
      completeOperations();

      assertEquals(committer.getFramePosition(), scanEnd.resultNow());
      assertNull(reading.resultNow());
      assertEquals(scanEnd.resultNow(), lastEnd.resultNow());
      assertEquals(scanned, last);
      assertEquals(concatenateBuffers(expected), concatenateBuffers(scanned));
      assertEquals(concatenateBuffers(expected), concatenateBuffers(read));
    }
  }

  @Test
  void reportsDamageToAConfirmedSpanningFrame() {
    appendEntry(4 * ring.segmentSizeBytes());
    completeOperations();
    appendEntry(100);
    completeOperations();
    content[(int) ring.volumeOffset() + 2 * ring.segmentSizeBytes()] ^= 1;

    var scanEnd = reader.scanFrames(0, 1, markers, (_, _, _, _) -> {});
    completeOperations();

    assertEquals(CorruptWalException.class, scanEnd.exceptionNow().getClass());
    var lastEnd = reader.scanLastFrames(0, 0, markers, (_, _, _, _) -> {});
    completeOperations();
    assertEquals(CorruptWalException.class, lastEnd.exceptionNow().getClass());
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 33, 5_000})
  void findsTheLastFrameAlthoughOneReadOfItIsDamaged(int damagedOffset) {
    appendEntry(10_000);
    completeOperations();
    int index = (int) ring.volumeOffset() + damagedOffset;

    content[index] ^= 1;
    var scanEnd = reader.scanFrames(0, 1, markers, (_, _, _, _) -> {});
    var lastEnd = reader.scanLastFrames(0, 0, markers, (_, _, _, _) -> {});
    host.completeReads();
    content[index] ^= 1;
    completeOperations();

    assertEquals(committer.getConfirmedPosition(), scanEnd.resultNow());
    assertEquals(committer.getConfirmedPosition(), lastEnd.resultNow());
  }

  @Test
  void countsEverySpannedSegmentAgainstTheReserve() {
    appendEntry(100);

    assertTrue(committer.canAllocate(100, ring.segmentCount() - 1));
    assertFalse(committer.canAllocate(100, ring.segmentCount()));
    assertTrue(committer.canAllocate(ring.segmentSizeBytes(), ring.segmentCount() - 3));
    assertFalse(committer.canAllocate(ring.segmentSizeBytes(), ring.segmentCount() - 2));
  }

  @Test
  void keepsAReserveAmongTheUnconfirmedSegments() {
    while (committer.canAllocate(100, 1)) {
      assertTrue(committer.allocateEntry(100) >= 0);
    }

    assertTrue(committer.allocateEntry(100) >= 0);
    assertFalse(committer.canAllocate(1, 1), "in the segment of the reserve");
    completeOperations();
    assertTrue(committer.canAllocate(100, 1));
  }

  @Override
  public ByteBuf openSegment(long segmentNumber, int sizeBytes) {
    segment = Unpooled.wrappedBuffer(new byte[sizeBytes]);
    return segment;
  }

  @Override
  public String onCommitSubmitted() {
    return "";
  }

  @Override
  public void onCommitConfirmed(String attachment) {}

  private int drawSizeBytes() {
    return switch (random.nextInt(3)) {
      case 0 -> random.nextInt(1, 10_000);
      case 1 ->
          random.nextInt(1, 3) * ring.segmentSizeBytes()
              - Frames.HEADER_SIZE_BYTES
              + random.nextInt(-1, 2);
      default -> random.nextInt(GroupCommitter.getMaxEntrySizeBytes(ring)) + 1;
    };
  }

  @CanIgnoreReturnValue
  private ByteBuf appendEntry(int sizeBytes) {
    if (!committer.canAllocate(sizeBytes, 0)) {
      completeOperations();
    }
    byte[] entry = new byte[sizeBytes];
    random.nextBytes(entry);
    int index = committer.allocateEntry(sizeBytes);
    segment.setBytes(index, entry);
    return Unpooled.wrappedBuffer(entry);
  }

  private void completeOperations() {
    for (int step = 0; step < 20; step++) {
      scheduler.runFor(1);
      host.completeWrites();
      host.completeReads();
    }
  }

  private static RingReader.FrameVisitor collectPayloads(List<ByteBuf> payloads) {
    return (_, buffer, index, sizeBytes) -> payloads.add(buffer.slice(index, sizeBytes));
  }

  private static ByteBuf concatenateBuffers(List<ByteBuf> buffers) {
    return Unpooled.copiedBuffer(buffers.toArray(ByteBuf[]::new));
  }
}
