package io.tidelog.wal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.volume.BlockVolume;
import io.tidelog.cloud.volume.FenceBlock;
import io.tidelog.cloud.volume.VolumeException;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.common.ManualScheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The writer's rules of confirmation, on a volume that rejects no write. */
class WalFenceTest {
  private static final int BLOCK_SIZE_BYTES = BlockVolume.BLOCK_SIZE_BYTES;
  private static final long WAL_EPOCH = 7;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final byte[] content = new byte[1 << 20];
  private final SteppedVolume writerHost = new SteppedVolume(content);
  private final SteppedVolume recovererHost = new SteppedVolume(content);
  private final WalStore writerStore = WalFixtures.createStore(WAL_EPOCH, writerHost, scheduler);
  private final WalStore recovererStore =
      WalFixtures.createStore(WAL_EPOCH, recovererHost, scheduler);
  private final WalLayout layout = writerStore.getLayout();
  private final List<Throwable> failures = new ArrayList<>();
  private final List<String> confirmedEvents = new ArrayList<>();
  private final WalWriter writer =
      WalFixtures.awaitResult(writerHost, writerStore.openWriter(failures::add));
  private final GroupCommitter<String> committer =
      new GroupCommitter<>(writer, scheduler, 1_000, 1, new CommitListener());
  private final StateWriter stateWriter = new StateWriter(writer, committer::getConfirmedPosition);

