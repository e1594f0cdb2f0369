package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.tidelog.metadata.model.Topic;
import io.tidelog.system.CommandRun;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.Test;

/** Committed offsets and groups at their limits, through moves, takeovers and topic deletions. */
class GroupStateTest {
  private static final String TOPIC = "telemetry";

  @Test
  void returnsNoOffsetOfDeletedTopicThatItsCoordinatorMissed() {
    try (var fixture = new KafkaFixture()) {
      fixture.createTopic(TOPIC, 1);
      fixture.createTopic("kept", 1);
      var _ = fixture.findCoordinator(CoordinatorType.GROUP, "group");
      fixture.moveTopics(1, Topic.CONSUMER_OFFSETS);
      var partition = new TopicPartition(TOPIC, 0);
      var keptPartition = new TopicPartition("kept", 0);
      getResult(
          fixture
              .getAdmin()
              .alterConsumerGroupOffsets(
                  "group",
                  Map.of(
                      partition,
                      new OffsetAndMetadata(60),
                      keptPartition,
                      new OffsetAndMetadata(7)))
              .all());

      fixture.getBroker(1).pauseProcess();
      try (WireClient client = fixture.connectTo(0)) {
        client.sendRequest(
            new DeleteTopicsRequestData().setTopicNames(List.of(TOPIC)).setTimeoutMs(60_000), 5);
        assertEquals(
            0,
            ((DeleteTopicsResponseData) client.receiveResponse())
                .responses()
                .find(TOPIC)
                .errorCode());
      }
      fixture.killAndReplaceBroker(1, Topic.CONSUMER_OFFSETS);
      fixture.createTopic(TOPIC, 1);

      assertEquals(Set.of(keptPartition), fixture.fetchCommittedOffsets("group").keySet());
      try (var consumer = fixture.createConsumer(Map.of("group.id", "group"))) {
        assertNull(consumer.committed(Set.of(partition)).get(partition));
      }
      waitUntil(
          "the stale offset has a tombstone",
          () ->
              fixture.readCommitted(Topic.CONSUMER_OFFSETS).stream()
                  .anyMatch(record -> record.value() == null && record.key().contains(TOPIC)));
    }
  }

  @Test
  void keepsGroupsWorkingWhenTakeoverAndMovesExceedTheStateLimit() {
    int partitionCount = 50;
    try (var fixture = new KafkaFixture(Map.of("offsets.state.max.bytes", "" + (2 << 20)))) {
      fixture.createTopic(TOPIC, partitionCount);
      fixture.createTopic("small", 1);
      try (var producer = fixture.createProducer(Map.of())) {
        getResult(producer.send(new ProducerRecord<>("small", "value")));
      }
      String metadata = "m".repeat(4096);
      Map<Set<Errors>, List<String>> groupsByOutcome =
          IntStream.range(0, 60)
              .mapToObj(index -> "filler-" + index)
              .collect(
                  Collectors.groupingBy(
                      groupId -> commitOffsets(fixture, groupId, partitionCount, metadata)));
      assertEquals(
          Set.of(Set.of(Errors.NONE), Set.of(Errors.INVALID_COMMIT_OFFSET_SIZE)),
          groupsByOutcome.keySet());

      fixture.killAndReplaceBroker(1, Topic.CONSUMER_OFFSETS);
      assertGroupsConsume(fixture, "after-takeover");
      fixture.moveTopics(0, Topic.CONSUMER_OFFSETS);
      assertGroupsConsume(fixture, "after-move");
      for (String groupId : groupsByOutcome.get(Set.of(Errors.NONE))) {
        assertEquals(
            Set.of(Errors.NONE), commitOffsets(fixture, groupId, partitionCount, metadata));
      }
      assertEquals(
          Set.of(Errors.INVALID_COMMIT_OFFSET_SIZE),
          commitOffsets(fixture, "new", partitionCount, metadata));
    }
  }

