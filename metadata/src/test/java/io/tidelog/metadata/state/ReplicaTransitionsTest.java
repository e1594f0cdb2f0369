package io.tidelog.metadata.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Volume.Attachment;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Broker 0 has an unreplicated WAL, and three attached spare volumes. */
class ReplicaTransitionsTest {
  private final StateFixture fixture = new StateFixture();
  private final FleetTable fleet = fixture.state.getFleet();
  private final long predecessorEpoch = fixture.startBroker(0);
  private final List<Long> volumeNumbers = Stream.of("a", "b", "c").map(this::addSpare).toList();

  @Test
  void assignsOneSuccessorThatBecomesTheOnlyTargetOnceItIsOpen() {
    fixture.assertRefused(Status.INVALID, createAssignment(volumeNumbers, 0));
    fixture.assertRefused(
        Status.INVALID,
        createAssignment(Collections.nCopies(3, volumeNumbers.getFirst()), predecessorEpoch));
    long walEpoch = fixture.applyCommand(createAssignment(volumeNumbers, predecessorEpoch));
    assertEquals(List.of(fixture.getWal(predecessorEpoch)), fleet.getTargetWals());

    fixture.applyCommand(new BrokerCommand.OpenWal(walEpoch));

    assertEquals(List.of(fixture.getWal(walEpoch)), fleet.getTargetWals());
    fixture.assertRefused(Status.INVALID, createAssignment(List.of(addSpare("d")), walEpoch));
  }

  @Test
  void recordsAMinorityOfUnopenedReplicasOnlyAtTheOpening() {
    long walEpoch = fixture.applyCommand(createAssignment(volumeNumbers, predecessorEpoch));
    for (Set<String> volumeIds : List.of(Set.of("a", "b"), Set.of("unknown"))) {
      fixture.assertRefused(Status.INVALID, new BrokerCommand.OpenDegradedWal(walEpoch, volumeIds));
    }

    fixture.applyCommand(new BrokerCommand.OpenDegradedWal(walEpoch, Set.of("a")));
    fixture.applyCommand(new BrokerCommand.OpenDegradedWal(walEpoch, Set.of("b")));
    fixture.applyCommand(new BrokerCommand.DropWalReplicas(walEpoch, Set.of("b")));
    fixture.applyCommand(new OperatorCommand.DeclareVolumesLost(Set.of("c")));

    assertEquals(Wal.Phase.OPEN, fixture.getWal(walEpoch).phase());
    assertEquals(Set.of("a"), fixture.getWal(walEpoch).getUnopenedVolumeIds());
  }

  @Test
  void aRecovererNeedsAMajorityOfAttachmentsAndRestartsOnceAfterADeclaredLoss() {
    long walEpoch = fixture.applyCommand(createAssignment(volumeNumbers, predecessorEpoch));
    fixture.startBroker(1);
    fixture.fenceBroker(0);
    attachVolume(volumeNumbers.get(1));
    fixture.assertRefused(Status.INVALID, fixture.createRecovererAssignment(walEpoch, 1));
    attachVolume(volumeNumbers.get(2));
    long holderEpoch = fixture.assignRecoverer(walEpoch, 1);

    var declaration = new OperatorCommand.DeclareVolumesLost(Set.of("a", "unknown"));
    fixture.applyCommand(declaration);
    Wal wal = fixture.getWal(walEpoch);
    fixture.applyCommand(declaration);

    assertEquals(wal, fixture.getWal(walEpoch));
    assertEquals(Set.of("a"), wal.getLostVolumeIds());
    assertEquals(1, wal.holderBrokerId());
    assertTrue(wal.holderEpoch() > holderEpoch);
    fixture.applyCommand(new SupervisorCommand.RemoveWal(walEpoch));
    assertNull(fleet.findVolume(volumeNumbers.getFirst()));
    assertEquals(Volume.Phase.RELEASED, fleet.findVolume(volumeNumbers.getLast()).phase());
  }

  private Command createAssignment(List<Long> numbers, long predecessorWalEpoch) {
    return new SupervisorCommand.AssignReplicatedWal(
        0, fixture.getBrokerEpoch(0), numbers, predecessorWalEpoch);
  }

  private void attachVolume(long volumeNumber) {
    fixture.applyCommand(
        new SupervisorCommand.UpdateAttachment(volumeNumber, "host-1", null, Attachment.ATTACHED));
  }

  /** The volume's id is {@code serviceId}. */
  private long addSpare(String serviceId) {
    long volumeNumber =
        fixture.applyCommand(
            new SupervisorCommand.RequestReplicaVolume("host-0", 1 << 24, serviceId));
    fixture.applyCommand(new SupervisorCommand.RecordVolumeId(volumeNumber, serviceId));
    fixture.applyCommand(
        new SupervisorCommand.UpdateAttachment(
            volumeNumber, "host-0", Attachment.ATTACHING, Attachment.ATTACHED));
    return volumeNumber;
  }
}
