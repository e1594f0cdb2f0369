package io.tidelog.tools.bench.protocol;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.tidelog.tools.bench.measure.AcknowledgementRecorder;
import io.tidelog.tools.bench.measure.RunMetrics;
import io.tidelog.tools.bench.traffic.RecordGenerator;
import io.tidelog.tools.bench.traffic.Traffic;
import io.tidelog.tools.client.TopicLayout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * An idempotent producer that batches as the Java client does: once a broker's oldest batch has
 * lingered, one request takes the next batch of each of its partitions. Unlike that client, it
 * visits only the partitions that have data. Confined to its event loop.
 */
final class ProtocolProducer {
  private static final int MAX_IN_FLIGHT = 5;
  private static final int MAX_REQUEST_BYTES = 1 << 20;

  /** The unacknowledged batches of a partition, in sequence order. */
  private static final class PartitionQueue {
    final int partitionIndex;
    final ArrayDeque<ProducerBatch> batches = new ArrayDeque<>(2);
    int inFlightCount;

    /** The leader of the batches in flight; all must return before the next one goes elsewhere. */
    LeaderCache.Leader leader = new LeaderCache.Leader(-1, -1);

    /** Whether a sender's queue or a retry timer holds this partition. */
    boolean scheduled;

    /**
     * Negative unless a batch has failed; then nothing is sent until all in flight have returned.
     */
    long retryDelayMs = -1;

    PartitionQueue(int partitionIndex) {
      this.partitionIndex = partitionIndex;
    }

    boolean canSend() {
      return retryDelayMs < 0 && inFlightCount < Math.min(batches.size(), MAX_IN_FLIGHT);
    }

    ProducerBatch findBatch(@Nullable Object request) {
      for (ProducerBatch batch : batches) {
        if (Objects.equals(batch.request, request)) {
          return batch;
        }
      }
      throw new IllegalStateException(
          "The response names partitionIndex=" + partitionIndex + ", which the request did not");
    }
  }

  /** The partitions that are ready for one broker. */
  private final class Sender {
    final BrokerLink link;
    final ArrayDeque<PartitionQueue> readyQueues = new ArrayDeque<>();
    int inFlightCount;
    boolean timerPending;
    boolean lingerExpired;

    Sender(int brokerId) {
      link = new BrokerLink(loop, directory, brokerId);
    }

    void sendRequests() {
      while (lingerExpired && inFlightCount < MAX_IN_FLIGHT && !readyQueues.isEmpty()) {
        sendRequest();
      }
      lingerExpired &= !readyQueues.isEmpty();
    }

    /** With no linger, the task still runs after the current one has appended all that is due. */
    void startLinger(long lingerMs) {
      if (!timerPending && !lingerExpired) {
        timerPending = true;
        Runnable task =
            () -> {
              timerPending = false;
              lingerExpired = true;
              sendRequests();
            };
        if (lingerMs == 0) {
          loop.execute(task);
        } else {
          var _ = loop.schedule(task, lingerMs, TimeUnit.MILLISECONDS);
        }
      }
    }

