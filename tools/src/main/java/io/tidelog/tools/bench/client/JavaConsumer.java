package io.tidelog.tools.bench.client;

import static java.util.Objects.requireNonNullElse;

import io.tidelog.tools.bench.measure.GroupLedger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/**
 * One of Kafka's Java consumers, on its own thread. It commits asynchronously, and before a
 * rebalance.
 */
final class JavaConsumer extends StockConsumer implements ConsumerRebalanceListener {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(POLL_TIMEOUT_MS);
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(10);

  private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;

  JavaConsumer(
      Map<String, Object> commonConfig, ClientPool.Assignment assignment, GroupLedger ledger) {
    super(assignment, ledger);

    var config = new HashMap<>(commonConfig);
    config.putAll(createGroupConfig(ledger, "none"));
    consumer =
        new KafkaConsumer<>(config, new ByteBufferDeserializer(), new ByteBufferDeserializer());
  }

  @Override
  void joinGroup() {
    consumer.subscribe(layout.getTopicNames(), this);
  }

  @Override
  void assignPartitions(List<Integer> partitionIndexes) {
    consumer.assign(partitionIndexes.stream().map(layout::getPartition).toList());
    partitionIndexes.forEach(
        index -> consumer.seek(layout.getPartition(index), ledger.getNextOffset(index)));
    setAssignedCount(partitionIndexes.size());
  }

  @Override
  public void run() {
    try {
      pollUntilStopped();
      commitPositions();
    } catch (KafkaException e) {
      ledger.recordError(e);
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ofSeconds(1)));
    }
  }

  @Override
  void pollRecords() {
    ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(POLL_TIMEOUT);
    long nowNs = System.nanoTime();
    for (TopicPartition partition : records.partitions()) {
      int partitionIndex = layout.getIndex(partition);
      for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records.records(partition)) {
        ledger.recordDelivery(partitionIndex, record.offset(), record.key(), record.value(), nowNs);
      }
    }
  }

  @Override
  void startCommit(long nowNs) {
    consumer.commitAsync(
        (offsets, error) -> {
          finishCommit(error == null ? requireNonNullElse(offsets, Map.of()) : null, nowNs);
          if (error != null && !isTransient(error)) {
            ledger.recordError(error);
          }
        });
  }

  private void commitPositions() {
    try {
      consumer.commitSync(SYNC_TIMEOUT);
    } catch (KafkaException e) {
      // After a transient error, the next owner of the partitions receives some records again.
      if (!isTransient(e)) {
        ledger.recordError(e);
      }
    }
  }

  private static boolean isTransient(Exception error) {
    return error instanceof RetriableException
        || error instanceof RebalanceInProgressException
        || error instanceof CommitFailedException;
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    setAssignedCount(consumer.assignment().size());
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    setAssignedCount(consumer.assignment().size() - partitions.size());
    if (!isStopped()) {
      commitPositions();
    }
  }

  @Override
  public void onPartitionsLost(Collection<TopicPartition> partitions) {
    setAssignedCount(0);
  }
}
