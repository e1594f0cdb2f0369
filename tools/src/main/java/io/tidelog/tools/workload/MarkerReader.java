package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Event.FinalRead;
import io.tidelog.tools.checker.Event.MarkerRead;
import io.tidelog.tools.client.KafkaConnection;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the offsets of transaction markers with Fetch requests, since consumers omit them. */
record MarkerReader(WorkloadContext context, AdminOperations admin, TopicPartition partition) {
  private static final Logger LOG = LoggerFactory.getLogger(MarkerReader.class);

  /** The last version that identifies a topic by its name. */
  private static final int FETCH_VERSION = 12;

  private static final int MAX_FETCH_BYTES = 1 << 20;
  private static final Duration REQUEST_TIMEOUT =
      Duration.ofMillis(Workload.LONG_REQUEST_TIMEOUT_MS);

  /** Returns the markers within the offset range of {@code read}. */
  MarkerRead readMarkers(FinalRead read) throws InterruptedException {
    var markerOffsets = new ArrayList<Long>();
    long nextOffset = read.startOffset();
    while (nextOffset < read.endOffset()) {
      long fetchOffset = nextOffset;
      for (RecordBatch batch :
          context.waitForValue(
              partition + " returns fetchOffset=" + fetchOffset, () -> fetchBatches(fetchOffset))) {
        if (batch.isControlBatch() && batch.baseOffset() < read.endOffset()) {
          markerOffsets.add(batch.baseOffset());
        }
        nextOffset = batch.nextOffset();
      }
    }
    return new MarkerRead(partition, markerOffsets);
  }

  /** Makes one attempt, and returns at least one batch if it succeeds. */
  private Optional<List<RecordBatch>> fetchBatches(long fetchOffset) throws InterruptedException {
    var fetchPartition =
        new FetchPartition()
            .setPartition(partition.partition())
            .setFetchOffset(fetchOffset)
            .setPartitionMaxBytes(MAX_FETCH_BYTES);
    var fetchTopic =
        new FetchTopic().setTopic(partition.topic()).setPartitions(List.of(fetchPartition));
    var request =
        new FetchRequestData()
            .setMinBytes(1)
            .setMaxWaitMs(ClientFactory.REQUEST_TIMEOUT_MS)
            .setTopics(List.of(fetchTopic));
    var batches = new ArrayList<RecordBatch>();
    for (Node leader : admin.groupByLeader(List.of(partition)).keySet()) {
      try (var connection = new KafkaConnection(leader.host(), leader.port(), REQUEST_TIMEOUT)) {
        FetchResponseData response = connection.callBroker(request, FETCH_VERSION);
        response.responses().stream()
            .flatMap(topic -> topic.partitions().stream())
            .forEach(data -> FetchResponse.recordsOrFail(data).batches().forEach(batches::add));
      } catch (UncheckedIOException e) {
        LOG.info(
            "The fetch of {} at fetchOffset={} failed: {}", partition, fetchOffset, e.toString());
      }
    }
    return batches.isEmpty() ? Optional.empty() : Optional.of(batches);
  }
}
