package io.tidelog.cloud.volume;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.emulator.volume.model.VolumeFault;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The behavior that the fake and the real volume service share. */
@Timeout(60)
public abstract class VolumeContractTest {
  protected static final int BLOCK_SIZE_BYTES = BlockVolume.BLOCK_SIZE_BYTES;
  protected static final long CAPACITY_BYTES = 64 << 20;

  protected VolumeManager manager;
  protected String volumeId;
  protected ReservableVolume owner;
  protected ReservableVolume standby;

  /** Starts a service with the given model settings. Called once per test. */
  protected abstract VolumeManager startService(Map<String, String> modelSettings);

  protected abstract VolumeHost createHost(String hostId);

  protected abstract void setFault(VolumeFault fault, String scope, double probability);

  protected abstract void destroyVolume(String volumeId);

  protected abstract <T> T awaitResult(CompletableFuture<T> future);

  /** Starts the service with a volume that the host "owner" has reserved with key 1. */
  protected void setUpVolume(String... settingKeysAndValues) {
    var settings =
        new HashMap<>(
            Map.of(
                "volume.create.ms",
                "0",
                "volume.detach.hangs.per.thousand",
                "0",
                "volume.listing.delay.ms",
                "0",
                "volume.attach.min.ms",
                "0",
                "volume.attach.max.ms",
                "2",
                "volume.attach.hangs.per.thousand",
                "0"));
    for (int index = 0; index < settingKeysAndValues.length; index += 2) {
      settings.put(settingKeysAndValues[index], settingKeysAndValues[index + 1]);
    }
    manager = startService(settings);
    volumeId = awaitResult(manager.createVolume("token", CAPACITY_BYTES));
    owner = attachAndOpen("owner");
    standby = attachAndOpen("standby");
    awaitResult(owner.registerKey(1));
    awaitResult(owner.acquireReservation(1));
    awaitResult(standby.registerKey(2));
  }

  private ReservableVolume attachAndOpen(String hostId) {
    awaitResult(manager.attachVolume(volumeId, hostId));
    return (ReservableVolume) awaitResult(createHost(hostId).openVolume(volumeId));
  }

  protected static ByteBuf createBlocks(int blockCount, int seed) {
    byte[] content = new byte[blockCount * BLOCK_SIZE_BYTES];
    new Random(seed).nextBytes(content);
    return Unpooled.wrappedBuffer(content);
  }

  protected void assertContent(ByteBuf expected, BlockVolume volume, long position) {
    ByteBuf actual = awaitResult(volume.readBlocks(position, expected.readableBytes()));
    assertEquals(expected, actual);
    actual.release();
  }

  protected void assertFails(Kind expectedKind, CompletableFuture<?> operation) {
    Throwable error =
        assertThrows(CompletionException.class, () -> awaitResult(operation)).getCause();
    assertTrue(VolumeException.hasKind(error, expectedKind), error.toString());
  }

  /** Returns a write that the service has admitted and holds until LATE_WRITE is cleared. */
  private CompletableFuture<Void> startLateWrite() {
    setFault(VolumeFault.LATE_WRITE, "owner", 1);
    CompletableFuture<Void> write = owner.writeBlocks(0, createBlocks(1, 7));
    awaitRoundTrips();
    return write;
  }

  private void awaitRoundTrips() {
    awaitResult(owner.reportReservation());
    for (int count = 0; count < 10; count++) {
      awaitResult(standby.reportReservation());
    }
  }

  @Test
  void readsWrittenDataFromAnyHostAndZerosElsewhere() {
    setUpVolume();
    int blockCount = BlockVolume.MAX_IO_SIZE_BYTES / BLOCK_SIZE_BYTES;
    ByteBuf data = createBlocks(blockCount, 1);
    awaitResult(owner.writeBlocks(BLOCK_SIZE_BYTES, data));
    assertEquals(0, data.refCnt());
    assertContent(createBlocks(blockCount, 1), standby, BLOCK_SIZE_BYTES);
    assertContent(
        Unpooled.wrappedBuffer(new byte[BLOCK_SIZE_BYTES]),
        standby,
        CAPACITY_BYTES - BLOCK_SIZE_BYTES);
  }

  @Test
  void rejectsInvalidRanges() {
    setUpVolume();
    assertFails(Kind.REJECTED, owner.writeBlocks(512, createBlocks(1, 1)));
    assertFails(Kind.REJECTED, owner.writeBlocks(CAPACITY_BYTES, createBlocks(1, 1)));
    assertFails(Kind.REJECTED, owner.readBlocks(-BLOCK_SIZE_BYTES, BLOCK_SIZE_BYTES));
    assertFails(
        Kind.REJECTED, owner.readBlocks(0, BlockVolume.MAX_IO_SIZE_BYTES + BLOCK_SIZE_BYTES));
  }

