package io.tidelog.system.protocol;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.protocol.ProtocolFixture.assertAppended;
import static io.tidelog.system.protocol.ProtocolFixture.assertError;
import static io.tidelog.system.protocol.ProtocolFixture.describePartition;
import static io.tidelog.system.protocol.ProtocolFixture.fetchMetadata;
import static io.tidelog.system.protocol.ProtocolFixture.produceBatch;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.local.LocalNode;
import io.tidelog.common.Address;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** ApiVersions and Metadata in the situations in which other Kafka-protocol servers have failed. */
class MetadataProtocolTest {
  @AutoClose private static final ProtocolFixture FIXTURE = new ProtocolFixture(2, Map.of());

  @Test
  void answersNewerApiVersionsInTheOldestLayoutAndKeepsTheConnection() {
    try (WireClient client = FIXTURE.connectTo(0)) {
      client.sendBytes(
          ByteBuffer.allocate(20)
              .putInt(16)
              .putShort(ApiKeys.API_VERSIONS.id)
              .putShort((short) 99)
              .putInt(7)
              .array());
      ByteBuffer frame = client.receiveFrame();
      assertEquals(7, frame.getInt());
      var refusal = new ApiVersionsResponseData(new ByteBufferAccessor(frame), (short) 0);
      assertError(Errors.UNSUPPORTED_VERSION, refusal.errorCode());
      assertEquals(5, refusal.apiKeys().find(ApiKeys.API_VERSIONS.id).maxVersion());
      assertError(
          Errors.NONE,
          client.<ApiVersionsResponseData>callBroker(new ApiVersionsRequestData(), 0).errorCode());
    }
  }

  @Test
  void advertisesProduceFromVersionZeroButRefusesTheOldFormats() {
    try (WireClient client = FIXTURE.connectTo(0)) {
      assertEquals(
          0,
          client
              .<ApiVersionsResponseData>callBroker(new ApiVersionsRequestData(), 0)
              .apiKeys()
              .find(ApiKeys.PRODUCE.id)
              .minVersion());
      client.sendBytes(
          ByteBuffer.allocate(24)
              .putInt(20)
              .putShort(ApiKeys.PRODUCE.id)
              .putShort((short) 2)
              .array());
      assertTrue(client.isClosedByServer());
    }
  }

  /** Sarama derives its versions from a configured release, without negotiation. */
  @Test
  void advertisesEveryApiDownToTheOldestVersionOfKafka() {
    try (WireClient client = FIXTURE.connectTo(0)) {
      for (var api :
          client.<ApiVersionsResponseData>callBroker(new ApiVersionsRequestData(), 0).apiKeys()) {
        ApiKeys apiKey = ApiKeys.forId(api.apiKey());
        // Version 0 of ListConfigResources is another API, for client metrics.
        assertTrue(
            api.minVersion() <= apiKey.oldestVersion() || apiKey == ApiKeys.LIST_CONFIG_RESOURCES,
            apiKey::name);
      }
    }
  }

  @Test
  void createsTopicOnRequestAndReportsItsLeaderOnlyWhenThatKnowsIt() {
    try (WireClient client = FIXTURE.connectTo(0)) {
      assertError(
          Errors.UNKNOWN_TOPIC_OR_PARTITION,
          fetchMetadata(client, "automatic", false).topics().find("automatic").errorCode());
      assertError(
          Errors.INVALID_TOPIC_EXCEPTION,
          fetchMetadata(client, "a b", true).topics().find("a b").errorCode());
      TestCluster.waitUntil(
          "the topic exists",
          () ->
              fetchMetadata(client, "automatic", true).topics().find("automatic").errorCode() == 0);
      try (WireClient leader =
          FIXTURE.connectTo(describePartition(client, "automatic").leaderId())) {
        TestCluster.waitUntil(
            "the leader knows the topic",
            () ->
                fetchMetadata(leader, "automatic", false).topics().find("automatic").errorCode()
                    == 0);
        assertAppended(0, produceBatch(leader, "automatic", Batches.createBatch("value")));
      }
    }
  }

  @Test
  void spreadsNewTopicOverTheBrokers() {
    getResult(FIXTURE.admin.createTopics(List.of(new NewTopic("spread", 8, (short) 3))).all());
    try (WireClient client = FIXTURE.connectTo(0)) {
      TestCluster.waitUntil(
          "broker 0 knows the topic",
          () -> fetchMetadata(client, "spread", false).topics().find("spread").errorCode() == 0);
      assertEquals(
          Set.of(0, 1),
          fetchMetadata(client, "spread", false).topics().find("spread").partitions().stream()
              .map(MetadataResponsePartition::leaderId)
              .collect(Collectors.toSet()));
    }
  }

