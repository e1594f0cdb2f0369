package io.tidelog.tools.bench.client;

import io.tidelog.tools.bench.traffic.ArrivalSchedule;

/** A client library's producer, and the loop that feeds it. */
interface StockProducer extends AutoCloseable {
  /** Loads the metadata of every topic, for which a send would otherwise wait. */
  void loadMetadata();

  /** Sends on schedule, then waits for the outstanding records. */
  void sendRecords(ArrivalSchedule schedule);

  /** May be called from any thread, and ends {@link #sendRecords}. */
  @Override
  void close();
}
