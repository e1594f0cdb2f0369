package io.tidelog.system.protocol;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.protocol.Batches.createBatch;
import static io.tidelog.system.protocol.Batches.createFetchRequest;
import static io.tidelog.system.protocol.Batches.createProduceRequest;
import static io.tidelog.system.protocol.Batches.getOnlyResult;
import static io.tidelog.system.protocol.Batches.readValues;
import static io.tidelog.system.protocol.ProtocolFixture.FETCH_VERSION;
import static io.tidelog.system.protocol.ProtocolFixture.PRODUCE_VERSION;
import static io.tidelog.system.protocol.ProtocolFixture.assertAppended;
import static io.tidelog.system.protocol.ProtocolFixture.assertError;
import static io.tidelog.system.protocol.ProtocolFixture.describePartition;
import static io.tidelog.system.protocol.ProtocolFixture.fetchMetadata;
import static io.tidelog.system.protocol.ProtocolFixture.fetchPartition;
import static io.tidelog.system.protocol.ProtocolFixture.listOffset;
import static io.tidelog.system.protocol.ProtocolFixture.produceBatch;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.admin.Polling;
import io.tidelog.metadata.model.Wal;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fetch and offset lookups in the situations in which other Kafka-protocol servers have failed. */
class FetchProtocolTest {
  private static final int BROKER_MAX_BYTES = 100_000;

  @AutoClose
  private static final ProtocolFixture FIXTURE =
      new ProtocolFixture(
          2, Map.of("flush.interval.ms", "100", "fetch.max.bytes", "" + BROKER_MAX_BYTES));

  @Test
  void returnsNoDataAndNoErrorWhileColdReadIsSlow() {
    try (WireClient client = FIXTURE.createTopic("cold", 1)) {
      assertAppended(0, produceBatch(client, "cold", createBatch("a", "b")));
    }
    awaitUploads();
    FIXTURE.failover.setObjectStoreAvailable(false);
    try (WireClient client = FIXTURE.moveTopic("cold", 1)) {
      var waiting =
          getOnlyResult(
              client.<FetchResponseData>callBroker(
                  createFetchRequest("cold", 0, 1).setMinBytes(1).setMaxWaitMs(300),
                  FETCH_VERSION));
      assertError(Errors.NONE, waiting.errorCode());
      assertEquals(List.of(), readValues(waiting));
      assertEquals(List.of(0L, 2L), List.of(waiting.logStartOffset(), waiting.highWatermark()));
      FIXTURE.failover.setObjectStoreAvailable(true);
      assertEquals(
          List.of("a", "b"), readValues(awaitRecords(client, createFetchRequest("cold", 0, 1))));
    } finally {
      FIXTURE.failover.setObjectStoreAvailable(true);
    }
  }

  @Test
  void returnsTheSameBytesFromObjectsToFetchesThatDoNotWait() {
    FetchResponseData.PartitionData hot;
    try (WireClient client = FIXTURE.createTopic("unwaited", 1)) {
      assertAppended(0, produceBatch(client, "unwaited", createBatch("a", "b")));
      hot = fetchPartition(client, "unwaited", 1);
    }
    awaitUploads();
    try (WireClient client = FIXTURE.moveTopic("unwaited", 1)) {
      TestCluster.waitUntil(
          "a fetch returns the uploaded batch",
          () -> {
            var cold = fetchPartition(client, "unwaited", 1);
            assertError(Errors.NONE, cold.errorCode());
            if (FetchResponse.recordsSize(cold) == 0) {
              return false;
            }
            assertEquals(hot, cold);
            return true;
          });
    }
  }

