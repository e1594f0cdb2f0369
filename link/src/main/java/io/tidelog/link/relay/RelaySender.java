package io.tidelog.link.relay;

import io.tidelog.common.Address;
import io.tidelog.common.Scheduler;
import io.tidelog.link.source.SourceClient;
import io.tidelog.link.source.SourceMetadata;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.PartitionKey;
import io.tidelog.metadata.model.Topic;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/**
 * Sends the clients' batches to the source's leaders with {@code acks=all}. A broker handles the
 * requests of a connection one at a time, each with one batch for each partition, so several
 * connections share them. It repeats a batch whenever that cannot store it twice. Confined to the
 * client's scheduler.
 */
public final class RelaySender {
  private static final int CONNECTIONS_PER_LEADER = 16;
  private static final int MAX_REQUEST_BYTES = 1 << 20;
  private static final int TIMEOUT_MS = 10_000;
  private static final long RETRY_DELAY_MS = 50;

  /** Kafka reports these only before an append, unlike NOT_LEADER_OR_FOLLOWER. */
  private static final Set<Errors> ERRORS_BEFORE_APPEND =
      EnumSet.of(Errors.UNKNOWN_TOPIC_ID, Errors.NOT_ENOUGH_REPLICAS, Errors.LEADER_NOT_AVAILABLE);

  private record QueueKey(long partitionId, Object orderKey) {}

  /** The batches of one writer and partition. Only the first is sent, or waits for a retry. */
  private static final class BatchQueue {
    final QueueKey key;
    final ArrayDeque<RelayedBatch> batches = new ArrayDeque<>(2);

    BatchQueue(QueueKey key) {
      this.key = key;
    }
  }

  /** One of the source's brokers. */
  private static final class Destination {
    final Address address;
    final BitSet busyConnections = new BitSet();

    /** By partition, in the order of their turns. */
    final LinkedHashMap<PartitionKey, ArrayDeque<BatchQueue>> readyQueues = new LinkedHashMap<>();

    boolean sendScheduled;

    Destination(Address address) {
      this.address = address;
    }
  }

  private final SourceClient client;
  private final Scheduler scheduler;
  private final SourceMetadata metadata;
  private final Map<QueueKey, BatchQueue> queuesByKey = new HashMap<>();
  private final Map<Address, Destination> destinationsByAddress = new HashMap<>();

  public RelaySender(SourceClient client, SourceMetadata metadata) {
    this.client = client;
    this.metadata = metadata;
    scheduler = client.getScheduler();
  }

  public void addBatch(RelayedBatch batch) {
    BatchQueue queue =
        queuesByKey.computeIfAbsent(
            new QueueKey(batch.partitionId, batch.orderKey), BatchQueue::new);
    queue.batches.add(batch);
    if (queue.batches.size() == 1) {
      routeQueue(queue);
    }
  }

  /** Starts the next attempt of the first batch that needs one. */
  private void routeQueue(BatchQueue queue) {
    for (; !queue.batches.isEmpty(); queue.batches.removeFirst()) {
      RelayedBatch batch = queue.batches.getFirst();
      if (batch.isCancelled()) {
        continue;
      }
      // Kafka accepts any sequence of an unknown producer, and would then refuse the earlier ones.
      if (batch.lacksPredecessor()) {
        batch.onResponse.accept(
            RelayResult.ofError(Errors.UNKNOWN_PRODUCER_ID, "An earlier batch is missing"));
        continue;
      }
      switch (metadata.findRoute(batch.topic, PartitionIds.getPartitionIndex(batch.partitionId))) {
        case SourceMetadata.Found found -> {
          enqueue(found.leader().address(), queue);
          return;
        }
        case SourceMetadata.Missing _ -> {
          retryLater(queue);
          return;
        }
        case SourceMetadata.Replaced(String reason) ->
            batch.onResponse.accept(RelayResult.ofError(Errors.POLICY_VIOLATION, reason));
      }
    }
    queuesByKey.remove(queue.key);
  }

  private void retryLater(BatchQueue queue) {
    metadata.requestRefresh(queue.batches.getFirst().topic.name());
    scheduler.scheduleMs(RETRY_DELAY_MS, () -> routeQueue(queue));
  }

  private void enqueue(Address address, BatchQueue queue) {
    Destination destination = destinationsByAddress.computeIfAbsent(address, Destination::new);
    destination
        .readyQueues
        .computeIfAbsent(new PartitionKey(queue.key.partitionId()), _ -> new ArrayDeque<>(1))
        .add(queue);
    scheduleSend(destination);
  }

  private void scheduleSend(Destination destination) {
    if (!destination.sendScheduled) {
      destination.sendScheduled = true;
      scheduler.execute(() -> sendRequests(destination));
    }
  }

  private void sendRequests(Destination destination) {
    destination.sendScheduled = false;
    while (!destination.readyQueues.isEmpty()
        && destination.busyConnections.cardinality() < CONNECTIONS_PER_LEADER) {
      List<BatchQueue> queues = takeReadyQueues(destination);
      if (!queues.isEmpty()) {
        sendRequest(destination, queues);
      }
    }
  }

