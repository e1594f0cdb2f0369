package io.tidelog.system.protocol;

import static io.tidelog.system.protocol.Batches.createBatch;
import static io.tidelog.system.protocol.Batches.createFetchRequest;
import static io.tidelog.system.protocol.Batches.createIdempotentBatch;
import static io.tidelog.system.protocol.Batches.createProduceRequest;
import static io.tidelog.system.protocol.Batches.createRecords;
import static io.tidelog.system.protocol.Batches.editBatch;
import static io.tidelog.system.protocol.Batches.getOnlyResult;
import static io.tidelog.system.protocol.Batches.readValues;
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
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.history.api.RecordBatches;
import io.tidelog.metadata.model.Wal;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Produce in the situations in which other Kafka-protocol servers have failed their clients. */
class ProduceProtocolTest {
  @AutoClose private static final ProtocolFixture FIXTURE = new ProtocolFixture(2, Map.of());

  @Test
  void storesEveryCodecAtEveryVersionAndServesItAtEveryVersion() {
    try (WireClient client = FIXTURE.createTopic("versions", 1)) {
      Uuid topicId = fetchMetadata(client, "versions", false).topics().find("versions").topicId();
      List<String> expected = new ArrayList<>();
      for (short version : ApiKeys.PRODUCE.allVersions()) {
        for (CompressionType codec : CompressionType.values()) {
          String value = codec + "-" + version;
          ProduceRequestData request =
              createProduceRequest(
                  "versions",
                  MemoryRecords.withRecords(Compression.of(codec).build(), createRecords(value)));
          request.topicData().iterator().next().setTopicId(topicId);
          var result = getOnlyResult(client.<ProduceResponseData>callBroker(request, version));
          if (codec == CompressionType.ZSTD && version < 7) {
            assertError(Errors.UNSUPPORTED_COMPRESSION_TYPE, result.errorCode());
          } else {
            assertAppended(expected.size(), result);
            expected.add(value);
          }
        }
      }
      for (short version : ApiKeys.FETCH.allVersions()) {
        FetchRequestData request = createFetchRequest("versions", 0, 1);
        request.topics().getFirst().setTopicId(topicId);
        var result = getOnlyResult(client.<FetchResponseData>callBroker(request, version));
        assertEquals(expected, readValues(result), "version " + version);
        assertEquals(-1, result.preferredReadReplica());
        assertEquals(expected.size(), result.lastStableOffset());
      }
    }
  }

  /** The client's parser verifies each correlation id. */
  @Test
  void answersPipelinedRequestsInOrder() {
    try (WireClient client = FIXTURE.createTopic("pipelined", 1)) {
      for (int index = 0; index < 100; index++) {
        client.sendRequest(
            createProduceRequest("pipelined", createBatch("value")), PRODUCE_VERSION);
        client.sendRequest(createProduceRequest("missing", createBatch("value")), PRODUCE_VERSION);
        if (index % 10 == 0) {
          client.sendRequest(new ApiVersionsRequestData(), 0);
        }
      }
      for (int index = 0; index < 100; index++) {
        assertAppended(index, receiveResult(client));
        assertError(Errors.UNKNOWN_TOPIC_OR_PARTITION, receiveResult(client).errorCode());
        if (index % 10 == 0) {
          assertInstanceOf(ApiVersionsResponseData.class, client.receiveResponse());
        }
      }
    }
  }

  @Test
  void answersNothingForAcksZeroAndClosesTheConnectionOnError() {
    try (WireClient client = FIXTURE.createTopic("unacknowledged", 1)) {
      var header =
          new RequestHeader(
              ApiKeys.PRODUCE, (short) PRODUCE_VERSION, WireClient.DEFAULT_CLIENT_ID, -1);
      client.sendBytes(
          WireClient.encodeRequest(
              header,
              createProduceRequest("unacknowledged", createBatch("first")).setAcks((short) 0)));
      assertAppended(1, produceBatch(client, "unacknowledged", createBatch("second")));
      client.sendBytes(
          WireClient.encodeRequest(
              header, createProduceRequest("missing", createBatch("third")).setAcks((short) 0)));
      assertTrue(client.isClosedByServer());
    }
  }

