package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidelog.metadata.model.Topic;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.protocol.Batches;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AddPartitionsToTxnResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TransactionTest {
  @AutoClose private static final KafkaFixture FIXTURE = new KafkaFixture();

  @Test
  void decidesOpenTransactionsAfterMoveAndKill() {
    FIXTURE.createTopic("open", 3);
    try (var committing = startProducer("committing", 60_000);
        var aborting = startProducer("aborting", 60_000)) {
      writeTransaction(committing, "open", "committed", 1);
      writeTransaction(aborting, "open", "aborted", 2);

      FIXTURE.moveTopics(1, "open", Topic.CONSUMER_OFFSETS, Topic.TRANSACTION_STATE);
      FIXTURE.killAndReplaceBroker(1, "open");
      committing.commitTransaction();
      aborting.abortTransaction();
    }

    assertEquals(Collections.nCopies(3, "committed"), FIXTURE.readCommittedValues("open"));
    assertEquals(
        Map.of(new TopicPartition("open", 0), new OffsetAndMetadata(1)),
        FIXTURE.fetchCommittedOffsets("open"));
  }

  @Test
  void keepsTransactionsAtomicWhilePartitionsMoveAndBrokersDie() {
    FIXTURE.createTopic("atomic", 3);
    List<String> expected = new ArrayList<>();
    long committedOffset = -1;
    try (var producer = startProducer("atomic", 60_000)) {
      writeTransaction(producer, "atomic", "first", 0);
      producer.abortTransaction();
      var faults =
          CompletableFuture.runAsync(
              () -> {
                for (int round = 0; round < 6; round++) {
                  FIXTURE.moveTopics(round % 3, "atomic", Topic.CONSUMER_OFFSETS);
                  FIXTURE.moveTopics((round / 2) % 3, Topic.TRANSACTION_STATE);
                  if (round % 3 == 2) {
                    FIXTURE.killAndReplaceBroker(round == 2 ? 1 : 2, Topic.TRANSACTION_STATE);
                  }
                }
              },
              task -> new Thread(task).start());
      for (int index = 0; !faults.isDone(); index++) {
        writeTransaction(producer, "atomic", "value-" + index, index);
        if (index % 3 == 1) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
          expected.addAll(Collections.nCopies(3, "value-" + index));
          committedOffset = index;
        }
      }
      faults.join();
    }

    assertEquals(expected.stream().sorted().toList(), FIXTURE.readCommittedValues("atomic"));
    assertEquals(
        committedOffset,
        FIXTURE.fetchCommittedOffsets("atomic").get(new TopicPartition("atomic", 0)).offset());
  }

  @Test
  void fencesPreviousInstanceAndAbortsItsTransaction() {
    FIXTURE.createTopic("fenced", 3);
    try (var previous = startProducer("fenced", 60_000)) {
      writeTransaction(previous, "fenced", "previous", 1);
      try (var current = startProducer("fenced", 60_000)) {
        assertThrows(ProducerFencedException.class, previous::commitTransaction);
        writeTransaction(current, "fenced", "current", 2);
        current.commitTransaction();
      }
    }

    assertEquals(Collections.nCopies(3, "current"), FIXTURE.readCommittedValues("fenced"));
  }

  @Test
  void abortsTransactionAfterItsTimeoutOnNewCoordinator() {
    FIXTURE.createTopic("expired", 3);
    try (var producer = startProducer("expired", 3000)) {
      writeTransaction(producer, "expired", "abandoned", 1);
      FIXTURE.moveTopics(
          (FIXTURE.findCoordinator(CoordinatorType.TRANSACTION, "expired") + 1) % 3,
          Topic.TRANSACTION_STATE);

      waitUntil(
          "the transaction is aborted",
          () -> describeTransaction("expired").state() == TransactionState.COMPLETE_ABORT);
    }

    assertEquals(List.of(), FIXTURE.readCommittedValues("expired"));
    assertEquals(Map.of(), FIXTURE.fetchCommittedOffsets("expired"));
  }

  @Test
  void describesProducersOnEveryReportedReplica() {
    Admin admin = FIXTURE.getAdmin();
    getResult(admin.createTopics(List.of(new NewTopic("replicated", 1, (short) 3))).all());
    var partition = new TopicPartition("replicated", 0);
    try (var producer = startProducer("replicated", 60_000)) {
      producer.beginTransaction();
      getResult(producer.send(new ProducerRecord<>("replicated", "value")));

      for (var broker : getResult(admin.describeCluster().nodes())) {
        var options = new DescribeProducersOptions().brokerId(broker.id());
        assertEquals(
            OptionalLong.of(0),
            getResult(
                    admin.describeProducers(List.of(partition), options).partitionResult(partition))
                .activeProducers()
                .getFirst()
                .currentTransactionStartOffset());
      }
      producer.abortTransaction();
    }
  }

  @Test
  void letsOperatorFindAndAbortTransaction() {
    FIXTURE.createTopic("hanging", 1);
    var partition = new TopicPartition("hanging", 0);
    Admin admin = FIXTURE.getAdmin();
    try (var producer = startProducer("hanging", 60_000)) {
      producer.beginTransaction();
      getResult(producer.send(new ProducerRecord<>("hanging", "value")));

      var listing =
          admin.listTransactions(
              new ListTransactionsOptions()
                  .filterStates(List.of(TransactionState.ONGOING))
                  .filterOnTransactionalIdPattern("hang.*"));
      assertEquals(
          List.of("hanging"),
          getResult(listing.all()).stream().map(TransactionListing::transactionalId).toList());
      assertEquals(Set.of(partition), describeTransaction("hanging").topicPartitions());
      ProducerState state =
          getResult(admin.describeProducers(List.of(partition)).partitionResult(partition))
              .activeProducers()
              .getFirst();
      assertEquals(OptionalLong.of(0), state.currentTransactionStartOffset());
      getResult(
          admin
              .abortTransaction(
                  new AbortTransactionSpec(
                      partition,
                      state.producerId(),
                      (short) state.producerEpoch(),
                      state.coordinatorEpoch().orElse(0)))
              .all());

      assertEquals(List.of(), FIXTURE.readCommittedValues("hanging"));
    }
  }

  @Test
  void verifiesPartitionsUnderTheOlderProtocol() {
    FIXTURE.createTopic("legacy", 1);
    FIXTURE.moveTopics(0, "legacy");
    try (WireClient coordinator =
            FIXTURE.connectTo(FIXTURE.findCoordinator(CoordinatorType.TRANSACTION, "legacy"));
        WireClient leader = FIXTURE.connectTo(0)) {
      InitProducerIdResponseData producer =
          coordinator.callBroker(
              new InitProducerIdRequestData()
                  .setTransactionalId("legacy")
                  .setTransactionTimeoutMs(60_000),
              1);
      var add =
          new AddPartitionsToTxnRequestData()
              .setV3AndBelowTransactionalId("legacy")
              .setV3AndBelowProducerId(producer.producerId());
      add.v3AndBelowTopics()
          .add(
              new AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic()
                  .setName("legacy")
                  .setPartitions(List.of(0)));
      var end =
          new EndTxnRequestData().setTransactionalId("legacy").setProducerId(producer.producerId());
      assertEquals(Errors.INVALID_TXN_STATE, produceLegacy(leader, producer, 0));

      for (int sequence = 0; sequence < 3; sequence++) {
        assertEquals(
            Map.of(Errors.NONE, 1),
            new AddPartitionsToTxnResponse(
                    coordinator.<AddPartitionsToTxnResponseData>callBroker(add, 1))
                .errorCounts());
        assertEquals(Errors.NONE, produceLegacy(leader, producer, sequence));
        assertEquals(Errors.NONE, endLegacy(coordinator, end.setCommitted(sequence != 1)));
        assertEquals(Errors.NONE, endLegacy(coordinator, end));
        assertEquals(
            Errors.INVALID_TXN_STATE, endLegacy(coordinator, end.setCommitted(!end.committed())));
      }

      // A delayed batch must not open a transaction that no coordinator would end.
      assertEquals(Errors.INVALID_TXN_STATE, produceLegacy(leader, producer, 3));
    }
    assertEquals(List.of("0", "2"), FIXTURE.readCommittedValues("legacy"));
  }

  private static Errors endLegacy(WireClient coordinator, EndTxnRequestData request) {
    return Errors.forCode(coordinator.<EndTxnResponseData>callBroker(request, 1).errorCode());
  }

  private static Errors produceLegacy(
      WireClient leader, InitProducerIdResponseData producer, int sequence) {
    var records =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE,
            producer.producerId(),
            producer.producerEpoch(),
            sequence,
            new SimpleRecord(
                System.currentTimeMillis(),
                String.valueOf(sequence).getBytes(StandardCharsets.UTF_8)));
    var request = Batches.createProduceRequest("legacy", records).setTransactionalId("legacy");
    return Errors.forCode(
        Batches.getOnlyResult(leader.<ProduceResponseData>callBroker(request, 7)).errorCode());
  }

  private static TransactionDescription describeTransaction(String transactionalId) {
    return getResult(
        FIXTURE
            .getAdmin()
            .describeTransactions(List.of(transactionalId))
            .description(transactionalId));
  }

  private static KafkaProducer<String, String> startProducer(
      String transactionalId, int timeoutMs) {
    var producer =
        FIXTURE.createProducer(
            Map.of(
                "transactional.id",
                transactionalId,
                "transaction.timeout.ms",
                timeoutMs,
                "linger.ms",
                0));
    producer.initTransactions();
    return producer;
  }

  /**
   * Begins a transaction with a record on each of three partitions, and an offset for the group
   * {@code name}.
   */
  @SuppressWarnings("removal") // A group without members has no consumer to supply its metadata.
  private static void writeTransaction(
      KafkaProducer<String, String> producer, String name, String value, long offset) {
    producer.beginTransaction();
    IntStream.range(0, 3)
        .mapToObj(partition -> producer.send(new ProducerRecord<>(name, partition, null, value)))
        .toList()
        .forEach(KafkaClients::getResult);
    producer.sendOffsetsToTransaction(
        Map.of(new TopicPartition(name, 0), new OffsetAndMetadata(offset)),
        new ConsumerGroupMetadata(name));
  }
}
