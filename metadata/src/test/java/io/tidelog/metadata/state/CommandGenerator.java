package io.tidelog.metadata.state;

import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.Degradation;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Volume;
import io.tidelog.metadata.model.Volume.Attachment;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.BrokerCommand;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Generates commands about the current state, and repeats earlier ones as a network would. */
final class CommandGenerator {
  static final int BROKER_COUNT = 5;

  private final StateFixture fixture;
  private final RandomGenerator random;
  private final List<Command> earlierCommands = new ArrayList<>();

  CommandGenerator(StateFixture fixture, RandomGenerator random) {
    this.fixture = fixture;
    this.random = random;
  }

  Command generateCommand() {
    if (!earlierCommands.isEmpty() && random.nextInt(8) == 0) {
      return chooseElement(earlierCommands);
    }
    ClusterUpdate state = fixture.state.getUpdate(0, 0);
    Collection<Volume> volumes = fixture.state.getFleet().getVolumes();
    int category = random.nextInt(100);
    Command command;
    if (category < 2 || state.brokers().isEmpty()) {
      command = StateFixture.createRegistration(random.nextInt(BROKER_COUNT), random.nextLong());
    } else if (category < 10 || volumes.isEmpty()) {
      command = generateBrokerCommand(chooseElement(state.brokers()));
    } else if (category < 40 || state.wals().isEmpty()) {
      command = generateVolumeCommand(chooseElement(volumes), chooseElement(state.brokers()));
    } else if (category < 60) {
      command = generateWalCommand(chooseElement(state.wals()), chooseElement(state.brokers()));
    } else if (category < 63 || state.topics().isEmpty()) {
      command = generateTopicCommand(state.topics());
    } else {
      command =
          generatePartitionCommand(
              chooseElement(fixture.listPartitions()), chooseElement(state.wals()));
    }
    earlierCommands.add(command);
    return command;
  }

  private Command generateBrokerCommand(Broker broker) {
    return switch (random.nextInt(12)) {
      case 0 -> new SupervisorCommand.FenceBroker(broker.brokerId(), broker.brokerEpoch());
      case 1 -> new OperatorCommand.DrainBrokers(List.of(broker.brokerId()));
      case 2, 3 -> new SupervisorCommand.CompleteDrain(broker.brokerId(), broker.brokerEpoch());
      case 4 -> new SupervisorCommand.RemoveBroker(broker.brokerId(), broker.brokerEpoch());
      case 5 ->
          random.nextBoolean()
              ? new OperatorCommand.CancelDrains(List.of(broker.brokerId()))
              : new SupervisorCommand.SetDegradation(
                  broker.brokerId(),
                  broker.brokerEpoch(),
                  new Degradation(Degradation.Cause.PEER_NETWORK, 25 * random.nextInt(6)));
      default ->
          new SupervisorCommand.RequestVolume(broker.hostId(), 1 << 24, broker.brokerId() % 2 == 0);
    };
  }

  private Command generateVolumeCommand(Volume volume, Broker broker) {
    long number = volume.volumeNumber();
    if (volume.volumeId() == null) {
      return new SupervisorCommand.RecordVolumeId(number, "volume-" + number);
    }
    Attachment current = volume.attachments().get(broker.hostId());
    return switch (random.nextInt(20)) {
      case 0 -> new SupervisorCommand.ReleaseVolume(number);
      case 1 -> new SupervisorCommand.UpdateAttachment(number, broker.hostId(), current, null);
      case 2, 3, 4 -> new SupervisorCommand.RemoveVolume(number);
      default ->
          current == Attachment.ATTACHED
              ? new SupervisorCommand.AssignWal(broker.brokerId(), broker.brokerEpoch(), number)
              : new SupervisorCommand.UpdateAttachment(
                  number, broker.hostId(), current, Attachment.ATTACHED);
    };
  }

  private Command generateWalCommand(Wal wal, Broker broker) {
    return switch (random.nextInt(20)) {
      case 0 -> new BrokerCommand.RetireWal(wal.walEpoch(), random.nextBoolean());
      case 1 -> new OperatorCommand.AbandonWal(wal.walEpoch());
      case 2, 3, 4, 5 -> new SupervisorCommand.RemoveWal(wal.walEpoch());
      case 6, 7, 8, 9 -> fixture.createRecovererAssignment(wal.walEpoch(), broker.brokerId());
      default ->
          wal.phase() == Wal.Phase.REVOKED
              ? new BrokerCommand.CommitWalEnd(
                  wal.walEpoch(), wal.holderEpoch(), random.nextInt(1 << 20))
              : new BrokerCommand.OpenWal(wal.walEpoch());
    };
  }

  private Command generateTopicCommand(List<Topic> topics) {
    if (topics.size() < 3) {
      return new TopicCommand.CreateTopics(
          List.of(StateFixture.createNewTopic("topic-" + random.nextInt(6), random.nextInt(4))));
    }
    Topic topic = chooseElement(topics);
    return random.nextBoolean()
        ? new TopicCommand.DeleteTopics(List.of(topic.topicId()))
        : new TopicCommand.CreatePartitions(topic.topicId(), random.nextInt(6), List.of());
  }

  private Command generatePartitionCommand(Partition partition, Wal target) {
    long partitionId = partition.partitionId();
    long startOffset = partition.tails().getLast().startOffset();
    int choice = random.nextInt(10);
    if (choice == 0) {
      return new TopicCommand.AdvanceLogStartOffsets(
          Map.of(partitionId, random.nextLong(startOffset + 3)));
    } else if (choice == 1) {
      return new TopicCommand.ReassignPartitions(Map.of(partitionId, target.holderBrokerId()));
    } else if (partition.attempt() == null) {
      return new SupervisorCommand.BeginHandoffs(
          List.of(
              new SupervisorCommand.Move(partitionId, partition.walEpoch(), target.walEpoch())));
    } else if (choice == 2) {
      return new BrokerCommand.AbortHandoffs(
          List.of(new BrokerCommand.Handoff(partitionId, partition.attempt().leaderEpoch(), 0)));
    }
    return fixture.createCommit(partitionId, startOffset + random.nextInt(-1, 6));
  }

  private <T> T chooseElement(Collection<T> values) {
    return values.stream().skip(random.nextInt(values.size())).findFirst().orElseThrow();
  }
}
