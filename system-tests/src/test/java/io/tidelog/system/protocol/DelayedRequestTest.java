package io.tidelog.system.protocol;

import static io.tidelog.system.protocol.ProtocolFixture.assertAppended;
import static io.tidelog.system.protocol.ProtocolFixture.assertError;
import static io.tidelog.system.protocol.ProtocolFixture.produceBatch;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.common.ExpectedFailure;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeated requests whose bytes equal those of a legitimate new request. */
class DelayedRequestTest {
  private static final String NAME = "delayed";
  private static final int VERSION = 3;

  @AutoClose private static final ProtocolFixture FIXTURE = new ProtocolFixture(1, Map.of());

  @ParameterizedTest
  @ValueSource(strings = {"apache-kafka-java", "librdkafka"})
  void endsATransactionFromAnotherConnectionOnlyAtItsRetry(String name) {
    try (WireClient client = FIXTURE.createTopic(name, 1);
        WireClient otherClient = FIXTURE.connectTo(0)) {
      for (WireClient connection : List.of(client, otherClient)) {
        callWithRetries(
            connection,
            new ApiVersionsRequestData().setClientSoftwareName(name).setClientSoftwareVersion("2"),
            ApiVersionsResponseData::errorCode);
      }
      callWithRetries(
          client,
          new FindCoordinatorRequestData()
              .setKeyType(CoordinatorType.TRANSACTION.id())
              .setKey(name),
          FindCoordinatorResponseData::errorCode);
      InitProducerIdResponseData producer =
          callWithRetries(
              client,
              new InitProducerIdRequestData()
                  .setTransactionalId(name)
                  .setTransactionTimeoutMs(60_000),
              InitProducerIdResponseData::errorCode);
      var abort =
          new EndTxnRequestData()
              .setTransactionalId(name)
              .setProducerId(producer.producerId())
              .setProducerEpoch(producer.producerEpoch());
      EndTxnRequestData commit = abort.duplicate().setCommitted(true);
      beginTransaction(client, name, producer);
      assertEndTxnError(Errors.NONE, client, commit);

      beginTransaction(client, name, producer);
      assertEndTxnError(Errors.CONCURRENT_TRANSACTIONS, otherClient, commit);
      assertError(
          Errors.NONE, callWithRetries(client, abort, EndTxnResponseData::errorCode).errorCode());

      beginTransaction(client, name, producer);
      assertEndTxnError(Errors.CONCURRENT_TRANSACTIONS, otherClient, commit);
      assertEndTxnError(Errors.NONE, otherClient, commit);

      beginTransaction(client, name, producer);
      beginTransaction(otherClient, name, producer);
      assertEndTxnError(Errors.CONCURRENT_TRANSACTIONS, otherClient, abort);
    }
  }

  @Test
  @ExpectedFailure(bug = "J32")
  void ignoresDelayedCommitOfThePreviousTransaction() {
    try (WireClient client = FIXTURE.createTopic(NAME, 1);
        WireClient timedOutClient = FIXTURE.connectTo(0)) {
      callWithRetries(
          client,
          new FindCoordinatorRequestData()
              .setKeyType(CoordinatorType.TRANSACTION.id())
              .setKey(NAME),
          FindCoordinatorResponseData::errorCode);
      InitProducerIdResponseData producer =
          callWithRetries(
              client,
              new InitProducerIdRequestData()
                  .setTransactionalId(NAME)
                  .setTransactionTimeoutMs(60_000),
              InitProducerIdResponseData::errorCode);
      var commit =
          new EndTxnRequestData()
              .setTransactionalId(NAME)
              .setProducerId(producer.producerId())
              .setProducerEpoch(producer.producerEpoch())
              .setCommitted(true);
      beginTransaction(client, NAME, producer);
      callWithRetries(client, commit, EndTxnResponseData::errorCode);
      beginTransaction(client, NAME, producer);
      callWithRetries(timedOutClient, commit, EndTxnResponseData::errorCode);

      EndTxnRequestData abort = commit.duplicate().setCommitted(false);
      assertError(
          Errors.NONE, callWithRetries(client, abort, EndTxnResponseData::errorCode).errorCode());
    }
  }

  @Test
  @ExpectedFailure(bug = "J32")
  void recognizesRetryInNewEpoch() {
    try (WireClient client = FIXTURE.createTopic("epochs", 1)) {
      for (int epoch = 0; epoch < 2; epoch++) {
        assertAppended(
            0, produceBatch(client, "epochs", Batches.createIdempotentBatch(1, epoch, 0, "value")));
      }
    }
  }

  private static void assertEndTxnError(
      Errors expected, WireClient client, EndTxnRequestData request) {
    EndTxnResponseData response = client.callBroker(request, VERSION);
    assertError(expected, response.errorCode());
  }

  private static void beginTransaction(
      WireClient client, String name, InitProducerIdResponseData producer) {
    var request =
        new AddPartitionsToTxnRequestData()
            .setV3AndBelowTransactionalId(name)
            .setV3AndBelowProducerId(producer.producerId())
            .setV3AndBelowProducerEpoch(producer.producerEpoch());
    request
        .v3AndBelowTopics()
        .add(new AddPartitionsToTxnTopic().setName(name).setPartitions(List.of(0)));
    callWithRetries(
        client,
        request,
        (AddPartitionsToTxnResponseData response) ->
            response
                .resultsByTopicV3AndBelow()
                .find(name)
                .resultsByPartition()
                .find(0)
                .partitionErrorCode());
  }

  @CanIgnoreReturnValue
  static <T extends ApiMessage> T callWithRetries(
      WireClient client, ApiMessage request, Function<T, Short> getErrorCode) {
    var response = new AtomicReference<T>();
    TestCluster.waitUntil(
        "no retriable error for " + request,
        () -> {
          response.set(client.callBroker(request, VERSION));
          Errors error = Errors.forCode(getErrorCode.apply(response.get()));
          return !(error.exception() instanceof RetriableException);
        });
    return response.get();
  }
}
