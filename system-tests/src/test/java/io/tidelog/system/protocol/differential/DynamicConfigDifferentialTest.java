package io.tidelog.system.protocol.differential;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Changes broker configs, log levels and quotas on Tidelog and on Kafka, and compares the results.
 */
class DynamicConfigDifferentialTest {
  private static final ConfigResource CLUSTER = new ConfigResource(ConfigResource.Type.BROKER, "");
  private static final ConfigResource TOPIC =
      new ConfigResource(ConfigResource.Type.TOPIC, "telemetry");

  @AutoClose private static ReferenceKafka reference;
  @AutoClose private static TestCluster cluster;
  @AutoClose private static Admin kafka;
  @AutoClose private static Admin tidelog;

  @BeforeAll
  static void startServers() throws IOException {
    ReferenceKafka.requireInstallation();
    cluster = TestCluster.startCluster(1, Map.of());
    reference = new ReferenceKafka(Files.createDirectory(cluster.getDirectory().resolve("kafka")));
    kafka = Admin.create(Map.of("bootstrap.servers", reference.getBootstrap()));
    tidelog = cluster.createKafkaAdmin();
    assertSameResult(
        admin ->
            getResult(admin.createTopics(List.of(new NewTopic(TOPIC.name(), 1, (short) 1))).all()));
  }

  @ParameterizedTest
  @CsvSource({
    "log.retention.ms, retention.ms, 3600000",
    "log.retention.bytes, retention.bytes, 1000000",
    "log.cleanup.policy, cleanup.policy, compact",
    "log.cleaner.delete.retention.ms, delete.retention.ms, 1000",
    "log.message.timestamp.type, message.timestamp.type, LogAppendTime",
    "log.roll.ms, segment.ms, 60000",
    "message.max.bytes, max.message.bytes, 104857600",
    "compression.type, compression.type, zstd"
  })
  void describesATopicDefaultAsKafkaDoes(String brokerKey, String topicKey, String value) {
    assertSameResult(
        admin -> {
          setConfig(admin, CLUSTER, brokerKey, value);
          return List.of(
              describeConfig(admin, CLUSTER, brokerKey, value),
              describeConfig(
                  admin, getResource(admin, ConfigResource.Type.BROKER), brokerKey, value),
              describeConfig(admin, TOPIC, topicKey, value));
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"max.connections.per.ip", "max.connection.creation.rate"})
  void describesABrokerOverrideAsKafkaDoes(String key) {
    assertSameResult(
        admin -> {
          ConfigResource broker = getResource(admin, ConfigResource.Type.BROKER);
          setConfig(admin, CLUSTER, key, "2000");
          setConfig(admin, broker, key, "1000");
          return describeConfig(admin, broker, key, "1000");
        });
  }

  @ParameterizedTest
  @CsvSource({
    "log.retention.ms, never",
    "log.cleanup.policy, keep",
    "message.max.bytes, -1",
    "max.connections.per.ip, -1",
    "node.id, 7"
  })
  void refusesAnInvalidBrokerConfigAsKafkaDoes(String key, String value) {
    assertSameError(admin -> setConfig(admin, CLUSTER, key, value));
  }

  @ParameterizedTest
  @CsvSource({"root, LOUD", "no.such.logger, INFO"})
  void refusesAnInvalidLogLevelAsKafkaDoes(String name, String level) {
    assertSameError(
        admin ->
            setConfig(admin, getResource(admin, ConfigResource.Type.BROKER_LOGGER), name, level));
  }

  @ParameterizedTest
  @CsvSource({
    "ip, 127.0.0.9, connection_creation_rate",
    "ip, , connection_creation_rate",
    "user, alice, request_percentage",
    "client-id, , request_percentage"
  })
  void describesAQuotaAsKafkaDoes(String entityType, String name, String key) {
    var entity = new ClientQuotaEntity(Collections.singletonMap(entityType, name));
    assertSameResult(
        admin -> {
          setQuota(admin, entity, key, 500);
          Supplier<Map<String, Double>> describe =
              () ->
                  getResult(admin.describeClientQuotas(ClientQuotaFilter.all()).entities())
                      .get(entity);
          TestCluster.waitUntil("the quota is described", () -> describe.get() != null);
          return describe.get();
        });
  }

  @ParameterizedTest
  @CsvSource({
    "ip, producer_byte_rate, 1",
    "ip, connection_creation_rate, 1.5",
    "user, connection_creation_rate, 1",
    "user, request_percentage, 0"
  })
  void refusesAnInvalidQuotaAsKafkaDoes(String entityType, String key, double value) {
    assertSameError(
        admin ->
            setQuota(admin, new ClientQuotaEntity(Map.of(entityType, "127.0.0.8")), key, value));
  }

  private static void assertSameResult(Function<Admin, Object> operation) {
    assertEquals(operation.apply(kafka), operation.apply(tidelog));
  }

  private static void assertSameError(Consumer<Admin> operation) {
    assertSameResult(
        admin -> assertThrows(ApiException.class, () -> operation.accept(admin)).getClass());
  }

  private static ConfigResource getResource(Admin admin, ConfigResource.Type type) {
    return new ConfigResource(
        type, getResult(admin.describeCluster().nodes()).iterator().next().idString());
  }

  private static void setConfig(Admin admin, ConfigResource resource, String key, String value) {
    KafkaClients.alterConfig(admin, resource, AlterConfigOp.OpType.SET, key, value);
  }

  private static void setQuota(Admin admin, ClientQuotaEntity entity, String key, double value) {
    getResult(
        admin
            .alterClientQuotas(
                List.of(
                    new ClientQuotaAlteration(
                        entity, List.of(new ClientQuotaAlteration.Op(key, value)))))
            .all());
  }

  /** Waits until the config has {@code expectedValue}, and returns its other attributes. */
  private static List<Object> describeConfig(
      Admin admin, ConfigResource resource, String key, String expectedValue) {
    var options = new DescribeConfigsOptions().includeSynonyms(true);
    Supplier<ConfigEntry> describe =
        () ->
            getResult(admin.describeConfigs(List.of(resource), options).all())
                .get(resource)
                .get(key);
    TestCluster.waitUntil(
        key + " is " + expectedValue,
        () -> describe.get() != null && expectedValue.equals(describe.get().value()));
    ConfigEntry entry = describe.get();
    return List.of(entry.source(), entry.type(), entry.isReadOnly(), entry.synonyms());
  }
}
