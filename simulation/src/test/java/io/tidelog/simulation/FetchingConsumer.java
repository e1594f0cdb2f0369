package io.tidelog.simulation;

import static io.tidelog.simulation.Violation.checkInvariant;

import io.tidelog.broker.control.TopicLookup;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.LeaderPartition;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;

/** A read_committed consumer of one partition from its start, through a fetch session. */
final class FetchingConsumer {
  private static final int FETCH_VERSION = 17;
  private static final long BACKOFF_MS = 100;

  private final SimulatedCluster cluster;
  private final ClientOracle oracle;
  private final ClientConnections connections;
  private final Topic topic;
  private final long partitionId;
  private final List<ClientOracle.Send> received = new ArrayList<>();
  private SimulatedConnection connection;
  private int sessionId;
  private int sessionEpoch;
  private long position;

  /** As of the latest request. */
  private long deletedOffset;

  private RecordBatch lastBatch;
  private boolean stopped;

  FetchingConsumer(SimulatedCluster cluster, ClientOracle oracle, Topic topic, int partitionIndex) {
    this.cluster = cluster;
    this.oracle = oracle;
    this.topic = topic;
    partitionId = PartitionIds.of(topic.topicNumber(), partitionIndex);
    connections = new ClientConnections(cluster);
    cluster.getClientProcess().execute(this::openSession);
  }

  long getPartitionId() {
    return partitionId;
  }

  List<ClientOracle.Send> getReceived() {
    return received;
  }

  /** Returns whether it has reached the current owner's end, which no open transaction allows. */
  boolean isAtEnd() {
    SimulatedBroker owner = cluster.findHolder(partitionId);
    LeaderPartition partition = owner == null ? null : owner.findActivePartition(partitionId);
    return isDeleted() || (partition != null && position == partition.getHighWatermark());
  }

  void stopConsumer() {
    stopped = true;
    connections.close();
    if (connection != null && !connection.isClosed()) {
      connection.close();
    }
  }

  private boolean isDeleted() {
    return cluster.findVisiblePartition(partitionId) == null;
  }

  private void openSession() {
    if (stopped || isDeleted()) {
      return;
    }
    connection = findConnection();
    if (connection == null) {
      scheduleNewSession();
    } else {
      sessionId = 0;
      sessionEpoch = 0;
      sendFetch(true);
    }
  }

  private SimulatedConnection findConnection() {
    if (cluster.findReader() != null) {
      return connection == null || connection.isClosed()
          ? cluster.findReader().openConnection()
          : connection;
    }
    int leaderId =
        connections.findLeaderId(
            new TopicPartition(topic.name(), PartitionIds.getPartitionIndex(partitionId)));
    return leaderId == Broker.NO_BROKER ? null : connections.getConnection(leaderId);
  }

  /** Returns the offset below which no broker serves records, not even a former owner. */
  private long getDeletedOffset() {
    return cluster.getBrokers().stream()
        .map(broker -> broker.getLog().findPartition(partitionId))
        .filter(Objects::nonNull)
        .mapToLong(LeaderPartition::getLogStartOffset)
        .min()
        .orElse(0);
  }

  private void scheduleNewSession() {
    cluster.getClientProcess().scheduleMs(BACKOFF_MS, this::openSession);
  }

  private void sendFetch(boolean withPosition) {
    var request =
        new FetchRequestData()
            .setMaxWaitMs(500)
            .setMinBytes(1)
            .setIsolationLevel(IsolationLevel.READ_COMMITTED.id())
            .setSessionId(sessionId)
            .setSessionEpoch(sessionEpoch++);
    if (withPosition) {
      var partition =
          new FetchRequestData.FetchPartition()
              .setPartition(PartitionIds.getPartitionIndex(partitionId))
              .setFetchOffset(position)
              .setPartitionMaxBytes(cluster.getRandom().nextInt(1, 16 << 10));
      request
          .topics()
          .add(
              new FetchRequestData.FetchTopic()
                  .setTopicId(TopicLookup.toKafkaId(topic.topicId()))
                  .setPartitions(List.of(partition)));
    }
    deletedOffset = getDeletedOffset();
    connection.sendRequest(
        request,
        FETCH_VERSION,
        Long.MAX_VALUE,
        response ->
            response
                .map(FetchResponseData.class::cast)
                .ifPresentOrElse(this::handleResponse, this::scheduleNewSession));
  }

  private void handleResponse(FetchResponseData response) {
    FetchResponseData.PartitionData data =
        response.responses().isEmpty()
            ? new FetchResponseData.PartitionData().setErrorCode(response.errorCode())
            : response.responses().getFirst().partitions().getFirst();
    Errors error = Errors.forCode(data.errorCode());
    cluster.getTrace().countPath("fetch." + error);
    if (error == Errors.NONE) {
      long previousPosition = position;
      readBatches(data);
      sessionId = response.sessionId();
      sendFetch(position != previousPosition);
      return;
    }
    if (!(error.exception() instanceof RetriableException) && !isDeleted()) {
      long logStartOffset =
          cluster.getState().getPartitions().getPartition(partitionId).logStartOffset();
      checkInvariant(
          error == Errors.OFFSET_OUT_OF_RANGE && position < logStartOffset,
          "no false error",
          "partitionId=%d answered %s at offset=%d",
          partitionId,
          error,
          position);
      position = logStartOffset;
    }
    scheduleNewSession();
  }

  private void readBatches(FetchResponseData.PartitionData data) {
    var listed =
        new PriorityQueue<>(
            Comparator.comparingLong(FetchResponseData.AbortedTransaction::firstOffset));
    listed.addAll(Objects.requireNonNullElse(data.abortedTransactions(), List.of()));
    Set<Long> abortedProducerIds = new HashSet<>();
    for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
      checkBatch(batch);
      while (!listed.isEmpty() && listed.peek().firstOffset() <= batch.lastOffset()) {
        abortedProducerIds.add(listed.remove().producerId());
      }
      if (batch.isControlBatch() && RecordBatches.isAbortMarker(batch)) {
        abortedProducerIds.remove(batch.producerId());
      } else if (!batch.isControlBatch() && !abortedProducerIds.contains(batch.producerId())) {
        batch.forEach(record -> received.add(oracle.recordRead(partitionId, record)));
      }
      position = batch.nextOffset();
    }
  }

  private void checkBatch(RecordBatch batch) {
    batch.ensureValid();
    checkInvariant(
        position >= deletedOffset,
        "deleted records",
        "partitionId=%d returned offset=%d after the deletion up to %d",
        partitionId,
        position,
        deletedOffset);
    checkInvariant(
        batch.nextOffset() > position
            && (batch.baseOffset() <= position
                || topic.name().equals(AgedWorkload.COMPACTED_TOPIC)),
        "dense offsets",
        "partitionId=%d returned %s for offset=%d",
        partitionId,
        batch,
        position);
    if (batch.timestampType() == TimestampType.LOG_APPEND_TIME) {
      checkInvariant(
          lastBatch == null
              || lastBatch.partitionLeaderEpoch() < batch.partitionLeaderEpoch()
              || lastBatch.maxTimestamp() <= batch.maxTimestamp(),
          "append time",
          "partitionId=%d has an earlier time in %s than in %s",
          partitionId,
          batch,
          lastBatch);
      lastBatch = batch;
    }
  }
}
