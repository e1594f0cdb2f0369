package io.tidelog.tools.workload;

import io.tidelog.tools.client.ClientLibrary;
import io.tidelog.tools.client.ConsumerClient;
import io.tidelog.tools.client.Librdkafka;
import io.tidelog.tools.client.ProducerClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Creates the clients of a checked workload, with short request timeouts. Thread-safe.
 *
 * @param maxOutage extends the time for which a producer retries
 */
record ClientFactory(String bootstrap, Duration maxOutage) {
  /** Short, so that clients resend while the original request may still take effect. */
  static final int REQUEST_TIMEOUT_MS = 2000;

  static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final int ADMIN_CALL_TIMEOUT_MS = 5000;

  /** By default, librdkafka looks for a re-created topic or a new leader only every 5 minutes. */
  static Map<String, Object> getFrequentRefreshConfig(ClientLibrary library) {
    return library instanceof Librdkafka
        ? Map.of("topic.metadata.refresh.interval.ms", 500)
        : Map.of();
  }

  /** The producer is idempotent unless {@code overrides} has {@code enable.idempotence}. */
  ProducerClient createProducer(ClientLibrary library, String clientId, Map<String, ?> overrides) {
    Map<String, Object> config = createConfig(library, clientId);
    config.put("enable.idempotence", true);
    if (library instanceof Librdkafka) {
      config.put("compression.type", "lz4");
      config.put("delivery.timeout.ms", extendTimeoutMs(300_000));
    } else {
      config.put("delivery.timeout.ms", extendTimeoutMs(120_000));
      config.put("max.block.ms", extendTimeoutMs(60_000));
    }
    if (overrides.containsKey("transactional.id")) {
      // The transaction's own timeout limits its sends.
      config.remove("delivery.timeout.ms");
    }
    config.putAll(overrides);
    return library.createProducer(config);
  }

  ConsumerClient createConsumer(
      ClientLibrary library, String clientId, boolean committedOnly, Map<String, ?> overrides) {
    Map<String, Object> config = createConfig(library, clientId);
    config.put("isolation.level", committedOnly ? "read_committed" : "read_uncommitted");
    config.putAll(overrides);
    return library.createConsumer(config);
  }

  KafkaShareConsumer<byte[], byte[]> createShareConsumer(String group, int requestTimeoutMs) {
    Map<String, Object> config = createConfig(ClientLibrary.JAVA, group);
    config.put("group.id", group);
    config.put("request.timeout.ms", requestTimeoutMs);
    config.put("share.acknowledgement.mode", "explicit");
    config.put("max.poll.records", 1_000_000);
    return new KafkaShareConsumer<>(
        config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  Admin createAdmin() {
    Map<String, Object> config = createConfig(ClientLibrary.JAVA, "admin");
    config.put("default.api.timeout.ms", ADMIN_CALL_TIMEOUT_MS);
    return Admin.create(config);
  }

  private int extendTimeoutMs(int defaultTimeoutMs) {
    return Math.toIntExact(defaultTimeoutMs + maxOutage.toMillis());
  }

  private Map<String, Object> createConfig(ClientLibrary library, String clientId) {
    var config = new HashMap<String, Object>();
    config.put("bootstrap.servers", bootstrap);
    config.put("client.id", clientId);
    config.put("request.timeout.ms", REQUEST_TIMEOUT_MS);
    config.put("socket.connection.setup.timeout.ms", REQUEST_TIMEOUT_MS);
    if (library instanceof Librdkafka) {
      config.put("socket.timeout.ms", REQUEST_TIMEOUT_MS);
      config.put("reconnect.backoff.max.ms", 1000);
      config.put("log_level", 2);
    }
    return config;
  }
}
