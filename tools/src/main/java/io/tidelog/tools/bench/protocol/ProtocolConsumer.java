package io.tidelog.tools.bench.protocol;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.tidelog.tools.bench.client.ClientPool;
import io.tidelog.tools.bench.measure.DeliveryRecorder;
import io.tidelog.tools.client.TopicLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A consumer of fixed partitions that fetches as the Java client does: one incremental request in
 * flight per broker, with that client's default limits. The fetch interval only saves requests at
 * the high watermark: like the Java client, a session that is behind fetches again at once.
 * Confined to its event loop.
 */
final class ProtocolConsumer {
  private static final int MAX_WAIT_MS = 500;
  private static final int MAX_BYTES = 50 << 20;
  private static final int MAX_PARTITION_BYTES = 1 << 20;

  /** The fetch session with one broker. */
  private final class Session {
    final BrokerLink link;
    final Map<Integer, Integer> leaderEpochByPartition = new HashMap<>();
    final TreeSet<Integer> changedIndexes = new TreeSet<>();
    final TreeSet<Integer> forgottenIndexes = new TreeSet<>();

    /** The partitions whose position is below the high watermark of their latest response. */
    final IntHashSet laggingIndexes = new IntHashSet();

    FetchMetadata metadata = FetchMetadata.INITIAL;
    boolean running;
    long nextFetchTimeNs = System.nanoTime();

    Session(int brokerId) {
      link = new BrokerLink(loop, directory, brokerId);
    }

    void addPartition(int partitionIndex, int leaderEpoch) {
      leaderEpochByPartition.put(partitionIndex, leaderEpoch);
      changedIndexes.add(partitionIndex);
      forgottenIndexes.remove(partitionIndex);
      if (!running) {
        running = true;
        loop.execute(this::sendFetch);
      }
    }

    void removePartition(int partitionIndex) {
      leaderEpochByPartition.remove(partitionIndex);
      changedIndexes.remove(partitionIndex);
      forgottenIndexes.add(partitionIndex);
      laggingIndexes.remove(partitionIndex);
    }

    void sendFetch() {
      long nowNs = System.nanoTime();
      if (leaderEpochByPartition.isEmpty()) {
        running = false;
      } else if (nextFetchTimeNs - nowNs > 0 && laggingIndexes.isEmpty()) {
        var _ = loop.schedule(this::sendFetch, nextFetchTimeNs - nowNs, TimeUnit.NANOSECONDS);
      } else if (assignment.mayConsume().getAsBoolean()) {
        nextFetchTimeNs = nowNs + fetchIntervalNs;
        link.sendRequest(buildRequest(), FetchResponseData.class, this::handleResponse);
      } else {
        var _ = loop.schedule(this::sendFetch, 1, TimeUnit.MILLISECONDS);
      }
    }

    private FetchRequestData buildRequest() {
      if (metadata.isFull()) {
        changedIndexes.addAll(leaderEpochByPartition.keySet());
        forgottenIndexes.clear();
      }
      var request =
          new FetchRequestData()
              .setMaxWaitMs(MAX_WAIT_MS)
              .setMinBytes(1)
              .setMaxBytes(MAX_BYTES)
              .setSessionId(metadata.sessionId())
              .setSessionEpoch(metadata.epoch());
      for (int partitionIndex : changedIndexes) {
        TopicLayout.TopicRange topic = layout.getTopic(partitionIndex);
        if (request.topics().isEmpty()
            || !request.topics().getLast().topic().equals(topic.name())) {
          request
              .topics()
              .add(new FetchRequestData.FetchTopic().setTopic(topic.name()).setTopicId(topic.id()));
        }
        request
            .topics()
            .getLast()
            .partitions()
            .add(
                new FetchRequestData.FetchPartition()
                    .setPartition(partitionIndex - topic.firstIndex())
                    .setFetchOffset(recorder.getNextOffset(partitionIndex))
                    .setPartitionMaxBytes(
                        fetchIntervalNs == 0 ? MAX_PARTITION_BYTES : 2 * MAX_PARTITION_BYTES)
                    .setCurrentLeaderEpoch(
                        requireNonNull(leaderEpochByPartition.get(partitionIndex))));
      }
      for (int partitionIndex : forgottenIndexes) {
        TopicLayout.TopicRange topic = layout.getTopic(partitionIndex);
        request
            .forgottenTopicsData()
            .add(
                new FetchRequestData.ForgottenTopic()
                    .setTopic(topic.name())
                    .setTopicId(topic.id())
                    .setPartitions(List.of(partitionIndex - topic.firstIndex())));
      }
      changedIndexes.clear();
      forgottenIndexes.clear();
      return request;
    }

