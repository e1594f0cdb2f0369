package io.tidelog.system.protocol;

import static io.tidelog.system.protocol.Batches.createIdempotentBatch;
import static io.tidelog.system.protocol.ProtocolFixture.assertAppended;
import static io.tidelog.system.protocol.ProtocolFixture.assertError;
import static io.tidelog.system.protocol.ProtocolFixture.produceBatch;

import io.tidelog.common.ExpectedFailure;
import io.tidelog.system.compatibility.WireClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Producers that send sequence 0 again within an epoch, with new records or as a retry. */
class SequenceRestartTest {
  @AutoClose private static final ProtocolFixture FIXTURE = new ProtocolFixture(2, Map.of());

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

  @Test
  @ExpectedFailure(bug = "pipelines-1")
  void acknowledgesNoEarlierSequenceOnceAnUnknownClientHasReusedOne() {
    acknowledgesNoNewBatchAfterRestart("other", 20);

    assertAnswer(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, createIdempotentBatch(1, 0, 1, "new"));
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
  @ExpectedFailure(bug = "clients-1")
  void refusesRestartOfUnknownClientWithinTheLastFiveBatches() {
    acknowledgesNoNewBatchAfterRestart("other", 3);
  }

  /** The partition moves after the first batch, so that its new owner knows that batch's offset. */
  private void storeBatches(String softwareName, int batchCount, String timestampType) {
    client = FIXTURE.createTopic(topic, 1, Map.of("message.timestamp.type", timestampType));
    for (int sequence = 0; sequence < batchCount; sequence++) {
      storedBatches.add(createIdempotentBatch(1, 0, sequence, "old"));
      assertAppended(sequence, produceBatch(client, topic, storedBatches.getLast()));
      if (sequence == 0) {
        client.close();
        client = FIXTURE.moveTopic(topic, 1);
      }
    }
    client.callBroker(
        new ApiVersionsRequestData()
            .setClientSoftwareName(softwareName)
            .setClientSoftwareVersion("1"),
        3);
  }

  private void assertAnswer(Errors expected, MemoryRecords batch) {
    assertError(expected, produceBatch(client, topic, batch).errorCode());
  }
}