  @Test
  void showsNoOffsetThatIsNotDurable() throws Exception {
    try (WireClient producer = FIXTURE.createTopic("pending", 1);
        WireClient consumer = FIXTURE.connectTo(0)) {
      Wal wal = FIXTURE.failover.getWal(0).wal();
      double batchCount = FIXTURE.getMetric(0, "tidelog_produce_batches_total");
      CompletableFuture<ListOffsetsPartitionResponse> lookup;
      FIXTURE.failover.setVolumeStalled(wal, true);
      try {
        producer.sendRequest(
            createProduceRequest("pending", createBatch("value")), PRODUCE_VERSION);
        TestCluster.waitUntil(
            "the batch has an offset",
            () -> FIXTURE.getMetric(0, "tidelog_produce_batches_total") > batchCount);
        var fetched = fetchPartition(consumer, "pending", 0);
        assertEquals(List.of(), readValues(fetched));
        assertEquals(0, fetched.highWatermark());
        // A broker that cannot write cannot know that it still owns the partition.
        assertError(Errors.NONE, fetchPartition(consumer, "pending", 5).errorCode());
        lookup =
            CompletableFuture.supplyAsync(
                () -> listOffset(consumer, "pending", ListOffsetsRequest.LATEST_TIMESTAMP));
        assertThrows(TimeoutException.class, () -> lookup.get(300, TimeUnit.MILLISECONDS));
      } finally {
        FIXTURE.failover.setVolumeStalled(wal, false);
      }
      assertAppended(0, getOnlyResult((ProduceResponseData) producer.receiveResponse()));
      assertError(Errors.NONE, getResult(lookup).errorCode());
      assertEquals(
          1, listOffset(consumer, "pending", ListOffsetsRequest.LATEST_TIMESTAMP).offset());
      assertError(
          Errors.OFFSET_OUT_OF_RANGE,
          awaitRecords(consumer, createFetchRequest("pending", 5, 1)).errorCode());
    }
  }

  @Test
  void appliesTheLimitsOfTheRequestAndOfTheBroker() {
    try (WireClient client = FIXTURE.createTopic("wide", 20)) {
      MemoryRecords batch = createBatch("x".repeat(10_000));
      for (int index = 0; index < 20; index++) {
        assertAppended(0, producePartition(client, "wide", index, batch));
      }
      int batchBytes = batch.sizeInBytes();
      assertEquals(batchBytes, fetchSizeBytes(client, 1));
      assertEquals(3 * batchBytes, fetchSizeBytes(client, 4 * batchBytes - 1));
      assertEquals(
          BROKER_MAX_BYTES / batchBytes * batchBytes, fetchSizeBytes(client, Integer.MAX_VALUE));
    }
  }

  @Test
  void reportsEveryChangeToSessionThatWasEvaluatedSeveralTimes() {
    try (WireClient producer = FIXTURE.createTopic("session", 3);
        WireClient consumer = FIXTURE.connectTo(0)) {
      FetchResponseData full =
          consumer.callBroker(
              createFetchRequest("session", 0, 3).setSessionEpoch(0), FETCH_VERSION);
      assertEquals(Map.of(0, 0L, 1, 0L, 2, 0L), getHighWatermarks(full));
      assertNotEquals(0, full.sessionId());

      // The first batch is below minBytes, so its evaluation must not count as sent.
      var incremental =
          new FetchRequestData()
              .setSessionId(full.sessionId())
              .setSessionEpoch(1)
              .setMinBytes(1000)
              .setMaxWaitMs(60_000);
      consumer.sendRequest(incremental, FETCH_VERSION);
      assertAppended(0, producePartition(producer, "session", 0, createBatch("small")));
      Polling.sleepFor(Duration.ofMillis(100));
      assertAppended(0, producePartition(producer, "session", 2, createBatch("x".repeat(1000))));
      assertEquals(
          Map.of(0, 1L, 2, 1L), getHighWatermarks((FetchResponseData) consumer.receiveResponse()));

      assertError(
          Errors.INVALID_FETCH_SESSION_EPOCH,
          consumer.<FetchResponseData>callBroker(incremental, FETCH_VERSION).errorCode());
      assertError(
          Errors.FETCH_SESSION_ID_NOT_FOUND,
          producer.<FetchResponseData>callBroker(incremental, FETCH_VERSION).errorCode());
    }
  }

  @Test
  void endsLongPollWhenAnotherRequestArrivesOrThePartitionMoves() {
    try (WireClient client = FIXTURE.createTopic("polled", 1)) {
      FetchRequestData poll =
          createFetchRequest("polled", 0, 1).setMinBytes(1).setMaxWaitMs(Integer.MAX_VALUE);
      poll.topics()
          .getFirst()
          .setTopicId(fetchMetadata(client, "polled", false).topics().find("polled").topicId());
      client.sendRequest(poll, 16);
      client.sendRequest(new ApiVersionsRequestData(), 0);
      assertError(
          Errors.NONE, getOnlyResult((FetchResponseData) client.receiveResponse()).errorCode());
      assertInstanceOf(ApiVersionsResponseData.class, client.receiveResponse());

      client.sendRequest(poll, 16);
      FIXTURE.moveTopic("polled", 1).close();
      assertError(
          Errors.NOT_LEADER_OR_FOLLOWER,
          getOnlyResult((FetchResponseData) client.receiveResponse()).errorCode());
      TestCluster.waitUntil(
          "the former owner names the new one",
          () -> {
            FetchResponseData response = client.callBroker(poll, 16);
            return getOnlyResult(response).currentLeader().leaderId() == 1
                && response.nodeEndpoints().find(1) != null;
          });
    }
  }

