package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Event;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.Send;
import io.tidelog.tools.checker.Values;
import io.tidelog.tools.client.KafkaConnection;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the brokers' budget for producer state with thousands of producer ids, at the protocol
 * level. Each id of a cohort sends one checked batch, and later sends it again as if the
 * acknowledgement had been lost. In between, some of the ids write to many unchecked partitions.
 */
final class ProducerBudgetWriter implements Actor {
  private record Batch(long producerId, long valueId, MemoryRecords records) {}

  private static final Logger LOG = LoggerFactory.getLogger(ProducerBudgetWriter.class);
  private static final int COHORT_SIZE = 1200;
  private static final int UNCHECKED_PRODUCER_COUNT = 400;
  private static final int UNCHECKED_PARTITIONS_PER_COHORT = 64;
  private static final int MAX_IN_FLIGHT_COUNT = 100;
  private static final int PRODUCE_VERSION = 9;
  private static final int INIT_PRODUCER_ID_VERSION = 1;
  private static final Duration REQUEST_TIMEOUT =
      Duration.ofMillis(ClientFactory.REQUEST_TIMEOUT_MS);
  private static final Duration RESEND_DELAY = Duration.ofMillis(1500);

  /** A fault may delay the resent batch, which must still arrive within the retry window. */
  private static final Duration MAX_RESEND_AGE = AgedWorkload.RETRY_WINDOW.dividedBy(2);

  /** A full budget delays every new producer, so it is filled only at the end of each period. */
  private static final Duration PERIOD = Duration.ofMinutes(3);

  private static final Duration IDLE_DURATION = Duration.ofSeconds(60);

  private final WorkloadContext context;
  private final AdminOperations admin;
  private final List<TopicPartition> checkedPartitions;
  private final List<TopicPartition> uncheckedPartitions;
  private final long creationTimeNs;
  private int cohortCount;
  private long lastFilledPeriod = -1;

  ProducerBudgetWriter(
      WorkloadContext context,
      AdminOperations admin,
      List<TopicPartition> checkedPartitions,
      List<TopicPartition> uncheckedPartitions) {
    this.context = context;
    this.admin = admin;
    this.checkedPartitions = checkedPartitions;
    this.uncheckedPartitions = uncheckedPartitions;
    creationTimeNs = context.getTimeNs();
  }

  @Override
  public void runStep() throws InterruptedException {
    Thread.sleep(100);
    long elapsedNs = context.getTimeNs() - creationTimeNs;
    long period = elapsedNs / PERIOD.toNanos();
    if (period == lastFilledPeriod || elapsedNs % PERIOD.toNanos() < IDLE_DURATION.toNanos()) {
      return;
    }
    // On a slow host, the start of the clients outlasts IDLE_DURATION.
    if (cohortCount == 0 && context.getTrace().getEvents(Event.FaultFreePeriod.class).isEmpty()) {
      return;
    }
    List<TopicPartition> partitions =
        List.of(checkedPartitions.get(++cohortCount % checkedPartitions.size()));
    for (Node leader : admin.groupByLeader(partitions).keySet()) {
      try (KafkaConnection connection = openConnection(leader)) {
        if (runCohort(connection, partitions.getFirst())) {
          lastFilledPeriod = period;
          context.reportLimit(AgedWorkload.Limit.PRODUCER_BUDGET);
        }
      } catch (UncheckedIOException e) {
        LOG.info("The cohort on {} ends after {}", partitions, e.toString());
      }
    }
  }

  @Override
  public void close() throws InterruptedException {
    admin.deleteTopics(List.of(uncheckedPartitions.getFirst().topic()));
  }

  /** Returns whether a broker refused new producers. */
  private boolean runCohort(KafkaConnection connection, TopicPartition partition)
      throws InterruptedException {
    var batches = new ArrayList<Batch>();
    var request =
        new InitProducerIdRequestData()
            .setTransactionalId(null)
            .setTransactionTimeoutMs(Integer.MAX_VALUE);
    sendRequests(
        connection,
        Collections.nCopies(COHORT_SIZE, request),
        INIT_PRODUCER_ID_VERSION,
        message -> {
          if (message instanceof InitProducerIdResponseData response
              && response.errorCode() == Errors.NONE.code()) {
            long valueId = context.allocateValueId();
            batches.add(
                new Batch(
                    response.producerId(),
                    valueId,
                    createRecords(response.producerId(), Values.createValue(valueId))));
          }
        });
    List<MemoryRecords> records = batches.stream().map(Batch::records).toList();
    var responses = new ArrayList<PartitionProduceResponse>();
    long startNs = context.getTimeNs();
    try {
      sendBatches(connection, records, List.of(partition), responses::add);
    } finally {
      recordSends(partition, batches, responses, startNs);
    }
    boolean refused = writeUncheckedPartitions(batches);
    Thread.sleep(RESEND_DELAY);
    if (context.getTimeNs() - startNs < MAX_RESEND_AGE.toNanos()) {
      sendBatches(connection, records, List.of(partition), _ -> {});
    }
    return refused;
  }