    private void sendRequest() {
      var request =
          new ProduceRequestData()
              .setAcks((short) -1)
              .setTimeoutMs((int) LeaderCache.REQUEST_TIMEOUT.toMillis());
      var identity = new Object();
      var sentQueues = new ArrayList<PartitionQueue>();
      int maxBytes = traffic.batchBytes() == 0 ? 1 : MAX_REQUEST_BYTES;
      for (int sizeBytes = 0; sizeBytes < maxBytes && !readyQueues.isEmpty(); ) {
        PartitionQueue queue = readyQueues.removeFirst();
        queue.scheduled = false;
        if (queue.canSend()) {
          ProducerBatch batch = queue.findBatch(null);
          batch.request = identity;
          queue.inFlightCount++;
          sentQueues.add(queue);
          sizeBytes += batch.getValueBytes();
        } else {
          scheduleQueue(queue, 0);
        }
      }
      sentQueues.sort(Comparator.comparingInt(queue -> queue.partitionIndex));
      TopicProduceData topicData = null;
      for (PartitionQueue queue : sentQueues) {
        TopicLayout.TopicRange topic = traffic.layout().getTopic(queue.partitionIndex);
        if (topicData == null || !topicData.name().equals(topic.name())) {
          topicData = new TopicProduceData().setName(topic.name()).setTopicId(topic.id());
          request.topicData().add(topicData);
        }
        topicData
            .partitionData()
            .add(
                new PartitionProduceData()
                    .setIndex(queue.partitionIndex - topic.firstIndex())
                    .setRecords(queue.findBatch(identity).buildRecords()));
        scheduleQueue(queue, 0);
      }
      if (!sentQueues.isEmpty()) {
        inFlightCount++;
        link.sendRequest(
            request,
            ProduceResponseData.class,
            response -> {
              inFlightCount--;
              handleResponse(identity, sentQueues, response);
              sendRequests();
            });
      }
    }
  }

  private final EventLoop loop;
  private final LeaderCache directory;
  private final Traffic traffic;
  private final Compression compression;
  private final RunMetrics metrics;
  private AcknowledgementRecorder recorder;
  private final LongConsumer bufferedBytesListener;
  private final Int2ObjectHashMap<Sender> senderByBroker = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<PartitionQueue> queueByPartition = new Int2ObjectHashMap<>();
  private final long[] nextSendNumbers;
  private long producerId;
  private short producerEpoch;

  /** {@code bufferedBytesListener} receives each change of the unacknowledged value bytes. */
  ProtocolProducer(
      EventLoop loop,
      LeaderCache directory,
      Traffic traffic,
      RunMetrics metrics,
      LongConsumer bufferedBytesListener) {
    this.loop = loop;
    this.directory = directory;
    this.traffic = traffic;
    this.metrics = metrics;
    this.bufferedBytesListener = bufferedBytesListener;
    compression = Compression.of(traffic.compression()).build();
    recorder = new AcknowledgementRecorder(metrics);
    nextSendNumbers = new long[traffic.layout().getPartitionCount()];
  }

  /**
   * Connects to every selected broker, and completes {@code result} once it has a new producer id.
   */
  void initProducerId(CompletableFuture<Void> result) {
    List<Integer> brokerIds = new ArrayList<>(directory.getSelectedBrokerIds());
    brokerIds.forEach(brokerId -> getSender(brokerId).link.openConnection());
    Collections.shuffle(brokerIds);
    var request =
        new InitProducerIdRequestData()
            .setTransactionalId(null)
            .setTransactionTimeoutMs(Integer.MAX_VALUE);
    getSender(brokerIds.getFirst())
        .link
        .sendRequest(
            request,
            InitProducerIdResponseData.class,
            response -> {
              Errors error =
                  response == null
                      ? Errors.NETWORK_EXCEPTION
                      : Errors.forCode(response.errorCode());
              if (response != null && error == Errors.NONE) {
                producerId = response.producerId();
                producerEpoch = response.producerEpoch();
                Arrays.fill(nextSendNumbers, 0);
                recorder = new AcknowledgementRecorder(metrics);
                result.complete(null);
              } else if (error.exception() instanceof RetriableException) {
                var _ =
                    loop.schedule(
                        () -> initProducerId(result),
                        LeaderCache.RETRY_BACKOFF_MS,
                        TimeUnit.MILLISECONDS);
              } else {
                result.completeExceptionally(error.exception());
              }
            });
  }

  void appendRecord(RecordGenerator record, long intendedTimeNs) {
    int partitionIndex = record.getPartitionIndex();
    PartitionQueue queue = queueByPartition.computeIfAbsent(partitionIndex, PartitionQueue::new);
    if (queue.batches.isEmpty()
        || !queue.batches.getLast().hasRoomFor(record.getSizeBytes(), traffic.batchBytes())) {
      queue.batches.add(
          new ProducerBatch(
              producerId, producerEpoch, nextSendNumbers[partitionIndex], compression, record));
    }
    nextSendNumbers[partitionIndex]++;
    queue.batches.getLast().appendRecord(record, intendedTimeNs);
    bufferedBytesListener.accept(record.getSizeBytes());
    scheduleQueue(queue, traffic.lingerMs());
  }