  @Test
  void confirmsACommitWithAReadThatFollowsAllEarlierWrites() {
    new Random(1).nextBytes(content);
    submitEntry();
    submitEntry();

    runSteps(
        writerHost::completeLastWrite, writerHost::completeReads, this::completeFrameAndMarker);
    assertEquals(0, committer.getConfirmedCommitSequence());

    runSteps(writerHost::completeReads);
    assertEquals(2, committer.getConfirmedCommitSequence());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmsNothingAfterTheFence(boolean hasData) {
    runSteps(hasData ? this::submitEntry : committer::requestCommit, this::completeFrameAndMarker);
    writeFence(layout.fence());
    runSteps(writerHost::completeReads);

    assertEquals(0, committer.getConfirmedCommitSequence());
    assertTrue(VolumeException.hasKind(failures.getFirst(), Kind.RESERVATION_CONFLICT));
  }

  @Test
  void repeatsAFailedReadWithoutConfirming() {
    runSteps(this::submitEntry, this::completeFrameAndMarker, writerHost::failReads);
    scheduler.runFor(100);
    assertEquals(0, committer.getConfirmedCommitSequence());
    assertEquals(1, writer.advanceTick(1));

    runSteps(writerHost::completeReads);
    assertEquals(1, committer.getConfirmedCommitSequence());
    assertEquals(0, writer.advanceTick(1));
  }

  @Test
  void recognizesOnlyFencesOfItsVolumeAtOrAboveItsEpoch() {
    long position = layout.fence().position();
    writeFence(new FenceBlock("volume", position, WAL_EPOCH - 1));
    assertFalse(readFence());
    writeFence(new FenceBlock("other-volume", position, WAL_EPOCH));
    assertFalse(readFence());
    writeFence(new FenceBlock("volume", position, WAL_EPOCH + 1));
    assertTrue(readFence());

    content[(int) position] ^= 1;
    assertTrue(readFence());
  }

  @Test
  void writesAStateRecordAfterItsDataIsConfirmedAndReportsItOnceConfirmed() {
    submitEntry();
    stateWriter.queueRecord(
        new byte[10], committer.getAllocatedPosition(), null, () -> confirmedEvents.add("record"));

    runSteps(this::completeFrameAndMarker, stateWriter::submitFrames);
    assertEquals(0, writerHost.getPendingWriteCount());
    runSteps(writerHost::completeReads, writerHost::completeWrites);
    assertEquals(List.of(), confirmedEvents);
    runSteps(writerHost::completeReads);
    assertEquals(List.of("record"), confirmedEvents);
  }

  @Test
  void freesTheStateRingAfterTheMarkerIsConfirmed() {
    stateWriter.queueRecord(new byte[10], 0, null, () -> {});
    runSteps(stateWriter::submitFrames, writerHost::completeWrites, writerHost::completeReads);
    stateWriter.moveStart(BLOCK_SIZE_BYTES, () -> {});

    runSteps(writerHost::completeWrites);
    assertEquals(BLOCK_SIZE_BYTES, stateWriter.getUsedBytes());
    runSteps(writerHost::completeReads);
    assertEquals(0, stateWriter.getUsedBytes());
  }

  @Test
  void endsAtAHoleThatAFencedWriterFillsDuringTheScan() {
    writeFence(layout.fence());
    WalMarkerSet markers = WalFixtures.awaitResult(recovererHost, recovererStore.readMarkers());
    runSteps(
        this::submitEntry,
        writerHost::completeWrites,
        this::submitEntry,
        writerHost::completeWrites);
    // The scan reads the first block before its write, and the second block after its write.
    int dataOffset = (int) layout.dataRing().volumeOffset();
    Arrays.fill(content, dataOffset, dataOffset + BLOCK_SIZE_BYTES, (byte) 0);

    var endPosition =
        new RingReader(recovererStore, layout.dataRing(), Runnable::run, 1)
            .scanFrames(0, 1, markers, (_, _, _, _) -> {});
    runSteps(recovererHost::completeReads, recovererHost::completeReads);

    assertEquals(0, endPosition.resultNow());
  }

  @Test
  void confirmsACommitOnlyAfterAMarkerRecordsIt() {
    runSteps(this::submitEntry, writerHost::completeWrites);
    runSteps(committer::requestCommit, writerHost::completeReads);
    assertEquals(0, committer.getConfirmedCommitSequence());

    runSteps(writerHost::completeWrites);
    assertEquals(0, committer.getConfirmedCommitSequence());
    runSteps(writerHost::completeReads);
    assertEquals(2, committer.getConfirmedCommitSequence());
    WalMarkerSet markers = WalFixtures.awaitResult(recovererHost, recovererStore.readMarkers());
    assertEquals(new WalMarkers(0, BLOCK_SIZE_BYTES, 0), markers.getHighestMarkers());
  }

  @Test
  void confirmsOnlyTheCommitsThatTheDurableMarkerCovers() {
    runSteps(this::submitEntry, writerHost::completeWrites);
    runSteps(this::submitEntry, writerHost::completeLastWrite, committer::requestCommit);

    runSteps(writerHost::completeWrites, writerHost::completeReads);
    assertEquals(1, committer.getConfirmedCommitSequence());
    runSteps(writerHost::completeWrites, writerHost::completeReads);
    assertEquals(3, committer.getConfirmedCommitSequence());
  }

  @Test
  void confirmsACommitWithoutDataWithoutAWrite() {
    runSteps(committer::requestCommit, writerHost::completeReads);

    assertEquals(1, committer.getConfirmedCommitSequence());
    assertEquals(0, writerHost.getPendingWriteCount());
  }

  private void completeFrameAndMarker() {
    runSteps(writerHost::completeWrites, writerHost::completeWrites);
  }

  private void submitEntry() {
    assertTrue(committer.allocateEntry(100) >= 0);
    scheduler.runFor(1);
  }

  private void runSteps(Runnable... steps) {
    for (Runnable step : steps) {
      step.run();
      scheduler.runFor(1);
    }
  }

  private void writeFence(FenceBlock fence) {
    var write = fence.writeFence(recovererHost);
    recovererHost.completeWrites();
    write.join();
  }

  private boolean readFence() {
    var fenced = layout.fence().readFence(writerHost);
    writerHost.completeReads();
    return fenced.resultNow();
  }

  private final class CommitListener implements GroupCommitter.Listener<String> {
    @Override
    public ByteBuf openSegment(long segmentNumber, int sizeBytes) {
      return Unpooled.wrappedBuffer(new byte[sizeBytes]);
    }

    @Override
    public String onCommitSubmitted() {
      return "";
    }

    @Override
    public void onCommitConfirmed(String attachment) {
      stateWriter.submitFrames();
    }
  }
}
