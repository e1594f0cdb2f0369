package io.tidelog.system.protocol;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.system.KafkaClients;
import io.tidelog.system.compatibility.KafkaFixture;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.junit.jupiter.api.Test;

/** Recompression and transaction verification delay a batch after its validation. */
class LogAppendTimeTest {
  private static final String TOPIC = "timed";
  private static final int PRODUCER_COUNT = 4;
  private static final int RECORD_COUNT = 100;

  private final Map<Long, Long> acknowledgedTimesByOffset = new ConcurrentSkipListMap<>();

  @Test
  void neverDecreasesAndEqualsTheAcknowledgedTime() {
    try (var fixture = new KafkaFixture(Map.of("balancer.enabled", "false"));
        var executor = Executors.newFixedThreadPool(PRODUCER_COUNT)) {
      fixture.createTopic(
          TOPIC, 1, Map.of("message.timestamp.type", "LogAppendTime", "compression.type", "gzip"));
      IntStream.range(0, PRODUCER_COUNT)
          .mapToObj(index -> executor.submit(() -> sendRecords(fixture.getBootstrap(), index)))
          .toList()
          .forEach(KafkaClients::getResult);

      List<Long> times =
          KafkaClients.readRecords(fixture.getBootstrap(), TOPIC, PRODUCER_COUNT * RECORD_COUNT)
              .stream()
              .map(ConsumerRecord::timestamp)
              .toList();
      assertEquals(times.stream().sorted().toList(), times);
      assertEquals(List.copyOf(acknowledgedTimesByOffset.values()), times);
    }
  }

  private void sendRecords(String bootstrap, int producerIndex) {
    boolean transactional = producerIndex < 2;
    Map<String, Object> config =
        transactional
            ? Map.of("transactional.id", "id-" + producerIndex)
            : Map.of("compression.type", producerIndex == 2 ? "gzip" : "none");
    try (var producer = KafkaClients.createProducer(bootstrap, config)) {
      if (transactional) {
        producer.initTransactions();
      }
      for (int index = 0; index < RECORD_COUNT; index++) {
        if (transactional) {
          producer.beginTransaction();
        }
        RecordMetadata metadata =
            getResult(
                producer.send(new ProducerRecord<>(TOPIC, "x".repeat(producerIndex * 100_000))));
        acknowledgedTimesByOffset.put(metadata.offset(), metadata.timestamp());
        if (transactional) {
          producer.commitTransaction();
        }
      }
    }
  }
}
