package io.tidelog.system.security;

import static io.tidelog.system.KafkaClients.alterConfig;
import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Configs and handshakes that would lock out the clients of a small broker, or log its secrets. */
class ListenerGuardsTest {
  @AutoClose
  private static final SecureCluster SECURE =
      new SecureCluster(1, true, Map.of("memory.bytes", "1536MiB", "flush.interval.ms", "200"));

  @Test
  void refusesAConnectionLimitOfZeroWithoutOverrides() {
    var cluster = new ConfigResource(ConfigResource.Type.BROKER, "");
    var broker = new ConfigResource(ConfigResource.Type.BROKER, "0");
    String key = "max.connections.per.ip";
    try (Admin admin = Admin.create(SECURE.getProperties())) {
      for (ConfigResource resource : List.of(cluster, broker)) {
        assertThrows(
            InvalidRequestException.class,
            () -> alterConfig(admin, resource, OpType.SET, key, "0"));
      }
      alterConfig(admin, cluster, OpType.SET, key + ".overrides", "127.0.0.1:100000");
      alterConfig(admin, broker, OpType.SET, key, "0");
      alterConfig(admin, cluster, OpType.SET, key, "0");
      assertThrows(
          InvalidRequestException.class,
          () -> alterConfig(admin, cluster, OpType.DELETE, key + ".overrides", ""));
    }
  }

  @Test
  void keepsTheLoggersOfCredentialsAboveDebug() {
    var loggers = new ConfigResource(ConfigResource.Type.BROKER_LOGGER, "0");
    String name = "org.apache.hc.client5.http.headers";
    try (Admin admin = Admin.create(SECURE.getProperties())) {
      try (var producer =
          new KafkaProducer<>(
              SECURE.getProperties(), new StringSerializer(), new StringSerializer())) {
        getResult(producer.send(new ProducerRecord<>("uploaded", "value")));
      }
      Supplier<ConfigEntry> describeLogger =
          () -> getResult(admin.describeConfigs(List.of(loggers)).all()).get(loggers).get(name);
      TestCluster.waitUntil("the HTTP client has a logger", () -> describeLogger.get() != null);

      alterConfig(admin, loggers, OpType.SET, "root", "DEBUG");
      ConfigEntry entry = describeLogger.get();
      alterConfig(admin, loggers, OpType.SET, "root", "WARN");

      assertEquals("WARN", entry.value());
      assertThrows(
          InvalidConfigurationException.class,
          () -> alterConfig(admin, loggers, OpType.SET, name, "DEBUG"));
    }
  }

  /** This broker keeps 2,048 large handshakes. */
  @Test
  void closesLargeIncompleteHandshakesBeyondTheirLimit() {
    // Half of a TLS record of 16,000 bytes, which holds a ClientHello.
    byte[] prefix =
        ByteBuffer.allocate(8000)
            .put(new byte[] {0x16, 3, 1})
            .putShort((short) 16_000)
            .putInt(1 << 24 | 15_996)
            .array();
    List<WireClient> clients = new ArrayList<>();
    try {
      while (clients.size() < 2100) {
        clients.add(new WireClient(SECURE.cluster.getKafkaAddress(0)));
        clients.getLast().sendBytes(prefix);
      }
      TestCluster.waitUntil(
          "a handshake is closed", () -> readLog().contains("bytes without authenticating"));
      try (WireClient client = SECURE.connectTo(0)) {
        ApiVersionsResponseData response = client.callBroker(new ApiVersionsRequestData(), 0);
        assertFalse(response.apiKeys().isEmpty());
      }
    } finally {
      clients.forEach(WireClient::close);
    }
  }

  private static String readLog() {
    return Assertions.assertDoesNotThrow(
        () -> Files.readString(SECURE.cluster.getBroker(0).getLogFile()));
  }
}
