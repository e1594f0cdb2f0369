package io.tidelog.system.failover;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import io.tidelog.system.KafkaClients;
import io.tidelog.system.failover.RecordingProducer.Library;
import io.tidelog.tools.client.LibrdkafkaProducer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** A purge leaves a real sequence gap, which librdkafka closes only after a sequence error. */
class PurgedProducerTest {
  private static final String TOPIC = "purged";

  @Test
  void continuesOnPartitionThatHasMoved() {
    try (var fixture = new FailoverFixture(2, Map.of());
        var producer =
            new RecordingProducer(
                Library.LIBRDKAFKA, fixture.cluster.getBootstrap(), Map.of("linger.ms", 1000))) {
      var _ = fixture.createTopic(TOPIC, 1, 0);
      fixture.moveTopic(TOPIC, 1);
      producer.sendValue(TOPIC, 0, "first");
      producer.waitForAcknowledgements();
      producer.client.sendRecord(
          new ProducerRecord<>(TOPIC, 0, null, new byte[1]), (_, error) -> assertNotNull(error));
      ((LibrdkafkaProducer) producer.client).purgeQueue();
      producer.waitForAcknowledgements();

      producer.sendValue(TOPIC, 0, "next");
      producer.waitForAcknowledgements();

      assertEquals(
          List.of("first", "next"),
          KafkaClients.readRecords(fixture.cluster.getBootstrap(), TOPIC, 2).stream()
              .map(ConsumerRecord::value)
              .toList());
    }
  }
}
