package io.tidelog.cloud.volume;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidelog.cloud.volume.BlockVolume.ReservationOutcome;
import io.tidelog.cloud.volume.VolumeException.Kind;
import io.tidelog.common.Completions;
import io.tidelog.common.settings.ConfigurationException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The behavior that Tidelog needs from every value of volume.backend. */
@Timeout(300)
public abstract class VolumeBackendContract {
  protected static final int BLOCK_SIZE_BYTES = BlockVolume.BLOCK_SIZE_BYTES;
  protected static final long CAPACITY_BYTES = 24 << 20;
  protected static final String OWNER_HOST_ID = "i-0000000a";
  protected static final String STANDBY_HOST_ID = "i-0000000b";
  protected static final VolumePlacement OWNER_PLACEMENT = new VolumePlacement(OWNER_HOST_ID);

  protected final String clientToken = "Contract_" + UUID.randomUUID() + "-1";
  protected VolumeManager manager;
  protected VolumeHost ownerHost;
  protected VolumeHost standbyHost;
  protected String volumeId;
  protected BlockVolume owner;
  protected BlockVolume standby;
  protected FenceBlock fence;

  /** Called once per test, before {@link #openHost}. */
  protected abstract VolumeManager openManager();

  protected abstract VolumeHost openHost(String hostId);

  @BeforeEach
  void openVolume() {
    manager = openManager();
    ownerHost = openHost(OWNER_HOST_ID);
    standbyHost = openHost(STANDBY_HOST_ID);
    volumeId = retryCall(() -> manager.createVolume(clientToken, CAPACITY_BYTES, OWNER_PLACEMENT));
    owner = attachAndOpen(volumeId, ownerHost);
    standby = attachAndOpen(volumeId, standbyHost);
    fence = new FenceBlock(volumeId, 2 * BLOCK_SIZE_BYTES, 1);
  }

  @AfterEach
  void closeBackend() {
    owner.close();
    standby.close();
    manager.listVolumes().join().forEach(volume -> deleteVolume(volume.volumeId()));
    ownerHost.close();
    standbyHost.close();
    manager.close();
  }

  @Test
  void readsAnotherHostsWritesOfEverySize() {
    int blockCount = BlockVolume.MAX_IO_SIZE_BYTES / BLOCK_SIZE_BYTES;
    ByteBuf data = createBlocks(blockCount, 1);

    owner.writeBlocks(BLOCK_SIZE_BYTES, data).join();
    owner.writeBlocks(0, createBlocks(1, 2)).join();
    owner.writeBlocks(CAPACITY_BYTES - BLOCK_SIZE_BYTES, createBlocks(1, 3)).join();

    assertEquals(0, data.refCnt());
    assertContent(createBlocks(blockCount, 1), standby, BLOCK_SIZE_BYTES);
    assertContent(createBlocks(1, 2), standby, 0);
    assertContent(createBlocks(1, 3), standby, CAPACITY_BYTES - BLOCK_SIZE_BYTES);
  }

  @Test
  void acceptsWritesOfAllHostsWithoutAReservationAndCachesNothing() {
    for (int seed = 0; seed < 10; seed++) {
      (seed % 2 == 0 ? owner : standby).writeBlocks(0, createBlocks(1, seed)).join();

      assertContent(createBlocks(1, seed), owner, 0);
      assertContent(createBlocks(1, seed), standby, 0);
    }
  }

  @Test
  void completesConcurrentWrites() {
    Completions.awaitAll(
            IntStream.range(0, 32)
                .mapToObj(
                    index ->
                        owner.writeBlocks(3L * index * BLOCK_SIZE_BYTES, createBlocks(3, index)))
                .toList())
        .join();

    for (int index = 0; index < 32; index++) {
      assertContent(createBlocks(3, index), standby, 3L * index * BLOCK_SIZE_BYTES);
    }
  }

  @Test
  void rejectsInvalidRangesAndAClosedVolume() {
    assertFails(Kind.REJECTED, owner.writeBlocks(512, createBlocks(1, 1)));
    assertFails(Kind.REJECTED, owner.writeBlocks(1L << 40, createBlocks(1, 1)));
    assertFails(Kind.REJECTED, owner.readBlocks(-BLOCK_SIZE_BYTES, BLOCK_SIZE_BYTES));
    assertFails(
        Kind.REJECTED, owner.readBlocks(0, BlockVolume.MAX_IO_SIZE_BYTES + BLOCK_SIZE_BYTES));

    owner.close();
    ByteBuf data = createBlocks(1, 1);
    assertFails(Kind.REJECTED, owner.writeBlocks(0, data));
    assertEquals(0, data.refCnt());
  }

