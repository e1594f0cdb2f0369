package io.tidelog.tools.workload;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.tools.checker.Event;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** Records the polls of one consumer, each with the position at which it had to continue. */
record PollRecorder(
    WorkloadContext context,
    String reader,
    boolean committedOnly,
    Map<TopicPartition, Long> positions) {
  /** Returns whether the poll had any record. */
  @CanIgnoreReturnValue
  boolean recordPoll(ConsumerClient client) {
    Map<TopicPartition, List<Event.Entry>> entriesByPartition = client.pollRecords();
    entriesByPartition.forEach(
        (partition, entries) -> {
          context.addPoll(
              new Event.Poll(
                  reader,
                  partition,
                  committedOnly,
                  context.getTimeNs(),
                  positions.getOrDefault(partition, -1L),
                  entries));
          positions.put(partition, entries.getLast().offset() + 1);
        });
    return !entriesByPartition.isEmpty();
  }
}