  @Test
  void raisesTheLeaderEpochOnEveryMoveAndGivesRecreatedTopicAnotherId() {
    Uuid topicId;
    int epoch;
    try (WireClient client = FIXTURE.createTopic("recreated", 1)) {
      topicId = fetchMetadata(client, "recreated", false).topics().find("recreated").topicId();
      epoch = describePartition(client, "recreated").leaderEpoch();
    }
    for (int brokerId : new int[] {1, 0}) {
      try (WireClient client = FIXTURE.moveTopic("recreated", brokerId)) {
        int nextEpoch = describePartition(client, "recreated").leaderEpoch();
        assertTrue(nextEpoch > epoch);
        epoch = nextEpoch;
      }
    }
    getResult(FIXTURE.admin.deleteTopics(List.of("recreated")).all());
    try (WireClient client = FIXTURE.createTopic("recreated", 1)) {
      assertNotEquals(
          topicId, fetchMetadata(client, "recreated", false).topics().find("recreated").topicId());
    }
  }

  @Test
  void listsBrokersInItsFirstResponseAndKeepsTheBootstrapAddressMeanwhile() {
    LocalNode broker = FIXTURE.failover.getBroker(1);
    broker.killProcess();
    try (var client =
        new WireClient(Address.parseAddress(FIXTURE.failover.cluster.getBootstrap()))) {
      assertNotNull(fetchMetadata(client, "missing", false).brokers().find(0));
    }
    broker.startProcess();
    TestCluster.waitUntil(
        "broker 1 answers",
        () -> {
          try (WireClient client = FIXTURE.connectTo(1)) {
            assertNotNull(fetchMetadata(client, "missing", false).brokers().find(0));
            return true;
          } catch (UncheckedIOException e) {
            return false;
          }
        });
    FIXTURE.failover.restoreBrokers();
  }

  @Test
  void namesNoKilledLeaderToFranzGo() {
    FIXTURE.createTopic("killed-leader", 1).close();
    FIXTURE.moveTopic("killed-leader", 1).close();
    try (WireClient client = FIXTURE.connectTo(0);
        WireClient leaderClient = FIXTURE.connectTo(1)) {
      identifyClient(client, "kgo");
      assertEquals(1, fetchLeaderId(client, "killed-leader"));
      var kill = CompletableFuture.runAsync(FIXTURE.failover.getBroker(1)::killProcess);
      try {
        // Like franz-go, this refreshes as soon as the connection to the leader ends.
        assertThrows(
            RuntimeException.class,
            () -> {
              while (true) {
                identifyClient(leaderClient, "kgo");
              }
            });
        assertNotEquals(1, fetchLeaderId(client, "killed-leader"));
      } finally {
        kill.join();
        FIXTURE.failover.restoreBrokers();
      }
    }
  }

  /** KafkaJS replaces its connections when a broker's entry changes, which reorders its calls. */
  @Test
  void listsTheSameRealBrokersAtEachRefreshOfKafkaJs() {
    FIXTURE.createTopic("refreshed", 1).close();
    var request =
        new MetadataRequestData()
            .setTopics(
                List.of(new MetadataRequestData.MetadataRequestTopic().setName("refreshed")));
    // KafkaJS is recognized by Metadata version 6 on a connection without ApiVersions.
    try (WireClient client = FIXTURE.connectTo(0)) {
      var firstBrokers = client.<MetadataResponseData>callBroker(request, 6).brokers();
      assertNotEquals(0, firstBrokers.size());
      for (int refreshIndex = 0; refreshIndex < 3; refreshIndex++) {
        assertEquals(firstBrokers, client.<MetadataResponseData>callBroker(request, 6).brokers());
      }
    }
  }

  /** An Admin client would take the answers of another broker at that address for its own. */
  @Test
  void listsNoDepartedBroker() {
    FIXTURE.createTopic("departed", 1).close();
    FIXTURE.moveTopic("departed", 1).close();
    try (WireClient client = FIXTURE.connectTo(0)) {
      identifyClient(client, "apache-kafka-java");
      FIXTURE.failover.getBroker(1).killProcess();
      try {
        TestCluster.waitUntil("the takeover", () -> fetchLeaderId(client, "departed") == 0);
        assertEquals(
            List.of(0),
            fetchMetadata(client, "departed", false).brokers().stream()
                .map(broker -> broker.nodeId())
                .toList());
      } finally {
        FIXTURE.failover.restoreBrokers();
      }
    }
  }

