package io.tidelog.system.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTimeout;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.s3.ObjectFault;
import io.tidelog.cloud.s3.ObjectServiceAdmin;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import io.tidelog.system.protocol.Batches;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory limits of cold reads on broker 0. Each test must leave no memory charged. */
final class ColdReadBudgetTest {
  private static final short FETCH_VERSION = 12;

  @RegisterExtension
  private static final HistoryCluster HISTORY =
      new HistoryCluster(
          Map.of(
              "balancer.enabled",
              "false",
              "history.extent.bytes",
              "8388608",
              "history.object.bytes",
              "134217728",
              "history.poll.interval.ms",
              "600000"));

  @AutoClose
  private static final ObjectServiceAdmin SERVICE = HISTORY.cluster.createObjectServiceAdmin();

  private final WireClient client = new WireClient(HISTORY.cluster.getKafkaAddress(0));

  @AfterEach
  void verifyRelease() {
    client.close();
    SERVICE.setFaultProbability(ObjectFault.TIMEOUT, 0);
    TestCluster.waitUntil("no cold read is charged", () -> getChargedBytes() == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1 << 20, Integer.MAX_VALUE})
  void readsASealedTailWhileOtherPartitionsWaitForObjects(int maxMessageBytes) {
    FetchRequestData request = createColdTopic("waiting-" + maxMessageBytes, 300, maxMessageBytes);
    var moved = new TopicPartition("moved-" + maxMessageBytes, 0);
    createTopic(new NewTopic(moved.topic(), Map.of(0, List.of(1))));
    SERVICE.setFaultProbability(ObjectFault.TIMEOUT, 1);
    HISTORY.produceRecords(moved, 0, 1, System.currentTimeMillis());
    HISTORY.moveToOtherBroker(moved);
    request.setTopics(
        List.of(
            request.topics().getFirst(),
            Batches.createFetchRequest(moved.topic(), 0, 1).topics().getFirst()));
    request.setMaxWaitMs(500);

    TestCluster.waitUntil(
        "the record of the sealed tail arrives",
        () -> fetchValues(request).contains(HistoryCluster.formatValue(0)));
  }

  @Test
  void sendsAFullResultWhileAnotherPartitionWaitsForAnObject() {
    FetchRequestData request = createColdTopic("waiting", 1, 1 << 20);
    var moved = new TopicPartition("full", 0);
    createTopic(new NewTopic(moved.topic(), Map.of(0, List.of(1))));
    SERVICE.setFaultProbability(ObjectFault.TIMEOUT, 1);
    HISTORY.produceRecords(moved, 0, 1, System.currentTimeMillis());
    HISTORY.produceRecords(moved, 1, 2, System.currentTimeMillis());
    HISTORY.moveToOtherBroker(moved);
    FetchRequestData full =
        Batches.createFetchRequest(moved.topic(), 0, 1).setMinBytes(1).setMaxWaitMs(500);
    full.topics().getFirst().partitions().getFirst().setPartitionMaxBytes(1);
    TestCluster.waitUntil("broker 0 serves the tail", () -> !fetchValues(full).isEmpty());
    request.setTopics(List.of(request.topics().getFirst(), full.topics().getFirst()));

    request.setMinBytes(1 << 20).setMaxWaitMs(20_000);
    assertEquals(
        List.of(HistoryCluster.formatValue(0)),
        assertTimeout(Duration.ofSeconds(15), () -> fetchValues(request)));
  }

  @Test
  void readsManyQuietPartitionsForOneResponse() {
    FetchRequestData request = createColdTopic("quiet", 200, Integer.MAX_VALUE);
    int batchBytes = getFirstRecordBytes(Batches.createFetchRequest("quiet", 0, 1), 1);

    assertEquals(200, fetchValues(request.setMinBytes(200 * batchBytes)).size());
  }

