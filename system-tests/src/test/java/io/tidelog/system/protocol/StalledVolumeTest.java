package io.tidelog.system.protocol;

import static io.tidelog.system.protocol.Batches.createIdempotentBatch;
import static io.tidelog.system.protocol.Batches.createProduceRequest;
import static io.tidelog.system.protocol.ProtocolFixture.PRODUCE_VERSION;
import static io.tidelog.system.protocol.ProtocolFixture.assertAppended;
import static io.tidelog.system.protocol.ProtocolFixture.assertError;
import static io.tidelog.system.protocol.ProtocolFixture.fetchPartition;
import static io.tidelog.system.protocol.ProtocolFixture.produceBatch;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Produce on a broker whose volume stalls and whose WAL is not retired. */
class StalledVolumeTest {
  private static final String NAME = "stalled";
  private static final int TIMEOUT_MS = 1_000;

  @AutoClose
  private final ProtocolFixture fixture =
      new ProtocolFixture(1, Map.of("wal.stall.timeout.ms", "600000"));

  @Test
  void timesOutEachRequestAndAnswersItsRetryWithTheOriginalOffset() {
    try (WireClient client = fixture.createTopic(NAME, 1)) {
      MemoryRecords first = createIdempotentBatch(7, 0, 0, "first");
      MemoryRecords second = createIdempotentBatch(7, 0, 1, "second");
      setVolumeStalled(true);
      assertTimedOut(client, createProduceRequest(NAME, first), createProduceRequest(NAME, second));
      assertTimedOut(client, createProduceRequest(NAME, first));
      assertEquals(0, fetchPartition(client, NAME, 0).highWatermark());

      setVolumeStalled(false);
      assertAppended(0, produceBatch(client, NAME, first));
      assertAppended(1, produceBatch(client, NAME, second));
      assertEquals(List.of("first", "second"), Batches.readValues(fetchPartition(client, NAME, 0)));
    }
  }

  @Test
  void timesOutARequestThatWaitsForItsTransactionCoordinator() {
    try (WireClient client = fixture.createTopic(NAME, 1)) {
      InitProducerIdResponseData producer = initializeProducer(client);
      MemoryRecords batch =
          MemoryRecords.withTransactionalRecords(
              Compression.NONE,
              producer.producerId(),
              producer.producerEpoch(),
              0,
              Batches.createRecords("value"));
      setVolumeStalled(true);
      assertTimedOut(client, createProduceRequest(NAME, batch).setTransactionalId(NAME));
    }
  }

  private void setVolumeStalled(boolean stalled) {
    fixture
        .failover
        .admin
        .fetchView()
        .wals()
        .values()
        .forEach(wal -> fixture.failover.setVolumeStalled(wal, stalled));
  }

  /** Pipelines the requests. */
  private static void assertTimedOut(WireClient client, ProduceRequestData... requests) {
    for (ProduceRequestData request : requests) {
      client.sendRequest(request.setTimeoutMs(TIMEOUT_MS), PRODUCE_VERSION);
    }
    for (var _ : requests) {
      assertError(
          Errors.REQUEST_TIMED_OUT,
          Batches.getOnlyResult((ProduceResponseData) client.receiveResponse()).errorCode());
    }
  }

  private static InitProducerIdResponseData initializeProducer(WireClient client) {
    var response = new AtomicReference<InitProducerIdResponseData>();
    TestCluster.waitUntil(
        "the transaction coordinator has initialized the producer",
        () -> {
          client.callBroker(
              new FindCoordinatorRequestData()
                  .setKeyType(CoordinatorType.TRANSACTION.id())
                  .setKey(NAME),
              3);
          response.set(
              client.callBroker(
                  new InitProducerIdRequestData()
                      .setTransactionalId(NAME)
                      .setTransactionTimeoutMs(60_000),
                  5));
          return response.get().errorCode() == Errors.NONE.code();
        });
    return response.get();
  }
}
