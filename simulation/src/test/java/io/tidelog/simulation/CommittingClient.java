package io.tidelog.simulation;

import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.transaction.EmbeddedTransactions.Answer;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.Topic;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;

/**
 * Commits ever higher offsets for one group, directly or in transactions, and concurrently fetches
 * the committed one from brokers that may be former coordinators. No answer may be older than what
 * was acknowledged or fetched before its request, or belong to a transaction that never committed.
 */
final class CommittingClient {
  private static final long REQUEST_TIMEOUT_MS = 2000;
  private static final int TRANSACTION_TIMEOUT_MS = 3000;
  private static final long MAX_PAUSE_MS = 300;
  private static final long NO_OFFSET = -1;

  private final SimulatedCluster cluster;
  private final ClientConnections connections;
  private final String groupId;
  private final String topic;
  private final boolean transactional;

  /** The offsets whose commit has been requested. */
  private final Set<Long> requestedOffsets = new HashSet<>(Set.of(NO_OFFSET));

  /** The offsets of direct commits that got no response, and may therefore follow later ones. */
  private final Set<Long> unansweredOffsets = new HashSet<>();

  private long nextOffset;
  private long confirmedOffset = NO_OFFSET;
  private long fetchedOffset = NO_OFFSET;
  private boolean stopped;

  CommittingClient(SimulatedCluster cluster, String groupId, String topic, boolean transactional) {
    this.cluster = cluster;
    this.groupId = groupId;
    this.topic = topic;
    this.transactional = transactional;
    connections = new ClientConnections(cluster);
    scheduleCommit();
    scheduleStep(this::fetchOffset);
  }

  TopicPartition getCoordinatorPartition(String internalTopic) {
    return new TopicPartition(internalTopic, CoordinatorTopic.getPartitionIndex(groupId));
  }

  /** Stops once a new offset has been committed and fetched. No fault may be active. */
  void finishCommits() {
    long expectedOffset = nextOffset;
    cluster.runUntil(groupId + " fetches a new offset", () -> fetchedOffset >= expectedOffset);
    stopped = true;
  }

  private void scheduleCommit() {
    scheduleStep(transactional ? this::initializeProducer : this::commitDirectly);
  }

  private void scheduleStep(Runnable step) {
    if (!stopped) {
      cluster.getClientProcess().scheduleMs(cluster.getRandom().nextLong(MAX_PAUSE_MS), step);
    }
  }

  private void commitDirectly() {
    long offset = nextOffset++;
    requestedOffsets.add(offset);
    unansweredOffsets.add(offset);
    var data = new OffsetCommitRequestData().setGroupId(groupId);
    data.topics().add(new OffsetCommitRequestTopic().setName(topic));
    data.topics()
        .getFirst()
        .partitions()
        .add(new OffsetCommitRequestPartition().setCommittedOffset(offset));
    callCoordinator(
        Topic.CONSUMER_OFFSETS,
        listener -> listener.getGroups().handleRequest(new OffsetCommitRequest(data, (short) 9)),
        response -> {
          unansweredOffsets.remove(offset);
          if (isSuccess(
              "commit",
              ((OffsetCommitResponseData) response)
                  .topics()
                  .getFirst()
                  .partitions()
                  .getFirst()
                  .errorCode())) {
            confirmedOffset = offset;
          }
          scheduleCommit();
        });
  }

  private void initializeProducer() {
    callCoordinator(
        Topic.TRANSACTION_STATE,
        listener -> listener.getTransactions().initializeProducer(groupId, TRANSACTION_TIMEOUT_MS),
        this::commitInTransaction);
  }