  @Test
  void startsLibrdkafkaConsumerThatFetchesOffsetsFromItsFormerCoordinator() throws IOException {
    Path python = Path.of("../.tools/python/bin/python");
    Programs.requirePrecondition(Files.exists(python), "Run .ci/install-clients");
    try (var fixture = new KafkaFixture();
        var producer = fixture.createProducer(Map.of())) {
      fixture.createTopic(TOPIC, 1);
      List.of("consumed", "next")
          .forEach(value -> getResult(producer.send(new ProducerRecord<>(TOPIC, value))));
      getResult(
          fixture
              .getAdmin()
              .alterConsumerGroupOffsets(
                  "group", Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(1)))
              .all());
      int formerId = fixture.findCoordinator(CoordinatorType.GROUP, "group");
      try (var client =
          CommandRun.startCommand(
              new ProcessBuilder(
                  python.toString(),
                  "src/test/resources/clients/assign_after_move.py",
                  fixture.getBootstrap(),
                  TOPIC))) {
        client.waitForOutput("connected");
        fixture.moveTopics((formerId + 1) % 3, Topic.CONSUMER_OFFSETS);
        client.getProcess().getOutputStream().close();
        assertEquals("connected\nnext\n", client.assertExitCode(0).getOutput());
      }
    }
  }

  @Test
  void keepsTheOrderOfLibrdkafkaCommitsThatReachTheirFormerCoordinator() throws IOException {
    Path python = Path.of("../.tools/python/bin/python");
    Programs.requirePrecondition(Files.exists(python), "Run .ci/install-clients");
    try (var fixture = new KafkaFixture()) {
      fixture.createTopic(TOPIC, 1);
      try (var client =
          CommandRun.startCommand(
              new ProcessBuilder(
                  python.toString(),
                  "src/test/resources/clients/commit_after_move.py",
                  fixture.getBootstrap(),
                  TOPIC))) {
        client.waitForOutput("offset=0");
        int formerId = fixture.findCoordinator(CoordinatorType.GROUP, "group");
        fixture.moveTopics((formerId + 1) % 3, Topic.CONSUMER_OFFSETS);
        client.getProcess().getOutputStream().close();
        assertEquals("offset=0\noffset=12\noffset=3\n", client.assertExitCode(0).getOutput());
      }
    }
  }

  /** {@code -Doffsets.groups=500} stores 5 million offsets. */
  @Test
  void keepsManyOffsetsThroughTakeover() {
    int groupCount = Integer.getInteger("offsets.groups", 20);
    int partitionCount = 10_000;
    try (var fixture = new KafkaFixture(Map.of("wal.capacity.bytes", "" + (4L << 30)))) {
      fixture.createTopic(TOPIC, partitionCount);
      for (int index = 0; index < groupCount; index++) {
        assertEquals(
            Set.of(Errors.NONE),
            commitOffsets(fixture, "group-" + index, partitionCount, ""),
            "index=" + index);
      }
      fixture.killAndReplaceBroker(1, Topic.CONSUMER_OFFSETS);
      for (int index = 0; index < groupCount; index++) {
        assertEquals(
            partitionCount,
            fixture.fetchCommittedOffsets("group-" + index).entrySet().stream()
                .filter(entry -> entry.getValue().offset() == entry.getKey().partition())
                .count());
      }
      assertEquals(Set.of(Errors.NONE), commitOffsets(fixture, "group-0", partitionCount, ""));
    }
  }

  private static void assertGroupsConsume(KafkaFixture fixture, String prefix) {
    for (String protocol : List.of("classic", "consumer")) {
      try (var consumer =
          fixture.createConsumer(
              Map.of("group.id", prefix + protocol, "group.protocol", protocol))) {
        consumer.subscribe(List.of("small"));
        assertEquals("value", KafkaClients.pollRecords(consumer, 1).getFirst().value());
        consumer.commitSync();
      }
    }
  }

  /** Commits each partition's index as its offset, and retries as a client does. */
  private static Set<Errors> commitOffsets(
      KafkaFixture fixture, String groupId, int partitionCount, String metadata) {
    var request =
        new OffsetCommitRequestData()
            .setGroupId(groupId)
            .setTopics(
                List.of(
                    new OffsetCommitRequestTopic()
                        .setName(TOPIC)
                        .setPartitions(
                            IntStream.range(0, partitionCount)
                                .mapToObj(
                                    index ->
                                        new OffsetCommitRequestPartition()
                                            .setPartitionIndex(index)
                                            .setCommittedOffset(index)
                                            .setCommittedMetadata(metadata))
                                .toList())));
    Set<Errors> errors = EnumSet.noneOf(Errors.class);
    waitUntil(
        "the commit has no retriable error",
        () -> {
          errors.clear();
          try (WireClient client =
              fixture.connectTo(fixture.findCoordinator(CoordinatorType.GROUP, groupId))) {
            client
                .<OffsetCommitResponseData>callBroker(request, 8)
                .topics()
                .getFirst()
                .partitions()
                .forEach(partition -> errors.add(Errors.forCode(partition.errorCode())));
          }
          return errors.stream()
              .noneMatch(error -> error.exception() instanceof RetriableException);
        });
    return errors;
  }
}