  private List<BatchQueue> takeReadyQueues(Destination destination) {
    List<BatchQueue> taken = new ArrayList<>();
    int sizeBytes = 0;
    for (int count = destination.readyQueues.size();
        count > 0 && sizeBytes < MAX_REQUEST_BYTES;
        count--) {
      var entry = destination.readyQueues.pollFirstEntry();
      BatchQueue queue = entry.getValue().removeFirst();
      if (!entry.getValue().isEmpty()) {
        destination.readyQueues.putLast(entry.getKey(), entry.getValue());
      }
      if (queue.batches.getFirst().isCancelled()) {
        scheduler.execute(() -> routeQueue(queue));
      } else {
        taken.add(queue);
        sizeBytes += queue.batches.getFirst().getSizeBytes();
      }
    }
    return taken;
  }

  private void sendRequest(Destination destination, List<BatchQueue> queues) {
    Map<String, TopicProduceData> topicsByName = new LinkedHashMap<>();
    for (BatchQueue queue : queues) {
      RelayedBatch batch = queue.batches.getFirst();
      topicsByName
          .computeIfAbsent(
              batch.topic.name(),
              name ->
                  new TopicProduceData()
                      .setName(name)
                      .setTopicId(SourceMetadata.getTopicId(batch.topic)))
          .partitionData()
          .add(
              new PartitionProduceData()
                  .setIndex(PartitionIds.getPartitionIndex(batch.partitionId))
                  .setRecords(batch.getRecords()));
    }
    var data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(TIMEOUT_MS);
    data.topicData().addAll(topicsByName.values());
    int connectionIndex = destination.busyConnections.nextClearBit(0);
    destination.busyConnections.set(connectionIndex);
    client.sendRequest(
        new SourceClient.Endpoint(destination.address, "relay-" + connectionIndex),
        new ProduceRequest.Builder(
            ApiKeys.PRODUCE.oldestVersion(), ApiKeys.PRODUCE.latestVersion(), data),
        2 * TIMEOUT_MS,
        response -> {
          releaseConnection(destination, connectionIndex);
          handleResponse(queues, ((ProduceResponse) response.body()).data());
        },
        failure -> {
          releaseConnection(destination, connectionIndex);
          queues.forEach(queue -> retryOrFail(queue, failure.wasSent(), failure.reason()));
        });
  }

  private void releaseConnection(Destination destination, int connectionIndex) {
    destination.busyConnections.clear(connectionIndex);
    scheduleSend(destination);
  }

  private void handleResponse(List<BatchQueue> queues, ProduceResponseData response) {
    // A version has either the names or the ids.
    Map<List<Object>, PartitionProduceResponse> answers = new HashMap<>();
    for (var topic : response.responses()) {
      for (PartitionProduceResponse partition : topic.partitionResponses()) {
        answers.put(
            List.of(topic.name().isEmpty() ? topic.topicId() : topic.name(), partition.index()),
            partition);
      }
    }
    for (BatchQueue queue : queues) {
      Topic topic = queue.batches.getFirst().topic;
      int index = PartitionIds.getPartitionIndex(queue.key.partitionId());
      PartitionProduceResponse answer =
          answers.getOrDefault(
              List.of(SourceMetadata.getTopicId(topic), index),
              answers.get(List.of(topic.name(), index)));
      if (answer == null) {
        retryOrFail(queue, true, "The source's response lacks the partition");
      } else {
        handleAnswer(queue, answer);
      }
    }
  }

  private void handleAnswer(BatchQueue queue, PartitionProduceResponse answer) {
    Errors error = Errors.forCode(answer.errorCode());
    if (error.exception() instanceof RetriableException && error != Errors.CORRUPT_MESSAGE) {
      retryOrFail(
          queue,
          !ERRORS_BEFORE_APPEND.contains(error),
          SourceMetadata.describeError("Produce", error));
      return;
    }
    RelayedBatch batch = queue.batches.removeFirst();

    String detail = answer.errorMessage() == null ? "" : ": " + answer.errorMessage();
    var result =
        new RelayResult(
            error,
            error == Errors.NONE ? null : SourceMetadata.describeError("Produce", error) + detail,
            answer.baseOffset(),
            answer.logAppendTimeMs(),
            answer.logStartOffset(),
            batch.lacksHistory,
            /* verdict= */ null);
    if (result.isStored()) {
      batch.markAsStored();
    }

    batch.onResponse.accept(result);
    routeQueue(queue);
  }

  private void retryOrFail(BatchQueue queue, boolean mayBeStored, String reason) {
    if (mayBeStored && queue.batches.getFirst().producerId < 0) {
      // Only the client can choose between a duplicate and a loss. Its later batches follow its
      // retry.
      metadata.requestRefresh(queue.batches.getFirst().topic.name());
      queuesByKey.remove(queue.key);
      queue.batches.forEach(
          batch -> batch.onResponse.accept(RelayResult.ofError(Errors.REQUEST_TIMED_OUT, reason)));
    } else {
      retryLater(queue);
    }
  }
}
