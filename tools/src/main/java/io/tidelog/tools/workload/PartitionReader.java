package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Event;
import io.tidelog.tools.checker.Event.Entry;
import io.tidelog.tools.checker.Event.FinalRead;
import io.tidelog.tools.checker.Event.OffsetQuery;
import io.tidelog.tools.client.ClientLibrary;
import io.tidelog.tools.client.ConsumerClient;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Reads a partition to its end, each time with a new consumer. */
record PartitionReader(WorkloadContext context, AdminOperations admin, TopicPartition partition) {
  /**
   * Reads the partition without and with read_committed. Starts again if its earliest offset moves
   * meanwhile; the checker judges whether it was allowed to.
   */
  List<FinalRead> readInBothModes() throws InterruptedException {
    while (true) {
      OffsetQuery bounds = queryBounds();
      long startOffset = bounds.earliestOffset();
      long endOffset = bounds.latestOffset();
      try {
        return Stream.of(false, true)
            .map(
                committedOnly ->
                    new FinalRead(
                        partition,
                        committedOnly,
                        startOffset,
                        endOffset,
                        readEntries(startOffset, endOffset, committedOnly)))
            .toList();
      } catch (OffsetOutOfRangeException e) {
        if (queryBounds().earliestOffset() <= startOffset) {
          throw e;
        }
      }
    }
  }

  /** Reads the last {@code maxOffsetCount} offsets, without read_committed. */
  Event.Scan scanRecords(long maxOffsetCount) throws InterruptedException {
    OffsetQuery bounds = queryBounds();
    long endOffset = bounds.latestOffset();
    long startOffset = Math.max(bounds.earliestOffset(), endOffset - maxOffsetCount);
    List<Entry> entries =
        readEntries(startOffset, endOffset, false).stream()
            .filter(entry -> entry.offset() < endOffset)
            .toList();
    return new Event.Scan(
        partition, startOffset, endOffset, entries, bounds.startNs(), context.getTimeNs());
  }

  void recordAppendTimes() throws InterruptedException {
    readRecords(
        0,
        queryBounds().latestOffset(),
        false,
        record ->
            context
                .getTrace()
                .addEvent(
                    new Event.AppendTime(
                        partition,
                        record.offset(),
                        record.leaderEpoch().orElse(-1),
                        record.timestamp())));
  }

  private OffsetQuery queryBounds() throws InterruptedException {
    return context.waitForValue(
        partition + " reports its offsets",
        () -> admin.queryOffsets(List.of(partition)).stream().findFirst());
  }

  private List<Entry> readEntries(long startOffset, long endOffset, boolean committedOnly) {
    var entries = new ArrayList<Entry>();
    readRecords(
        startOffset,
        endOffset,
        committedOnly,
        record -> entries.add(RecordFormat.parseEntry(record)));
    return entries;
  }

  private void readRecords(
      long startOffset,
      long endOffset,
      boolean committedOnly,
      Consumer<ConsumerRecord<ByteBuffer, ByteBuffer>> action) {
    ClientFactory clients = context.getClients();
    try (ConsumerClient consumer =
        clients.createConsumer(ClientLibrary.JAVA, "partition-reader", committedOnly, Map.of())) {
      if (!consumer.readRange(
          Map.of(partition, startOffset),
          _ -> endOffset,
          Workload.PROGRESS_TIMEOUT.plus(clients.maxOutage()),
          action)) {
        throw new KafkaException(
            "The read of %s to endOffset=%d with committedOnly=%s stopped at position=%d"
                .formatted(partition, endOffset, committedOnly, consumer.getPosition(partition)));
      }
    }
  }
}