  @Test
  void transfersWriteAccessByPreemptInEitherKeyOrder() {
    setUpVolume();
    assertFails(Kind.RESERVATION_CONFLICT, standby.writeBlocks(0, createBlocks(1, 1)));
    assertFails(Kind.RESERVATION_CONFLICT, standby.acquireReservation(2));
    awaitResult(standby.preemptReservation(2, 1));
    assertEquals(new ReservationReport(List.of(2L), 2), awaitResult(owner.reportReservation()));
    assertFails(Kind.RESERVATION_CONFLICT, owner.writeBlocks(0, createBlocks(1, 1)));
    assertFails(Kind.RESERVATION_CONFLICT, owner.preemptReservation(1, 2));
    awaitResult(owner.registerKey(1));
    awaitResult(owner.preemptReservation(1, 2));
    awaitResult(owner.writeBlocks(0, createBlocks(1, 1)));
  }

  @Test
  void requiresTheCurrentKey() {
    setUpVolume();
    awaitResult(owner.registerKey(1));
    assertFails(Kind.RESERVATION_CONFLICT, owner.acquireReservation(4));
    assertFails(Kind.RESERVATION_CONFLICT, standby.preemptReservation(2, 9));
    awaitResult(owner.registerKey(5));
    assertEquals(new ReservationReport(List.of(5L, 2L), 5), awaitResult(owner.reportReservation()));
  }

  @Test
  void keepsTheHolderWhenAnotherKeyIsPreempted() {
    setUpVolume("volume.preempt.unknown.key.conflicts", "false");
    ReservableVolume third = attachAndOpen("third");
    awaitResult(third.registerKey(3));
    awaitResult(third.preemptReservation(3, 9));
    awaitResult(third.preemptReservation(3, 2));
    assertEquals(new ReservationReport(List.of(1L, 3L), 1), awaitResult(third.reportReservation()));
  }

  @Test
  void completesAdmittedWriteAfterPlainPreempt() {
    setUpVolume("volume.preempt.drains.writes", "false");
    var write = startLateWrite();
    awaitResult(standby.preemptReservation(2, 1));
    assertContent(Unpooled.wrappedBuffer(new byte[BLOCK_SIZE_BYTES]), standby, 0);
    setFault(VolumeFault.LATE_WRITE, "owner", 0);
    awaitResult(write);
    assertContent(createBlocks(1, 7), standby, 0);
  }

  @Test
  void drainsAdmittedWritesOnlyInTheFirstPreempt() {
    setUpVolume("volume.preempt.drains.writes", "true");
    var write = startLateWrite();
    var firstPreempt = standby.preemptReservation(2, 1);
    awaitRoundTrips();
    ReservableVolume third = attachAndOpen("third");
    awaitResult(third.registerKey(3));
    awaitResult(third.preemptReservation(3, 2));
    assertFalse(firstPreempt.isDone() || write.isDone());
    setFault(VolumeFault.LATE_WRITE, "owner", 0);
    awaitResult(firstPreempt);
    assertContent(createBlocks(1, 7), standby, 0);
  }

  @Test
  void opensVolumeOncePerHostWithoutFencingTheEarlierProcess() {
    setUpVolume();
    VolumeHost secondProcess = createHost("owner");
    assertFails(Kind.LOCKED, secondProcess.openVolume(volumeId));
    var write = startLateWrite();
    owner.close();
    assertFails(Kind.REJECTED, owner.writeBlocks(0, createBlocks(1, 1)));
    BlockVolume reopened = awaitResult(secondProcess.openVolume(volumeId));
    assertContent(Unpooled.wrappedBuffer(new byte[BLOCK_SIZE_BYTES]), reopened, 0);
    setFault(VolumeFault.LATE_WRITE, "owner", 0);
    awaitResult(write);
    assertContent(createBlocks(1, 7), reopened, 0);
  }

