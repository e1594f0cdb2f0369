package io.tidelog.metadata.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.LostRange;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The life cycles of brokers, WALs and volumes. */
class FleetTransitionsTest {
  private final StateFixture fixture = new StateFixture();
  private final long walEpoch = fixture.startBroker(0);
  private final long secondWalEpoch = fixture.startBroker(1);
  private final long thirdWalEpoch = fixture.startBroker(2);
  private final long partitionId =
      PartitionIds.of(fixture.createTopic("telemetry", 1, 0).topicNumber(), 0);

  @Test
  void revokesWalOfPreviousRegistration() {
    fixture.applyCommand(StateFixture.createRegistration(0, 1000));

    assertEquals(Wal.Phase.REVOKED, fixture.getWal(walEpoch).phase());
    assertEquals(Broker.NO_BROKER, fixture.getWal(walEpoch).holderBrokerId());
    fixture.assertRefused(Status.STALE_EPOCH, new BrokerCommand.OpenWal(walEpoch));
  }

  @Test
  void repeatsCurrentRegistrationAndRefusesDelayedOne() {
    Command first = StateFixture.createRegistration(3, 1);
    long brokerEpoch = fixture.applyCommand(first);

    assertEquals(brokerEpoch, fixture.applyCommand(first));
    assertTrue(fixture.applyCommand(StateFixture.createRegistration(3, 2)) > brokerEpoch);
    fixture.assertRefused(Status.STALE_EPOCH, first);
  }

  @Test
  void refusesToFenceNewerRegistration() {
    Command fence = new SupervisorCommand.FenceBroker(0, fixture.getBrokerEpoch(0));
    fixture.startBroker(0);

    fixture.assertRefused(Status.STALE_EPOCH, fence);
  }

  @Test
  void keepsEndOfFirstRecoverer() {
    fixture.attachStandby(walEpoch, 1);
    fixture.attachStandby(walEpoch, 2);
    fixture.fenceBroker(0);
    long firstEpoch = fixture.assignRecoverer(walEpoch, 1);
    fixture.applyCommand(new BrokerCommand.CommitWalEnd(walEpoch, firstEpoch, 4096));
    fixture.fenceBroker(1);
    long secondEpoch = fixture.assignRecoverer(walEpoch, 2);

    assertTrue(secondEpoch > firstEpoch);
    assertEquals(
        4096, fixture.applyCommand(new BrokerCommand.CommitWalEnd(walEpoch, secondEpoch, 8192)));
    fixture.assertRefused(
        Status.STALE_EPOCH, new BrokerCommand.CommitWalEnd(walEpoch, firstEpoch, 4096));
  }

  @Test
  void refusesRecovererWithoutAttachment() {
    fixture.fenceBroker(0);

    fixture.assertRefused(Status.INVALID, fixture.createRecovererAssignment(walEpoch, 1));
  }

  @Test
  void refusesToDetachHolder() {
    fixture.assertRefused(
        Status.INVALID,
        new SupervisorCommand.UpdateAttachment(
            getVolume().volumeNumber(),
            "host-0",
            Volume.Attachment.ATTACHED,
            Volume.Attachment.DETACHING));
  }

  @Test
  void keepsLastSlowWalButRetiresFailedOne() {
    fixture.applyCommand(new BrokerCommand.RetireWal(secondWalEpoch, false));
    fixture.applyCommand(new BrokerCommand.RetireWal(thirdWalEpoch, false));

    fixture.assertRefused(Status.UNAVAILABLE, new BrokerCommand.RetireWal(walEpoch, false));
    fixture.assertRefused(Status.UNAVAILABLE, new BrokerCommand.RetireSlowWal(walEpoch));
    fixture.applyCommand(new BrokerCommand.RetireWal(walEpoch, true));
    assertEquals(Wal.Phase.RETIRED, fixture.getWal(walEpoch).phase());
  }

  @Test
  void retiresOnlyThreeSlowWalsAtATime() {
    List<Long> walEpochs = IntStream.range(3, 8).mapToObj(fixture::startBroker).toList();
    walEpochs
        .subList(0, 3)
        .forEach(epoch -> fixture.applyCommand(new BrokerCommand.RetireSlowWal(epoch)));

    var fourthRetirement = new BrokerCommand.RetireSlowWal(walEpochs.get(3));
    fixture.assertRefused(Status.UNAVAILABLE, fourthRetirement);
    fixture.fenceBroker(3);
    fixture.applyCommand(fourthRetirement);
    fixture.applyCommand(new BrokerCommand.RetireWal(walEpochs.get(4), true));
    assertEquals(Wal.Phase.RETIRED, fixture.getWal(walEpochs.get(4)).phase());
  }

  /** A Raft log of 0.1.0 can hold such commands, and its replay must reach the same state. */
  @Test
  void appliesAnyNumberOfStoredRetirements() {
    for (int brokerId = 3; brokerId < 8; brokerId++) {
      long epoch = fixture.startBroker(brokerId);
      fixture.applyCommand(new BrokerCommand.RetireWal(epoch, false));
      assertEquals(Wal.Phase.RETIRED, fixture.getWal(epoch).phase());
    }
  }

