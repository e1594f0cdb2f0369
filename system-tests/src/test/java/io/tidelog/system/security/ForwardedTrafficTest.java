package io.tidelog.system.security;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.pkitesting.X509Bundle;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import io.tidelog.system.protocol.Batches;
import io.tidelog.tools.harness.ClusterHarness;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Produce and Fetch at broker 0, which is not the owner, with SASL, ACLs and TLS between brokers.
 */
class ForwardedTrafficTest {
  private static final X509Bundle NODE_CERTIFICATE =
      SecureCluster.issueCertificate("CN=node", SecureCluster.getAuthority());

  @AutoClose
  private static final SecureCluster SECURE =
      new SecureCluster(
          2,
          false,
          Map.of(
              "kafka.listener.routing.map",
              "DEFAULT:home",
              "kafka.sasl.mechanisms",
              "PLAIN,SCRAM-SHA-256",
              "kafka.admin.password",
              SecureCluster.ADMIN_PASSWORD,
              "kafka.request.memory.bytes",
              "2097152",
              "kafka.response.memory.bytes",
              "2097152",
              "rpc.tls.certificate.file",
              SecureCluster.writeFile(NODE_CERTIFICATE.getCertificatePathPEM()).toString(),
              "rpc.tls.key.file",
              SecureCluster.writeFile(NODE_CERTIFICATE.getPrivateKeyPEM()).toString(),
              "rpc.tls.trust.file",
              SecureCluster.writeFile(SecureCluster.getAuthority().getCertificatePEM())
                  .toString()));

  @AutoClose private static final Admin ADMIN = Admin.create(SECURE.getProperties("admin"));
  @AutoClose private static final ClusterAdmin CLUSTER_ADMIN = SECURE.cluster.createClusterAdmin();

  @AfterEach
  void verifyMemoryIsReleased() {
    for (String metric :
        List.of("tidelog_kafka_buffered_bytes", "tidelog_forwarded_response_bytes")) {
      TestCluster.waitUntil(
          metric + " is 0",
          () -> ClusterHarness.sumMetric(SECURE.cluster.getBroker(0), metric) == 0);
    }
  }