  @Test
  void findsFirstRecordAtOrAfterTimestampWithinBatchesOfEveryCodec() {
    long baseMs = System.currentTimeMillis() - 1000;
    int recordCount = 0;
    try (WireClient client = FIXTURE.createTopic("timed", 1)) {
      for (CompressionType codec : CompressionType.values()) {
        var records =
            IntStream.range(recordCount, recordCount + 3)
                .mapToObj(offset -> new SimpleRecord(baseMs + 10L * offset, new byte[1]))
                .toArray(SimpleRecord[]::new);
        assertAppended(
            recordCount,
            produceBatch(
                client,
                "timed",
                MemoryRecords.withRecords(Compression.of(codec).build(), records)));
        recordCount += records.length;
      }
      assertTimestampLookups(client, baseMs, recordCount);
    }
    awaitUploads();
    try (WireClient client = FIXTURE.moveTopic("timed", 1)) {
      assertTimestampLookups(client, baseMs, recordCount);
    }
  }

  @Test
  void keepsOffsetsAndAnswersOldEpochsAfterTheOldestRecordsAreDeleted() {
    int firstEpoch;
    try (WireClient client = FIXTURE.createTopic("trimmed", 1)) {
      firstEpoch = describePartition(client, "trimmed").leaderEpoch();
      assertAppended(0, produceBatch(client, "trimmed", createBatch("a", "b")));
    }
    awaitUploads();
    try (WireClient client = FIXTURE.moveTopic("trimmed", 1)) {
      assertEquals(2, findEpochEnd(client, "trimmed", -1, firstEpoch).endOffset());
      assertAppended(2, produceBatch(client, "trimmed", createBatch("c")));
      KafkaClients.deleteRecords(FIXTURE.admin, new TopicPartition("trimmed", 0), 2);

      assertEquals(
          2, listOffset(client, "trimmed", ListOffsetsRequest.EARLIEST_TIMESTAMP).offset());
      assertEquals(List.of("c"), readValues(fetchPartition(client, "trimmed", 2)));
      assertError(
          Errors.OFFSET_OUT_OF_RANGE,
          awaitRecords(client, createFetchRequest("trimmed", 1, 1)).errorCode());
      assertEquals(3, findEpochEnd(client, "trimmed", -1, firstEpoch).endOffset());
    }
  }

  @Test
  void reportsOneLeaderEpochInEveryApi() {
    FIXTURE.createTopic("epochs", 1).close();
    try (WireClient client = FIXTURE.moveTopic("epochs", 1)) {
      int epoch = describePartition(client, "epochs").leaderEpoch();
      assertTrue(epoch > 0);
      assertAppended(0, produceBatch(client, "epochs", createBatch("value")));
      assertEquals(
          epoch,
          FetchResponse.recordsOrFail(fetchPartition(client, "epochs", 0))
              .batches()
              .iterator()
              .next()
              .partitionLeaderEpoch());
      assertEquals(
          epoch, listOffset(client, "epochs", ListOffsetsRequest.LATEST_TIMESTAMP).leaderEpoch());
      assertEquals(epoch, listOffset(client, "epochs", 0).leaderEpoch());
      assertEquals(epoch, findEpochEnd(client, "epochs", epoch, epoch).leaderEpoch());
      assertError(
          Errors.FENCED_LEADER_EPOCH, findEpochEnd(client, "epochs", epoch - 1, 0).errorCode());
      assertError(
          Errors.UNKNOWN_LEADER_EPOCH, findEpochEnd(client, "epochs", epoch + 1, 0).errorCode());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "librdkafka, 2.1.1, NONE",
    "confluent-kafka-go, 2.2.0, NONE",
    "confluent-kafka-python, 2.0.2-rdkafka-2.2.0, NONE",
    "confluent-kafka-python, 2.1.1-rdkafka-2.3.0, FENCED_LEADER_EPOCH",
    "librdkafka, 2.14.1, FENCED_LEADER_EPOCH",
    "kgo, 2.1.1, FENCED_LEADER_EPOCH"
  })
  void validatesWithAnOlderEpochOnlyForClientsThatCannotUpdateIt(
      String name, String version, Errors expected) {
    String topic = name + "-" + version;
    FIXTURE.createTopic(topic, 1).close();
    try (WireClient client = FIXTURE.moveTopic(topic, 1)) {
      var _ =
          client.callBroker(
              new ApiVersionsRequestData()
                  .setClientSoftwareName(name)
                  .setClientSoftwareVersion(version),
              3);
      assertAppended(0, produceBatch(client, topic, createBatch("value")));
      int epoch = describePartition(client, topic).leaderEpoch();

      EpochEndOffset result = findEpochEnd(client, topic, epoch - 1, epoch - 1);

      assertError(expected, result.errorCode());
      assertEquals(expected == Errors.NONE ? 1 : -1, result.endOffset());
      assertError(
          Errors.UNKNOWN_LEADER_EPOCH, findEpochEnd(client, topic, epoch + 1, epoch).errorCode());
      FetchRequestData fetch = createFetchRequest(topic, 0, 1);
      fetch.topics().getFirst().partitions().getFirst().setCurrentLeaderEpoch(epoch - 1);
      assertError(
          Errors.FENCED_LEADER_EPOCH,
          getOnlyResult(client.<FetchResponseData>callBroker(fetch, FETCH_VERSION)).errorCode());
    }
  }

