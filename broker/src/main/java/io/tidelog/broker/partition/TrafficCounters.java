package io.tidelog.broker.partition;

import java.util.concurrent.atomic.LongAdder;

/** The Produce and Fetch traffic of one topic or one principal. Thread-safe. */
public final class TrafficCounters {
  final LongAdder producedBytes = new LongAdder();
  final LongAdder producedRecordCount = new LongAdder();
  final LongAdder fetchedBytes = new LongAdder();
  final LongAdder errorCount = new LongAdder();

  public void recordProduce(long sizeBytes, long recordCount) {
    producedBytes.add(sizeBytes);
    producedRecordCount.add(recordCount);
  }

  public void recordFetch(long sizeBytes) {
    fetchedBytes.add(sizeBytes);
  }

  long sumBytesAndErrors() {
    return producedBytes.sum() + fetchedBytes.sum() + errorCount.sum();
  }
}