  @Test
  void commitsAndAbortsTransactionsWhileTheirPartitionAndCoordinatorMove() {
    createTopic("transactions", 1);
    Map<String, Object> properties = SECURE.getProperties("admin");
    properties.put("transactional.id", "forwarded");
    properties.put("isolation.level", "read_committed");
    properties.put("auto.offset.reset", "earliest");
    String bootstrap = SECURE.cluster.getBootstrap();
    try (var harness = new ClusterHarness(SECURE.cluster.getCluster());
        var producer = KafkaClients.createProducer(bootstrap, properties);
        var consumer = KafkaClients.createConsumer(bootstrap, properties)) {
      producer.initTransactions();
      List<Long> partitionIds =
          harness.listPartitionIds(topic -> topic.name().contains("transaction"));
      for (int ownerId : List.of(0, 1)) {
        producer.beginTransaction();
        getResult(producer.send(new ProducerRecord<>("transactions", "before" + ownerId)));
        harness.assignPartitions(
            partitionIds.stream().collect(Collectors.toMap(id -> id, _ -> ownerId)));
        getResult(producer.send(new ProducerRecord<>("transactions", "after" + ownerId)));
        if (ownerId == 0) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
        }
      }
      consumer.assign(List.of(new TopicPartition("transactions", 0)));

      assertEquals(
          List.of("before1", "after1"),
          KafkaClients.pollRecords(consumer, 2).stream().map(ConsumerRecord::value).toList());
    }
  }

  @Test
  void forwardsEveryVersion() {
    Uuid topicId = createTopic("versions", 1, 0);
    List<String> values = new ArrayList<>();
    try (WireClient client = SECURE.connectAs(0, "admin")) {
      for (int version = 3; version <= 13; version++) {
        ProduceRequestData request = createProduceRequest("versions", "v" + version);
        var topic = request.topicData().iterator().next().setTopicId(topicId);
        var known = topic.partitionData().getFirst();
        topic.setPartitionData(List.of(known, known.duplicate().setIndex(7)));

        var results =
            client
                .<ProduceResponseData>callBroker(request, version)
                .responses()
                .iterator()
                .next()
                .partitionResponses();

        assertEquals(values.size(), results.getFirst().baseOffset());
        assertEquals(Errors.UNKNOWN_TOPIC_OR_PARTITION.code(), results.getLast().errorCode());
        values.add("v" + version);
      }
      for (int version = 4; version <= 18; version++) {
        FetchRequestData request = Batches.createFetchRequest("versions", 0, 3);
        request.topics().getFirst().setTopicId(topicId);

        List<PartitionData> results = listResults(client.callBroker(request, version));

        assertEquals(values, Batches.readValues(results.getFirst()));
        assertEquals(
            List.of((long) values.size(), 0L, -1L),
            results.stream().map(PartitionData::highWatermark).toList());
        assertEquals(Errors.UNKNOWN_TOPIC_OR_PARTITION.code(), results.getLast().errorCode());
      }
    }
  }

  /** The requests exceed the memory for forwarding many times. */
  @ParameterizedTest(name = "acks={0}")
  @ValueSource(shorts = {-1, 0})
  void storesPipelinedBatchesOnceAndInOrderThroughMoves(short acks) {
    String topic = "pipelined" + acks;
    createTopic(topic, 1);
    List<String> values = new ArrayList<>();
    try (WireClient client = SECURE.connectAs(0, "admin")) {
      var moves =
          CompletableFuture.runAsync(
              () ->
                  IntStream.range(0, 6)
                      .forEach(
                          round ->
                              CLUSTER_ADMIN.movePartition(
                                  topic, 0, round % 2, TestCluster.TIMEOUT)));
      while (!moves.isDone() && values.size() < 20_000) {
        for (int index = 0; index < 50; index++) {
          values.add(values.size() + "x".repeat(index == 0 ? 100_000 : 0));
          client.sendRequest(createProduceRequest(topic, values.getLast()).setAcks(acks), 7);
          LockSupport.parkNanos(100_000);
        }
        for (int remaining = 50; acks != 0 && remaining > 0; remaining--) {
          assertEquals(
              values.size() - remaining,
              Batches.getOnlyResult((ProduceResponseData) client.receiveResponse()).baseOffset());
        }
      }
      moves.join();
    }
    try (WireClient client = SECURE.connectAs(0, "admin")) {
      for (int offset = 0; offset < values.size(); ) {
        List<String> fetched =
            Batches.readValues(
                listResults(client.callBroker(createWaitingFetch(topic, offset, 1), 11))
                    .getFirst());
        assertEquals(values.subList(offset, offset + fetched.size()), fetched);
        offset += fetched.size();
      }
    }
  }

  /** Each rejected batch leaves a gap in the sequences that the home assigns. */
  @Test
  void rejectsOnlyTheCorruptBatchesOfAPipeline() {
    createTopic("corrupt", 1);
    List<String> values = new ArrayList<>();
    try (WireClient client = SECURE.connectAs(0, "admin")) {
      for (int round = 0; round < 20; round++) {
        int corruptIndex = round % 3 == 2 ? round % 10 : -1;
        for (int index = 0; index < 10; index++) {
          MemoryRecords batch = Batches.createBatch(round + "-" + index);
          client.sendRequest(
              Batches.createProduceRequest(
                  "corrupt", index == corruptIndex ? Batches.corruptChecksum(batch) : batch),
              9);
        }
        for (int index = 0; index < 10; index++) {
          var result = Batches.getOnlyResult((ProduceResponseData) client.receiveResponse());
          if (index == corruptIndex) {
            assertEquals(Errors.CORRUPT_MESSAGE.code(), result.errorCode());
          } else {
            assertEquals(values.size(), result.baseOffset());
            values.add(round + "-" + index);
          }
        }
      }
      PartitionData stored =
          listResults(client.callBroker(createWaitingFetch("corrupt", 0, 1), 12)).getFirst();

      assertEquals(values, Batches.readValues(stored));
      assertTrue(
          StreamSupport.stream(FetchResponse.recordsOrFail(stored).batches().spliterator(), false)
              .anyMatch(RecordBatch::hasProducerId));
    }
  }

  /** Each Fetch would outlast the client's timeout if it waited for the other owner. */
  @Test
  void answersAWaitingFetchWithTheFirstRecordsOfAnyOwnerAlsoAfterAMove() {
    createTopic("waiting", 1, 0);
    FetchRequestData request = createWaitingFetch("waiting", 0, 2);
    var position = request.topics().getFirst().partitions().getFirst();
    position.setCurrentLeaderEpoch(
        CLUSTER_ADMIN.fetchView().topicsByName().get("waiting").firstLeaderEpoch());
    try (WireClient consumer = SECURE.connectAs(0, "admin");
        WireClient producer = SECURE.connectAs(0, "admin")) {
      for (int offset = 0; offset < 4; offset++) {
        position.setFetchOffset(offset);
        consumer.sendRequest(request, 12);
        CLUSTER_ADMIN.movePartition("waiting", 0, offset == 2 ? 0 : 1, TestCluster.TIMEOUT);
        var _ = producer.callBroker(createProduceRequest("waiting", "value" + offset), 9);

        assertEquals(
            List.of(List.of("value" + offset), List.of()),
            listResults((FetchResponseData) consumer.receiveResponse()).stream()
                .map(Batches::readValues)
                .toList());
      }
    }
  }

  @Test
  void appliesTheAclsOfTheClientAndChargesItsQuotaOnlyAtTheHome() throws IOException {
    createTopic("tenant-allowed", 1);
    createTopic("forbidden", 1);
    createLimitedUser("tenant");
    try (WireClient client = SECURE.connectAs(0, "tenant")) {
      ProduceResponseData produced =
          client.callBroker(createProduceRequest("forbidden", "value"), 9);
      FetchResponseData fetched = client.callBroker(createWaitingFetch("forbidden", 0, 1), 12);
      assertEquals(
          Errors.TOPIC_AUTHORIZATION_FAILED.code(), Batches.getOnlyResult(produced).errorCode());
      assertEquals(
          Errors.TOPIC_AUTHORIZATION_FAILED.code(), Batches.getOnlyResult(fetched).errorCode());

      String value = "x".repeat(110_000);
      produced = client.callBroker(createProduceRequest("tenant-allowed", value), 9);
      fetched = client.callBroker(createWaitingFetch("tenant-allowed", 0, 1), 12);

      assertEquals(List.of(value), Batches.readValues(Batches.getOnlyResult(fetched)));
      assertTrue(produced.throttleTimeMs() > 0 && fetched.throttleTimeMs() > 0);
    }
    assertEquals(
        0,
        SECURE.cluster.getBroker(1).scrapeMetrics().getSum("tidelog_kafka_throttle_seconds_total"));
  }

  @Test
  void withholdsTheRecordsOfAWaitingFetchOnceTheQuotaIsUsedUp() {
    createTopic("limited-tail", 1);
    createTopic("limited-backlog", 1);
    createLimitedUser("limited");
    try (WireClient producer = SECURE.connectAs(0, "admin");
        WireClient waiting = SECURE.connectAs(0, "limited");
        WireClient other = SECURE.connectAs(0, "limited")) {
      waiting.sendRequest(createWaitingFetch("limited-tail", 0, 1), 12);
      var _ = producer.callBroker(createProduceRequest("limited-backlog", "x".repeat(500_000)), 9);
      var _ = other.callBroker(createWaitingFetch("limited-backlog", 0, 1), 12);
      var _ = producer.callBroker(createProduceRequest("limited-tail", "value"), 9);

      var response = (FetchResponseData) waiting.receiveResponse();

      assertEquals(List.of(), Batches.readValues(Batches.getOnlyResult(response)));
      assertTrue(response.throttleTimeMs() > 0);
    }
  }

  /** The user may read and write 10 KB/s in the topics that start with its name. */
  private static void createLimitedUser(String name) {
    var entity = new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, name));
    var rates =
        Stream.of("producer_byte_rate", "consumer_byte_rate")
            .map(key -> new ClientQuotaAlteration.Op(key, 10_000.0));
    getResult(
        ADMIN.alterClientQuotas(List.of(new ClientQuotaAlteration(entity, rates.toList()))).all());
    SECURE.createUser(ADMIN, name);
    SECURE.allowOperations(
        ADMIN, name, ResourceType.TOPIC, name + "-", AclOperation.READ, AclOperation.WRITE);
  }

  /** Creates one partition on each of {@code ownerIds}, and returns the topic's id. */
  @CanIgnoreReturnValue
  private static Uuid createTopic(String name, int... ownerIds) {
    Map<Integer, List<Integer>> assignments =
        IntStream.range(0, ownerIds.length)
            .boxed()
            .collect(Collectors.toMap(index -> index, index -> List.of(ownerIds[index])));
    Uuid topicId =
        getResult(ADMIN.createTopics(List.of(new NewTopic(name, assignments))).topicId(name));
    SECURE.awaitPropagation(ADMIN);
    return topicId;
  }

  private static ProduceRequestData createProduceRequest(String topic, String value) {
    return Batches.createProduceRequest(topic, Batches.createBatch(value));
  }

  private static FetchRequestData createWaitingFetch(
      String topic, long offset, int partitionCount) {
    return Batches.createFetchRequest(topic, offset, partitionCount)
        .setMinBytes(1)
        .setMaxWaitMs(300_000);
  }

  private static List<PartitionData> listResults(FetchResponseData response) {
    return response.responses().getFirst().partitions();
  }
}
