package io.tidelog.system.security;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.security.SecureCluster.ADMIN_PASSWORD;
import static io.tidelog.system.security.SecureCluster.assertRoundTrip;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.system.compatibility.WireClient;
import io.tidelog.system.protocol.Batches;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Byte rate quotas. Durations are asserted only as lower bounds, which a slow machine meets too.
 */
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
    assertThrows(InvalidRequestException.class, () -> setQuota(entity, "request_percentage", 50.0));
    assertThrows(InvalidRequestException.class, () -> setQuota(entity, "producer_byte_rate", 0.0));
    assertThrows(
        SecurityDisabledException.class,
        () ->
            SECURE.allowOperations(ADMIN, "anyone", ResourceType.TOPIC, "any", AclOperation.READ));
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
