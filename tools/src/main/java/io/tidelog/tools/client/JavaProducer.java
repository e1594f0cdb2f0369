package io.tidelog.tools.client;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/** Kafka's Java producer, which runs callbacks on its own thread. */
final class JavaProducer implements ProducerClient {
  private final Map<String, Object> config;
  private final KafkaProducer<byte[], byte[]> producer;
  private final AtomicLong pendingCount = new AtomicLong();
  private final Map<String, ConsumerGroupMetadata> metadataByGroupId = new HashMap<>();

  JavaProducer(Map<String, Object> config) {
    this.config = config;
    producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
  }

  @Override
  public void loadMetadata(List<String> topics) {
    topics.forEach(producer::partitionsFor);
  }

  @Override
  public void sendRecord(ProducerRecord<byte[], byte[]> record, SendCallback callback) {
    var _ =
        producer.send(
            record,
            (metadata, error) -> {
              callback.onCompletion(error == null ? metadata.offset() : -1, error);
              pendingCount.decrementAndGet();
            });
    // A send that throws has no callback.
    pendingCount.incrementAndGet();
  }

  @Override
  public void pollCallbacks(long timeoutNs) {
    LockSupport.parkNanos(timeoutNs);
  }

  @Override
  public long getPendingCount() {
    return pendingCount.get();
  }

  @Override
  public void flushRecords() {
    producer.flush();
  }

  @Override
  public void initTransactions() {
    producer.initTransactions();
  }

  @Override
  public void beginTransaction() {
    producer.beginTransaction();
  }

  @Override
  public void sendOffset(String groupId, TopicPartition partition, long offset) {
    producer.sendOffsetsToTransaction(
        Map.of(partition, new OffsetAndMetadata(offset)),
        metadataByGroupId.computeIfAbsent(groupId, this::createGroupMetadata));
  }

  @Override
  public void commitTransaction() {
    producer.commitTransaction();
  }

  @Override
  public void abortTransaction() {
    producer.abortTransaction();
  }

  @Override
  public void close(Duration timeout) {
    producer.close(timeout);
  }

  /** Kafka has deprecated the constructors of ConsumerGroupMetadata, so a consumer creates it. */
  private ConsumerGroupMetadata createGroupMetadata(String groupId) {
    try (var consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                requireNonNull(config.get("bootstrap.servers")),
                "group.id",
                groupId),
            new ByteBufferDeserializer(),
            new ByteBufferDeserializer())) {
      return consumer.groupMetadata();
    }
  }
}
