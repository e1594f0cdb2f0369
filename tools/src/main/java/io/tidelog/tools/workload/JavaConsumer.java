package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Event.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Kafka's Java consumer. Confined to one thread. */
final class JavaConsumer implements ConsumerClient {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final KafkaConsumer<byte[], byte[]> consumer;

  JavaConsumer(WorkloadContext context, String clientId, Map<String, ?> overrides) {
    consumer = createKafkaConsumer(context, clientId, overrides);
  }

  /** Returns a consumer without a group. */
  static JavaConsumer createUnassigned(
      WorkloadContext context, String clientId, boolean committedOnly, Map<String, ?> overrides) {
    var config = new HashMap<String, Object>(overrides);
    config.put("isolation.level", committedOnly ? "read_committed" : "read_uncommitted");
    return new JavaConsumer(context, clientId, config);
  }

  static KafkaConsumer<byte[], byte[]> createKafkaConsumer(
      WorkloadContext context, String clientId, Map<String, ?> overrides) {
    var config =
        context.createConfig(
            clientId,
            Map.of(
                "enable.auto.commit",
                false,
                "auto.offset.reset",
                "none",
                "isolation.level",
                "read_committed",
                "max.poll.records",
                5000));
    config.putAll(overrides);
    return new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  static Map<TopicPartition, OffsetAndMetadata> toKafkaOffsets(Map<TopicPartition, Long> offsets) {
    return offsets.entrySet().stream()
        .collect(
            Collectors.toMap(Map.Entry::getKey, entry -> new OffsetAndMetadata(entry.getValue())));
  }

  void assignPositions(Map<TopicPartition, Long> positions) {
    consumer.assign(positions.keySet());
    positions.forEach(consumer::seek);
  }

  long getPosition(TopicPartition partition) {
    return consumer.position(partition);
  }

  @Override
  public void subscribeToTopics(Set<String> topics, Runnable rebalanceListener) {
    consumer.subscribe(
        topics,
        new ConsumerRebalanceListener() {
          @Override
          public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            rebalanceListener.run();
          }

          @Override
          public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            rebalanceListener.run();
          }
        });
  }

  @Override
  public Map<TopicPartition, List<Entry>> pollRecords() {
    var entries = new HashMap<TopicPartition, List<Entry>>();
    for (var record : consumer.poll(POLL_TIMEOUT)) {
      entries
          .computeIfAbsent(
              new TopicPartition(record.topic(), record.partition()), _ -> new ArrayList<>())
          .add(new Entry(record.offset(), RecordFormat.parseValueId(record)));
    }
    return entries;
  }

  @Override
  public boolean commitOffsets(Map<TopicPartition, Long> offsets) {
    try {
      consumer.commitSync(toKafkaOffsets(offsets), WorkloadContext.CALL_TIMEOUT);
      return true;
    } catch (RetriableException | CommitFailedException | RebalanceInProgressException _) {
      return false;
    }
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ofSeconds(1)));
  }
}