  private void recordSends(
      TopicPartition partition,
      List<Batch> batches,
      List<PartitionProduceResponse> responses,
      long startNs) {
    for (int index = 0; index < batches.size(); index++) {
      Batch batch = batches.get(index);
      boolean succeeded =
          index < responses.size() && responses.get(index).errorCode() == Errors.NONE.code();
      context.addSend(
          new Send(
              "cohort-" + batch.producerId(),
              true,
              partition,
              batch.valueId(),
              Event.NO_TRANSACTION,
              startNs,
              context.getTimeNs(),
              succeeded ? Outcome.SUCCEEDED : Outcome.UNKNOWN,
              succeeded ? responses.get(index).baseOffset() : -1));
    }
  }

  /** Returns whether a broker refused new producers. */
  private boolean writeUncheckedPartitions(List<Batch> batches) throws InterruptedException {
    List<MemoryRecords> records =
        batches.stream()
            .limit(UNCHECKED_PRODUCER_COUNT)
            .map(batch -> createRecords(batch.producerId(), new byte[0]))
            .toList();
    int firstIndex = cohortCount * UNCHECKED_PARTITIONS_PER_COHORT % uncheckedPartitions.size();
    var errors = EnumSet.noneOf(Errors.class);
    admin
        .groupByLeader(
            uncheckedPartitions.subList(firstIndex, firstIndex + UNCHECKED_PARTITIONS_PER_COHORT))
        .forEach(
            (leader, partitions) -> {
              try (KafkaConnection connection = openConnection(leader)) {
                sendBatches(
                    connection,
                    records,
                    partitions,
                    response -> errors.add(Errors.forCode(response.errorCode())));
              } catch (UncheckedIOException e) {
                LOG.info("The unchecked writes to {} end after {}", leader, e.toString());
              }
            });
    return errors.contains(Errors.NOT_ENOUGH_REPLICAS);
  }

  private static KafkaConnection openConnection(Node broker) {
    return new KafkaConnection(broker.host(), broker.port(), REQUEST_TIMEOUT);
  }

  private static MemoryRecords createRecords(long producerId, byte[] value) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE,
        producerId,
        (short) 0,
        0,
        new SimpleRecord(System.currentTimeMillis(), value));
  }

  /** Sends each of {@code batches} to all {@code partitions}, in one request. */
  private static void sendBatches(
      KafkaConnection connection,
      List<MemoryRecords> batches,
      List<TopicPartition> partitions,
      Consumer<PartitionProduceResponse> handler) {
    sendRequests(
        connection,
        batches.stream().map(records -> createRequest(records, partitions)).toList(),
        PRODUCE_VERSION,
        response ->
            ((ProduceResponseData) response)
                .responses()
                .forEach(topic -> topic.partitionResponses().forEach(handler)));
  }

  private static ApiMessage createRequest(MemoryRecords records, List<TopicPartition> partitions) {
    var request =
        new ProduceRequestData().setAcks((short) -1).setTimeoutMs(ClientFactory.REQUEST_TIMEOUT_MS);
    var topic = new TopicProduceData().setName(partitions.getFirst().topic());
    for (TopicPartition partition : partitions) {
      topic
          .partitionData()
          .add(new PartitionProduceData().setIndex(partition.partition()).setRecords(records));
    }
    request.topicData().add(topic);
    return request;
  }

  private static void sendRequests(
      KafkaConnection connection,
      List<ApiMessage> requests,
      int version,
      Consumer<ApiMessage> handler) {
    for (List<ApiMessage> window :
        requests.stream().gather(Gatherers.windowFixed(MAX_IN_FLIGHT_COUNT)).toList()) {
      window.forEach(request -> connection.sendRequest(request, version));
      window.forEach(_ -> handler.accept(connection.receiveResponse()));
    }
  }
}
