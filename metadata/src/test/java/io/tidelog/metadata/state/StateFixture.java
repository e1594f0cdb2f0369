package io.tidelog.metadata.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.common.Address;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Volume.Attachment;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Builds a {@link ClusterState} from commands. */
public final class StateFixture {
  public final ClusterState state = new ClusterState();

  static BrokerCommand.RegisterBroker createRegistration(int brokerId, long registrationNumber) {
    var address = new Address("127.0.0.1", 1000 + brokerId);
    return new BrokerCommand.RegisterBroker(
        brokerId,
        new UUID(brokerId, registrationNumber),
        "host-" + brokerId,
        address,
        address,
        "",
        100_000);
  }

  static TopicCommand.NewTopic createNewTopic(String name, int partitionCount, Integer... ids) {
    return new TopicCommand.NewTopic(
        new UUID(1, name.hashCode()), name, partitionCount, Map.of(), List.of(ids));
  }

  @CanIgnoreReturnValue
  public CommandResult submitCommand(Command command) {
    return state.applyCommand(state.getVersion() + 1, command);
  }

  /** Asserts that the command succeeds, and returns the result's value. */
  @CanIgnoreReturnValue
  long applyCommand(Command command) {
    CommandResult result = submitCommand(command);
    assertEquals(Status.OK, result.status(), result::message);
    return result.value();
  }

  void assertRefused(Status expected, Command command) {
    assertEquals(expected, submitCommand(command).status());
  }

  /** Registers a broker and gives it an OPEN WAL, whose epoch it returns. */
  @CanIgnoreReturnValue
  public long startBroker(int brokerId) {
    long brokerEpoch = applyCommand(createRegistration(brokerId, state.getVersion()));
    String hostId = "host-" + brokerId;
    long volumeNumber = applyCommand(new SupervisorCommand.RequestVolume(hostId, 1 << 24, false));
    applyCommand(new SupervisorCommand.RecordVolumeId(volumeNumber, "volume-" + volumeNumber));
    applyCommand(
        new SupervisorCommand.UpdateAttachment(
            volumeNumber, hostId, Attachment.ATTACHING, Attachment.ATTACHED));
    long walEpoch =
        applyCommand(new SupervisorCommand.AssignWal(brokerId, brokerEpoch, volumeNumber));
    applyCommand(new BrokerCommand.OpenWal(walEpoch));
    return walEpoch;
  }

  long getBrokerEpoch(int brokerId) {
    return state.getFleet().findBroker(brokerId).brokerEpoch();
  }

  Wal getWal(long walEpoch) {
    return state.getFleet().findWal(walEpoch);
  }

  Partition getPartition(long partitionId) {
    return state.getPartitions().getPartition(partitionId);
  }

  List<Partition> listPartitions() {
    return state.getUpdate(0, 0).partitions().stream()
        .map(route -> getPartition(route.partitionId()))
        .toList();
  }

  void fenceBroker(int brokerId) {
    applyCommand(new SupervisorCommand.FenceBroker(brokerId, getBrokerEpoch(brokerId)));
  }

  void attachStandby(long walEpoch, int brokerId) {
    applyCommand(
        new SupervisorCommand.UpdateAttachment(
            state.getFleet().getVolume(getWal(walEpoch)).volumeNumber(),
            "host-" + brokerId,
            null,
            Attachment.ATTACHED));
  }

  Command createRecovererAssignment(long walEpoch, int brokerId) {
    return new SupervisorCommand.AssignRecoverer(
        walEpoch, getWal(walEpoch).holderEpoch(), brokerId, getBrokerEpoch(brokerId));
  }

  /** Returns the recoverer's holderEpoch. */
  @CanIgnoreReturnValue
  long assignRecoverer(long walEpoch, int brokerId) {
    applyCommand(createRecovererAssignment(walEpoch, brokerId));
    return getWal(walEpoch).holderEpoch();
  }

  @CanIgnoreReturnValue
  public Topic createTopic(String name, int partitionCount, Integer... brokerIds) {
    applyCommand(
        new TopicCommand.CreateTopics(List.of(createNewTopic(name, partitionCount, brokerIds))));
    return state.getUpdate(0, 0).topics().getLast();
  }

  /** Returns the number of attempts begun. */
  @CanIgnoreReturnValue
  long beginHandoff(long partitionId, long targetWalEpoch) {
    return applyCommand(
        new SupervisorCommand.BeginHandoffs(
            List.of(
                new SupervisorCommand.Move(
                    partitionId, getPartition(partitionId).walEpoch(), targetWalEpoch))));
  }

  /** Returns the command with which the source's holder would now commit the current attempt. */
  Command createCommit(long partitionId, long endOffset) {
    Partition partition = getPartition(partitionId);
    return new BrokerCommand.CommitHandoffs(
        partition.walEpoch(),
        getWal(partition.walEpoch()).holderEpoch(),
        List.of(
            new BrokerCommand.Handoff(partitionId, partition.attempt().leaderEpoch(), endOffset)));
  }

  void movePartition(long partitionId, long targetWalEpoch, long endOffset) {
    assertEquals(1, beginHandoff(partitionId, targetWalEpoch));
    assertEquals(1, applyCommand(createCommit(partitionId, endOffset)));
  }
}