  private void commitInTransaction(Answer producer) {
    if (producer.error() != Errors.NONE) {
      scheduleCommit();
      return;
    }
    long offset = nextOffset++;
    var data =
        new TxnOffsetCommitRequestData()
            .setGroupId(groupId)
            .setTransactionalId(groupId)
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.epoch());
    data.topics().add(new TxnOffsetCommitRequestTopic().setName(topic));
    data.topics()
        .getFirst()
        .partitions()
        .add(new TxnOffsetCommitRequestPartition().setCommittedOffset(offset));
    callCoordinator(
        Topic.CONSUMER_OFFSETS,
        listener -> listener.getGroups().handleRequest(new TxnOffsetCommitRequest(data, (short) 5)),
        response -> {
          if (isSuccess(
              "transactional_commit",
              ((TxnOffsetCommitResponseData) response)
                  .topics()
                  .getFirst()
                  .partitions()
                  .getFirst()
                  .errorCode())) {
            endTransaction(producer, offset, cluster.getRandom().nextInt(3) > 0);
          } else {
            scheduleCommit();
          }
        });
  }

  private void endTransaction(Answer producer, long offset, boolean commit) {
    if (commit) {
      requestedOffsets.add(offset);
    }
    callCoordinator(
        Topic.TRANSACTION_STATE,
        listener -> listener.getTransactions().endTransaction(groupId, producer, commit, true),
        next -> {
          if (commit && isSuccess("transaction", next.error().code())) {
            confirmedOffset = offset;
          }
          scheduleStep(() -> commitInTransaction(next));
        });
  }

  private void fetchOffset() {
    scheduleStep(this::fetchOffset);
    long minOffset = confirmedOffset;
    for (SimulatedBroker broker : cluster.getBrokers()) {
      var topics =
          List.of(new OffsetFetchRequestTopics().setName(topic).setPartitionIndexes(List.of(0)));
      OffsetFetchRequest request =
          OffsetFetchRequest.Builder.forTopicNames(
                  new OffsetFetchRequestData()
                      .setRequireStable(true)
                      .setGroups(
                          List.of(
                              new OffsetFetchRequestGroup().setGroupId(groupId).setTopics(topics))),
                  false)
              .build((short) 9);
      callBroker(
          broker,
          listener -> listener.getGroups().handleRequest(request),
          response ->
              checkOffset(((OffsetFetchResponseData) response).groups().getFirst(), minOffset),
          () -> {});
    }
  }

  private void checkOffset(OffsetFetchResponseGroup group, long minOffset) {
    if (!isSuccess("fetch", group.errorCode())) {
      return;
    }
    var partition = group.topics().getFirst().partitions().getFirst();
    if (!isSuccess("offset", partition.errorCode())) {
      return;
    }
    fetchedOffset = partition.committedOffset();
    if (!requestedOffsets.contains(fetchedOffset)
        || (fetchedOffset < minOffset && !unansweredOffsets.contains(fetchedOffset))) {
      throw new Violation(
          "committed positions",
          "%s has offset=%d, expected a committed offset of at least %d",
          groupId,
          fetchedOffset,
          minOffset);
    }
    confirmedOffset = Math.max(confirmedOffset, fetchedOffset);
  }

  private boolean isSuccess(String operation, short errorCode) {
    Errors error = Errors.forCode(errorCode);
    cluster.getTrace().countPath("group." + operation + "." + error);
    if (error == Errors.UNKNOWN_SERVER_ERROR
        || (!transactional
            && error != Errors.NONE
            && !(error.exception() instanceof RetriableException))) {
      throw new Violation("no false error", "The %s of %s got %s", operation, groupId, error);
    }
    return error == Errors.NONE;
  }

  /** Starts the next commit if there is no response. */
  private <T> void callCoordinator(
      String internalTopic,
      Function<SimulatedListener, CompletableFuture<T>> call,
      Consumer<T> onResponse) {
    int brokerId = connections.findLeaderId(getCoordinatorPartition(internalTopic));
    if (brokerId == Broker.NO_BROKER) {
      scheduleCommit();
    } else {
      callBroker(cluster.getBroker(brokerId), call, onResponse, this::scheduleCommit);
    }
  }

  private <T> void callBroker(
      SimulatedBroker broker,
      Function<SimulatedListener, CompletableFuture<T>> call,
      Consumer<T> onResponse,
      Runnable onFailure) {
    SimulatedProcess client = cluster.getClientProcess();
    client.onCompletion(
        cluster
            .getNetwork()
            .callProcess(
                client,
                broker.getProcess(),
                REQUEST_TIMEOUT_MS,
                () -> call.apply(broker.getListener())),
        onResponse,
        _ -> onFailure.run());
  }
}
