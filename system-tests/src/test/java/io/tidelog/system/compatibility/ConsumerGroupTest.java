package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Topic;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidCommitOffsetSizeException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ConsumerGroupTest {
  @AutoClose private static final KafkaFixture FIXTURE = new KafkaFixture();

  @Test
  void keepsOffsetsEpochsAndDeletionsThroughMoveAndKill() {
    FIXTURE.createTopic("durable", 2);
    var first = new TopicPartition("durable", 0);
    var second = new TopicPartition("durable", 1);
    var offset = new OffsetAndMetadata(42, Optional.of(7), "metadata");
    commitOffsets("kept", Map.of(first, offset, second, offset));
    commitOffsets("deleted", Map.of(first, offset));
    getResult(FIXTURE.getAdmin().deleteConsumerGroups(List.of("deleted")).all());
    getResult(FIXTURE.getAdmin().deleteConsumerGroupOffsets("kept", Set.of(second)).all());

    FIXTURE.moveTopics(2, Topic.CONSUMER_OFFSETS);
    assertEquals(Map.of(first, offset), FIXTURE.fetchCommittedOffsets("kept"));
    FIXTURE.killAndReplaceBroker(2, Topic.CONSUMER_OFFSETS);

    assertEquals(Map.of(first, offset), FIXTURE.fetchCommittedOffsets("kept"));
    assertEquals(Map.of(), FIXTURE.fetchCommittedOffsets("deleted"));
    List<String> groupIds =
        getResult(FIXTURE.getAdmin().listGroups().all()).stream()
            .map(GroupListing::groupId)
            .toList();
    assertTrue(groupIds.contains("kept") && !groupIds.contains("deleted"), groupIds::toString);
  }

  @Test
  void acknowledgesEveryCommitOfAConcurrentBurst() {
    FIXTURE.createTopic("burst", 1);
    int coordinatorId = pinCoordinator("burst");
    List<WireClient> clients =
        Stream.generate(() -> FIXTURE.connectTo(coordinatorId)).limit(16).toList();
    try {
      // No later write follows a burst, so a commit whose confirmation is lost times out.
      for (int round = 0; round < 200; round++) {
        OffsetCommitRequestData request = buildOffsetCommit("burst", round);
        clients.forEach(client -> client.sendRequest(request, 8));
        for (WireClient client : clients) {
          assertEquals(
              Map.of(Errors.NONE, 1),
              new OffsetCommitResponse((OffsetCommitResponseData) client.receiveResponse())
                  .errorCounts());
        }
      }
    } finally {
      clients.forEach(WireClient::close);
    }
  }

  @Test
  void refusesOnlyNewOffsetsAboveTheStateLimit() {
    FIXTURE.createTopic("bounded", 100);
    var _ = FIXTURE.findCoordinator(CoordinatorType.GROUP, "bounded");
    FIXTURE.moveTopics(0, Topic.CONSUMER_OFFSETS);
    var offset = new OffsetAndMetadata(1, "x".repeat(4000));
    Map<TopicPartition, OffsetAndMetadata> offsets =
        FIXTURE.listPartitions("bounded").stream()
            .collect(Collectors.toMap(partition -> partition, _ -> offset));
    List<String> groupIds = new ArrayList<>();

    // The test cluster's WAL has room for 8 MiB, which is about 20 of these groups.
    assertThrows(
        InvalidCommitOffsetSizeException.class,
        () -> {
          while (groupIds.size() < 30) {
            commitOffsets("bounded-" + groupIds.size(), offsets);
            groupIds.add("bounded-" + groupIds.size());
          }
        });
    offsets.replaceAll((_, _) -> new OffsetAndMetadata(2, offset.metadata()));
    commitOffsets("bounded-0", offsets);
    FIXTURE.moveTopics(1, Topic.CONSUMER_OFFSETS);
    assertEquals(offsets, FIXTURE.fetchCommittedOffsets("bounded-0"));

    getResult(FIXTURE.getAdmin().deleteConsumerGroups(groupIds).all());
    commitOffsets("bounded-new", offsets);
    assertEquals(offsets, FIXTURE.fetchCommittedOffsets("bounded-new"));
  }

  @Test
  void expiresPendingMemberThatNeverJoins() {
    var join =
        new JoinGroupRequestData()
            .setGroupId("pending")
            .setProtocolType("custom")
            .setSessionTimeoutMs(500)
            .setRebalanceTimeoutMs(3_600_000);
    join.protocols().add(new JoinGroupRequestProtocol().setName("only"));
    try (WireClient client = FIXTURE.connectTo(pinCoordinator("pending"))) {
      JoinGroupResponseData abandoned = client.callBroker(join, 5);
      JoinGroupResponseData assigned = client.callBroker(join, 5);
      assertEquals(Errors.MEMBER_ID_REQUIRED, Errors.forCode(abandoned.errorCode()));

      // The rebalance waits for pending members, so only the expiry can end it within the hour.
      JoinGroupResponseData joined =
          client.callBroker(join.setMemberId(assigned.memberId()).setSessionTimeoutMs(30_000), 5);

      assertEquals(
          List.of(assigned.memberId()),
          joined.members().stream().map(JoinGroupResponseMember::memberId).toList());
      waitUntil(
          "the pending member is unknown",
          () -> {
            HeartbeatResponseData response =
                client.callBroker(
                    new HeartbeatRequestData()
                        .setGroupId("pending")
                        .setMemberId(abandoned.memberId()),
                    3);
            return response.errorCode() == Errors.UNKNOWN_MEMBER_ID.code();
          });
    }
  }

  @Test
  void keepsMembershipOfBothProtocolsWhenTheCoordinatorMoves() {
    FIXTURE.createTopic("stable", 4);
    try (var classic = FIXTURE.createConsumer(Map.of("group.id", "stable-classic"));
        var kip848 =
            FIXTURE.createConsumer(
                Map.of("group.id", "stable-consumer", "group.protocol", "consumer"))) {
      var consumers = List.of(classic, kip848);
      consumers.forEach(consumer -> consumer.subscribe(List.of("stable")));
      consumers.forEach(consumer -> awaitAssignment(consumer, 4));
      List<ConsumerGroupMetadata> memberships =
          consumers.stream().map(KafkaConsumer::groupMetadata).toList();

      for (int brokerId : List.of(0, 1, 0)) {
        FIXTURE.moveTopics(brokerId, Topic.CONSUMER_OFFSETS);
        var offsets = Map.of(new TopicPartition("stable", 0), new OffsetAndMetadata(brokerId));
        for (var consumer : consumers) {
          consumer.commitSync(offsets);
          assertEquals(offsets, consumer.committed(offsets.keySet()));
        }
      }

      assertEquals(memberships, consumers.stream().map(KafkaConsumer::groupMetadata).toList());
    }
  }

  @Test
  void reassignsAfterTopicsAreCreatedGrownAndDeleted() {
    FIXTURE.createTopic("pattern-a", 1);
    try (var consumer =
        FIXTURE.createConsumer(
            Map.of(
                "group.id",
                "pattern",
                "group.protocol",
                "consumer",
                "metadata.max.age.ms",
                200,
                "allow.auto.create.topics",
                false))) {
      consumer.subscribe(new SubscriptionPattern("pattern-.*"));
      awaitAssignment(consumer, 1);
      consumer.subscribe(new SubscriptionPattern("pattern-[ab]"));
      FIXTURE.createTopic("pattern-b", 2);
      awaitAssignment(consumer, 3);
      getResult(
          FIXTURE
              .getAdmin()
              .createPartitions(Map.of("pattern-a", NewPartitions.increaseTo(3)))
              .all());
      awaitAssignment(consumer, 5);
      consumer.commitSync(Map.of(new TopicPartition("pattern-b", 0), new OffsetAndMetadata(9)));

      getResult(FIXTURE.getAdmin().deleteTopics(List.of("pattern-b")).all());

      awaitAssignment(consumer, 3);
      waitUntil(
          "the deleted topic's offsets are gone",
          () -> FIXTURE.fetchCommittedOffsets("pattern").isEmpty());
    }
  }

  @Test
  void neverServesStaleOffsetFromFormerCoordinator() {
    FIXTURE.createTopic("stale", 1);
    var partition = new TopicPartition("stale", 0);
    commitOffsets("stale", Map.of(partition, new OffsetAndMetadata(1)));
    FIXTURE.moveTopics(1, Topic.CONSUMER_OFFSETS);
    try (WireClient formerOwner = FIXTURE.connectTo(1)) {
      OffsetFetchResponseData before =
          formerOwner.callBroker(buildOffsetFetch("stale", List.of(0)), 5);
      assertEquals(1, before.topics().getFirst().partitions().getFirst().committedOffset());
      FIXTURE.getBroker(1).pauseProcess();
      try {
        FIXTURE.awaitTakeover(1, Topic.CONSUMER_OFFSETS);
        commitDirectly("stale", 2);
        formerOwner.sendRequest(buildOffsetFetch("stale", List.of(0)), 5);
      } finally {
        FIXTURE.getBroker(1).resumeProcess();
      }

      assertEquals(
          List.of(), receiveOffsets(formerOwner).stream().filter(offset -> offset != 2).toList());
    }
    FIXTURE.getBroker(1).waitUntilReady();
    assertEquals(2, FIXTURE.fetchCommittedOffsets("stale").get(partition).offset());
  }

  @Test
  void makesOnlyLibrdkafkaFetchAnUnstableOffsetAgain() {
    String name = "unstable";
    FIXTURE.createTopic(name, 2);
    int coordinatorId = pinCoordinator(name);
    int otherId = (coordinatorId + 1) % 3;
    try (var producer = FIXTURE.createProducer(Map.of("transactional.id", name));
        var consumer = FIXTURE.createConsumer(Map.of("group.id", name))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.sendOffsetsToTransaction(
          Map.of(new TopicPartition(name, 0), new OffsetAndMetadata(10)), consumer.groupMetadata());

      // Partition 1 has no committed offset.
      assertEquals(List.of(-1000L, -1L), fetchStableOffsets(coordinatorId, "librdkafka", name));
      assertEquals(List.of(-1000L, -1L), fetchStableOffsets(otherId, "librdkafka", name));
      assertEquals(List.of(-1L, -1L), fetchStableOffsets(coordinatorId, "kgo", name));
      assertEquals(List.of(-1L, -1L), fetchStableOffsets(otherId, "kgo", name));
      producer.commitTransaction();
    }
  }

  private static List<Long> fetchStableOffsets(int brokerId, String softwareName, String name) {
    try (WireClient client = connectAs(brokerId, softwareName)) {
      client.sendRequest(buildOffsetFetch(name, List.of(0, 1)).setRequireStable(true), 7);
      return receiveOffsets(client);
    }
  }

  private static WireClient connectAs(int brokerId, String softwareName) {

    WireClient client = FIXTURE.connectTo(brokerId);
    client.callBroker(
        new ApiVersionsRequestData()
            .setClientSoftwareName(softwareName)
            .setClientSoftwareVersion("2.0.2"),
        3);
    return client;
  }

  /** Returns the group's coordinator, once no move that an earlier test caused can change it. */
  private static int pinCoordinator(String groupId) {
    int brokerId = FIXTURE.findCoordinator(CoordinatorType.GROUP, groupId);
    FIXTURE.moveTopics(brokerId, Topic.CONSUMER_OFFSETS);
    // A handoff that began before the reassignment still completes, and is then reversed.
    FIXTURE.awaitReassignments();
    FIXTURE.awaitPropagation(
        Topic.CONSUMER_OFFSETS,
        partitions -> partitions.stream().allMatch(partition -> partition.leaderId() == brokerId));
    return brokerId;
  }

  /** Returns the offsets of the next response, or none if the broker closed the connection. */
  private static List<Long> receiveOffsets(WireClient client) {
    try {
      return ((OffsetFetchResponseData) client.receiveResponse())
          .topics().stream()
              .flatMap(topic -> topic.partitions().stream())
              .map(OffsetFetchResponsePartition::committedOffset)
              .toList();
    } catch (UncheckedIOException closed) {
      return List.of();
    }
  }

  /** Commits without a client that could be waiting for the paused broker. */
  private static void commitDirectly(String name, long offset) {
    OffsetCommitRequestData request = buildOffsetCommit(name, offset);
    waitUntil(
        "a broker accepts the commit",
        () ->
            Stream.of(0, 2)
                .anyMatch(
                    brokerId -> {
                      try (WireClient client = FIXTURE.connectTo(brokerId)) {
                        OffsetCommitResponseData response = client.callBroker(request, 8);
                        return response.topics().getFirst().partitions().getFirst().errorCode()
                            == Errors.NONE.code();
                      }
                    }));
  }

  static OffsetCommitRequestData buildOffsetCommit(String name, long offset) {
    return new OffsetCommitRequestData()
        .setGroupId(name)
        .setTopics(
            List.of(
                new OffsetCommitRequestTopic()
                    .setName(name)
                    .setPartitions(
                        List.of(new OffsetCommitRequestPartition().setCommittedOffset(offset)))));
  }

  static OffsetFetchRequestData buildOffsetFetch(String name, List<Integer> partitionIndexes) {
    return new OffsetFetchRequestData()
        .setGroupId(name)
        .setTopics(
            List.of(
                new OffsetFetchRequestTopic().setName(name).setPartitionIndexes(partitionIndexes)));
  }

  private static void commitOffsets(
      String groupId, Map<TopicPartition, OffsetAndMetadata> offsets) {
    getResult(FIXTURE.getAdmin().alterConsumerGroupOffsets(groupId, offsets).all());
  }

  static void awaitAssignment(KafkaConsumer<String, String> consumer, int partitionCount) {
    waitUntil(
        "the consumer has " + partitionCount + " partitions",
        () ->
            consumer.poll(Duration.ofMillis(50)).isEmpty()
                && consumer.assignment().size() == partitionCount);
  }
}
