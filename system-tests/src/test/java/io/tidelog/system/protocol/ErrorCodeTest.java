package io.tidelog.system.protocol;

import static io.tidelog.system.protocol.Batches.createBatch;
import static io.tidelog.system.protocol.Batches.createProduceRequest;
import static io.tidelog.system.protocol.Batches.getOnlyResult;
import static io.tidelog.system.protocol.ProtocolFixture.PRODUCE_VERSION;
import static io.tidelog.system.protocol.ProtocolFixture.assertError;
import static io.tidelog.system.protocol.ProtocolFixture.fetchPartition;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Error codes that once differed from Kafka's. The differential test needs Kafka; these do not. */
class ErrorCodeTest {
  @AutoClose private static final ProtocolFixture FIXTURE = new ProtocolFixture(1, Map.of());

  @Test
  void reportsOffsetOutOfRangeInTheFirstFetchThatDoesNotWait() {
    var fetchOffset = new AtomicLong();
    try (WireClient client = FIXTURE.createTopic("empty", 1)) {
      // A slow WAL write allows an empty response. Each new offset is a first attempt again.
      TestCluster.waitUntil(
          "the first Fetch of an offset gets OFFSET_OUT_OF_RANGE",
          () ->
              fetchPartition(client, "empty", fetchOffset.incrementAndGet()).errorCode()
                  == Errors.OFFSET_OUT_OF_RANGE.code());
    }
  }

  @Test
  void checksTheTopicBeforeAcksAndTheCodecBeforeTheChecksum() {
    MemoryRecords corruptZstd =
        Batches.corruptChecksum(
            MemoryRecords.withRecords(Compression.zstd().build(), Batches.createRecords("value")));
    try (WireClient client = FIXTURE.createTopic("ordered", 1)) {
      assertProduceError(
          Errors.UNKNOWN_TOPIC_OR_PARTITION,
          client.callBroker(
              createProduceRequest("absent", createBatch("value")).setAcks((short) 2),
              PRODUCE_VERSION));
      assertProduceError(
          Errors.INVALID_REQUIRED_ACKS,
          client.callBroker(
              createProduceRequest("ordered", createBatch("value")).setAcks((short) 2),
              PRODUCE_VERSION));
      assertProduceError(
          Errors.UNSUPPORTED_COMPRESSION_TYPE,
          client.callBroker(createProduceRequest("ordered", corruptZstd), 6));
      assertProduceError(
          Errors.CORRUPT_MESSAGE,
          client.callBroker(createProduceRequest("ordered", corruptZstd), 7));
    }
  }

  @Test
  void distinguishesControllerEndpointTypeFromUnknownOne() {
    try (WireClient client = FIXTURE.connectTo(0)) {
      Map.of(2, Errors.MISMATCHED_ENDPOINT_TYPE, 3, Errors.UNSUPPORTED_ENDPOINT_TYPE)
          .forEach(
              (type, expected) -> {
                DescribeClusterResponseData response =
                    client.callBroker(
                        new DescribeClusterRequestData().setEndpointType(type.byteValue()), 2);
                assertError(expected, response.errorCode());
              });
    }
  }

  @Test
  void listsARepeatedUnknownTransactionStateFilterOnce() {
    try (WireClient client = FIXTURE.connectTo(0)) {
      ListTransactionsResponseData response =
          client.callBroker(
              new ListTransactionsRequestData()
                  .setStateFilters(List.of("Absent", "Ongoing", "Absent")),
              1);
      assertEquals(List.of("Absent"), response.unknownStateFilters());
    }
  }

  @Test
  void distinguishesInvalidTopicNameFromAbsentTopic() {
    try (WireClient client = FIXTURE.connectTo(0)) {
      assertDescriptionErrors(Errors.INVALID_TOPIC_EXCEPTION, client, "a b");
      assertDescriptionErrors(Errors.UNKNOWN_TOPIC_OR_PARTITION, client, "absent");
    }
  }

  private static void assertDescriptionErrors(Errors expected, WireClient client, String topic) {
    var configResource =
        new DescribeConfigsRequestData.DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(topic);
    DescribeConfigsResponseData configs =
        client.callBroker(
            new DescribeConfigsRequestData().setResources(List.of(configResource)), 4);
    assertError(expected, configs.results().getFirst().errorCode());

    var partitionsTopic = new DescribeTopicPartitionsRequestData.TopicRequest().setName(topic);
    DescribeTopicPartitionsResponseData partitions =
        client.callBroker(
            new DescribeTopicPartitionsRequestData().setTopics(List.of(partitionsTopic)), 0);
    assertError(expected, partitions.topics().find(topic).errorCode());

    var producersRequest = new DescribeProducersRequestData();
    producersRequest
        .topics()
        .add(
            new DescribeProducersRequestData.TopicRequest()
                .setName(topic)
                .setPartitionIndexes(List.of(0)));
    DescribeProducersResponseData producers = client.callBroker(producersRequest, 0);
    assertError(expected, producers.topics().getFirst().partitions().getFirst().errorCode());
  }

  private static void assertProduceError(Errors expected, ProduceResponseData response) {
    assertError(expected, getOnlyResult(response).errorCode());
  }
}
