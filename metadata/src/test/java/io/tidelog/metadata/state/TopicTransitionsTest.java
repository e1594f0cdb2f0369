package io.tidelog.metadata.state;

import static io.tidelog.metadata.state.StateFixture.createNewTopic;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.ClusterQuery;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.CommandResult.Status;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class TopicTransitionsTest {
  private final StateFixture fixture = new StateFixture();
  private final long firstWalEpoch = fixture.startBroker(0);
  private final long secondWalEpoch = fixture.startBroker(1);

  @Test
  void spreadsPartitionsOverActiveBrokersOnly() {
    long drainingWalEpoch = fixture.startBroker(2);
    fixture.applyCommand(new OperatorCommand.DrainBrokers(List.of(2)));
    fixture.createTopic("first", 3);
    fixture.createTopic("second", 5);

    assertEquals(
        List.of(4, 4, 0),
        List.of(firstWalEpoch, secondWalEpoch, drainingWalEpoch).stream()
            .map(walEpoch -> fixture.state.getPartitions().getOwnedIds(walEpoch).size())
            .toList());
  }

  @Test
  void reportsOneStatusPerTopic() {
    CommandResult result =
        fixture.submitCommand(
            new TopicCommand.CreateTopics(
                List.of(
                    createNewTopic("first", 1),
                    createNewTopic("first", 1),
                    new TopicCommand.NewTopic(new UUID(7, 7), "first", 1, Map.of(), List.of()),
                    createNewTopic("empty", 0),
                    createNewTopic("large", Integer.MAX_VALUE),
                    createNewTopic("mismatched", 2, 0))));

    assertEquals(
        List.of(
            Status.OK,
            Status.OK,
            Status.ALREADY_EXISTS,
            Status.INVALID,
            Status.INVALID,
            Status.INVALID),
        result.items().stream().map(CommandResult.Item::status).toList());
    assertEquals(1, fixture.state.getPartitions().getPartitionCount());
  }

  @Test
  void givesRecreatedTopicNewPartitionIds() {
    Topic deleted = fixture.createTopic("telemetry", 2);
    fixture.applyCommand(new TopicCommand.DeleteTopics(List.of(deleted.topicId())));

    assertTrue(fixture.createTopic("telemetry", 2).topicNumber() > deleted.topicNumber());
    assertNull(
        fixture.state.getPartitions().findPartition(PartitionIds.of(deleted.topicNumber(), 0)));
  }

  @Test
  void listsReassignmentUntilPartitionHasMovedAndKeepsItPinned() {
    long partitionId = PartitionIds.of(fixture.createTopic("telemetry", 1, 0).topicNumber(), 0);
    fixture.assertRefused(
        Status.INVALID, new TopicCommand.ReassignPartitions(Map.of(partitionId, 9)));
    fixture.applyCommand(new TopicCommand.ReassignPartitions(Map.of(partitionId, 1)));

    assertEquals(Map.of(partitionId, 1), listReassignments());
    fixture.movePartition(partitionId, secondWalEpoch, 0);
    assertEquals(Map.of(), listReassignments());
    assertEquals(Map.of(partitionId, 1), fixture.state.getPartitions().getPinnedBrokerIds());
  }

  @Test
  void cancelsReassignmentToDrainingBroker() {
    long partitionId = PartitionIds.of(fixture.createTopic("telemetry", 1, 0).topicNumber(), 0);
    fixture.applyCommand(new TopicCommand.ReassignPartitions(Map.of(partitionId, 1)));
    fixture.applyCommand(new OperatorCommand.DrainBrokers(List.of(1)));

    assertEquals(Map.of(), listReassignments());
  }

  @Test
  void refusesEntriesAboveSizeLimit() {
    fixture.assertRefused(
        Status.INVALID,
        new TopicCommand.UpdateEntries(Map.of("acl", new byte[5 << 20]), List.of()));

    assertEquals(Map.of(), fixture.state.getUpdate(0, 0).entries());
  }

  private Map<Long, Integer> listReassignments() {
    return fixture.state.runQuery(new ClusterQuery.ListReassignments()).brokerIdByPartitionId();
  }
}