  @Test
  void completesDrainOnlyAfterLastTailIsGone() {
    Command completeDrain = new SupervisorCommand.CompleteDrain(0, fixture.getBrokerEpoch(0));
    long volumeNumber = getVolume().volumeNumber();
    fixture.applyCommand(new OperatorCommand.DrainBrokers(List.of(0)));
    fixture.movePartition(partitionId, secondWalEpoch, 10);
    fixture.applyCommand(new BrokerCommand.RetireWal(walEpoch, true));

    fixture.assertRefused(Status.INVALID, new SupervisorCommand.RemoveWal(walEpoch));
    fixture.assertRefused(Status.INVALID, completeDrain);
    fixture.applyCommand(new TopicCommand.AdvanceLogStartOffsets(Map.of(partitionId, 10L)));
    fixture.applyCommand(new SupervisorCommand.RemoveWal(walEpoch));
    fixture.applyCommand(completeDrain);
    assertEquals(Volume.Phase.RELEASED, fixture.state.getFleet().findVolume(volumeNumber).phase());
  }

  @Test
  void refusesToDrainEveryBrokerOrUnknownOne() {
    fixture.assertRefused(Status.UNAVAILABLE, new OperatorCommand.DrainBrokers(List.of(0, 1, 2)));
    fixture.assertRefused(Status.NOT_FOUND, new OperatorCommand.DrainBrokers(List.of(0, 9)));

    assertEquals(3, fixture.state.getFleet().getActiveBrokers().size());
  }

  @Test
  void refusesToAbandonWalWithWriter() {
    fixture.assertRefused(Status.INVALID, new OperatorCommand.AbandonWal(walEpoch));
    fixture.assertRefused(Status.NOT_FOUND, new OperatorCommand.AbandonWal(1000));
  }

  @Test
  void givesAbandonedWalToAnyBrokerAndReplacesItsRecoverer() {
    fixture.attachStandby(walEpoch, 1);
    fixture.fenceBroker(0);
    long replacedEpoch = fixture.assignRecoverer(walEpoch, 1);
    fixture.applyCommand(new OperatorCommand.AbandonWal(walEpoch));
    long holderEpoch = fixture.assignRecoverer(walEpoch, 2);
    fixture.applyCommand(new OperatorCommand.AbandonWal(walEpoch));

    assertEquals(holderEpoch, fixture.getWal(walEpoch).holderEpoch());
    fixture.assertRefused(
        Status.STALE_EPOCH, new BrokerCommand.CommitWalEnd(walEpoch, replacedEpoch, 4096));
    fixture.movePartition(partitionId, secondWalEpoch, Wal.LOST_OFFSET_COUNT);
    assertTrue(fixture.getWal(walEpoch).isLost());
  }

  @Test
  void aLossyRestoreSkipsTheOffsetsThatMayHaveFollowedAnAbandonedWal() throws IOException {
    fixture.fenceBroker(0);
    fixture.applyCommand(new OperatorCommand.AbandonWal(walEpoch));

    var restored = new ClusterState();
    restored.loadBackup(new ByteArrayInputStream(fixture.state.encodeSnapshot()));

    Partition partition = restored.getPartitions().getPartition(partitionId);
    assertEquals(5L * Wal.LOST_OFFSET_COUNT, LostRange.of(partition.tails().getLast()).endOffset());
    assertEquals(5L * Wal.LOST_OFFSET_COUNT, LostRange.skipLostOffsets(partition.lostRanges(), 0));
  }

  /** The supervisor assigns the recoverer after a failed backup too. */
  @Test
  void aLossyRestoreSkipsTheOffsetsAfterAnAbandonedWalThatNoBackupHas() throws IOException {
    byte[] backup = fixture.state.encodeSnapshot();
    fixture.fenceBroker(0);
    fixture.applyCommand(new OperatorCommand.AbandonWal(walEpoch));
    fixture.assignRecoverer(walEpoch, 2);
    fixture.movePartition(partitionId, secondWalEpoch, Wal.LOST_OFFSET_COUNT);
    long assignedOffset = fixture.getPartition(partitionId).tails().getLast().startOffset();

    var restored = new ClusterState();
    restored.loadBackup(new ByteArrayInputStream(backup));

    Partition partition = restored.getPartitions().getPartition(partitionId);
    long nextOffset = LostRange.of(partition.tails().getLast()).endOffset();
    assertTrue(nextOffset > assignedOffset, "nextOffset=" + nextOffset + " was assigned before");
  }

  /** A recoverer's LostTails ends the open tail at {@link Partition#getLostEndOffset}. */
  @Test
  void aLossyRestoreSkipsTheOffsetsAfterTheReplacedRecovererOfAnAbandonedWal() throws IOException {
    fixture.fenceBroker(0);
    fixture.applyCommand(new OperatorCommand.AbandonWal(walEpoch));
    byte[] backup = fixture.state.encodeSnapshot();
    fixture.assignRecoverer(walEpoch, 2);
    LostRange uploaded = LostRange.of(fixture.getPartition(partitionId).tails().getLast());
    // The effect of the first recoverer's CommitFlush.
    fixture
        .state
        .getPartitions()
        .raiseTailStartOffset(partitionId, uploaded.leaderEpoch(), uploaded.endOffset(), List.of());
    fixture.fenceBroker(2);
    fixture.assignRecoverer(walEpoch, 1);
    long assignedOffset = getLostEndOffset(fixture.state);
    fixture.movePartition(partitionId, secondWalEpoch, assignedOffset);

    var restored = new ClusterState();
    restored.loadBackup(new ByteArrayInputStream(backup));

    long nextOffset = getLostEndOffset(restored);
    assertTrue(nextOffset > assignedOffset, "nextOffset=" + nextOffset + " was assigned before");
  }

  private long getLostEndOffset(ClusterState state) {
    Partition partition = state.getPartitions().getPartition(partitionId);
    return partition.getLostEndOffset(partition.tails().getLast(), false);
  }

  private Volume getVolume() {
    return fixture.state.getFleet().getVolume(fixture.getWal(walEpoch));
  }
}
