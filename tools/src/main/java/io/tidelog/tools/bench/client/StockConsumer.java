package io.tidelog.tools.bench.client;

import static java.util.Objects.requireNonNull;

import io.tidelog.tools.bench.measure.DeliveryRecorder;
import io.tidelog.tools.client.ConsumerClient;
import io.tidelog.tools.client.Deadline;
import io.tidelog.tools.client.TopicLayout;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Polls a client library's consumer, and keeps at most one commit in flight. Once started, it is
 * confined to the thread that calls {@link #run}, which closes the consumer at the end.
 */
final class StockConsumer implements Runnable, ConsumerClient.RebalanceListener {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
  private static final long RETRY_BACKOFF_MS = 100;
  private static final long THROTTLE_INTERVAL_NS = 1_000_000;

  private final ConsumerClient client;
  private final ClientPool.Assignment assignment;
  private final TopicLayout layout;
  private final DeliveryRecorder recorder;
  private volatile @Nullable Set<TopicPartition> assignedPartitions;
  private volatile boolean stopped;
  private boolean commitInFlight;
  private long commitDueNs = System.nanoTime();
  private OptionalLong firstCommitAttemptNs = OptionalLong.empty();

  StockConsumer(
      ConsumerClient client, ClientPool.Assignment assignment, DeliveryRecorder recorder) {
    this.client = client;
    this.assignment = assignment;
    this.recorder = recorder;
    layout = assignment.traffic().layout();
  }

  void joinGroup() {
    client.subscribeToTopics(layout.getTopicNames(), this);
  }

  void assignPartitions(List<Integer> partitionIndexes) {
    onAssignment(partitionIndexes.stream().map(layout::getPartition).collect(Collectors.toSet()));
    client.assignPositions(getPositions());
  }

  /** Returns -1 until the consumer has joined its group. May be called from any thread. */
  int getAssignedCount() {
    Set<TopicPartition> partitions = assignedPartitions;
    return partitions == null ? -1 : partitions.size();
  }

  /** May be called from any thread. */
  void requestStop() {
    stopped = true;
  }

  @Override
  public void run() {
    try (client) {
      while (!stopped) {
        if (assignment.mayConsume().getAsBoolean()) {
          pollRecords();
        } else {
          Deadline.sleepUntil(System.nanoTime() + THROTTLE_INTERVAL_NS);
        }
        startCommitIfDue(System.nanoTime());
      }
    } catch (RuntimeException e) {
      recorder.recordError(e);
    }
  }

  /** If this commit fails, the next owner of the partitions receives some records again. */
  @Override
  public void onRevocation() {
    if (!stopped) {
      var _ = client.commitOffsets(getPositions());
    }
  }

  @Override
  public void onAssignment(Set<TopicPartition> partitions) {
    assignedPartitions = partitions;
  }

  private void pollRecords() {
    var recordsByPartition = client.pollRecords(POLL_TIMEOUT);
    long nowNs = System.nanoTime();
    recordsByPartition.forEach(
        (partition, records) -> {
          int partitionIndex = layout.getIndex(partition);
          for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records) {
            recorder.recordDelivery(
                partitionIndex, record.offset(), record.key(), record.value(), nowNs);
          }
        });
  }

  private void startCommitIfDue(long nowNs) {
    if (commitInFlight || nowNs - commitDueNs < 0 || getAssignedCount() <= 0) {
      return;
    }
    long firstAttemptNs = firstCommitAttemptNs.orElse(nowNs);
    commitInFlight = true;
    client.startCommit(
        getPositions(),
        offsets -> {
          commitInFlight = false;
          if (offsets.isEmpty()) {
            firstCommitAttemptNs = OptionalLong.of(firstAttemptNs);
            commitDueNs = nowNs + TimeUnit.MILLISECONDS.toNanos(RETRY_BACKOFF_MS);
          } else {
            recorder.recordCommit(offsets, firstAttemptNs);
            firstCommitAttemptNs = OptionalLong.empty();
            commitDueNs = nowNs + TimeUnit.MILLISECONDS.toNanos(assignment.commitIntervalMs());
          }
        });
  }

  private Map<TopicPartition, Long> getPositions() {
    return requireNonNull(assignedPartitions).stream()
        .collect(
            Collectors.toMap(
                partition -> partition,
                partition -> recorder.getNextOffset(layout.getIndex(partition))));
  }
}
