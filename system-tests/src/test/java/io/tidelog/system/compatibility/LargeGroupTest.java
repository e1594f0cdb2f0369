package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tidelog.metadata.model.Topic;
import io.tidelog.system.KafkaClients;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A group of 1,000 members that each subscribe to 1,500 topics by name, which is 42 MB of state.
 */
class LargeGroupTest {
  private static final int MEMBER_COUNT = 1000;
  private static final List<String> TOPICS =
      IntStream.range(0, 1500).mapToObj("vehicle-telemetry-topic%04d"::formatted).toList();

  @AutoClose
  private final KafkaFixture fixture =
      new KafkaFixture(
          Map.of(
              "wal.capacity.bytes",
              "" + (4L << 30),
              "jvm.options",
              "",
              "group.consumer.session.timeout.ms",
              "600000"));

  private int coordinatorId;

  @BeforeEach
  void createTopics() {
    getResult(
        fixture
            .getAdmin()
            .createTopics(TOPICS.stream().map(name -> new NewTopic(name, 1, (short) 1)).toList())
            .all());
    fixture.createTopic("unrelated", 1);
    coordinatorId = fixture.findCoordinator(CoordinatorType.GROUP, "large");
    fixture.moveTopics(coordinatorId, Topic.CONSUMER_OFFSETS);
  }

  @AfterEach
  void verifyUnrelatedGroupJoins() {
    try (var producer = fixture.createProducer(Map.of());
        var consumer = fixture.createConsumer(Map.of("group.id", "unrelated"))) {
      getResult(producer.send(new ProducerRecord<>("unrelated", "value")));
      consumer.subscribe(List.of("unrelated"));
      assertEquals("value", KafkaClients.pollRecords(consumer, 1).getFirst().value());
      consumer.commitSync();
    }
  }

  @Test
  void assignsPartitionsToEveryMemberOfConsumerGroup() {
    int[] epochs = new int[MEMBER_COUNT];
    Map<Integer, List<ConsumerGroupHeartbeatRequestData.TopicPartitions>> assignments =
        new HashMap<>();
    try (WireClient client = fixture.connectTo(coordinatorId)) {
      BooleanSupplier sendHeartbeats =
          () -> {
            for (int index = 0; index < MEMBER_COUNT; index++) {
              var request =
                  new ConsumerGroupHeartbeatRequestData()
                      .setGroupId("large")
                      .setMemberId("member-" + index)
                      .setMemberEpoch(epochs[index])
                      .setTopicPartitions(assignments.getOrDefault(index, List.of()));
              if (epochs[index] == 0) {
                request.setRebalanceTimeoutMs(600_000).setSubscribedTopicNames(TOPICS);
              }
              ConsumerGroupHeartbeatResponseData response = client.callBroker(request, 1);
              assertEquals(Errors.NONE, Errors.forCode(response.errorCode()), "index=" + index);
              epochs[index] = response.memberEpoch();
              if (response.assignment() != null) {
                assignments.put(
                    index,
                    response.assignment().topicPartitions().stream()
                        .map(
                            topic ->
                                new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                                    .setTopicId(topic.topicId())
                                    .setPartitions(topic.partitions()))
                        .toList());
              }
            }
            return assignments.values().stream().filter(topics -> !topics.isEmpty()).count()
                    == MEMBER_COUNT
                && assignments.values().stream().mapToInt(List::size).sum() == TOPICS.size();
          };
      // The joins take longer than all later rounds together.
      assertFalse(sendHeartbeats.getAsBoolean());
      waitUntil("every member has partitions", sendHeartbeats);
    }
  }

  @Test
  void formsClassicGroupAndKeepsItThroughMove() {
    var join =
        new JoinGroupRequestData()
            .setGroupId("large")
            .setProtocolType("consumer")
            .setSessionTimeoutMs(600_000)
            .setRebalanceTimeoutMs(600_000);
    join.protocols()
        .add(
            new JoinGroupRequestProtocol()
                .setName("range")
                .setMetadata(
                    Utils.toArray(
                        ConsumerProtocol.serializeSubscription(
                            new ConsumerPartitionAssignor.Subscription(TOPICS)))));
    Map<String, WireClient> clientsByMemberId = new HashMap<>();
    try {
      // The coordinator completes the rebalance once every member that it gave an id has joined.
      for (int index = 0; index < MEMBER_COUNT; index++) {
        WireClient client = fixture.connectTo(coordinatorId);
        clientsByMemberId.put(client.<JoinGroupResponseData>callBroker(join, 4).memberId(), client);
      }
      var first = clientsByMemberId.entrySet().iterator().next();
      assertEquals(
          1,
          first
              .getValue()
              .<JoinGroupResponseData>callBroker(join.setMemberId(first.getKey()), 4)
              .generationId());
      clientsByMemberId.forEach(
          (memberId, client) -> {
            if (!memberId.equals(first.getKey())) {
              client.sendRequest(join.setMemberId(memberId), 4);
            }
          });
      waitUntil(
          "the leader has joined the second generation",
          () -> {
            JoinGroupResponseData response =
                first.getValue().callBroker(join.setMemberId(first.getKey()), 4);
            return response.members().size() == MEMBER_COUNT;
          });
      var sync = new SyncGroupRequestData().setGroupId("large").setGenerationId(2);
      SyncGroupResponseData synced =
          first
              .getValue()
              .callBroker(
                  sync.duplicate()
                      .setMemberId(first.getKey())
                      .setAssignments(
                          clientsByMemberId.keySet().stream()
                              .map(
                                  memberId ->
                                      new SyncGroupRequestAssignment()
                                          .setMemberId(memberId)
                                          .setAssignment(memberId.getBytes(UTF_8)))
                              .toList()),
                  3);
      assertEquals(Errors.NONE, Errors.forCode(synced.errorCode()));

      int targetId = (coordinatorId + 1) % 3;
      fixture.moveTopics(targetId, Topic.CONSUMER_OFFSETS);
      try (WireClient client = fixture.connectTo(targetId)) {
        for (String memberId : clientsByMemberId.keySet()) {
          assertEquals(
              memberId,
              new String(
                  client
                      .<SyncGroupResponseData>callBroker(sync.setMemberId(memberId), 3)
                      .assignment(),
                  UTF_8));
        }
      }
    } finally {
      clientsByMemberId.values().forEach(WireClient::close);
    }
  }
}
