package io.tidelog.tools.bench.nullserver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.RequestHeader;

/** Counts what a null server's clients send, to compare their request shapes. Thread-safe. */
public final class RequestStatistics implements NullServer.ExchangeListener {
  @GuardedBy("this")
  private long produceCount;

  @GuardedBy("this")
  private long batchCount;

  @GuardedBy("this")
  private long recordCount;

  @GuardedBy("this")
  private long fetchCount;

  @GuardedBy("this")
  private long fetchedPartitionCount;

  /** Returns the batch of each partition of {@code request}. */
  public static List<MemoryRecords> listBatches(ProduceRequestData request) {
    return request.topicData().stream()
        .flatMap(topic -> topic.partitionData().stream())
        .map(partition -> (MemoryRecords) partition.records())
        .toList();
  }

  @Override
  public synchronized void onExchange(
      RequestHeader header, ApiMessage request, ApiMessage response) {
    if (request instanceof ProduceRequestData produce) {
      produceCount++;
      for (MemoryRecords records : listBatches(produce)) {
        batchCount++;
        recordCount += records.firstBatch().countOrNull();
      }
    } else if (response instanceof FetchResponseData fetch) {
      fetchCount++;
      fetchedPartitionCount +=
          fetch.responses().stream().mapToInt(topic -> topic.partitions().size()).sum();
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
