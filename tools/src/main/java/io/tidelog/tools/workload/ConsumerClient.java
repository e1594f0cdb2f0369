package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Event;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/** A group member of either client library, which never commits or resets an offset by itself. */
interface ConsumerClient extends AutoCloseable {
  /** {@code rebalanceListener} runs within a poll, before any record of a new assignment. */
  void subscribeToTopics(Set<String> topics, Runnable rebalanceListener);

  /** Waits briefly, and returns the records of each partition that has any. */
  Map<TopicPartition, List<Event.Entry>> pollRecords();

  /** Returns whether the commit was acknowledged. */
  boolean commitOffsets(Map<TopicPartition, Long> offsets);

  @Override
  void close();
}
