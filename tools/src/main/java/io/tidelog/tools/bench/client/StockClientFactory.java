package io.tidelog.tools.bench.client;

import io.tidelog.tools.bench.traffic.Traffic;
import io.tidelog.tools.client.ClientLibrary;
import io.tidelog.tools.client.ConsumerClient;
import io.tidelog.tools.client.Librdkafka;
import io.tidelog.tools.client.ProducerClient;
import java.util.HashMap;
import java.util.Map;

/**
 * Creates the clients of a run with one library.
 *
 * @param userConfig overrides the settings that follow from the traffic
 */
public record StockClientFactory(ClientLibrary library, Map<String, Object> userConfig) {
  /** Each open batch reserves {@code batch.size}, which exhausts the default of 32 MiB. */
  private static final long JAVA_BUFFER_BYTES = 128 << 20;

  /** Old versions leave Nagle's algorithm on, which delays a request until the previous TCP ACK. */
  private static final Map<String, Object> LIBRDKAFKA_DEFAULTS =
      Map.of("socket.nagle.disable", true, "log_level", 2);

  ProducerClient createProducer(Traffic traffic) {
    Map<String, Object> config = createDefaults();
    config.putAll(
        Map.of("linger.ms", traffic.lingerMs(), "compression.type", traffic.compression().name));
    int maxRequestBytes = traffic.recordSizes().maxBytes() + 1024;
    if (library instanceof Librdkafka) {
      config.put("enable.idempotence", true);
      config.put("message.max.bytes", Math.max(1_000_000, maxRequestBytes));
    } else {
      config.put("batch.size", traffic.batchBytes());
      config.put("buffer.memory", JAVA_BUFFER_BYTES);
      config.put("max.request.size", Math.max(1 << 20, maxRequestBytes));
    }
    config.putAll(userConfig);
    return library.createProducer(config);
  }

  ConsumerClient createConsumer(String groupId) {
    Map<String, Object> config = createDefaults();
    config.putAll(userConfig);
    config.put("group.id", groupId);
    return library.createConsumer(config);
  }

  private Map<String, Object> createDefaults() {
    return new HashMap<>(library instanceof Librdkafka ? LIBRDKAFKA_DEFAULTS : Map.of());
  }
}
