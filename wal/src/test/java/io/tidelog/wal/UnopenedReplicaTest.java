package io.tidelog.wal;

import static io.tidelog.cloud.volume.BlockVolume.BLOCK_SIZE_BYTES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import io.tidelog.metadata.model.Wal;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replica 2 has missed the opening, and the others have confirmed two data frames. */
class UnopenedReplicaTest {
  private static final long END_POSITION = 2 * BLOCK_SIZE_BYTES;

  private final ReplicatedWalFixture fixture = new ReplicatedWalFixture(0, 1);
  private final byte[] oldContent;

  UnopenedReplicaTest() {
    fixture.appendFrame(0, 1);
    oldContent = fixture.contents.get(0).clone();
    fixture.appendFrame(0, 1);
    fixture.writer.stopWrites();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversEverythingAfterTheLossOfAnotherReplica(boolean unopenedMissing) {
    fixture.readerVolumes.get(0).markAsMissing();
    if (unopenedMissing) {
      fixture.readerVolumes.get(2).markAsMissing();
    }
    CompletableFuture<Long> end = recoverDataRing();
    fixture.runReplicas(0, 1, 2);

    assertEquals(END_POSITION, end.resultNow());
  }

  @Test
  void doesNotWaitForAnotherReplicaThatIsDown() {
    CompletableFuture<Long> end = recoverDataRing();
    fixture.runReplicas(1, 2);

    assertEquals(END_POSITION, end.resultNow());
  }

  @Test
  void waitsForTheThirdReplicaBesideAnOldOne() {
    System.arraycopy(oldContent, 0, fixture.contents.get(0), 0, oldContent.length);
    fixture.readerVolumes.get(0).markAsRestarted();
    CompletableFuture<Long> end = recoverDataRing();

    fixture.runReplicas(0, 2);
    assertFalse(end.isDone());
    fixture.runReplicas(0, 1, 2);
    assertEquals(END_POSITION, end.resultNow());
  }

  @Test
  void reportsTheLossOfBothWrittenReplicas() {
    fixture.readerVolumes.get(0).markAsMissing();
    Arrays.fill(fixture.contents.get(1), (byte) 0);
    CompletableFuture<Long> end = recoverDataRing();
    fixture.runReplicas(0, 1, 2);

    assertInstanceOf(CorruptWalException.class, end.exceptionNow());
  }

  private CompletableFuture<Long> recoverDataRing() {
    var replicas = new Wal.Replicas(fixture.wal.getVolumeIds(), Set.of(), Set.of(), Set.of("2"));
    WalStore store = fixture.createReaderStore();
    var reader = new RingReader(store, fixture.layout.dataRing(), Runnable::run, 1);
    return store
        .fenceReplicas(fixture.wal.withReplicas(replicas))
        .thenCompose(_ -> store.readMarkers())
        .thenCompose(markers -> reader.scanFrames(0, 1, markers, (_, _, _, _) -> {}));
  }
}
