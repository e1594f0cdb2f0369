package io.tidelog.bench.client;

import java.util.List;

/**
 * A client library's consumer. {@link #run} polls and commits until it is stopped, then closes it.
 */
interface StockConsumer extends Runnable {
  void joinGroup();

  void assignPartitions(List<Integer> partitionIndexes);

  /** Returns -1 until the consumer has joined its group. May be called from any thread. */
  int getAssignedCount();

  /** May be called from any thread. */
  void requestStop();
}
