package io.tidelog.system.protocol;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import io.tidelog.system.failover.FailoverFixture;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Assertions;

/** A cluster whose topics start on broker 0, and single requests about their partition 0. */
final class ProtocolFixture implements AutoCloseable {
  static final int PRODUCE_VERSION = 12;
  static final int FETCH_VERSION = 12;

  final FailoverFixture failover;
  final Admin admin;

  ProtocolFixture(int brokerCount, Map<String, String> settings) {
    failover = new FailoverFixture(brokerCount, settings);
    admin = failover.cluster.createKafkaAdmin();
  }

  WireClient connectTo(int brokerId) {
    return new WireClient(failover.cluster.getKafkaAddress(brokerId));
  }

  /** Returns a connection to the owner of the new topic. */
  WireClient createTopic(String name, int partitionCount) {

    var assignments =
        IntStream.range(0, partitionCount)
            .boxed()
            .collect(Collectors.toMap(index -> index, _ -> List.of(0)));
    getResult(admin.createTopics(List.of(new NewTopic(name, assignments))).all());
    return awaitOwner(name, 0);
  }

  /**
   * As {@link #createTopic(String, int)}, with topic settings, and for any number of partitions.
   */
  WireClient createTopic(String name, int partitionCount, Map<String, String> configs) {
    getResult(
        admin
            .createTopics(List.of(new NewTopic(name, partitionCount, (short) 1).configs(configs)))
            .all());
    return moveTopic(name, 0);
  }

  /** Returns a connection to the new owner. */
  WireClient moveTopic(String name, int brokerId) {
    failover.moveTopic(name, brokerId);
    return awaitOwner(name, brokerId);
  }

  double getMetric(int brokerId, String name, String... labels) {
    return Assertions.assertDoesNotThrow(failover.getBroker(brokerId)::scrapeMetrics)
        .getSum(name, labels);
  }

  static PartitionProduceResponse produceBatch(
      WireClient client, String topic, MemoryRecords batch) {
    return Batches.getOnlyResult(
        client.<ProduceResponseData>callBroker(
            Batches.createProduceRequest(topic, batch), PRODUCE_VERSION));
  }

  static void assertAppended(long expectedOffset, PartitionProduceResponse result) {
    assertError(Errors.NONE, result.errorCode());
    assertEquals(expectedOffset, result.baseOffset());
  }

  static void assertError(Errors expected, short errorCode) {
    assertEquals(expected, Errors.forCode(errorCode));
  }

  static FetchResponseData.PartitionData fetchPartition(
      WireClient client, String topic, long offset) {
    return Batches.getOnlyResult(
        client.<FetchResponseData>callBroker(
            Batches.createFetchRequest(topic, offset, 1), FETCH_VERSION));
  }

  static ListOffsetsRequestData createOffsetRequest(String topic, long timestamp) {
    return new ListOffsetsRequestData()
        .setReplicaId(-1)
        .setTopics(
            List.of(
                new ListOffsetsTopic()
                    .setName(topic)
                    .setPartitions(List.of(new ListOffsetsPartition().setTimestamp(timestamp)))));
  }

  static ListOffsetsPartitionResponse listOffset(WireClient client, String topic, long timestamp) {
    return client
        .<ListOffsetsResponseData>callBroker(createOffsetRequest(topic, timestamp), 7)
        .topics()
        .getFirst()
        .partitions()
        .getFirst();
  }

  static MetadataResponseData fetchMetadata(
      WireClient client, String topic, boolean allowCreation) {
    return client.callBroker(
        new MetadataRequestData()
            .setAllowAutoTopicCreation(allowCreation)
            .setTopics(List.of(new MetadataRequestTopic().setName(topic))),
        13);
  }

  static MetadataResponsePartition describePartition(WireClient client, String topic) {
    return fetchMetadata(client, topic, false).topics().find(topic).partitions().getFirst();
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    failover.close();
  }

  WireClient awaitOwner(String name, int brokerId) {
    WireClient client = connectTo(brokerId);
    TestCluster.waitUntil(
        "broker " + brokerId + " serves " + name,
        () -> listOffset(client, name, ListOffsetsRequest.LATEST_TIMESTAMP).errorCode() == 0);
    return client;
  }
}