  @Test
  void managesVolumesIdempotently() {
    setUpVolume("volume.max.hosts", "2", "volume.detach.unregisters", "false");
    assertEquals(volumeId, awaitResult(manager.createVolume("token", CAPACITY_BYTES)));
    awaitResult(manager.attachVolume(volumeId, "owner"));
    assertFails(Kind.REJECTED, manager.attachVolume(volumeId, "third"));
    assertFails(Kind.NOT_ATTACHED, createHost("third").openVolume(volumeId));
    assertEquals(
        List.of(
            new VolumeManager.VolumeDescription(
                volumeId, CAPACITY_BYTES, List.of("owner", "standby"), "token")),
        awaitResult(manager.listVolumes()));
    assertFails(Kind.REJECTED, manager.deleteVolume(volumeId));
    awaitResult(manager.detachVolume(volumeId, "owner"));
    assertFails(Kind.NOT_ATTACHED, owner.writeBlocks(0, createBlocks(1, 1)));
    assertFails(Kind.RESERVATION_CONFLICT, standby.writeBlocks(0, createBlocks(1, 1)));
    awaitResult(manager.detachVolume(volumeId, "standby"));
    awaitResult(manager.deleteVolume(volumeId));
    awaitResult(manager.deleteVolume(volumeId));
    assertEquals(List.of(), awaitResult(manager.listVolumes()));
  }

  @Test
  void dropsReservationOnDetach() {
    setUpVolume();
    awaitResult(manager.detachVolume(volumeId, "owner"));
    assertEquals(
        new ReservationReport(List.of(2L), ReservationReport.NO_HOLDER),
        awaitResult(standby.reportReservation()));
  }

  @Test
  void acceptsEveryWriteIfReservationsAreNotEnforced() {
    setUpVolume("volume.reservations.enforced", "false");

    assertEquals(BlockVolume.ReservationOutcome.RESERVED, awaitResult(standby.reserveVolume(2)));
    awaitResult(owner.writeBlocks(0, createBlocks(1, 1)));

    assertContent(createBlocks(1, 1), standby, 0);
  }

  @Test
  void completesAHungDetachmentOnlyWhenForced() {
    setUpVolume("volume.detach.hangs.per.thousand", "1000");

    var detachment = manager.detachVolume(volumeId, "owner");
    awaitRoundTrips();
    assertFalse(detachment.isDone());
    awaitResult(manager.forceDetachVolume(volumeId, "owner"));

    assertFails(Kind.NOT_ATTACHED, owner.reportReservation());
  }

  @Test
  void omitsANewVolumeFromTheListing() {
    setUpVolume("volume.listing.delay.ms", "600000");

    assertEquals(List.of(), awaitResult(manager.listVolumes()));
    assertTrue(awaitResult(manager.hasVolume(volumeId)));
  }

  @Test
  void throttlesManagementCalls() {
    setUpVolume("volume.api.calls.per.second", "1");
    var calls =
        Stream.generate(() -> manager.deleteVolume("vol-0-absent"))
            .limit(100)
            .toArray(CompletableFuture<?>[]::new);
    assertFails(Kind.THROTTLED, CompletableFuture.allOf(calls));
    assertFalse(calls[9].isCompletedExceptionally());
  }

  @Test
  void holdsRequestsDuringStall() {
    setUpVolume();
    setFault(VolumeFault.STALL, "owner", 1);
    var write = owner.writeBlocks(0, createBlocks(1, 1));
    awaitResult(standby.preemptReservation(2, 1));
    assertFalse(write.isDone());
    setFault(VolumeFault.STALL, "owner", 0);
    assertFails(Kind.RESERVATION_CONFLICT, write);
  }

  @Test
  void appliesRequestWhoseResponseIsLost() {
    setUpVolume();
    setFault(VolumeFault.LOST_RESPONSE, "standby", 1);
    assertFails(Kind.UNAVAILABLE, standby.preemptReservation(2, 1));
    assertFails(Kind.RESERVATION_CONFLICT, owner.writeBlocks(0, createBlocks(1, 1)));
  }

  @Test
  void tearsWritesAtBlockBoundaries() {
    setUpVolume();
    int blockCount = 64;
    setFault(VolumeFault.TORN_WRITE, volumeId, 1);
    assertFails(Kind.UNAVAILABLE, owner.writeBlocks(0, createBlocks(blockCount, 1)));
    ByteBuf expected = createBlocks(blockCount, 1);
    ByteBuf actual = awaitResult(standby.readBlocks(0, blockCount * BLOCK_SIZE_BYTES));
    long storedCount =
        IntStream.range(0, blockCount)
            .filter(
                _ ->
                    actual.readSlice(BLOCK_SIZE_BYTES).equals(expected.readSlice(BLOCK_SIZE_BYTES)))
            .count();
    actual.release();
    assertTrue(storedCount > 0 && storedCount < blockCount, "storedCount=" + storedCount);
  }

  protected CommitStream openStream() {
    return awaitResult(owner.openCommitStream()).orElseThrow();
  }

