package io.tidelog.system.security;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.security.SecureCluster.ADMIN_PASSWORD;
import static io.tidelog.system.security.SecureCluster.assertRoundTrip;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.Address;
import io.tidelog.system.compatibility.WireClient;
import io.tidelog.system.protocol.Batches;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Client quotas. Durations are asserted only as lower bounds, which a slow machine meets too. */
class QuotaTest {
  private static final int BYTES_PER_SECOND = 10_000;

  /** Kafka's quota managers average over at least ten seconds. */
  private static final int BURST_BYTES = 10 * BYTES_PER_SECOND;

  @AutoClose
  private static final SecureCluster SECURE =
      new SecureCluster(
          1,
          false,
          Map.of(
              "kafka.sasl.mechanisms",
              "PLAIN,SCRAM-SHA-256",
              "kafka.admin.password",
              ADMIN_PASSWORD,
              "kafka.acl.mode",
              "off"));

  @AutoClose private static final Admin ADMIN = Admin.create(SECURE.getProperties("admin"));

  @Test
  void pausesConnectionThatIgnoresItsThrottleTimeUntilTheQuotaIsRemoved() {
    SECURE.createUser(ADMIN, "throttled");
    getResult(ADMIN.createTopics(List.of(new NewTopic("throttled", 1, (short) 1))).all());
    assertTrue(
        SECURE
            .runTool(
                "ConfigCommand",
                "--alter --user throttled --add-config producer_byte_rate=" + BYTES_PER_SECOND)
            .contains("Completed"));
    var entity = new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "throttled"));
    assertEquals(
        Map.of("producer_byte_rate", (double) BYTES_PER_SECOND),
        getResult(ADMIN.describeClientQuotas(ClientQuotaFilter.all()).entities()).get(entity));

    ProduceRequestData request =
        Batches.createProduceRequest(
            "throttled", Batches.createBatch("x".repeat(BURST_BYTES + 2 * BYTES_PER_SECOND)));
    try (WireClient client = SECURE.connectAs(0, "throttled");
        WireClient other = SECURE.connectAs(0, "admin")) {
      long startNs = System.nanoTime();
      int throttleMs = client.<ProduceResponseData>callBroker(request, 9).throttleTimeMs();
      assertTrue(throttleMs >= 1500 && throttleMs <= 2500, "throttleMs=" + throttleMs);
      assertEquals(0, other.<ProduceResponseData>callBroker(request, 9).throttleTimeMs());
      setQuota(entity, "producer_byte_rate", null);

      ProduceResponseData next = client.callBroker(request, 9);
      assertTrue(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs) >= throttleMs);
      assertEquals(
          List.of(0, 2L), List.of(next.throttleTimeMs(), Batches.getOnlyResult(next).baseOffset()));
    }
  }

  @Test
  void slowsJavaClientsOfOneClientIdAndLosesNothing() {
    var entity =
        new ClientQuotaEntity(
            Map.of(ClientQuotaEntity.CLIENT_ID, "limited", ClientQuotaEntity.USER, "admin"));
    setQuota(entity, "producer_byte_rate", (double) BYTES_PER_SECOND);
    setQuota(entity, "consumer_byte_rate", (double) BYTES_PER_SECOND);
    Map<String, Object> properties = SECURE.getProperties("admin");
    properties.put("client.id", "limited");
    List<String> values =
        IntStream.range(0, 13)
            .mapToObj(index -> String.valueOf((char) ('a' + index)).repeat(BYTES_PER_SECOND))
            .toList();
    assertRoundTrip(properties, "limited", values);
    var metrics = assertDoesNotThrow(SECURE.cluster.getBroker(0)::scrapeMetrics);
    for (String api : List.of("Produce", "Fetch")) {
      assertTrue(metrics.getSum("tidelog_kafka_throttle_seconds_total", api) > 0, api);
    }
  }

  @Test
  void refusesQuotasAndAclsThatItWouldNotEnforce() {
    var entity = new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "anyone"));
    assertThrows(
        InvalidRequestException.class, () -> setQuota(entity, "controller_mutation_rate", 50.0));
    assertThrows(InvalidRequestException.class, () -> setQuota(entity, "producer_byte_rate", 0.0));
    assertThrows(
        SecurityDisabledException.class,
        () ->
            SECURE.allowOperations(ADMIN, "anyone", ResourceType.TOPIC, "any", AclOperation.READ));
  }

  @Test
  void appliesConsumerQuotaAcrossNewConnections() {
    SECURE.createUser(ADMIN, "reconnecting");
    assertRoundTrip(
        SECURE.getProperties("admin"), "reconnecting", List.of("x".repeat(5 * BURST_BYTES)));
    setQuota(
        new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "reconnecting")),
        "consumer_byte_rate",
        (double) BYTES_PER_SECOND);
    long startNs = System.nanoTime();
    int recordCount = 0;
    for (int count = 0; count < 50; count++) {
      try (WireClient client = SECURE.connectAs(0, "reconnecting")) {
        FetchResponseData response =
            client.callBroker(Batches.createFetchRequest("reconnecting", 0, 1), 12);
        assertTrue(response.throttleTimeMs() > 0);
        recordCount +=
            response.responses().isEmpty()
                ? 0
                : Batches.readValues(Batches.getOnlyResult(response)).size();
      }
    }
    long windowCount = 1 + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs) / 10;
    assertTrue(recordCount >= 1 && recordCount <= windowCount, "recordCount=" + recordCount);
  }

  @Test
  void appliesProducerQuotaAcrossNewConnections() {
    SECURE.createUser(ADMIN, "restarting");
    getResult(ADMIN.createTopics(List.of(new NewTopic("restarting", 1, (short) 1))).all());
    setQuota(
        new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "restarting")),
        "producer_byte_rate",
        (double) BYTES_PER_SECOND);
    long startNs = System.nanoTime();
    for (int sizeBytes : List.of(BURST_BYTES + 3 * BYTES_PER_SECOND, 1)) {
      try (WireClient client = SECURE.connectAs(0, "restarting")) {
        ProduceResponseData response =
            client.callBroker(
                Batches.createProduceRequest(
                    "restarting", Batches.createBatch("x".repeat(sizeBytes))),
                9);
        assertEquals(0, Batches.getOnlyResult(response).errorCode());
      }
    }
    assertTrue(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs) >= 2500);
  }

  @Test
  void throttlesRequestsBeyondTheirThreadTime() {
    SECURE.createUser(ADMIN, "polling");
    setQuota(
        new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "polling")),
        "request_percentage",
        0.000_01);
    try (WireClient client = SECURE.connectAs(0, "polling");
        WireClient other = SECURE.connectAs(0, "admin")) {
      var _ = client.callBroker(new MetadataRequestData(), 9);
      long startNs = System.nanoTime();
      assertEquals(
          1000,
          client.<MetadataResponseData>callBroker(new MetadataRequestData(), 9).throttleTimeMs());
      assertEquals(
          1000,
          client
              .<ListGroupsResponseData>callBroker(new ListGroupsRequestData(), 4)
              .throttleTimeMs());
      assertTrue(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs) >= 1000);
      assertEquals(
          0, other.<MetadataResponseData>callBroker(new MetadataRequestData(), 9).throttleTimeMs());
    }
  }

  @Test
  void limitsTheRateAndTheNumberOfConnectionsOfOneAddress() {
    setQuota(
        new ClientQuotaEntity(Map.of(ClientQuotaEntity.IP, "127.0.0.2")),
        "connection_creation_rate",
        2.0);
    assertTrue(
        SECURE
            .runTool(
                "ConfigCommand",
                "--alter --entity-type brokers --entity-default --add-config max.connections.per.ip.overrides=127.0.0.3:5")
            .contains("Completed"));
    long startNs = System.nanoTime();
    long servedCount = countServedConnections("127.0.0.2", 40);
    assertTrue(
        servedCount >= 4
            && servedCount <= 6 + 2 * TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs),
        "servedCount=" + servedCount);
    assertEquals(5, countServedConnections("127.0.0.3", 40));
    assertEquals(40, countServedConnections("127.0.0.4", 40));
  }

  private static long countServedConnections(String localAddress, int connectionCount) {
    Address broker = SECURE.cluster.getKafkaAddress(0);
    List<WireClient> clients =
        Stream.generate(
                () ->
                    new WireClient(
                        assertDoesNotThrow(
                            () ->
                                new Socket(
                                    broker.host(),
                                    broker.port(),
                                    InetAddress.ofLiteral(localAddress),
                                    0))))
            .limit(connectionCount)
            .toList();
    try {
      return clients.stream()
          .filter(
              client -> {
                client.sendRequest(new ApiVersionsRequestData(), 0);
                return !client.isClosedByServer();
              })
          .count();
    } finally {
      clients.forEach(WireClient::close);
    }
  }

  private static void setQuota(ClientQuotaEntity entity, String key, Double value) {
    getResult(
        ADMIN
            .alterClientQuotas(
                List.of(
                    new ClientQuotaAlteration(
                        entity, List.of(new ClientQuotaAlteration.Op(key, value)))))
            .all());
  }
}
