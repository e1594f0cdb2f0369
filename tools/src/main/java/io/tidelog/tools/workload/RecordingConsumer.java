package io.tidelog.tools.workload;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.tools.checker.Event;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.client.ClientLibrary;
import io.tidelog.tools.client.ConsumerClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * A consumer whose polls enter the trace, each with the position at which it had to continue.
 * Confined to one thread.
 */
final class RecordingConsumer implements AutoCloseable {
  private final WorkloadContext context;
  private final String reader;
  private final ConsumerClient client;
  private final boolean committedOnly;
  private final Map<TopicPartition, Long> positions = new HashMap<>();

  /** {@code reader} names this consumer, or its group. */
  RecordingConsumer(
      WorkloadContext context,
      ClientLibrary library,
      String reader,
      boolean committedOnly,
      Map<String, ?> overrides) {
    this.context = context;
    this.reader = reader;
    this.committedOnly = committedOnly;
    client = context.getClients().createConsumer(library, reader, committedOnly, overrides);
  }

  void subscribeToTopics(List<TopicPartition> partitions) {
    client.subscribeToTopics(
        partitions.stream().map(TopicPartition::topic).distinct().toList(), _ -> positions.clear());
  }

  void assignPartitions(List<TopicPartition> partitions, long offset) {
    positions.clear();
    partitions.forEach(partition -> positions.put(partition, offset));
    client.assignPositions(positions);
  }

  /** Returns whether the poll had any record. */
  @CanIgnoreReturnValue
  boolean pollRecords() {
    var recordsByPartition = client.pollRecords(ClientFactory.POLL_TIMEOUT);
    recordsByPartition.forEach(
        (partition, records) -> {
          context.addPoll(
              new Event.Poll(
                  reader,
                  partition,
                  committedOnly,
                  context.getTimeNs(),
                  positions.getOrDefault(partition, -1L),
                  records.stream().map(RecordFormat::parseEntry).toList()));
          positions.put(partition, records.getLast().offset() + 1);
        });
    return !recordsByPartition.isEmpty();
  }

  /** Commits the positions since the last rebalance, and returns whether that was acknowledged. */
  boolean commitPositions() {
    Map<TopicPartition, Long> offsets = Map.copyOf(positions);
    long startNs = context.getTimeNs();
    boolean acknowledged = false;
    try {
      acknowledged = !offsets.isEmpty() && client.commitOffsets(offsets);
      return acknowledged;
    } finally {
      // A failure proves nothing, since the client may have retried an attempt that took effect.
      context.addOffsetCommit(
          reader,
          offsets,
          Event.NO_TRANSACTION,
          startNs,
          acknowledged ? Outcome.SUCCEEDED : Outcome.UNKNOWN);
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