  @Test
  void listsAbortedTransactionsWithRecordsFromObjects() {
    FIXTURE.createTopic("aborted", 1).close();
    try (var producer =
        KafkaClients.createProducer(
            FIXTURE.failover.cluster.getBootstrap(), Map.of("transactional.id", "aborter"))) {
      producer.initTransactions();
      producer.beginTransaction();
      getResult(producer.send(new ProducerRecord<>("aborted", "value")));
      producer.abortTransaction();
    }
    try (WireClient client = FIXTURE.connectTo(0)) {
      TestCluster.waitUntil(
          "the marker is written",
          () -> fetchPartition(client, "aborted", 0).lastStableOffset() == 2);
    }
    awaitUploads();
    try (WireClient client = FIXTURE.moveTopic("aborted", 1)) {
      var result =
          awaitRecords(
              client,
              createFetchRequest("aborted", 0, 1)
                  .setIsolationLevel(IsolationLevel.READ_COMMITTED.id()));
      assertEquals(
          List.of(0L),
          result.abortedTransactions().stream().map(aborted -> aborted.firstOffset()).toList());
    }
  }

  /** KafkaJS does not sort the list. */
  @Test
  void listsAbortedTransactionsInTheOrderOfTheirRecords() {
    String bootstrap = FIXTURE.failover.cluster.getBootstrap();
    try (WireClient client = FIXTURE.createTopic("overlapping", 1);
        var first = KafkaClients.createProducer(bootstrap, Map.of("transactional.id", "first"));
        var second = KafkaClients.createProducer(bootstrap, Map.of("transactional.id", "second"))) {
      for (var producer : List.of(first, second)) {
        producer.initTransactions();
        producer.beginTransaction();
        getResult(producer.send(new ProducerRecord<>("overlapping", "value")));
      }
      second.abortTransaction();
      TestCluster.waitUntil(
          "the first marker is written",
          () -> fetchPartition(client, "overlapping", 0).highWatermark() == 3);
      first.abortTransaction();
      TestCluster.waitUntil(
          "the second marker is written",
          () -> fetchPartition(client, "overlapping", 0).lastStableOffset() == 4);
      assertAbortsInRecordOrder(client);
    }
    awaitUploads();
    try (WireClient client = FIXTURE.moveTopic("overlapping", 1)) {
      assertAbortsInRecordOrder(client);
    }
  }

  private static void assertAbortsInRecordOrder(WireClient client) {
    var request =
        createFetchRequest("overlapping", 0, 1)
            .setIsolationLevel(IsolationLevel.READ_COMMITTED.id());
    assertEquals(0, awaitRecords(client, request).abortedTransactions().getFirst().firstOffset());
  }