    private void handleResponse(@Nullable FetchResponseData response) {
      if (response == null || response.errorCode() != Errors.NONE.code()) {
        metadata = FetchMetadata.INITIAL;
        List<Integer> partitionIndexes = List.copyOf(leaderEpochByPartition.keySet());
        partitionIndexes.forEach(this::removePartition);
        assignLater(partitionIndexes);
        running = false;
        return;
      }
      if (response.sessionId() == FetchMetadata.INVALID_SESSION_ID) {
        metadata = FetchMetadata.INITIAL;
      } else {
        metadata =
            metadata.isFull()
                ? FetchMetadata.newIncremental(response.sessionId())
                : metadata.nextIncremental();
      }
      long nowNs = System.nanoTime();
      try {
        for (FetchResponseData.FetchableTopicResponse topic : response.responses()) {
          int firstIndex = layout.getTopic(topic.topic(), topic.topicId()).firstIndex();
          topic
              .partitions()
              .forEach(
                  partition ->
                      handlePartition(firstIndex + partition.partitionIndex(), partition, nowNs));
        }
        sendFetch();
      } catch (RuntimeException e) {
        recorder.recordError(e);
      }
    }

    private void handlePartition(
        int partitionIndex, FetchResponseData.PartitionData response, long nowNs) {
      int leaderEpoch =
          requireNonNull(
              leaderEpochByPartition.get(partitionIndex),
              "The response has a partition that is not in the session");
      if (response.errorCode() == Errors.NONE.code()) {
        if (response.records() instanceof MemoryRecords records && records.sizeInBytes() > 0) {
          deliverRecords(partitionIndex, records, nowNs);
          changedIndexes.add(partitionIndex);
        }
        if (recorder.getNextOffset(partitionIndex) < response.highWatermark()) {
          laggingIndexes.add(partitionIndex);
        } else {
          laggingIndexes.remove(partitionIndex);
        }
        return;
      }
      removePartition(partitionIndex);
      Errors error = Errors.forCode(response.errorCode());
      if (!(error.exception() instanceof RetriableException)) {
        recorder.recordError(layout.getPartition(partitionIndex) + ": " + error);
      } else if (directory.applyHint(
          partitionIndex,
          response.currentLeader().leaderId(),
          response.currentLeader().leaderEpoch(),
          leaderEpoch)) {
        assignPartitions(List.of(partitionIndex));
      } else {
        assignLater(List.of(partitionIndex));
      }
    }
  }

  private final EventLoop loop;
  private final LeaderCache directory;
  private final ClientPool.Assignment assignment;
  private final TopicLayout layout;
  private final DeliveryRecorder recorder;
  private final long fetchIntervalNs;
  private final BufferSupplier buffers = BufferSupplier.create();
  private final Int2ObjectHashMap<Session> sessionByBroker = new Int2ObjectHashMap<>();

  ProtocolConsumer(
      EventLoop loop,
      LeaderCache directory,
      ClientPool.Assignment assignment,
      DeliveryRecorder recorder,
      Duration fetchInterval) {
    fetchIntervalNs = fetchInterval.toNanos();
    this.loop = loop;
    this.directory = directory;
    this.assignment = assignment;
    this.layout = assignment.traffic().layout();
    this.recorder = recorder;
  }

  /** Adds each partition to the session of its current leader. */
  void assignPartitions(List<Integer> partitionIndexes) {
    var leaderlessIndexes = new ArrayList<Integer>();
    for (int partitionIndex : partitionIndexes) {
      LeaderCache.Leader leader = directory.getLeader(partitionIndex);
      if (leader.brokerId() < 0) {
        leaderlessIndexes.add(partitionIndex);
      } else {
        sessionByBroker
            .computeIfAbsent(leader.brokerId(), Session::new)
            .addPartition(partitionIndex, leader.epoch());
      }
    }
    if (!leaderlessIndexes.isEmpty()) {
      assignLater(leaderlessIndexes);
    }
  }

  private void assignLater(List<Integer> partitionIndexes) {
    directory.requestRefresh();
    var _ =
        loop.schedule(
            () -> assignPartitions(partitionIndexes),
            LeaderCache.RETRY_BACKOFF_MS,
            TimeUnit.MILLISECONDS);
  }

  private void deliverRecords(int partitionIndex, MemoryRecords records, long nowNs) {
    long fetchOffset = recorder.getNextOffset(partitionIndex);
    for (MutableRecordBatch batch : records.batches()) {
      batch.ensureValid();
      try (var iterator = batch.streamingIterator(buffers)) {
        while (iterator.hasNext()) {
          var record = iterator.next();
          // The first batch may begin before the fetch offset.
          if (record.offset() >= fetchOffset) {
            recorder.recordDelivery(
                partitionIndex, record.offset(), record.key(), record.value(), nowNs);
          }
        }
      }
    }
  }
}