  @Test
  void rejectsTheWritesOfThePreviousHolder() {
    assertEquals(ReservationOutcome.RESERVED, owner.reserveVolume(1).join());
    owner.writeBlocks(0, createBlocks(1, 1)).join();

    assertEquals(ReservationOutcome.RESERVED, standby.reserveVolume(2).join());
    assertEquals(ReservationOutcome.RESERVED, standby.reserveVolume(2).join());
    fence.writeFence(standby).join();

    assertFails(Kind.RESERVATION_CONFLICT, owner.writeBlocks(0, createBlocks(1, 2)));
    assertTrue(fence.readFence(standby).join());
  }

  @Test
  void keepsTheReservationOfAHigherEpoch() {
    assertEquals(ReservationOutcome.RESERVED, standby.reserveVolume(2).join());
    assertEquals(ReservationOutcome.RESERVED, standby.reserveVolume(4).join());

    assertEquals(ReservationOutcome.SUPERSEDED, owner.reserveVolume(3).join());

    standby.writeBlocks(0, createBlocks(1, 1)).join();
  }

  /** The state of a volume that has lost its reservation, or of an OSD without the blocklist. */
  @Test
  void showsTheFenceToAWriterWhoseWritesStillSucceed() {
    assertFalse(fence.readFence(owner).join());

    fence.writeFence(standby).join();
    owner.writeBlocks(CAPACITY_BYTES / 2, createBlocks(1, 1)).join();

    assertTrue(fence.readFence(owner).join());
  }

  @Test
  void confirmsNothingOnADeletedVolume() {
    fence.writeFence(standby).join();
    standby.close();

    deleteOpenVolume();

    assertTrue(fence.readFence(owner).exceptionally(_ -> true).join());
  }

  @Test
  void managesVolumesIdempotently() {
    assertEquals(
        volumeId, manager.createVolume(clientToken, CAPACITY_BYTES, OWNER_PLACEMENT).join());
    manager.attachVolume(volumeId, OWNER_HOST_ID).join();
    standby.close();
    manager.detachVolume(volumeId, STANDBY_HOST_ID).join();
    manager.detachVolume(volumeId, STANDBY_HOST_ID).join();

    VolumeManager.VolumeDescription listed = manager.listVolumes().join().getFirst();
    assertEquals(
        new VolumeManager.VolumeDescription(
            volumeId,
            Math.max(CAPACITY_BYTES, listed.capacityBytes()),
            List.of(OWNER_HOST_ID),
            clientToken),
        listed);
    assertFails(Kind.REJECTED, manager.deleteVolume(volumeId));
    assertTrue(manager.hasVolume(volumeId).join());

    owner.close();
    deleteVolume(volumeId);
    manager.deleteVolume(volumeId).join();
    assertEquals(List.of(), manager.listVolumes().join());
    assertFalse(manager.hasVolume(volumeId).join());
    assertFails(Kind.NOT_FOUND, manager.attachVolume(volumeId, OWNER_HOST_ID));
    assertThrows(CompletionException.class, standbyHost.openVolume(volumeId)::join);
  }

  protected void deleteOpenVolume() {
    deleteVolume(volumeId);
  }

  protected BlockVolume attachAndOpen(String id, VolumeHost host) {
    manager.attachVolume(id, host.getHostId()).join();
    return host.openVolume(id).join();
  }

  /** Repeats the deletion as the controller does, since closing a volume takes effect later. */
  protected void deleteVolume(String id) {
    manager.forceDetachVolume(id, OWNER_HOST_ID).join();
    manager.forceDetachVolume(id, STANDBY_HOST_ID).join();
    retryCall(() -> manager.deleteVolume(id));
  }

  @CanIgnoreReturnValue
  protected static <T> T retryCall(Supplier<CompletableFuture<T>> call) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return call.get().join();
      } catch (CompletionException e) {
        if (attemptCount == 100) {
          throw e;
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
      }
    }
  }

  protected static ByteBuf createBlocks(int blockCount, int seed) {
    byte[] content = new byte[blockCount * BLOCK_SIZE_BYTES];
    new SplittableRandom(seed).nextBytes(content);
    return Unpooled.wrappedBuffer(content);
  }

  protected static void assertContent(ByteBuf expected, BlockVolume volume, long position) {
    ByteBuf actual = volume.readBlocks(position, expected.readableBytes()).join();
    assertArrayEquals(expected.array(), ByteBufUtil.getBytes(actual));
    actual.release();
  }

  protected static void assertFails(Kind expectedKind, CompletableFuture<?> operation) {
    Throwable error = assertThrows(CompletionException.class, operation::join).getCause();
    assertTrue(VolumeException.hasKind(error, expectedKind), error.toString());
  }

  protected static void assertConfigurationError(String expectedText, Runnable action) {
    String message = assertThrows(ConfigurationException.class, action::run).getMessage();
    assertTrue(message.contains(expectedText), message);
  }
}
