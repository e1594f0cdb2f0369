package io.tidelog.system.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.ExpectedFailure;
import io.tidelog.system.protocol.Batches;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Sends the requests of Go producers with outdated metadata. */
class DefaultGoProducerTest {
  private static final int KAFKA_GO_PRODUCE_VERSION = 8;
  private static final int FRANZ_GO_PRODUCE_VERSION = 13;
  private static final int MAX_MOVE_MS = 5_000;

  @AutoClose
  private static final KafkaFixture FIXTURE = new KafkaFixture(Map.of("balancer.enabled", "false"));

  /** kafka-go retries at the former leader until a timer of up to 6 s refreshes its metadata. */
  @Test
  void acknowledgesARetryOfKafkaGoFiveSecondsAfterAMove() throws InterruptedException {
    FIXTURE.createTopic("moved", 1);
    FIXTURE.moveTopics(0, "moved");
    try (WireClient client = FIXTURE.connectTo(0)) {
      client.setClientId("");
      var _ = client.callBroker(new ApiVersionsRequestData(), 0);
      FIXTURE.moveTopics(1, "moved");
      Thread.sleep(MAX_MOVE_MS);

      assertEquals(
          Errors.NONE, sendBatch(client, "moved", Uuid.ZERO_UUID, KAFKA_GO_PRODUCE_VERSION));
    }
  }

  /** franz-go keeps the first id of a topic, whatever later metadata says. */
  @Test
  @ExpectedFailure(bug = "J33")
  void acknowledgesFranzGoInARecreatedTopic() throws Exception {
    FIXTURE.createTopic("recreated", 1);
    List<String> topicNames = List.of("recreated");
    Uuid firstTopicId =
        FIXTURE
            .getAdmin()
            .describeTopics(topicNames)
            .allTopicNames()
            .get()
            .get("recreated")
            .topicId();
    FIXTURE.getAdmin().deleteTopics(topicNames).all().get();
    FIXTURE.createTopic("recreated", 1);
    FIXTURE.moveTopics(0, "recreated");
    try (WireClient client = FIXTURE.connectTo(0)) {
      var _ =
          client.callBroker(
              new ApiVersionsRequestData()
                  .setClientSoftwareName("kgo")
                  .setClientSoftwareVersion("1.22.5"),
              3);

      assertEquals(
          Errors.NONE, sendBatch(client, "recreated", firstTopicId, FRANZ_GO_PRODUCE_VERSION));
    }
  }

  private static Errors sendBatch(WireClient client, String topicName, Uuid topicId, int version) {
    ProduceRequestData request =
        Batches.createProduceRequest(topicName, Batches.createBatch("value"));
    request.topicData().iterator().next().setTopicId(topicId);
    ProduceResponseData response = client.callBroker(request, version);
    return Errors.forCode(Batches.getOnlyResult(response).errorCode());
  }
}
