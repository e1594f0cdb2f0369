package io.tidelog.tools.client;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/** Kafka's Java consumer. */
final class JavaConsumer implements ConsumerClient {
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(5);

  private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;

  JavaConsumer(Map<String, Object> config) {
    var fullConfig = new HashMap<>(config);
    fullConfig.put("enable.auto.commit", false);
    fullConfig.putIfAbsent("auto.offset.reset", "none");
    consumer =
        new KafkaConsumer<>(fullConfig, new ByteBufferDeserializer(), new ByteBufferDeserializer());
  }

  static Map<TopicPartition, OffsetAndMetadata> toKafkaOffsets(Map<TopicPartition, Long> offsets) {
    return offsets.entrySet().stream()
        .collect(
            Collectors.toMap(Map.Entry::getKey, entry -> new OffsetAndMetadata(entry.getValue())));
  }

  @Override
  public void subscribeToTopics(Collection<String> topics, RebalanceListener listener) {
    consumer.subscribe(
        topics,
        new ConsumerRebalanceListener() {
          @Override
          public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            listener.onRevocation();
            onPartitionsLost(partitions);
          }

          @Override
          public void onPartitionsLost(Collection<TopicPartition> partitions) {
            var remaining = new HashSet<>(consumer.assignment());
            remaining.removeAll(partitions);
            listener.onAssignment(remaining);
          }

          @Override
          public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            listener.onAssignment(consumer.assignment());
          }
        });
  }

  @Override
  public void assignPositions(Map<TopicPartition, Long> positions) {
    consumer.assign(positions.keySet());
    positions.forEach(consumer::seek);
  }

  @Override
  public Map<TopicPartition, List<ConsumerRecord<ByteBuffer, ByteBuffer>>> pollRecords(
      Duration timeout) {
    ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(timeout);
    return records.partitions().stream()
        .collect(Collectors.toMap(partition -> partition, records::records));
  }

  @Override
  public long getPosition(TopicPartition partition) {
    return consumer.position(partition);
  }

  @Override
  public boolean commitOffsets(Map<TopicPartition, Long> offsets) {
    try {
      consumer.commitSync(toKafkaOffsets(offsets), COMMIT_TIMEOUT);
      return true;
    } catch (KafkaException e) {
      throwIfPermanent(e);
      return false;
    }
  }

  @Override
  public void startCommit(
      Map<TopicPartition, Long> offsets, Consumer<Map<TopicPartition, Long>> callback) {
    consumer.commitAsync(
        toKafkaOffsets(offsets),
        (_, error) -> {
          callback.accept(error == null ? offsets : Map.of());
          if (error != null) {
            throwIfPermanent(error);
          }
        });
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ofSeconds(1)));
  }

  private static void throwIfPermanent(Exception error) {
    if (!(error instanceof RetriableException
        || error instanceof RebalanceInProgressException
        || error instanceof CommitFailedException)) {
      throw new KafkaException("The commit failed: " + error, error);
    }
  }
}
