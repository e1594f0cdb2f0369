package io.tidelog.tools.client;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * A consumer of any client library. Confined to one thread. A permanent error is a KafkaException.
 */
public interface ConsumerClient extends AutoCloseable {
  /** Observes a group's rebalances, within a poll and before any record of the new assignment. */
  interface RebalanceListener {
    /** Runs while the consumer can still commit the partitions that it gives up. */
    default void onRevocation() {}

    /** Receives the whole assignment after each change. */
    void onAssignment(Set<TopicPartition> partitions);
  }

  void subscribeToTopics(Collection<String> topics, RebalanceListener listener);

  /** Consumes exactly these partitions, without joining a group. */
  void assignPositions(Map<TopicPartition, Long> positions);

  /**
   * Returns the records of each partition that has any. librdkafka's have no timestamp or header.
   */
  Map<TopicPartition, List<ConsumerRecord<ByteBuffer, ByteBuffer>>> pollRecords(Duration timeout);

  /** Returns the next offset that the consumer will fetch. */
  long getPosition(TopicPartition partition);

  /**
   * Passes the records from {@code positions} to {@code action}, until each partition has reached
   * its end offset. Later records may be passed too. Returns whether that took less than {@code
   * timeout}.
   */
  default boolean readRange(
      Map<TopicPartition, Long> positions,
      ToLongFunction<TopicPartition> getEndOffset,
      Duration timeout,
      Consumer<ConsumerRecord<ByteBuffer, ByteBuffer>> action) {
    assignPositions(positions);
    long startNs = System.nanoTime();
    while (positions.keySet().stream()
        .anyMatch(partition -> getPosition(partition) < getEndOffset.applyAsLong(partition))) {
      if (System.nanoTime() - startNs > timeout.toNanos()) {
        return false;
      }
      pollRecords(Duration.ofMillis(100)).values().forEach(records -> records.forEach(action));
    }
    return true;
  }

  /** Returns whether the commit of every partition was acknowledged. */
  boolean commitOffsets(Map<TopicPartition, Long> offsets);

  /**
   * Commits asynchronously. A later poll passes the acknowledged offsets, if any, to the callback.
   */
  void startCommit(Map<TopicPartition, Long> offsets, Consumer<Map<TopicPartition, Long>> callback);

  @Override
  void close();
}
