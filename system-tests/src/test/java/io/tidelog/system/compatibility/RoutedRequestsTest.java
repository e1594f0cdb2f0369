package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Topic;
import io.tidelog.system.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.ShareGroupDescribeRequestData;
import org.apache.kafka.common.message.StreamsGroupDescribeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that reach another broker than their coordinator or their partitions' owner. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RoutedRequestsTest {
  private static final Set<Errors> REFUSALS =
      Set.of(Errors.NOT_COORDINATOR, Errors.NOT_LEADER_OR_FOLLOWER, Errors.UNKNOWN_SERVER_ERROR);

  @AutoClose private static final KafkaFixture FIXTURE = new KafkaFixture();

  @BeforeAll
  static void createInternalTopics() {
    var _ = FIXTURE.findCoordinator(CoordinatorType.GROUP, "key");
    var _ = FIXTURE.findCoordinator(CoordinatorType.TRANSACTION, "key");
    FIXTURE.awaitPropagation(Topic.TRANSACTION_STATE, partitions -> !partitions.isEmpty());
  }

  /** Runs while the coordinators are still spread over all brokers. */
  @Test
  @Order(1)
  void answersRequestsWithSeveralTargetsEquallyOnEveryBroker() {
    String topic = "split";
    List<Integer> indexes = List.of(5, 0, 4, 1, 3, 2);
    List<String> ids = indexes.stream().map(index -> "id-" + index).toList();
    FIXTURE.createTopic(topic, indexes.size());
    for (int index : indexes) {
      try (var producer = FIXTURE.createProducer(Map.of("transactional.id", "id-" + index));
          var consumer = FIXTURE.createConsumer(Map.of("group.id", "id-" + index))) {
        producer.initTransactions();
        producer.beginTransaction();
        for (int partitionIndex = 0; partitionIndex <= index; partitionIndex++) {
          var _ = producer.send(new ProducerRecord<>(topic, partitionIndex, "key", "value"));
        }
        producer.commitTransaction();
        consumer.commitSync(Map.of(new TopicPartition(topic, index), new OffsetAndMetadata(index)));
      }
    }
    assertEquals(21, FIXTURE.readCommitted(topic).size());

    assertEqualAnswers(new DescribeGroupsRequestData().setGroups(ids), 0, 6);
    assertEqualAnswers(new ConsumerGroupDescribeRequestData().setGroupIds(ids), 0, 1);
    assertEqualAnswers(new StreamsGroupDescribeRequestData().setGroupIds(ids), 0, 1);
    assertEqualAnswers(new ShareGroupDescribeRequestData().setGroupIds(ids), 1, 1);
    assertEqualAnswers(new DescribeTransactionsRequestData().setTransactionalIds(ids), 0, 0);
    assertEqualAnswers(ConsumerGroupTest.buildOffsetFetch(topic, indexes).setGroupId("id-1"), 1, 7);
    assertEqualAnswers(
        new OffsetFetchRequestData()
            .setGroups(
                ids.stream()
                    .map(
                        id ->
                            new OffsetFetchRequestData.OffsetFetchRequestGroup()
                                .setGroupId(id)
                                .setTopics(null))
                    .toList()),
        8,
        10);
    assertEqualAnswers(
        new DeleteGroupsRequestData().setGroupsNames(List.of("a", "b", "c", "d")), 0, 3);
    assertEqualAnswers(
        new ListOffsetsRequestData()
            .setReplicaId(-1)
            .setTopics(
                List.of(
                    new ListOffsetsTopic()
                        .setName(topic)
                        .setPartitions(
                            indexes.stream()
                                .map(
                                    index ->
                                        new ListOffsetsPartition()
                                            .setPartitionIndex(index)
                                            .setTimestamp(-1))
                                .toList()))),
        1,
        11);
    var epochLookup = new OffsetForLeaderEpochRequestData();
    epochLookup
        .topics()
        .add(
            new OffsetForLeaderTopic()
                .setTopic(topic)
                .setPartitions(
                    indexes.stream()
                        .map(index -> new OffsetForLeaderPartition().setPartition(index))
                        .toList()));
    assertEqualAnswers(epochLookup, 2, 4);
    // The timestamps of producers are estimates, which differ between requests.
    FIXTURE.createTopic("unwritten", indexes.size());
    var producerLookup = new DescribeProducersRequestData();
    producerLookup
        .topics()
        .add(
            new DescribeProducersRequestData.TopicRequest()
                .setName("unwritten")
                .setPartitionIndexes(indexes));
    assertEqualAnswers(producerLookup, 0, 0);
    assertEqualAnswers(
        new DeleteRecordsRequestData()
            .setTimeoutMs(30_000)
            .setTopics(
                List.of(
                    new DeleteRecordsTopic()
                        .setName(topic)
                        .setPartitions(
                            indexes.stream()
                                .map(
                                    index ->
                                        new DeleteRecordsPartition()
                                            .setPartitionIndex(index)
                                            .setOffset(1))
                                .toList()))),
        0,
        2);
  }

  @Test
  void holdsPipelinedCommitsThroughATakeover() {
    FIXTURE.createTopic("held", 1);
    FIXTURE.moveTopics(2, Topic.CONSUMER_OFFSETS);
    try (WireClient client = FIXTURE.connectTo(0)) {
      for (int offset = 1; offset <= 40; offset++) {
        client.sendRequest(ConsumerGroupTest.buildOffsetCommit("held", offset), 8);
        if (offset == 20) {
          FIXTURE.getBroker(2).killProcess();
        }
      }
      for (int offset = 1; offset <= 40; offset++) {
        assertEquals(Set.of(Errors.NONE), listErrors(client.receiveResponse(), (short) 8));
      }
    } finally {
      FIXTURE.getBroker(2).restartProcess();
    }
    assertEquals(
        Map.of(new TopicPartition("held", 0), new OffsetAndMetadata(40)),
        FIXTURE.fetchCommittedOffsets("held"));
  }

  /** An asynchronous commit reports any coordinator error to the application. */
  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void hidesMoveOfBothCoordinatorsFromJavaClients(String protocol) {
    var partition = new TopicPartition(protocol, 0);
    FIXTURE.createTopic(protocol, 1);
    FIXTURE.moveTopics(0, Topic.CONSUMER_OFFSETS, Topic.TRANSACTION_STATE);
    List<Exception> commitErrors = new ArrayList<>();
    try (var producer = FIXTURE.createProducer(Map.of("transactional.id", protocol));
        var consumer =
            FIXTURE.createConsumer(Map.of("group.id", protocol, "group.protocol", protocol))) {
      producer.initTransactions();
      consumer.subscribe(List.of(protocol));
      ConsumerGroupTest.awaitAssignment(consumer, 1);
      producer.beginTransaction();
      getResult(producer.send(new ProducerRecord<>(protocol, "value")));

      FIXTURE.moveTopics(1, Topic.CONSUMER_OFFSETS, Topic.TRANSACTION_STATE);

      consumer.commitAsync(
          Map.of(partition, new OffsetAndMetadata(0)), (_, error) -> commitErrors.add(error));
      TestCluster.waitUntil(
          "the commit has completed",
          () -> consumer.poll(Duration.ofMillis(50)).isEmpty() && !commitErrors.isEmpty());
      producer.sendOffsetsToTransaction(
          Map.of(partition, new OffsetAndMetadata(1)), consumer.groupMetadata());
      producer.commitTransaction();
    }
    assertEquals(Collections.singletonList(null), commitErrors);
    assertEquals(List.of("value"), FIXTURE.readCommittedValues(protocol));
    assertEquals(
        Map.of(partition, new OffsetAndMetadata(1)), FIXTURE.fetchCommittedOffsets(protocol));
  }

  private static void assertEqualAnswers(ApiMessage request, int minVersion, int maxVersion) {
    for (short version = (short) minVersion; version <= maxVersion; version++) {
      List<ApiMessage> responses = new ArrayList<>();
      for (int brokerId = 0; brokerId < 3; brokerId++) {
        try (WireClient client = FIXTURE.connectTo(brokerId)) {
          client.setClientId("homed");
          responses.add(client.callBroker(request, version));
        }
      }
      assertEquals(Collections.nCopies(3, responses.getFirst()), responses, "version=" + version);
      assertTrue(
          Collections.disjoint(REFUSALS, listErrors(responses.getFirst(), version)),
          responses::toString);
    }
  }

  private static Set<Errors> listErrors(ApiMessage response, short version) {
    return AbstractResponse.parseResponse(
            ApiKeys.forId(response.apiKey()),
            MessageUtil.toByteBufferAccessor(response, version),
            version)
        .errorCounts()
        .keySet();
  }
}
