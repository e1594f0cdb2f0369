package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.tidelog.common.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class SequenceWrapTest {
  private static final String TOPIC = "events";

  /** It fills a batch. */
  private static final ProducerRecord<String, String> RECORD =
      new ProducerRecord<>(TOPIC, "v".repeat(17_000));

  @Test
  @ExpectedFailure(bug = "storage-6", deterministic = false)
  void deliversJavaBatchesThatAreRetriedAcrossTheWrap() throws ReflectiveOperationException {
    try (var fixture = new KafkaFixture();
        var producer =
            fixture.createProducer(
                Map.of("delivery.timeout.ms", 15_000, "request.timeout.ms", 5000))) {
      fixture.createTopic(TOPIC, 1);
      getResult(producer.send(RECORD));
      // In a re-created topic, a producer resumes at any sequence.
      getResult(fixture.getAdmin().deleteTopics(List.of(TOPIC)).all());
      fixture.createTopic(TOPIC, 1);
      fixture.moveTopics(0, TOPIC);
      advanceSequence(producer, Integer.MAX_VALUE - 2);
      getResult(producer.send(RECORD));
      fixture.moveTopics(1, TOPIC);

      fixture.getBroker(0).pauseProcess();
      var sends = Stream.generate(() -> producer.send(RECORD)).limit(4).toList();
      fixture.getBroker(0).resumeProcess();

      assertDoesNotThrow(() -> sends.forEach(send -> getResult(send)));
    }
  }

  private static void advanceSequence(KafkaProducer<?, ?> producer, int recordCount)
      throws ReflectiveOperationException {
    var field = KafkaProducer.class.getDeclaredField("transactionManager");
    field.setAccessible(true);
    var method =
        field
            .getType()
            .getDeclaredMethod("incrementSequenceNumber", TopicPartition.class, int.class);
    method.setAccessible(true);
    method.invoke(field.get(producer), new TopicPartition(TOPIC, 0), recordCount);
  }
}
