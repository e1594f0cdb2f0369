package io.tidelog.system.compatibility;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A {@link ClientProgram} that uses only the methods that Kafka's Java client has had since 2.8.
 */
final class JavaClientMain {
  private JavaClientMain() {}

  /**
   * The arguments are the group protocol, the mode, the bootstrap address, the topic, and whether
   * to flush before a commit.
   */
  static void main(String[] arguments) throws Exception {
    if (arguments[1].equals("produce")) {
      produceLines(arguments[2], arguments[3], Boolean.parseBoolean(arguments[4]));
    } else {
      consumeRecords(arguments[0], arguments[2], arguments[3]);
    }
  }

  /**
   * Commits a transaction for every few lines, so that each version's transaction protocol runs.
   */
  private static void produceLines(String bootstrap, String topic, boolean flush) throws Exception {
    try (var producer =
            new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", bootstrap, "transactional.id", topic),
                new StringSerializer(),
                new StringSerializer());
        var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))) {
      producer.initTransactions();
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        producer.beginTransaction();
        // The commit fails if a send does.
        var _ = producer.send(new ProducerRecord<>(topic, line, line));
        while (input.ready()) {
          String next = input.readLine();
          var _ = producer.send(new ProducerRecord<>(topic, next, next));
        }
        if (flush) {
          producer.flush();
        }
        producer.commitTransaction();
      }
    }
  }

  private static void consumeRecords(String groupProtocol, String bootstrap, String topic) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            bootstrap,
            "group.id",
            topic,
            "group.protocol",
            groupProtocol,
            "auto.offset.reset",
            "earliest",
            "auto.commit.interval.ms",
            500,
            "isolation.level",
            "read_committed");
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of(topic));
      while (true) {
        consumer
            .poll(Duration.ofMillis(200))
            .forEach(
                record ->
                    System.out.println(
                        record.partition() + " " + record.offset() + " " + record.value()));
      }
    }
  }
}
