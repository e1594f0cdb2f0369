package io.tidelog.broker.network;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/**
 * Asks the transaction coordinator about the partitions to which a Produce request appends the
 * first batch of a transaction.
 */
@FunctionalInterface
public interface TransactionVerifier {
  /**
   * Verifies that the partitions are in the producer's ongoing transaction, or from Produce version
   * 12 adds them to it. Called on the log's thread; must not block, and must complete within a
   * bounded time, because the connection's later requests wait.
   *
   * @param abortAfterTimeout whether a transaction that has timed out gets
   *     INVALID_PRODUCER_ID_MAPPING, after which librdkafka aborts, instead of the
   *     INVALID_PRODUCER_EPOCH that is fatal for it
   * @return the Produce error of each partition that must be refused
   */
  CompletableFuture<Map<TopicPartition, Errors>> verifyPartitions(
      String transactionalId,
      long producerId,
      short producerEpoch,
      List<TopicPartition> partitions,
      short produceVersion,
      boolean abortAfterTimeout);
}