  /** Without an end offset, a consumer resets to the partition's end. */
  @Test
  void endsTheEpochsOfADeletedTopicAtTheStartOfItsSuccessor() {
    FIXTURE.createTopic("successor", 1).close();
    getResult(FIXTURE.admin.deleteTopics(List.of("successor")).all());
    try (WireClient client = FIXTURE.createTopic("successor", 1)) {
      assertAppended(0, produceBatch(client, "successor", createBatch("value")));

      EpochEndOffset result = findEpochEnd(client, "successor", -1, 1);

      assertEquals(1, result.leaderEpoch());
      assertEquals(0, result.endOffset());
      // Neither topic has had epoch 0, so a position with that default value is not truncated.
      assertEquals(1, findEpochEnd(client, "successor", 0, 0).endOffset());
      assertEquals(-1, findEpochEnd(client, "successor", -1, -1).endOffset());
    }
  }

  /** Sarama keeps only the last entry of a topic. */
  @Test
  void listsTopicOnceAfterItsConfigChanged() {
    try (WireClient client = FIXTURE.createTopic("grown", 1)) {
      assertError(Errors.NONE, fetchPartition(client, "grown", 0).errorCode());
      getResult(
          FIXTURE
              .admin
              .createPartitions(Map.of("grown", NewPartitions.increaseTo(2, List.of(List.of(0)))))
              .all());
      TestCluster.waitUntil(
          "broker 0 knows the partition",
          () ->
              fetchMetadata(client, "grown", false).topics().find("grown").partitions().size()
                  == 2);
      assertEquals(
          1,
          client
              .<FetchResponseData>callBroker(createFetchRequest("grown", 0, 2), FETCH_VERSION)
              .responses()
              .size());
    }
  }

  private static void assertTimestampLookups(WireClient client, long baseMs, int recordCount) {
    for (int offset = 0; offset < recordCount; offset++) {
      for (int earlierMs : new int[] {0, 5}) {
        var found = listOffset(client, "timed", baseMs + 10L * offset - earlierMs);
        assertEquals(
            List.of((long) offset, baseMs + 10L * offset),
            List.of(found.offset(), found.timestamp()));
      }
    }
    assertEquals(-1, listOffset(client, "timed", baseMs + 10L * recordCount).offset());
    assertEquals(
        recordCount - 1, listOffset(client, "timed", ListOffsetsRequest.MAX_TIMESTAMP).offset());
  }

  private static void awaitUploads() {
    TestCluster.waitUntil(
        "broker 0 has uploaded its WAL",
        () -> FIXTURE.getMetric(0, "tidelog_log_unuploaded_bytes") == 0);
  }

  /** Waits for records or an error. */
  private static FetchResponseData.PartitionData awaitRecords(
      WireClient client, FetchRequestData request) {
    return getOnlyResult(
        client.<FetchResponseData>callBroker(
            request.setMinBytes(1).setMaxWaitMs(80_000), FETCH_VERSION));
  }

  private static PartitionProduceResponse producePartition(
      WireClient client, String topic, int index, MemoryRecords batch) {
    ProduceRequestData request = createProduceRequest(topic, batch);
    request.topicData().iterator().next().partitionData().getFirst().setIndex(index);
    return getOnlyResult(client.<ProduceResponseData>callBroker(request, PRODUCE_VERSION));
  }

  private static int fetchSizeBytes(WireClient client, int maxBytes) {
    return client
        .<FetchResponseData>callBroker(
            createFetchRequest("wide", 0, 20).setMaxBytes(maxBytes), FETCH_VERSION)
        .responses()
        .getFirst()
        .partitions()
        .stream()
        .mapToInt(FetchResponse::recordsSize)
        .sum();
  }

  private static Map<Integer, Long> getHighWatermarks(FetchResponseData response) {
    return response.responses().stream()
        .flatMap(topic -> topic.partitions().stream())
        .collect(
            Collectors.toMap(
                partition -> partition.partitionIndex(), partition -> partition.highWatermark()));
  }

  private static EpochEndOffset findEpochEnd(
      WireClient client, String topic, int currentEpoch, int epoch) {
    var request = new OffsetForLeaderEpochRequestData();
    request
        .topics()
        .add(
            new OffsetForLeaderTopic()
                .setTopic(topic)
                .setPartitions(
                    List.of(
                        new OffsetForLeaderPartition()
                            .setCurrentLeaderEpoch(currentEpoch)
                            .setLeaderEpoch(epoch))));
    return client
        .<OffsetForLeaderEpochResponseData>callBroker(request, 4)
        .topics()
        .find(topic)
        .partitions()
        .getFirst();
  }
}
