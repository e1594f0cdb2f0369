package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Event;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** A producer of either client library. */
interface ProducerClient extends AutoCloseable {
  /** Receives the result of one send, on any thread. {@code offset} is negative if unknown. */
  interface Callback {
    void onCompletion(Event.Outcome outcome, long offset, @Nullable String error);
  }

  boolean isIdempotent();

  void sendRecord(TopicPartition partition, long valueId, Callback callback);

  /** Runs pending callbacks, in a library that has no thread for them. */
  default void deliverCallbacks() {}

  /** Waits for the pending sends. */
  @Override
  void close();
}
