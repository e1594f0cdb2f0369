package io.tidelog.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tidelog.broker.control.ConfigChange;
import io.tidelog.broker.control.ConfigEntries;
import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.broker.group.EmbeddedGroups;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.ListGroupsRequest;
import org.apache.kafka.common.requests.OffsetDeleteRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GroupCoordinatorTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new SplittableRandom(1),
          new ClusterConfiguration(3, 4 << 20, Map.of("balancer.enabled", "false"))
              .toAged(new SplittableRandom(1))
              .withGroups());
  private final SimulatedBroker broker = cluster.getBroker(0);
  private final EmbeddedGroups groups = broker.getListener().getGroups();

  @BeforeEach
  void createOffsetsTopic() {
    int count = CoordinatorTopic.PARTITION_COUNT;
    cluster
        .getScheduler()
        .awaitResult(
            cluster.createTopic(
                Topic.CONSUMER_OFFSETS, count, Map.of(), Collections.nCopies(count, 0)));
    cluster.getScheduler().runFor(5000);
  }

  @Test
  void aFormerCoordinatorGivesNoAnswerFromItsOldState() {
    broker.getProcess().setPaused(true);
    var deletion =
        groups.handleRequest(
            new OffsetDeleteRequest(new OffsetDeleteRequestData().setGroupId("group"), (short) 0));
    var heartbeat =
        groups.handleRequest(
            new HeartbeatRequest.Builder(
                    new HeartbeatRequestData().setGroupId("group").setMemberId("member"))
                .build());
    long partitionId =
        TopicLookup.findPartitionId(
            broker.getView(), Topic.CONSUMER_OFFSETS, CoordinatorTopic.getPartitionIndex("group"));
    cluster.runUntil(
        "the takeover",
        () ->
            cluster.getBrokers().stream()
                .skip(1)
                .anyMatch(other -> other.findActivePartition(partitionId) != null));
    cluster.getNetwork().blockLink(SimulatedController.NODE_NAME, SimulatedBroker.getNodeName(0));

    broker.getProcess().setPaused(false);

    assertEquals(
        Errors.NOT_COORDINATOR.code(),
        ((OffsetDeleteResponseData) cluster.getScheduler().awaitResult(deletion)).errorCode());
    assertEquals(
        Errors.NOT_COORDINATOR.code(),
        ((HeartbeatResponseData) cluster.getScheduler().awaitResult(heartbeat)).errorCode());
  }

  @Test
  void survivesStoredGroupSettingsThatKafkaCannotParse() {
    for (String value : List.of("60000 ", "text")) {
      cluster.submitCommand(
          ConfigEntries.createForGroups()
              .buildCommand(
                  new ConfigChange(
                      "group", Map.of("consumer.session.timeout.ms", value), List.of())));
      cluster.getScheduler().runFor(1000);

      assertFalse(groups.getService().getFailure().isDone());
    }
  }

  @Test
  void expiresAMemberWhoseDepartureWasRolledBack() {
    assertEquals(Errors.NONE, awaitHeartbeat(sendHeartbeat(0)));
    groups.failNextAppend();
    assertEquals(Errors.NOT_COORDINATOR, awaitHeartbeat(sendHeartbeat(-1)));

    cluster.getScheduler().runFor(60_000);

    assertEquals(Errors.GROUP_ID_NOT_FOUND, awaitHeartbeat(sendHeartbeat(-1)));
  }

  @Test
  void refusesAListingWhileACoordinatorMovesToItsBroker() {
    SimulatedBroker target = cluster.getBroker(1);
    long partitionId = TopicLookup.findPartitionId(broker.getView(), Topic.CONSUMER_OFFSETS, 0);
    var request = new ListGroupsRequest(new ListGroupsRequestData(), (short) 5);
    cluster.submitCommand(new TopicCommand.ReassignPartitions(Map.of(partitionId, 1)));
    cluster
        .getScheduler()
        .runUntil(() -> target.getView().findPartition(partitionId).attempt() != null, 10_000);

    var during = target.getListener().getGroups().handleRequest(request);
    cluster.getScheduler().runFor(5000);
    var after = target.getListener().getGroups().handleRequest(request);

    assertEquals(
        Errors.COORDINATOR_LOAD_IN_PROGRESS.code(),
        ((ListGroupsResponseData) during.resultNow()).errorCode());
    assertEquals(
        0, ((ListGroupsResponseData) cluster.getScheduler().awaitResult(after)).errorCode());
  }

  private CompletableFuture<ApiMessage> sendHeartbeat(int memberEpoch) {
    return groups.handleRequest(
        new ConsumerGroupHeartbeatRequest(
            new ConsumerGroupHeartbeatRequestData()
                .setGroupId("group")
                .setMemberId("member")
                .setMemberEpoch(memberEpoch)
                .setRebalanceTimeoutMs(1000)
                .setSubscribedTopicNames(List.of("events"))
                .setTopicPartitions(List.of()),
            (short) 1));
  }

  private Errors awaitHeartbeat(CompletableFuture<ApiMessage> response) {
    return Errors.forCode(
        ((ConsumerGroupHeartbeatResponseData) cluster.getScheduler().awaitResult(response))
            .errorCode());
  }
}
