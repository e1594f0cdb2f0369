package io.tidelog.system;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cli.admin.Polling;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * A topic that default Java producers write, and whose content is compared with their
 * acknowledgements.
 */
public final class VerifiedTopic {
  private record Position(int partition, long offset) {}

  /** A producer that sends until it is closed. */
  public interface Load extends AutoCloseable {
    @Override
    void close();
  }

  private final String bootstrap;
  private final String name;
  private final int partitionCount;
  private final Map<Position, String> acknowledgedValues = new ConcurrentHashMap<>();
  private final Queue<Exception> sendErrors = new ConcurrentLinkedQueue<>();
  private final AtomicInteger sentCount = new AtomicInteger();

  public VerifiedTopic(String bootstrap, String name, int partitionCount) {
    this.bootstrap = bootstrap;
    this.name = name;
    this.partitionCount = partitionCount;
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
      KafkaClients.getResult(
          admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 3))).all());
    }
  }

  public int getAcknowledgedCount() {
    return acknowledgedValues.size();
  }

  /** Waits until {@code recordCount} more records have been acknowledged. */
  public void waitForAcknowledgements(int recordCount) {
    int expectedCount = getAcknowledgedCount() + recordCount;
    TestCluster.waitUntil(
        recordCount + " more records are acknowledged",
        () -> getAcknowledgedCount() >= expectedCount);
  }

  /** Sends {@code recordCount} records of about 1 KiB, and waits for their results. */
  public void produceRecords(int recordCount) {
    try (var producer = KafkaClients.createProducer(bootstrap, Map.of())) {
      for (int index = 0; index < recordCount; index++) {
        sendRecord(producer);
      }
    }
  }

  /** Sends a record about every {@code interval}. */
  public Load startLoad(Duration interval) {
    var stopped = new AtomicBoolean();
    CompletableFuture<Void> sender =
        CompletableFuture.runAsync(
            () -> {
              try (var producer = KafkaClients.createProducer(bootstrap, Map.of())) {
                while (!stopped.get()) {
                  sendRecord(producer);
                  Polling.sleepFor(interval);
                }
              }
            },
            task -> new Thread(task, "load").start());
    return () -> {
      stopped.set(true);
      sender.join();
    };
  }

  /**
   * Asserts that no send failed, and that the topic has exactly the acknowledged records, at their
   * offsets.
   */
  public void verifyRecords() {
    assertEquals(List.of(), List.copyOf(sendErrors));
    assertEquals(
        sentCount.get(), acknowledgedValues.size(), "acknowledgements with distinct offsets");
    List<TopicPartition> partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new TopicPartition(name, index))
            .toList();
    Map<Position, String> unreadValues = new HashMap<>(acknowledgedValues);
    try (var consumer =
        KafkaClients.createConsumer(bootstrap, Map.of("auto.offset.reset", "none"))) {
      consumer.assign(partitions);
      partitions.forEach(partition -> consumer.seek(partition, 0));
      TestCluster.waitUntil(
          "every acknowledged record of " + name + " is read",
          () -> {
            consumer
                .poll(Duration.ofMillis(200))
                .forEach(
                    record -> {
                      var position = new Position(record.partition(), record.offset());
                      assertEquals(
                          unreadValues.remove(position), record.value(), position::toString);
                    });
            return unreadValues.isEmpty();
          });
      assertEquals(
          acknowledgedValues.size(),
          consumer.endOffsets(partitions).values().stream().mapToLong(Long::longValue).sum(),
          "the sum of the end offsets");
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback records the result.
  private void sendRecord(KafkaProducer<String, String> producer) {
    int sequence = sentCount.getAndIncrement();
    String value = "%08d".formatted(sequence).repeat(128);
    producer.send(
        new ProducerRecord<>(name, "vehicle-" + sequence, value),
        (metadata, error) -> {
          if (error == null) {
            acknowledgedValues.put(new Position(metadata.partition(), metadata.offset()), value);
          } else {
            sendErrors.add(error);
          }
        });
  }
}