  @Test
  void answersRetriesOfTheLastFiveBatchesWithTheirOffsetsAlsoAfterMove() {
    MemoryRecords firstBatch = createIdempotentBatch(1, 0, 0, "value");
    try (WireClient first = FIXTURE.createTopic("retried", 1)) {
      assertAppended(0, produceBatch(first, "retried", firstBatch));
      for (int sequence = 1; sequence < 6; sequence++) {
        assertAppended(
            sequence,
            produceBatch(first, "retried", createIdempotentBatch(1, 0, sequence, "value")));
      }
      assertRetriesAreDeduplicated(first, firstBatch);
    }
    try (WireClient second = FIXTURE.moveTopic("retried", 1)) {
      assertRetriesAreDeduplicated(second, firstBatch);
      assertAppended(6, produceBatch(second, "retried", createIdempotentBatch(1, 0, 6, "value")));
    }
  }

  @Test
  void refusesLaterBatchesUntilTheRefusedFirstBatchArrives() {
    FIXTURE.createTopic("opening", 1).close();
    try (WireClient client = FIXTURE.connectTo(1)) {
      TestCluster.waitUntil(
          "broker 1 knows the topic",
          () -> fetchMetadata(client, "opening", false).topics().find("opening").errorCode() == 0);
      var refusal = produceBatch(client, "opening", createIdempotentBatch(1, 0, 0, "first"));
      assertError(Errors.NOT_LEADER_OR_FOLLOWER, refusal.errorCode());
      assertEquals(-1, refusal.baseOffset());
      assertEquals(0, refusal.currentLeader().leaderId());

      FIXTURE.moveTopic("opening", 1).close();
      assertError(
          Errors.NOT_ENOUGH_REPLICAS,
          produceBatch(client, "opening", createIdempotentBatch(1, 0, 1, "second")).errorCode());
      assertAppended(0, produceBatch(client, "opening", createIdempotentBatch(1, 0, 0, "first")));
      assertAppended(1, produceBatch(client, "opening", createIdempotentBatch(1, 0, 1, "second")));
    }
  }

  @Test
  void acceptsHigherEpochAtSequenceZeroAndRefusesLowerEpoch() {
    try (WireClient client = FIXTURE.createTopic("epochs", 1)) {
      assertAppended(0, produceBatch(client, "epochs", createIdempotentBatch(1, 0, 0, "value")));
      assertError(
          Errors.OUT_OF_ORDER_SEQUENCE_NUMBER,
          produceBatch(client, "epochs", createIdempotentBatch(1, 1, 1, "value")).errorCode());
      assertAppended(1, produceBatch(client, "epochs", createIdempotentBatch(1, 1, 0, "value")));
      assertError(
          Errors.INVALID_PRODUCER_EPOCH,
          produceBatch(client, "epochs", createIdempotentBatch(1, 0, 1, "value")).errorCode());
    }
  }

  @Test
  void timesProducerStateByTheBrokersClock() {
    try (WireClient client = FIXTURE.createTopic("untimed", 1)) {
      MemoryRecords batch =
          MemoryRecords.withIdempotentRecords(
              Compression.NONE,
              1,
              (short) 0,
              0,
              new SimpleRecord(RecordBatch.NO_TIMESTAMP, new byte[1]));
      long startMs = System.currentTimeMillis();
      assertAppended(0, produceBatch(client, "untimed", batch));
      assertAppended(0, produceBatch(client, "untimed", batch));
      var partition = new TopicPartition("untimed", 0);
      var producer =
          KafkaClients.getResult(
                  FIXTURE.admin.describeProducers(List.of(partition)).partitionResult(partition))
              .activeProducers()
              .getFirst();
      assertTrue(
          Math.abs(producer.lastTimestamp() - startMs) < TestCluster.TIMEOUT.toMillis(),
          producer::toString);
    }
  }

  @Test
  void acceptsAnySequenceAfterExpiryAndWrapsSequencesWithinBatch() {
    try (var fixture = new ProtocolFixture(1, Map.of("producer.id.expiration.ms", "2000"));
        WireClient client = fixture.createTopic("expiring", 1)) {
      assertAppended(0, produceBatch(client, "expiring", createIdempotentBatch(1, 0, 0, "value")));
      var partition = new TopicPartition("expiring", 0);
      TestCluster.waitUntil(
          "the producer expires",
          () ->
              KafkaClients.getResult(
                      fixture
                          .admin
                          .describeProducers(List.of(partition))
                          .partitionResult(partition))
                  .activeProducers()
                  .isEmpty());
      MemoryRecords wrapping = createIdempotentBatch(1, 0, Integer.MAX_VALUE - 1, "a", "b", "c");
      for (int round = 0; round < 2; round++) {
        assertError(
            Errors.NOT_ENOUGH_REPLICAS, produceBatch(client, "expiring", wrapping).errorCode());
      }
      for (MemoryRecords batch : List.of(wrapping, createIdempotentBatch(1, 0, 1, "d"), wrapping)) {
        client.sendRequest(createProduceRequest("expiring", batch), PRODUCE_VERSION);
      }
      assertAppended(1, receiveResult(client));
      assertAppended(4, receiveResult(client));
      assertAppended(1, receiveResult(client));
    }
  }

