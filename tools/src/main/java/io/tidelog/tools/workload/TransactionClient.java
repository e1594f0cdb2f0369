package io.tidelog.tools.workload;

import org.apache.kafka.common.TopicPartition;

/**
 * A transactional producer of either client library. A call throws Kafka's TimeoutException if it
 * may still take effect, and another KafkaException if the transaction must be aborted.
 */
interface TransactionClient extends ProducerClient {
  /** Also ends whatever transaction the previous producer of the same id left open. */
  void initTransactions();

  void beginTransaction();

  /** Adds an offset of the group that has the transactional id as its name. */
  void sendOffset(TopicPartition partition, long offset);

  void commitTransaction();

  void abortTransaction();

  /**
   * Returns whether each transaction has an epoch of its own (KIP-890). Otherwise the protocol
   * applies a delayed request to the next transaction.
   */
  boolean isEpochPerTransaction();

  /** Closes the producer without waiting for anything. */
  void closeWithoutWaiting();
}
