package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Event.Outcome;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Kafka's Java producer. */
class JavaProducer implements ProducerClient {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(60);

  private final KafkaProducer<byte[], byte[]> producer;
  private final RecordFormat format;
  private final boolean idempotent;

  JavaProducer(Map<String, Object> config) {
    this(config, RecordFormat.PLAIN);
  }

  JavaProducer(Map<String, Object> config, RecordFormat format) {
    this.format = format;
    producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    idempotent = !config.containsKey("retries");
  }

  KafkaProducer<byte[], byte[]> getProducer() {
    return producer;
  }

  @Override
  public boolean isIdempotent() {
    return idempotent;
  }

  @Override
  public void sendRecord(TopicPartition partition, long valueId, Callback callback) {
    var _ =
        producer.send(
            format.createRecord(partition, valueId),
            (metadata, error) -> {
              if (error == null) {
                callback.onCompletion(Outcome.SUCCEEDED, metadata.offset(), null);
              } else {
                // Stricter than Kafka, which may store a batch and still answer
                // NOT_LEADER_OR_FOLLOWER.
                callback.onCompletion(
                    !idempotent && error instanceof NotLeaderOrFollowerException
                        ? Outcome.FAILED
                        : Outcome.UNKNOWN,
                    -1,
                    error.toString());
              }
            });
  }

  @Override
  public void close() {
    producer.close(CLOSE_TIMEOUT);
  }
}
