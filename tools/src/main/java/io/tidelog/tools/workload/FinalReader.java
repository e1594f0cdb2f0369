package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Event.Entry;
import io.tidelog.tools.checker.Event.FinalRead;
import io.tidelog.tools.checker.Event.OffsetQuery;
import io.tidelog.tools.client.ClientLibrary;
import io.tidelog.tools.client.ConsumerClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Reads whole partitions, each time with a new consumer. */
record FinalReader(WorkloadContext context, AdminOperations admin) {
  /**
   * Reads a partition without and with read_committed. Starts again if its earliest offset moves
   * meanwhile; the checker judges whether it was allowed to.
   */
  List<FinalRead> readInBothModes(TopicPartition partition) throws InterruptedException {
    while (true) {
      OffsetQuery bounds = queryBounds(partition);
      try {
        return List.of(readRange(bounds, false), readRange(bounds, true));
      } catch (OffsetOutOfRangeException e) {
        if (queryBounds(partition).earliestOffset() <= bounds.earliestOffset()) {
          throw e;
        }
      }
    }
  }

  /** Reads a partition without read_committed. */
  FinalRead readPartition(TopicPartition partition) throws InterruptedException {
    return readRange(queryBounds(partition), false);
  }

  private OffsetQuery queryBounds(TopicPartition partition) throws InterruptedException {
    var queries = new ArrayList<OffsetQuery>();
    context.waitUntil(
        partition + " reports its offsets",
        () -> queries.addAll(admin.queryOffsets(List.of(partition))));
    return queries.getFirst();
  }

  private FinalRead readRange(OffsetQuery bounds, boolean committedOnly) {
    TopicPartition partition = bounds.partition();
    var entries = new ArrayList<Entry>();
    try (ConsumerClient consumer =
        context
            .getClients()
            .createConsumer(ClientLibrary.JAVA, "final-read", committedOnly, Map.of())) {
      consumer.assignPositions(Map.of(partition, bounds.earliestOffset()));
      for (long deadlineNs = context.getTimeNs() + Workload.PROGRESS_TIMEOUT.toNanos();
          consumer.getPosition(partition) < bounds.latestOffset(); ) {
        if (context.getTimeNs() > deadlineNs) {
          throw new KafkaException(
              "The read of %s with committedOnly=%s stopped at position=%d"
                  .formatted(bounds, committedOnly, consumer.getPosition(partition)));
        }
        entries.addAll(
            RecordFormat.parseEntries(
                consumer
                    .pollRecords(ClientFactory.POLL_TIMEOUT)
                    .getOrDefault(partition, List.of())));
      }
    }
    return new FinalRead(
        partition, committedOnly, bounds.earliestOffset(), bounds.latestOffset(), entries);
  }
}