  private static int fetchLeaderId(WireClient client, String topicName) {
    return fetchMetadata(client, topicName, false)
        .topics()
        .find(topicName)
        .partitions()
        .getFirst()
        .leaderId();
  }

  @Test
  void renamesAFrozenBrokerForLibrdkafkaBeforeMetadata13() throws UnknownHostException {
    FIXTURE.createTopic("frozen-leader", 1).close();
    FIXTURE.moveTopic("frozen-leader", 1).close();
    var request =
        new MetadataRequestData()
            .setTopics(
                List.of(new MetadataRequestData.MetadataRequestTopic().setName("frozen-leader")));
    LocalNode frozen = FIXTURE.failover.getBroker(1);
    try (WireClient client = FIXTURE.connectTo(0);
        WireClient otherClient = FIXTURE.connectTo(0)) {
      identifyClient(client, "librdkafka");
      String host = client.<MetadataResponseData>callBroker(request, 4).brokers().find(1).host();
      frozen.pauseProcess();
      FIXTURE.failover.admin.submitCommand(
          new SupervisorCommand.FenceBroker(
              1, FIXTURE.failover.admin.fetchView().brokers().get(1).brokerEpoch()));
      var renamedHost = new AtomicReference<String>();
      TestCluster.waitUntil(
          "broker 1 is listed with another host",
          () -> {
            var broker = client.<MetadataResponseData>callBroker(request, 4).brokers().find(1);
            renamedHost.set(broker == null ? host : broker.host());
            return !host.equals(renamedHost.get());
          });

      assertEquals(InetAddress.getByName(host), InetAddress.getByName(renamedHost.get()));
      assertNull(client.<MetadataResponseData>callBroker(request, 13).brokers().find(1));
      assertNull(
          client.<MetadataResponseData>callBroker(new MetadataRequestData(), 4).brokers().find(1));
      assertNull(otherClient.<MetadataResponseData>callBroker(request, 4).brokers().find(1));
    } finally {
      frozen.resumeProcess();
      FIXTURE.failover.restoreBrokers();
    }
  }

  @Test
  void requestsOneRebootstrapOfJavaClientsOnlyAfterBrokerFreezes() {
    for (int brokerId : List.of(0, 1)) {
      FIXTURE.createTopic("leader-" + brokerId, 1).close();
      FIXTURE.moveTopic("leader-" + brokerId, brokerId).close();
    }
    try (WireClient javaClient = FIXTURE.connectTo(0);
        WireClient unaffectedClient = FIXTURE.connectTo(0);
        WireClient adminClient = FIXTURE.connectTo(0);
        WireClient otherClient = FIXTURE.connectTo(0)) {
      identifyClient(javaClient, "apache-kafka-java");
      identifyClient(unaffectedClient, "apache-kafka-java");
      identifyClient(adminClient, "apache-kafka-java");
      identifyClient(otherClient, "librdkafka");
      LocalNode frozen = FIXTURE.failover.getBroker(1);
      frozen.pauseProcess();
      try {
        FIXTURE.failover.admin.submitCommand(
            new SupervisorCommand.FenceBroker(
                1, FIXTURE.failover.admin.fetchView().brokers().get(1).brokerEpoch()));
        TestCluster.waitUntil(
            "a rebootstrap is requested",
            () -> {
              MetadataResponseData response = fetchMetadata(javaClient, "leader-1", false);
              boolean requested = response.errorCode() == Errors.REBOOTSTRAP_REQUIRED.code();
              // A rebootstrap closes only the connections to the brokers of the previous response.
              assertTrue(requested || response.brokers().find(1) != null);
              return requested;
            });
        assertError(Errors.NONE, fetchMetadata(unaffectedClient, "leader-0", false).errorCode());
        assertError(
            Errors.NONE,
            adminClient
                .<MetadataResponseData>callBroker(new MetadataRequestData(), 13)
                .errorCode());
        for (WireClient client : List.of(javaClient, otherClient)) {
          MetadataResponseData response = fetchMetadata(client, "leader-1", false);
          assertError(Errors.NONE, response.errorCode());
          assertNull(response.brokers().find(1));
        }
      } finally {
        frozen.resumeProcess();
      }
    }
    FIXTURE.failover.restoreBrokers();
  }

  private static void identifyClient(WireClient client, String softwareName) {
    assertError(
        Errors.NONE,
        client
            .<ApiVersionsResponseData>callBroker(
                new ApiVersionsRequestData()
                    .setClientSoftwareName(softwareName)
                    .setClientSoftwareVersion("1"),
                3)
            .errorCode());
  }
}