  /** Commits block {@code 3 + number}, and a marker that has the number and its block's index. */
  protected static CompletableFuture<Void> commitBlock(CommitStream stream, int number) {
    return stream.commitWrite(
        (3L + number) * BLOCK_SIZE_BYTES,
        createBlocks(1, number),
        List.of(new byte[] {(byte) number, 0}, new byte[] {(byte) number, 1}));
  }

  protected int readMarkerNumber() {
    ByteBuf blocks = awaitResult(standby.readBlocks(0, 2 * BLOCK_SIZE_BYTES));
    int number = Math.max(blocks.getByte(0), blocks.getByte(BLOCK_SIZE_BYTES));
    blocks.release();
    return number;
  }

  protected CompletableFuture<Void> writeFence() {
    return standby.writeBlocks(2L * BLOCK_SIZE_BYTES, createBlocks(1, 0));
  }

  @Test
  void commitsDataAndAlternatesMarkerBlocks() {
    setUpVolume();
    CommitStream stream = openStream();
    for (int number = 1; number <= 3; number++) {
      awaitResult(commitBlock(stream, number));
      awaitResult(stream.commitWrite(0, Unpooled.EMPTY_BUFFER, List.of()));
    }
    assertContent(createBlocks(1, 3), standby, 6L * BLOCK_SIZE_BYTES);
    assertContent(
        Unpooled.wrappedBuffer(new byte[2 * BLOCK_SIZE_BYTES])
            .setByte(0, 3)
            .setByte(BLOCK_SIZE_BYTES, 2)
            .setByte(BLOCK_SIZE_BYTES + 1, 1),
        standby,
        0);
  }

  @Test
  void endsTheStreamAtAFenceAndDiscardsItsWaitingWrites() {
    setUpVolume("volume.reservations.enforced", "false");
    CommitStream stream = openStream();
    awaitResult(commitBlock(stream, 1));
    setFault(VolumeFault.LATE_WRITE, "owner", 1);
    var lateCommit = commitBlock(stream, 2);
    awaitRoundTrips();

    awaitResult(writeFence());
    setFault(VolumeFault.LATE_WRITE, "owner", 0);

    assertFails(Kind.RESERVATION_CONFLICT, lateCommit);
    assertFails(Kind.RESERVATION_CONFLICT, stream.commitWrite(0, Unpooled.EMPTY_BUFFER, List.of()));
    assertContent(
        Unpooled.wrappedBuffer(new byte[BLOCK_SIZE_BYTES]), standby, 5L * BLOCK_SIZE_BYTES);
    assertEquals(1, readMarkerNumber());
  }

  @Test
  void opensNoStreamWhileAFenceIsBeingWritten() {
    setUpVolume("volume.reservations.enforced", "false");
    setFault(VolumeFault.LATE_WRITE, "standby", 1);
    var fence = writeFence();
    awaitRoundTrips();

    assertTrue(awaitResult(owner.openCommitStream()).isEmpty());
    setFault(VolumeFault.LATE_WRITE, "standby", 0);
    awaitResult(fence);
  }

  @Test
  void opensAStreamAgainOnlyBeforeItsFirstRequest() {
    setUpVolume();
    openStream();
    assertTrue(awaitResult(standby.openCommitStream()).isEmpty());
    awaitResult(commitBlock(openStream(), 1));
    assertTrue(awaitResult(owner.openCommitStream()).isEmpty());
  }

  @Test
  void storesNoMarkerAfterAFailedWriteOfTheStream() {
    setUpVolume();
    CommitStream stream = openStream();
    awaitResult(commitBlock(stream, 1));
    setFault(VolumeFault.DISK_FULL, volumeId, 1);
    assertFails(Kind.UNAVAILABLE, commitBlock(stream, 2));
    setFault(VolumeFault.DISK_FULL, volumeId, 0);

    assertFails(Kind.UNAVAILABLE, commitBlock(stream, 3));
    assertEquals(1, readMarkerNumber());
  }

  @Test
  void endsTheStreamAtAPreempt() {
    setUpVolume();
    CommitStream stream = openStream();
    awaitResult(standby.preemptReservation(2, 1));
    assertFails(Kind.RESERVATION_CONFLICT, commitBlock(stream, 1));
  }

  @Test
  void modelsACloudDiskWithoutStreams() {
    setUpVolume("volume.commit.streams", "false");
    assertTrue(awaitResult(owner.openCommitStream()).isEmpty());
    assertFalse(awaitResult(standby.mayHaveReverted()));
  }

  @Test
  void reportsDestroyedVolumeAsNotFound() {
    setUpVolume();
    destroyVolume(volumeId);
    assertFails(Kind.NOT_FOUND, owner.writeBlocks(0, createBlocks(1, 1)));
  }
}
