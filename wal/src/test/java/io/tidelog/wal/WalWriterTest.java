package io.tidelog.wal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.volume.VolumeException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Confirmation by two of three replicas. */
class WalWriterTest {
  private final ReplicatedWalFixture fixture = new ReplicatedWalFixture();
  private final WalWriter writer = fixture.writer;
  private final GroupCommitter<String> committer = fixture.committer;

  @Test
  void confirmsAtTheSecondReplica() {
    fixture.appendFrame(0);
    assertEquals(0, committer.getConfirmedCommitSequence());
    assertEquals(1, writer.advanceTick(10));

    fixture.runReplicas(2);
    assertEquals(1, committer.getConfirmedCommitSequence());
    assertEquals(0, writer.advanceTick(10));
  }

  @Test
  void opensWithoutASilentReplica() {
    var degraded = new ReplicatedWalFixture(0, 2);
    degraded.appendFrame(0, 1, 2);

    assertEquals(List.of("0", "2"), degraded.writer.getWrittenVolumeIds());
    assertEquals(1, degraded.committer.getConfirmedCommitSequence());
  }

  @Test
  void neverWritesAReplicaAgainThatHasLaggedForTheStallTimeout() {
    fixture.appendFrame(0, 1);
    for (int tick = 0; tick <= 3; tick++) {
      assertEquals(3, writer.getWrittenVolumeIds().size());
      assertEquals(0, writer.advanceTick(3));
    }
    fixture.appendFrame(0, 2);

    assertEquals(List.of("2"), fixture.droppedVolumeIds);
    assertEquals(1, committer.getConfirmedCommitSequence());
  }

  @Test
  void dropsAReplicaBeforeOverwritingAFrameThatItHasNotConfirmed() {
    Ring ring = fixture.layout.dataRing();
    while (committer.getFramePosition() < ring.getSizeBytes()) {
      fixture.appendFrame(0, 1);
    }
    int pendingWriteCount = fixture.writerVolumes.get(2).getPendingWriteCount();
    assertEquals(List.of(), fixture.droppedVolumeIds);

    committer.trimSegments(1);
    fixture.appendFrame(0, 1);
    assertEquals(List.of("2"), fixture.droppedVolumeIds);
    assertEquals(pendingWriteCount, fixture.writerVolumes.get(2).getPendingWriteCount());
  }

  @Test
  void dropsARestartedReplicaAndFailsAtTheSecond() {
    fixture.writerVolumes.get(0).markAsRestarted();
    fixture.appendFrame(0, 1, 2);
    assertEquals(List.of("0"), fixture.droppedVolumeIds);
    assertEquals(List.of(), fixture.failures);

    fixture.writerVolumes.get(1).markAsRestarted();
    fixture.appendFrame(0, 1, 2);
    assertEquals(1, fixture.failures.size());
    assertEquals(1, committer.getConfirmedCommitSequence());
  }

  @Test
  void confirmsNothingAfterTwoReplicasAreFenced() {
    var fencing = fixture.createReaderStore().fenceReplicas(fixture.wal);
    fixture.runReplicas(1, 2);
    assertTrue(fencing.isDone());

    fixture.appendFrame(0, 1);
    assertEquals(0, committer.getConfirmedCommitSequence());
    assertTrue(
        VolumeException.hasKind(
            fixture.failures.getFirst(), VolumeException.Kind.RESERVATION_CONFLICT));
  }
}