  @Test
  void limitsTheColdRecordsOfOnePartition() {
    var partition = new TopicPartition("large", 0);
    createTopic(new NewTopic(partition.topic(), Map.of(0, List.of(1))));
    // The backlog is uploaded as a few large extents.
    SERVICE.setFaultProbability(ObjectFault.TIMEOUT, 1);
    HISTORY.produceRecords(partition, 0, 8000, System.currentTimeMillis());
    SERVICE.setFaultProbability(ObjectFault.TIMEOUT, 0);
    HISTORY.evictFromHotCache(partition);
    FetchRequestData request = Batches.createFetchRequest(partition.topic(), 4000, 1);
    request.topics().getFirst().partitions().getFirst().setPartitionMaxBytes(3 << 20);

    int sizeBytes = getFirstRecordBytes(request, 4 << 20);

    assertTrue(sizeBytes > 3_050_000 && sizeBytes <= 3 << 20, "sizeBytes=" + sizeBytes);
  }

  @Test
  void startsNoReadForAThrottledConsumer() {
    FetchRequestData request = createColdTopic("throttled", 1, 1 << 20);
    var quota =
        new ClientQuotaAlteration(
            new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "throttled")),
            List.of(new ClientQuotaAlteration.Op("consumer_byte_rate", 1.0)));
    KafkaClients.getResult(HISTORY.kafkaAdmin.alterClientQuotas(List.of(quota)).all());
    byte[] encoded =
        WireClient.encodeRequest(
            new RequestHeader(ApiKeys.FETCH, FETCH_VERSION, "throttled", 0), request);

    TestCluster.waitUntil(
        "a response has no records",
        () -> {
          try (var throttled = new WireClient(HISTORY.cluster.getKafkaAddress(0))) {
            throttled.sendBytes(encoded);
            int responseBytes = throttled.receiveFrame().remaining();
            assertEquals(0, getChargedBytes());
            return responseBytes < 1000;
          }
        });
  }

  /**
   * Uploads one record to each partition, and returns a request for them. The topic is compacted,
   * so the hot cache serves none of its uploaded records.
   */
  private static FetchRequestData createColdTopic(
      String name, int partitionCount, int maxMessageBytes) {
    List<Integer> indexes = IntStream.range(0, partitionCount).boxed().toList();
    createTopic(
        new NewTopic(
                name, indexes.stream().collect(Collectors.toMap(index -> index, _ -> List.of(0))))
            .configs(
                Map.of("cleanup.policy", "compact", "max.message.bytes", "" + maxMessageBytes)));
    HISTORY.sendRecords(
        indexes.stream()
            .map(index -> new ProducerRecord<>(name, index, "key", HistoryCluster.formatValue(1)))
            .toList());
    TestCluster.waitUntil(
        name + " is uploaded",
        () ->
            indexes.stream()
                .allMatch(
                    index ->
                        HISTORY.describeIndex(new TopicPartition(name, index)).getUploadedOffset()
                            == 1));
    return Batches.createFetchRequest(name, 0, partitionCount).setMinBytes(1).setMaxWaitMs(20_000);
  }

  private static void createTopic(NewTopic topic) {
    KafkaClients.getResult(HISTORY.kafkaAdmin.createTopics(List.of(topic)).all());
  }

  private int getFirstRecordBytes(FetchRequestData request, int minBytes) {
    request.setMinBytes(minBytes).setMaxWaitMs(20_000);
    FetchResponseData response = client.callBroker(request, FETCH_VERSION);
    return Batches.getOnlyResult(response).records().sizeInBytes();
  }

  private List<String> fetchValues(FetchRequestData request) {
    return client.<FetchResponseData>callBroker(request, FETCH_VERSION).responses().stream()
        .flatMap(topic -> topic.partitions().stream())
        .flatMap(partition -> Batches.readValues(partition).stream())
        .toList();
  }

  private static long getChargedBytes() {
    return HISTORY.sumMetric("tidelog_kafka_buffered_bytes", "direction=\"cold_read\"");
  }
}
