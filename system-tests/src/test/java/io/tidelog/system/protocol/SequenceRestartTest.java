package io.tidelog.system.protocol;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.protocol.Batches.createIdempotentBatch;
import static io.tidelog.system.protocol.DelayedRequestTest.callWithRetries;
import static io.tidelog.system.protocol.ProtocolFixture.assertAppended;
import static io.tidelog.system.protocol.ProtocolFixture.assertError;
import static io.tidelog.system.protocol.ProtocolFixture.produceBatch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.tidelog.common.ExpectedFailure;
import io.tidelog.metadata.model.Topic;
import io.tidelog.system.CommandRun;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Producers that send sequence 0 again within an epoch, with new records or as a retry. */
class SequenceRestartTest {
  @AutoClose
  private static final ProtocolFixture FIXTURE =
      new ProtocolFixture(2, Map.of("flush.interval.ms", "100"));

  private final String topic = UUID.randomUUID().toString();
  private final List<MemoryRecords> storedBatches = new ArrayList<>();
  @AutoClose private WireClient client;

  @ParameterizedTest
  @CsvSource({"kgo, 1", "kgo, 3", "kgo, 20", "other, 6", "other, 20"})
  void acknowledgesNoNewBatchAfterRestart(String softwareName, int batchCount) {
    storeBatches(softwareName, batchCount, "CreateTime");

    assertAnswer(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, createIdempotentBatch(1, 0, 0, "new"));
    for (int sequence = 1; sequence < batchCount; sequence++) {
      assertAnswer(Errors.NOT_ENOUGH_REPLICAS, createIdempotentBatch(1, 0, sequence, "new"));
    }
    assertAppended(batchCount, produceBatch(client, topic, createIdempotentBatch(1, 1, 0, "new")));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void acknowledgesNoEarlierSequenceOnceSaramaHasReusedOne(int batchCount) {
    storeBatches("sarama", batchCount, "CreateTime");
    assertAppended(batchCount - 1, produceBatch(client, topic, storedBatches.getLast()));

    for (int sequence = 0; sequence < batchCount; sequence++) {
      assertAnswer(
          Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, createIdempotentBatch(1, 0, sequence, "new"));
    }
    assertAnswer(
        Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, createIdempotentBatch(1, 0, batchCount + 1, "new"));
    assertAppended(batchCount, produceBatch(client, topic, createIdempotentBatch(1, 1, 0, "new")));
  }

  /**
   * Sarama keeps a queued record's sequence when an error on another connection raises its epoch.
   */
  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void refusesSaramaSequenceFromAnEarlierEpoch(int batchCount) {
    storeBatches("sarama", 2, "CreateTime");
    MemoryRecords queuedBatch = createIdempotentBatch(1, 1, 2, "old");
    assertAnswer(Errors.NOT_ENOUGH_REPLICAS, queuedBatch);
    for (int sequence = 0; sequence < batchCount; sequence++) {
      assertAppended(
          2 + sequence, produceBatch(client, topic, createIdempotentBatch(1, 1, sequence, "new")));
    }

    assertAnswer(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, queuedBatch);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip"})
  void acknowledgesSaramaRetryWithNewTimestamps(String codec) {
    storeBatches("sarama", 1, "CreateTime");
    assertAppended(1, produceBatch(client, topic, createSecondBatch(codec, 1000, "old")));
    client.close();
    client = FIXTURE.moveTopic(topic, 0);
    sendSoftwareName("sarama");

    assertAppended(1, produceBatch(client, topic, createSecondBatch(codec, 90_000, "old")));
    assertAnswer(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, createSecondBatch(codec, 1000, "new"));
  }

  private static MemoryRecords createSecondBatch(String codec, long timestamp, String lastValue) {
    return MemoryRecords.withIdempotentRecords(
        Compression.of(codec).build(),
        1,
        (short) 0,
        1,
        new SimpleRecord(timestamp, new byte[40_000]),
        new SimpleRecord(2 * timestamp, lastValue.getBytes(UTF_8)));
  }

  @Test
  void acknowledgesNoEarlierSequenceOnceAnUnknownClientHasReusedOne() {
    storeBatches("other", 20, "CreateTime");
    assertAnswer(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, createIdempotentBatch(1, 0, 0, "new"));
    for (int sequence = 1; sequence < 20; sequence++) {
      assertAnswer(Errors.NOT_ENOUGH_REPLICAS, createIdempotentBatch(1, 0, sequence, "new"));
    }

    for (int sequence = 1; sequence < 20; sequence++) {
      assertAnswer(
          Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, createIdempotentBatch(1, 0, sequence, "new"));
    }
  }

  @Test
  void refusesFirstReusedSequenceOfUnknownClientWithoutAKnownOffset() {
    storeBatches("other", 20, "CreateTime");

    assertAnswer(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, createIdempotentBatch(1, 0, 1, "new"));
  }

  /** KafkaJS has no software name, reuses a failed call's sequences, and renews timestamps. */
  @ParameterizedTest
  @CsvSource({
    "none, compression.type, producer",
    "gzip, compression.type, zstd",
    "none, message.timestamp.type, LogAppendTime"
  })
  void distinguishesReusedSequenceFromRetryWithNewTimestamps(
      String codec, String key, String value) {
    client = FIXTURE.createTopic(topic, 1);
    assertAppended(0, produceBatch(client, topic, createIdempotentBatch(1, 0, 0, "first")));
    assertAppended(1, produceBatch(client, topic, createSecondBatch(codec, 1000, "old")));
    changeTopicSetting(key, value);

    assertAnswer(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, createSecondBatch(codec, 1000, "new"));
    assertAppended(1, produceBatch(client, topic, createSecondBatch(codec, 90_000, "old")));
    assertAppended(3, produceBatch(client, topic, createIdempotentBatch(1, 0, 3, "last")));
  }

  @Test
  void refusesReusedSequenceAfterTheStoredBatchIsDeleted() {
    storeBatches("other", 2, "CreateTime");
    deleteFirstBatch();

    assertAnswer(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, createIdempotentBatch(1, 0, 0, "new"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"CreateTime", "LogAppendTime"})
  void acknowledgesIdenticalRetriesFromSequenceZero(String timestampType) {
    storeBatches("kgo", 8, timestampType);

    assertAppended(0, produceBatch(client, topic, storedBatches.getFirst()));
    assertAnswer(Errors.DUPLICATE_SEQUENCE_NUMBER, storedBatches.get(1));
    assertAppended(3, produceBatch(client, topic, storedBatches.get(3)));
  }

  @ParameterizedTest
  @CsvSource({"apache-kafka-java, 8", "librdkafka, 8", "other, 3"})
  void acknowledgesRetryThatTheClientMayHaveEncodedAgain(String softwareName, int batchCount) {
    storeBatches(softwareName, batchCount, "CreateTime");

    assertAppended(0, produceBatch(client, topic, createIdempotentBatch(1, 0, 0, "old")));
  }

  @Test
  void refusesRestartOfUnknownClientWithinTheLastFiveBatches() {
    acknowledgesNoNewBatchAfterRestart("other", 3);
  }

  @ParameterizedTest
  @CsvSource({
    "kgo, 1, none, compression.type, gzip",
    "kgo, 3, snappy, compression.type, uncompressed",
    "kgo, 3, zstd, message.timestamp.type, LogAppendTime",
    "sarama, 3, lz4, compression.type, zstd",
    "sarama, 1, none, message.timestamp.type, LogAppendTime",
    "other, 8, gzip, compression.type, lz4"
  })
  void acknowledgesRetryThatTheTopicRewritesDifferently(
      String softwareName, int batchCount, String codec, String key, String value) {
    Compression compression = Compression.of(codec).build();
    MemoryRecords batch = createFirstBatch(compression, 1000, "old");
    storedBatches.add(batch);
    storeBatches(softwareName, batchCount, "CreateTime");
    changeTopicSetting(key, value);

    assertAppended(0, produceBatch(client, topic, batch));
    assertAppended(batchCount - 1, produceBatch(client, topic, storedBatches.getLast()));
    assertAnswer(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, createFirstBatch(compression, 1000, "new"));
    assertAnswer(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, createFirstBatch(compression, 1001, "old"));
  }

  @Test
  void takesNoAbortedBatchForTheStoredCopyOfANewOne() {
    client = FIXTURE.createTopic(topic, 1);
    var lookup =
        new FindCoordinatorRequestData().setKeyType(CoordinatorType.TRANSACTION.id()).setKey(topic);
    callWithRetries(client, lookup, FindCoordinatorResponseData::errorCode);
    try (WireClient coordinator = FIXTURE.moveTopic(Topic.TRANSACTION_STATE, 0)) {
      InitProducerIdResponseData producer =
          callWithRetries(
              coordinator,
              new InitProducerIdRequestData()
                  .setTransactionalId(topic)
                  .setTransactionTimeoutMs(600_000),
              InitProducerIdResponseData::errorCode);
      for (int sequence = 0; sequence < 8; sequence++) {
        assertAppended(sequence, sendTransactionalBatch(producer, sequence));
        if (sequence == 0) {
          client.close();
          client = FIXTURE.moveTopic(topic, 1);
        }
      }
      var abort =
          new EndTxnRequestData()
              .setTransactionalId(topic)
              .setProducerId(producer.producerId())
              .setProducerEpoch(producer.producerEpoch());
      assertError(
          Errors.NONE,
          callWithRetries(coordinator, abort, EndTxnResponseData::errorCode).errorCode());
      TestCluster.waitUntil(
          "the marker is written",
          () -> ProtocolFixture.listOffset(client, topic, -1).offset() == 9);
      sendSoftwareName("kgo");

      assertError(
          Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, sendTransactionalBatch(producer, 0).errorCode());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "librdkafka, 2.0.2, 1, NONE, UNKNOWN_PRODUCER_ID",
    "librdkafka, 2.0.2, 2, NONE, UNKNOWN_PRODUCER_ID",
    "librdkafka, 1, 1, DUPLICATE_SEQUENCE_NUMBER, UNKNOWN_PRODUCER_ID",
    "librdkafka, 1, 2, DUPLICATE_SEQUENCE_NUMBER, UNKNOWN_PRODUCER_ID",
    "other, 1, 1, NONE, OUT_OF_ORDER_SEQUENCE_NUMBER",
    "other, 1, 2, NONE, OUT_OF_ORDER_SEQUENCE_NUMBER"
  })
  void refusesSequencesOfAnAbortedTransactionAtTheFirstAttempt(
      String softwareName,
      String softwareVersion,
      int recordCount,
      Errors success,
      Errors expected) {
    InitProducerIdResponseData producer = endThreeBatches(false);
    sendSoftwareVersion(client, softwareName, softwareVersion);
    PartitionProduceResponse stored = sendTransactionalBatch(producer, 3);
    assertError(success, stored.errorCode());
    assertEquals(4, stored.baseOffset());
    var records = new SimpleRecord[recordCount];
    Arrays.fill(records, new SimpleRecord(1000, new byte[1]));
    MemoryRecords batch =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE, producer.producerId(), producer.producerEpoch(), 1, records);

    assertError(expected, sendTransactionalOnce(client, batch));
  }

  @ParameterizedTest
  @CsvSource({
    "librdkafka, 2.0.2, false, INVALID_PRODUCER_ID_MAPPING",
    "confluent-kafka-go, v2.3.0, false, INVALID_PRODUCER_ID_MAPPING",
    "confluent-kafka-python, 1.7.0-rdkafka-2.0.2, false, INVALID_PRODUCER_ID_MAPPING",
    "confluent-kafka-python, 2.0.2-rdkafka-1.9.2, false, NONE",
    "node-rdkafka, 2.14.0, false, NONE",
    "librdkafka, 1.9.2, false, NONE",
    "other, 2.0.2, false, NONE",
    "librdkafka, 2.0.2, true, NONE"
  })
  void requiresANewEpochOnlyAfterAbortsOfClientsThatCanRequestOne(
      String softwareName, String softwareVersion, boolean commit, Errors expected) {
    InitProducerIdResponseData producer = endThreeBatches(commit);
    try (WireClient coordinator = FIXTURE.moveTopic(Topic.TRANSACTION_STATE, 0)) {
      sendSoftwareVersion(coordinator, softwareName, softwareVersion);

      assertError(expected, endTransaction(coordinator, producer, commit));
    }
  }

  @Test
  void sendsLibrdkafka1NoErrorAfterWhichItRepeatsTheAbortForever() {
    InitProducerIdResponseData producer = endThreeBatches(true);
    try (WireClient coordinator = FIXTURE.moveTopic(Topic.TRANSACTION_STATE, 0)) {
      sendSoftwareVersion(coordinator, "librdkafka", "1.9.2");

      assertError(Errors.INVALID_TXN_STATE, endTransaction(coordinator, producer, false));
    }
  }

  /** Follows librdkafka 2, which aborts without the response to its stored batch at sequence 2. */
  @Test
  void acknowledgesNoSuccessorOfAnUnstoredBatchAfterAnAbort() {
    InitProducerIdResponseData producer = appendThreeBatches();
    int sequence = 2;
    try (WireClient coordinator = FIXTURE.moveTopic(Topic.TRANSACTION_STATE, 0)) {
      sendSoftwareVersion(coordinator, "librdkafka", "2.0.2");
      if (endTransaction(coordinator, producer, false)
          == Errors.INVALID_PRODUCER_ID_MAPPING.code()) {
        var request =
            new InitProducerIdRequestData()
                .setTransactionalId(topic)
                .setTransactionTimeoutMs(600_000)
                .setProducerId(producer.producerId())
                .setProducerEpoch(producer.producerEpoch());
        producer = callWithRetries(coordinator, request, InitProducerIdResponseData::errorCode);
        sequence = 0;
      }
    }
    waitForMarker();
    try (WireClient formerOwner = client) {
      client = FIXTURE.moveTopic(topic, 0);
      assertError(
          Errors.NOT_LEADER_OR_FOLLOWER,
          sendTransactionalOnce(formerOwner, createTransactionalBatch(producer, sequence)));
    }
    sendSoftwareVersion(client, "librdkafka", "2.0.2");

    assertError(
        Errors.NOT_ENOUGH_REPLICAS,
        sendTransactionalOnce(client, createTransactionalBatch(producer, sequence + 1)));
    assertAppended(4, sendTransactionalBatch(producer, sequence));
    assertAppended(5, sendTransactionalBatch(producer, sequence + 1));
  }

  /** librdkafka keeps its epoch after an abort unless it reports a version from 2.0 on. */
  @Test
  void withholdsSuccessAfterAReusedSequenceThatMissedTheOwner() {
    assertNoSuccessAfterAReusedSequenceThatMissedTheOwner("librdkafka");
  }

  /** A wrapper of librdkafka that replaces every name also keeps its epoch after an abort. */
  @Test
  @ExpectedFailure(bug = "invariants-2")
  void withholdsSuccessFromARenamedWrapperAfterAReusedSequence() {
    assertNoSuccessAfterAReusedSequenceThatMissedTheOwner("wrapper");
  }

  private void assertNoSuccessAfterAReusedSequenceThatMissedTheOwner(String softwareName) {
    InitProducerIdResponseData producer = endThreeBatches(false);
    try (WireClient formerOwner = client) {
      client = FIXTURE.moveTopic(topic, 0);
      assertError(
          Errors.NOT_LEADER_OR_FOLLOWER,
          sendTransactionalOnce(
              formerOwner,
              MemoryRecords.withTransactionalRecords(
                  Compression.NONE,
                  producer.producerId(),
                  producer.producerEpoch(),
                  2,
                  new SimpleRecord(1000, new byte[2]))));
    }
    sendSoftwareName(softwareName);

    assertNotEquals(Errors.NONE.code(), sendTransactionalBatch(producer, 3).errorCode());
  }

  @ParameterizedTest
  @CsvSource({"librdkafka, INVALID_PRODUCER_ID_MAPPING", "other, INVALID_TXN_STATE"})
  void directsLibrdkafkaToANewEpochAfterAnAbortWithoutPartitionsUnlessACommitPrecedesIt(
      String softwareName, Errors expected) {
    InitProducerIdResponseData producer = endThreeBatches(true);
    client.close();
    client = FIXTURE.moveTopic(Topic.TRANSACTION_STATE, 0);
    sendSoftwareVersion(client, softwareName, "2.14.1");

    // The client may have missed the commit's response, and would repeat the transaction.
    assertError(Errors.INVALID_TXN_STATE, endTransaction(client, producer, false));

    var request =
        new InitProducerIdRequestData().setTransactionalId(topic).setTransactionTimeoutMs(600_000);
    producer = callWithRetries(client, request, InitProducerIdResponseData::errorCode);
    assertError(expected, endTransaction(client, producer, false));
  }

  private InitProducerIdResponseData endThreeBatches(boolean commit) {
    InitProducerIdResponseData producer = appendThreeBatches();
    try (WireClient coordinator = FIXTURE.moveTopic(Topic.TRANSACTION_STATE, 0)) {
      assertError(Errors.NONE, endTransaction(coordinator, producer, commit));
    }
    waitForMarker();
    return producer;
  }

  private void waitForMarker() {
    TestCluster.waitUntil(
        "the marker is written", () -> ProtocolFixture.listOffset(client, topic, -1).offset() == 4);
  }

  /** Leaves {@code client} connected to broker 1, which owns the partition. */
  private InitProducerIdResponseData appendThreeBatches() {
    client = FIXTURE.createTopic(topic, 1);
    var lookup =
        new FindCoordinatorRequestData().setKeyType(CoordinatorType.TRANSACTION.id()).setKey(topic);
    callWithRetries(client, lookup, FindCoordinatorResponseData::errorCode);
    client.close();
    client = FIXTURE.moveTopic(topic, 1);
    try (WireClient coordinator = FIXTURE.moveTopic(Topic.TRANSACTION_STATE, 0)) {
      InitProducerIdResponseData producer =
          callWithRetries(
              coordinator,
              new InitProducerIdRequestData()
                  .setTransactionalId(topic)
                  .setTransactionTimeoutMs(600_000),
              InitProducerIdResponseData::errorCode);
      for (int sequence = 0; sequence < 3; sequence++) {
        assertAppended(sequence, sendTransactionalBatch(producer, sequence));
      }
      return producer;
    }
  }

  private short endTransaction(
      WireClient coordinator, InitProducerIdResponseData producer, boolean commit) {
    var request =
        new EndTxnRequestData()
            .setTransactionalId(topic)
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.producerEpoch())
            .setCommitted(commit);
    return callWithRetries(coordinator, request, EndTxnResponseData::errorCode).errorCode();
  }

  private short sendTransactionalOnce(WireClient broker, MemoryRecords batch) {
    ProduceResponseData response =
        broker.callBroker(
            Batches.createProduceRequest(topic, batch).setTransactionalId(topic),
            ProtocolFixture.PRODUCE_VERSION);
    return Batches.getOnlyResult(response).errorCode();
  }

  private static MemoryRecords createTransactionalBatch(
      InitProducerIdResponseData producer, int sequence) {
    return MemoryRecords.withTransactionalRecords(
        Compression.NONE,
        producer.producerId(),
        producer.producerEpoch(),
        sequence,
        new SimpleRecord(1000, new byte[1]));
  }

  private PartitionProduceResponse sendTransactionalBatch(
      InitProducerIdResponseData producer, int sequence) {
    MemoryRecords batch = createTransactionalBatch(producer, sequence);
    var request = Batches.createProduceRequest(topic, batch).setTransactionalId(topic);
    var result = new AtomicReference<PartitionProduceResponse>();
    TestCluster.waitUntil(
        "no retriable error for sequence=" + sequence,
        () -> {
          result.set(
              Batches.getOnlyResult(
                  client.<ProduceResponseData>callBroker(
                      request, ProtocolFixture.PRODUCE_VERSION)));
          return !(Errors.forCode(result.get().errorCode()).exception()
              instanceof RetriableException);
        });
    return result.get();
  }

  @ParameterizedTest
  @ValueSource(strings = {"kgo", "other"})
  void distinguishesRetryFromRestartWhileTheStoredBatchIsUnreadable(String softwareName) {
    MemoryRecords batch = createIdempotentBatch(1, 0, 0, "old");
    client = FIXTURE.createTopic(topic, 1, Map.of("compression.type", "gzip"));
    assertAppended(0, produceBatch(client, topic, batch));
    client.close();
    var view = FIXTURE.failover.admin.fetchView();
    long walEpoch = FIXTURE.failover.getWal(0).wal().walEpoch();
    TestCluster.waitUntil(
        "broker 0 has uploaded the batch",
        () ->
            FIXTURE.failover.admin.listWalPartitions(walEpoch).stream()
                .anyMatch(
                    partition ->
                        view.findTopic(partition.partitionId()).name().equals(topic)
                            && partition.tails().getFirst().startOffset() > 0));
    FIXTURE.failover.setObjectStoreAvailable(false);
    try {
      client = FIXTURE.moveTopic(topic, 1);
      sendSoftwareName(softwareName);
      changeTopicSetting("compression.type", "lz4");

      assertAppended(0, produceBatch(client, topic, batch));
      assertAnswer(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, createIdempotentBatch(1, 0, 0, "new"));
    } finally {
      FIXTURE.failover.setObjectStoreAvailable(true);
    }
  }

  @Test
  void refusesRestartAfterTheFirstBatchIsDeleted() {
    storeBatches("kgo", 2, "CreateTime");
    deleteFirstBatch();

    assertAnswer(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, createIdempotentBatch(1, 0, 0, "new"));
  }

  @Test
  void acknowledgesRewrittenRetryAfterTheFirstBatchIsDeleted() {
    storeBatches("kgo", 2, "CreateTime");
    deleteFirstBatch();
    changeTopicSetting("compression.type", "gzip");

    assertAppended(0, produceBatch(client, topic, storedBatches.getFirst()));
  }

  /** franz-go's user purges a deleted topic from the client, which restarts its sequences. */
  @Test
  void refusesRestartInARestoredTopic() {
    storeBatches("kgo", 20, "CreateTime");
    getResult(FIXTURE.admin.deleteTopics(List.of(topic)).all());
    var _ =
        CommandRun.runCommand(
            0, "undelete", "--dir", FIXTURE.failover.cluster.getDirectory(), topic);
    FIXTURE.awaitOwner(topic, 1).close();

    assertAnswer(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, createIdempotentBatch(1, 0, 0, "new"));
    assertAnswer(Errors.NOT_ENOUGH_REPLICAS, createIdempotentBatch(1, 0, 1, "new"));
    assertAppended(20, produceBatch(client, topic, createIdempotentBatch(1, 1, 0, "new")));
  }

  /** The producer has restarted at sequence 0 in a topic that had the name meanwhile. */
  @Test
  void refusesUsedSequencesAfterARestartInAnotherTopicOfTheName() {
    storeBatches("kgo", 20, "CreateTime");
    restoreTopicAfterReuseOfItsName();

    for (int sequence : List.of(3, 18)) {
      client.close();
      client = FIXTURE.moveTopic(topic, sequence % 2);
      sendSoftwareName("kgo");
      assertAnswer(
          Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, createIdempotentBatch(1, 0, sequence, "new"));
    }
    MemoryRecords retried = createIdempotentBatch(1, 1, 1, "new");
    assertAppended(20, produceBatch(client, topic, createIdempotentBatch(1, 1, 0, "new")));
    assertAppended(21, produceBatch(client, topic, retried));
    client.close();
    client = FIXTURE.moveTopic(topic, 1);
    sendSoftwareName("kgo");
    assertAppended(21, produceBatch(client, topic, retried));
  }

  /** The client sends the batches in flight behind a refused one again in its new epoch. */
  @Test
  void appendsNoBatchBehindAReusedSequenceInARestoredTopic() {
    restoreTwoBatchesOfFranzGo();

    assertAnswer(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, createIdempotentBatch(1, 0, 1, "new"));
    assertAnswer(Errors.NOT_ENOUGH_REPLICAS, createIdempotentBatch(1, 0, 2, "new"));
    assertAnswer(Errors.NOT_ENOUGH_REPLICAS, createIdempotentBatch(1, 0, 3, "new"));
    assertAppended(2, produceBatch(client, topic, createIdempotentBatch(1, 1, 0, "new")));
    assertAppended(3, produceBatch(client, topic, createIdempotentBatch(1, 1, 1, "new")));
  }

  @Test
  void appendsAContinuingProducerInARestoredTopicAtItsThirdAttempt() {
    restoreTwoBatchesOfFranzGo();
    MemoryRecords first = createIdempotentBatch(1, 0, 2, "new");
    MemoryRecords second = createIdempotentBatch(1, 0, 3, "new");

    for (MemoryRecords batch : List.of(first, second, first, second)) {
      assertAnswer(Errors.NOT_ENOUGH_REPLICAS, batch);
    }
    assertAppended(2, produceBatch(client, topic, first));
    assertAppended(3, produceBatch(client, topic, second));
  }

  private void restoreTwoBatchesOfFranzGo() {
    storeBatches("kgo", 1, "CreateTime");
    assertAppended(1, produceBatch(client, topic, createIdempotentBatch(1, 0, 1, "old")));
    restoreTopicAfterReuseOfItsName();
    client.close();
    // The restoration begins the same move, which raises the leader epoch.
    client = FIXTURE.moveTopic(topic, 0);
    sendSoftwareName("kgo");
  }

  private void restoreTopicAfterReuseOfItsName() {
    getResult(FIXTURE.admin.deleteTopics(List.of(topic)).all());
    var directory = FIXTURE.failover.cluster.getDirectory();
    String deletionId =
        CommandRun.runCommand(0, "undelete", "--dir", directory)
            .getOutput()
            .replaceFirst("(?sm).*^" + topic + " +(\\d+).*", "$1");
    FIXTURE.createTopic(topic, 1).close();
    getResult(FIXTURE.admin.deleteTopics(List.of(topic)).all());
    var _ = CommandRun.runCommand(0, "undelete", "--dir", directory, topic, "--id", deletionId);
  }

  private void deleteFirstBatch() {
    getResult(
        FIXTURE
            .admin
            .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(1)))
            .all());
  }

  private static MemoryRecords createFirstBatch(
      Compression compression, long timestamp, String value) {
    return MemoryRecords.withIdempotentRecords(
        compression, 1, (short) 0, 0, new SimpleRecord(timestamp, value.getBytes(UTF_8)));
  }

  /** Returns once the partition's owner has the setting. */
  private void changeTopicSetting(String key, String value) {
    var request = new IncrementalAlterConfigsRequestData();
    var resource =
        new AlterConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(topic);
    resource.configs().add(new AlterableConfig().setName(key).setValue(value));
    request.resources().add(resource);
    IncrementalAlterConfigsResponseData response = client.callBroker(request, 1);
    assertError(Errors.NONE, response.responses().getFirst().errorCode());
  }

  /** The partition moves after the first batch, so that its new owner knows that batch's offset. */
  private void storeBatches(String softwareName, int batchCount, String timestampType) {
    client = FIXTURE.createTopic(topic, 1, Map.of("message.timestamp.type", timestampType));
    for (int sequence = 0; sequence < batchCount; sequence++) {
      if (sequence == storedBatches.size()) {
        storedBatches.add(createIdempotentBatch(1, 0, sequence, "old"));
      }
      assertAppended(sequence, produceBatch(client, topic, storedBatches.getLast()));
      if (sequence == 0) {
        client.close();
        client = FIXTURE.moveTopic(topic, 1);
      }
    }
    sendSoftwareName(softwareName);
  }

  private void sendSoftwareName(String softwareName) {
    sendSoftwareVersion(client, softwareName, "1");
  }

  private static void sendSoftwareVersion(
      WireClient broker, String softwareName, String softwareVersion) {
    broker.callBroker(
        new ApiVersionsRequestData()
            .setClientSoftwareName(softwareName)
            .setClientSoftwareVersion(softwareVersion),
        3);
  }

  private void assertAnswer(Errors expected, MemoryRecords batch) {
    assertError(expected, produceBatch(client, topic, batch).errorCode());
  }
}