  @ParameterizedTest
  @ValueSource(shorts = {-1, 1})
  void reportsUnknownOutcomeOfFailedWalAsRetriableAndStoresTheRetryOnce(short acks) {
    try (var fixture = new ProtocolFixture(2, Map.of("wal.stall.timeout.ms", "2000"));
        WireClient client = fixture.createTopic("stalled", 1)) {
      MemoryRecords batch = createIdempotentBatch(1, 0, 0, "value");
      Wal wal = fixture.failover.getWal(0).wal();
      fixture.failover.setVolumeStalled(wal, true);
      client.sendRequest(createProduceRequest("stalled", batch).setAcks(acks), PRODUCE_VERSION);
      var result = receiveResult(client);
      assertError(Errors.REQUEST_TIMED_OUT, result.errorCode());
      assertEquals(-1, result.baseOffset());
      fixture.failover.setVolumeStalled(wal, false);
      TestCluster.waitUntil(
          "the retry succeeds",
          () -> {
            try (WireClient leader =
                fixture.connectTo(Math.max(0, describePartition(client, "stalled").leaderId()))) {
              Errors error = Errors.forCode(produceBatch(leader, "stalled", batch).errorCode());
              assertTrue(
                  error == Errors.NONE || error.exception() instanceof RetriableException,
                  error::name);
              return error == Errors.NONE;
            }
          });
      var partition = new TopicPartition("stalled", 0);
      assertEquals(
          1,
          KafkaClients.getResult(
                  fixture
                      .admin
                      .listOffsets(Map.of(partition, OffsetSpec.latest()))
                      .partitionResult(partition))
              .offset());
    }
  }

  @Test
  void derivesMissingMaximumTimestampFromTheRecords() {
    try (WireClient client = FIXTURE.createTopic("unset", 1)) {
      long nowMs = System.currentTimeMillis();
      MemoryRecords batch =
          MemoryRecords.withRecords(
              Compression.gzip().build(),
              new SimpleRecord(nowMs, new byte[1]),
              new SimpleRecord(nowMs - 5, new byte[1]));
      assertAppended(
          0,
          produceBatch(
              client,
              "unset",
              editBatch(batch, bytes -> bytes.putLong(RecordBatches.MAX_TIMESTAMP_OFFSET, -1))));
      RecordBatch stored =
          FetchResponse.recordsOrFail(fetchPartition(client, "unset", 0))
              .batches()
              .iterator()
              .next();
      stored.ensureValid();
      assertEquals(nowMs, stored.maxTimestamp());
      assertEquals(0, listOffset(client, "unset", nowMs).offset());
    }
  }

  @Test
  void refusesMalformedBatchesBeforeAssigningOffsets() {
    try (WireClient client = FIXTURE.createTopic("malformed", 1)) {
      for (CompressionType codec : CompressionType.values()) {
        MemoryRecords valid =
            MemoryRecords.withRecords(Compression.of(codec).build(), createRecords("a", "b"));
        for (BatchDefect defect : BatchDefect.values()) {
          var result = produceBatch(client, "malformed", defect.applyTo(valid));
          assertEquals(defect.error, Errors.forCode(result.errorCode()), codec + " " + defect);
          assertEquals(-1, result.baseOffset());
        }
      }
      assertAppended(0, produceBatch(client, "malformed", createBatch("valid")));
    }
  }

  private static void assertRetriesAreDeduplicated(WireClient client, MemoryRecords firstBatch) {
    for (int sequence = 1; sequence < 6; sequence++) {
      assertAppended(
          sequence,
          produceBatch(client, "retried", createIdempotentBatch(1, 0, sequence, "value")));
    }
    assertError(
        Errors.DUPLICATE_SEQUENCE_NUMBER, produceBatch(client, "retried", firstBatch).errorCode());
    assertEquals(6, listOffset(client, "retried", ListOffsetsRequest.LATEST_TIMESTAMP).offset());
  }

  private static PartitionProduceResponse receiveResult(WireClient client) {
    return getOnlyResult((ProduceResponseData) client.receiveResponse());
  }
}
