package io.tidelog.tools.bench.nullserver;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;

/** The incremental fetch session of one connection. Confined to its event loop. */
final class NullFetchSession {
  private static final int SESSION_ID = 1;
  private static final int MAX_PARTITION_BYTES = 1 << 20;

  private final EventLoop loop;
  private final NullTopics topics;
  private final Map<NullPartition, Long> offsetByPartition = new HashMap<>();
  private final Set<NullPartition> readyPartitions = new LinkedHashSet<>();
  private CompletableFuture<FetchResponseData> pendingFetch =
      CompletableFuture.completedFuture(new FetchResponseData());
  private int maxBytes;

  NullFetchSession(EventLoop loop, NullTopics topics) {
    this.loop = loop;
    this.topics = topics;
  }

  CompletableFuture<FetchResponseData> startFetch(FetchRequestData request) {
    completeFetch();
    if (request.sessionEpoch() <= 0) {
      removeAllPartitions();
    }
    for (FetchRequestData.ForgottenTopic topic : request.forgottenTopicsData()) {
      topic
          .partitions()
          .forEach(number -> removePartition(topics.getPartition(topic.topicId(), number)));
    }
    for (FetchRequestData.FetchTopic topic : request.topics()) {
      for (FetchRequestData.FetchPartition position : topic.partitions()) {
        setOffset(
            topics.getPartition(topic.topicId(), position.partition()), position.fetchOffset());
      }
    }
    maxBytes = request.maxBytes();
    pendingFetch = new CompletableFuture<>();
    // A full response lists every partition, and -1 closes the session.
    if (request.sessionEpoch() <= 0) {
      pendingFetch.complete(
          buildResponse(offsetByPartition.keySet(), Integer.MAX_VALUE)
              .setSessionId(request.sessionEpoch() == 0 ? SESSION_ID : 0));
    } else if (!readyPartitions.isEmpty()) {
      completeFetch();
    } else {
      Future<?> timer =
          loop.schedule(this::completeFetch, request.maxWaitMs(), TimeUnit.MILLISECONDS);
      return pendingFetch.whenComplete((_, _) -> timer.cancel(false));
    }
    return pendingFetch;
  }

  void markReady(NullPartition partition) {
    if (readyPartitions.isEmpty() && !pendingFetch.isDone()) {
      loop.execute(this::completeFetch);
    }
    readyPartitions.add(partition);
  }

  void removeAllPartitions() {
    List.copyOf(offsetByPartition.keySet()).forEach(this::removePartition);
  }

  private void setOffset(NullPartition partition, long offset) {
    if (offsetByPartition.put(partition, offset) == null) {
      partition.sessions.add(this);
    }
    if (offset == partition.getEndOffset()) {
      readyPartitions.remove(partition);
    } else {
      readyPartitions.add(partition);
    }
  }

  private void removePartition(NullPartition partition) {
    offsetByPartition.remove(partition);
    readyPartitions.remove(partition);
    partition.sessions.remove(this);
  }

  private void completeFetch() {
    if (!pendingFetch.isDone()) {
      pendingFetch.complete(buildResponse(readyPartitions, maxBytes).setSessionId(SESSION_ID));
    }
  }

  private FetchResponseData buildResponse(Set<NullPartition> partitions, long limitBytes) {
    var response = new FetchResponseData();
    long sizeBytes = 0;
    for (NullPartition partition : partitions) {
      long offset = requireNonNull(offsetByPartition.get(partition));
      var data =
          new FetchResponseData.PartitionData()
              .setPartitionIndex(partition.partitionNumber)
              .setHighWatermark(partition.getEndOffset())
              .setLastStableOffset(partition.getEndOffset())
              .setLogStartOffset(partition.getStartOffset())
              .setRecords(partition.readBatches(offset, MAX_PARTITION_BYTES));
      if (offset < partition.getStartOffset() || offset > partition.getEndOffset()) {
        data.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
      }
      if (response.responses().isEmpty()
          || !response.responses().getLast().topicId().equals(partition.topicId)) {
        response
            .responses()
            .add(new FetchResponseData.FetchableTopicResponse().setTopicId(partition.topicId));
      }
      response.responses().getLast().partitions().add(data);
      sizeBytes += data.records().sizeInBytes();
      if (sizeBytes >= limitBytes) {
        break;
      }
    }
    return response;
  }
}