  /**
   * Takes the partition's next step: it is dropped, retried later, or handed to its leader's
   * sender.
   */
  private void scheduleQueue(PartitionQueue queue, long lingerMs) {
    if (queue.scheduled) {
      return;
    }
    if (queue.batches.isEmpty()) {
      queueByPartition.remove(queue.partitionIndex);
      return;
    }
    if (queue.inFlightCount == 0) {
      queue.leader = directory.getLeader(queue.partitionIndex);
      if (queue.leader.brokerId() < 0) {
        queue.retryDelayMs = LeaderCache.RETRY_BACKOFF_MS;
      }
      if (queue.retryDelayMs >= 0) {
        scheduleRetry(queue);
      }
    }
    if (queue.canSend()) {
      queue.scheduled = true;
      Sender sender = getSender(queue.leader.brokerId());
      sender.readyQueues.add(queue);
      sender.startLinger(lingerMs);
    }
  }

  private void scheduleRetry(PartitionQueue queue) {
    directory.requestRefresh();
    queue.scheduled = true;
    var _ =
        loop.schedule(
            () -> {
              queue.scheduled = false;
              queue.retryDelayMs = -1;
              scheduleQueue(queue, 0);
            },
            queue.retryDelayMs,
            TimeUnit.MILLISECONDS);
  }

  private void handleResponse(
      Object request, List<PartitionQueue> sentQueues, @Nullable ProduceResponseData response) {
    long nowNs = System.nanoTime();
    if (response == null) {
      var failure = new PartitionProduceResponse().setErrorCode(Errors.NETWORK_EXCEPTION.code());
      sentQueues.forEach(queue -> completeBatch(queue, request, failure, nowNs));
      return;
    }
    for (ProduceResponseData.TopicProduceResponse topic : response.responses()) {
      int firstIndex = traffic.layout().getTopic(topic.name(), topic.topicId()).firstIndex();
      for (PartitionProduceResponse partition : topic.partitionResponses()) {
        completeBatch(
            requireNonNull(queueByPartition.get(firstIndex + partition.index())),
            request,
            partition,
            nowNs);
      }
    }
  }

  private void completeBatch(
      PartitionQueue queue, Object request, PartitionProduceResponse response, long nowNs) {
    ProducerBatch batch = queue.findBatch(request);
    batch.request = null;
    queue.inFlightCount--;
    Errors error = Errors.forCode(response.errorCode());
    boolean followsFailedBatch =
        queue.retryDelayMs >= 0
            && (error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER
                || error == Errors.UNKNOWN_PRODUCER_ID);
    if (error.exception() instanceof RetriableException) {
      boolean hasNewLeader =
          directory.applyHint(
              queue.partitionIndex,
              response.currentLeader().leaderId(),
              response.currentLeader().leaderEpoch(),
              queue.leader.epoch());
      queue.retryDelayMs = hasNewLeader ? 0 : LeaderCache.RETRY_BACKOFF_MS;
    } else if (!followsFailedBatch) {
      // As for the Java client, a duplicate sequence is a success whose baseOffset may be -1.
      if (error == Errors.NONE || error == Errors.DUPLICATE_SEQUENCE_NUMBER) {
        batch.recordAcknowledgements(recorder, queue.partitionIndex, response.baseOffset(), nowNs);
      } else {
        recorder.recordFailure(queue.partitionIndex, error);
      }
      queue.batches.remove(batch);
      bufferedBytesListener.accept(-batch.getValueBytes());
    }
    scheduleQueue(queue, 0);
  }

  private Sender getSender(int brokerId) {
    return senderByBroker.computeIfAbsent(brokerId, Sender::new);
  }
}
