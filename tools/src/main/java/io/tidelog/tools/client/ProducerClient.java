package io.tidelog.tools.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A producer of any client library. Confined to one thread. A transactional call throws Kafka's
 * TimeoutException if it may still take effect, and another KafkaException if the transaction must
 * be aborted.
 */
public interface ProducerClient {
  /** Receives the result of one send, on any thread. {@code offset} is negative if unknown. */
  interface SendCallback {
    void onCompletion(long offset, @Nullable Exception error);
  }

  /** Loads the metadata of {@code topics}, for which the first send would otherwise wait. */
  void loadMetadata(List<String> topics);

  /** Copies the record, which must name its partition. Blocks while the send buffer is full. */
  void sendRecord(ProducerRecord<byte[], byte[]> record, SendCallback callback);

  /** Blocks for up to {@code timeoutNs}, and runs the callbacks that are due on this thread. */
  void pollCallbacks(long timeoutNs);

  /** Returns the number of sends whose callback has not run. */
  long getPendingCount();

  /** Returns whether every send has completed within {@code timeout}. */
  @CanIgnoreReturnValue
  default boolean waitForCallbacks(Duration timeout) {
    long startNs = System.nanoTime();
    while (getPendingCount() > 0 && System.nanoTime() - startNs < timeout.toNanos()) {
      pollCallbacks(TimeUnit.MILLISECONDS.toNanos(1));
    }
    return getPendingCount() == 0;
  }

  /** Sends the buffered records, and waits for their callbacks. */
  default void flushRecords() {
    while (!waitForCallbacks(Duration.ofSeconds(1))) {}
  }

  /** Also ends the transaction that the previous producer of the transactional id left open. */
  void initTransactions();

  void beginTransaction();

  /** Adds an offset of a group without members to the transaction. */
  void sendOffset(String groupId, TopicPartition partition, long offset);

  void commitTransaction();

  void abortTransaction();

  /** Waits up to {@code timeout} for the pending sends, and fails the remaining ones. */
  void close(Duration timeout);
}
