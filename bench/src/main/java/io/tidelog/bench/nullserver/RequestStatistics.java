package io.tidelog.bench.nullserver;

import java.util.Locale;
import java.util.Optional;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.RequestHeader;

/** Counts what a null server's clients send, to compare their request shapes. Thread-safe. */
public final class RequestStatistics implements NullServer.ExchangeListener {
  private long produceCount;
  private long batchCount;
  private long recordCount;
  private long fetchCount;
  private long fetchedPartitionCount;

  @Override
  public synchronized void onExchange(
      RequestHeader header, ApiMessage request, ApiMessage response) {
    if (request instanceof ProduceRequestData produce) {
      produceCount++;
      produce
          .topicData()
          .forEach(
              topic ->
                  topic
                      .partitionData()
                      .forEach(
                          partition -> {
                            batchCount++;
                            recordCount +=
                                ((MemoryRecords) partition.records()).firstBatch().countOrNull();
                          }));
    } else if (response instanceof FetchResponseData fetch) {
      fetchCount++;
      fetch.responses().forEach(topic -> fetchedPartitionCount += topic.partitions().size());
    }
  }

  /** Describes the requests since the previous call, or returns nothing if none was a Produce. */
  public synchronized Optional<String> takeSummary() {
    Optional<String> summary =
        produceCount == 0
            ? Optional.empty()
            : Optional.of(
                String.format(
                    Locale.ROOT,
                    "%d Produce requests with %.1f batches of %.2f records; %d Fetch responses with %.1f partitions",
                    produceCount,
                    (double) batchCount / produceCount,
                    (double) recordCount / batchCount,
                    fetchCount,
                    (double) fetchedPartitionCount / Math.max(1, fetchCount)));
    produceCount = batchCount = recordCount = fetchCount = fetchedPartitionCount = 0;
    return summary;
  }
}
