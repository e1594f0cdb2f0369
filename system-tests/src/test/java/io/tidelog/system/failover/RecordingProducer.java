package io.tidelog.system.failover;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.system.TestCluster;
import io.tidelog.tools.client.ClientLibrary;
import io.tidelog.tools.client.Librdkafka;
import io.tidelog.tools.client.ProducerClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.producer.ProducerRecord;

/** An idempotent stock producer, none of whose sends may fail. */
final class RecordingProducer implements AutoCloseable {
  enum Library {
    JAVA,
    LIBRDKAFKA
  }

  final ProducerClient client;
  private final List<Exception> errors = new CopyOnWriteArrayList<>();

  RecordingProducer(Library library, String bootstrap, Map<String, Object> overrides) {
    Map<String, Object> config =
        new HashMap<>(
            Map.of("bootstrap.servers", bootstrap, "enable.idempotence", true, "linger.ms", 0));
    config.put(
        library == Library.JAVA ? "metadata.max.age.ms" : "topic.metadata.refresh.interval.ms",
        500);
    config.putAll(overrides);
    client = loadLibrary(library).createProducer(config);
  }

  static ClientLibrary loadLibrary(Library library) {
    return library == Library.JAVA
        ? ClientLibrary.JAVA
        : new Librdkafka(System.getProperty("librdkafka", "librdkafka.so.1"));
  }

  void sendValue(String topic, int partitionIndex, String value) {
    client.sendRecord(
        new ProducerRecord<>(topic, partitionIndex, null, value.getBytes(UTF_8)),
        (_, error) -> {
          if (error != null) {
            errors.add(error);
          }
        });
  }

  void waitForAcknowledgements() {
    assertTrue(client.waitForCallbacks(TestCluster.TIMEOUT), "A send is still pending");
    assertEquals(List.of(), errors);
  }

  @Override
  public void close() {
    client.close(Duration.ZERO);
  }
}
