package io.tidelog.system;

import io.tidelog.cli.admin.Polling;
import io.tidelog.tools.bench.VerifiedRecords;
import io.tidelog.tools.bench.traffic.Payload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;

/**
 * A topic that default Java producers write, and whose content is compared with their
 * acknowledgements.
 */
public final class VerifiedTopic {
  /** A producer that sends until it is closed. */
  public interface Load extends AutoCloseable {
    @Override
    void close();
  }

  private final VerifiedRecords records;

  public VerifiedTopic(String bootstrap, String name, int partitionCount) {
    List<TopicPartition> partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new TopicPartition(name, index))
            .toList();
    records = new VerifiedRecords(bootstrap, partitions, Payload.RANDOM, TestCluster.TIMEOUT);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
      KafkaClients.getResult(
          admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 3))).all());
    }
  }

  public int getAcknowledgedCount() {
    return Math.toIntExact(records.getAcknowledgedCount());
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
    records.writeRecords(sentCount -> sentCount < recordCount);
  }

  /** Sends a record about every {@code interval}. */
  public Load startLoad(Duration interval) {
    var stopped = new AtomicBoolean();
    CompletableFuture<Void> sender =
        CompletableFuture.runAsync(
            () ->
                records.writeRecords(
                    _ -> {
                      Polling.sleepFor(interval);
                      return !stopped.get();
                    }),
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
    records.verifyRecords();
    records.verifyEndOffsets();
  }
}
