package io.tidelog.bench.client;

import io.tidelog.bench.measure.GroupLedger;
import io.tidelog.bench.workload.TopicLayout;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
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
final class JavaConsumer implements StockConsumer, ConsumerRebalanceListener {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(10);
  private static final long RETRY_BACKOFF_NS = 100_000_000;

  private final ClientPool.Assignment assignment;
  private final TopicLayout layout;
  private final GroupLedger ledger;
  private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
  private volatile int assignedCount = -1;
  private volatile boolean stopped;
  private boolean commitInFlight;
  private long commitDueNs = System.nanoTime();
  private OptionalLong firstCommitAttemptNs = OptionalLong.empty();

  JavaConsumer(
      Map<String, Object> commonConfig, ClientPool.Assignment assignment, GroupLedger ledger) {
    this.assignment = assignment;
    this.layout = assignment.workload().layout();
    this.ledger = ledger;
    var config = new HashMap<>(commonConfig);
    // A reset would hide a lost commit or a truncated log.
    config.putAll(
        Map.of(
            "group.id",
            ledger.getGroupId(),
            "enable.auto.commit",
            false,
            "auto.offset.reset",
            "none"));
    consumer =
        new KafkaConsumer<>(config, new ByteBufferDeserializer(), new ByteBufferDeserializer());
  }

  @Override
  public void joinGroup() {
    consumer.subscribe(layout.getTopicNames(), this);
  }

  @Override
  public void assignPartitions(List<Integer> partitionIndexes) {
    consumer.assign(partitionIndexes.stream().map(layout::getPartition).toList());
    partitionIndexes.forEach(
        index -> consumer.seek(layout.getPartition(index), ledger.getNextOffset(index)));
    assignedCount = partitionIndexes.size();
  }

  @Override
  public int getAssignedCount() {
    return assignedCount;
  }

  @Override
  public void requestStop() {
    stopped = true;
  }

  @Override
  public void run() {
    try {
      while (!stopped) {
        if (assignment.mayConsume().getAsBoolean()) {
          pollRecords();
        } else {
          Deadline.sleepUntil(System.nanoTime() + 1_000_000);
        }
        startCommitIfDue();
      }
      commitPositions();
    } catch (KafkaException e) {
      ledger.recordError(e);
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ofSeconds(1)));
    }
  }

  private void pollRecords() {
    ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(POLL_TIMEOUT);
    long nowNs = System.nanoTime();
    for (TopicPartition partition : records.partitions()) {
      int partitionIndex = layout.getIndex(partition);
      for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records.records(partition)) {
        ledger.recordDelivery(partitionIndex, record.offset(), record.key(), record.value(), nowNs);
      }
    }
  }

  private void startCommitIfDue() {
    long nowNs = System.nanoTime();
    if (commitInFlight || nowNs - commitDueNs < 0 || assignedCount <= 0) {
      return;
    }
    long startTimeNs = firstCommitAttemptNs.orElse(nowNs);
    commitInFlight = true;
    consumer.commitAsync(
        (offsets, error) -> {
          commitInFlight = false;
          firstCommitAttemptNs =
              error == null ? OptionalLong.empty() : OptionalLong.of(startTimeNs);
          commitDueNs =
              nowNs
                  + (error == null
                      ? TimeUnit.MILLISECONDS.toNanos(assignment.commitIntervalMs())
                      : RETRY_BACKOFF_NS);
          if (error == null && offsets != null) {
            ledger.recordCommit(offsets, startTimeNs);
          } else if (error != null && !isTransient(error)) {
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
    assignedCount = consumer.assignment().size();
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    assignedCount = consumer.assignment().size() - partitions.size();
    if (!stopped) {
      commitPositions();
    }
  }

  @Override
  public void onPartitionsLost(Collection<TopicPartition> partitions) {
    assignedCount = 0;
  }
}
