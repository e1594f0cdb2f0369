package io.tidelog.broker.transaction;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.broker.network.ClientStates;
import io.tidelog.broker.network.KafkaRequest;
import java.util.List;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.junit.jupiter.api.Test;

class StalledOffsetCommitsTest {
  private static final ProducerIdentity PRODUCER = new ProducerIdentity(1, (short) 0);
  private static final long PARTITION_ID = 7;

  private long brokerEpoch = 1;
  private long nowNs;
  private final StalledOffsetCommits commits =
      new StalledOffsetCommits(_ -> brokerEpoch, () -> nowNs);

  @Test
  void closesReplacementsUntilTheCommitArrives() {
    assertTrue(shouldClose(addOffsets("librdkafka")));
    assertTrue(shouldClose(openConnection("librdkafka", "client")));
    KafkaRequest connection = openConnection("librdkafka", "client");
    commits.onVerification(PRODUCER, List.of(PARTITION_ID));
    assertFalse(shouldClose(connection));
  }

  @Test
  void stopsClosingReplacementsAfterItsTimeout() {
    assertTrue(shouldClose(addOffsets("librdkafka")));
    nowNs += StalledOffsetCommits.MAX_REPETITION_NS;
    assertFalse(shouldClose(openConnection("librdkafka", "client")));
  }

  @Test
  void keepsASlowTransactionThatCommitsOffsetsTwice() {
    KafkaRequest connection = addOffsets("librdkafka");
    commits.onVerification(PRODUCER, List.of(PARTITION_ID));
    commits.onOffsetsAdded(connection, PRODUCER, PARTITION_ID);
    assertFalse(shouldClose(connection));
    commits.onTransactionEnd(PRODUCER);
    brokerEpoch++;
    assertFalse(shouldClose(connection));
  }

  @Test
  void closesAfterTheTakeoverOfACoordinatorThatHadReceivedTheCommit() {
    KafkaRequest connection = addOffsets("librdkafka");
    commits.onVerification(PRODUCER, List.of(PARTITION_ID));
    brokerEpoch = StalledOffsetCommits.NO_COORDINATOR;
    assertFalse(shouldClose(connection));
    brokerEpoch = 2;
    assertTrue(shouldClose(connection));
  }

  @Test
  void keepsTheConnectionsOfOtherClients() {
    assertFalse(shouldClose(addOffsets("apache-kafka-java")));
    KafkaRequest earlier = openConnection("librdkafka", "client");
    assertTrue(shouldClose(addOffsets("librdkafka")));
    assertFalse(shouldClose(earlier));
    assertFalse(shouldClose(openConnection("librdkafka", "other")));
    assertFalse(
        shouldClose(
            ClientStates.createRequest(
                openConnection("librdkafka", "client").client(),
                "client",
                new HeartbeatRequest.Builder(new HeartbeatRequestData()).build())));
  }

  private KafkaRequest openConnection(String softwareName, String clientId) {
    KafkaRequest request =
        ClientStates.createRequest(
            ClientStates.createClient(softwareName, "1"),
            clientId,
            new ApiVersionsRequest.Builder().build());
    commits.onHandshake(request);
    return request;
  }

  private KafkaRequest addOffsets(String softwareName) {
    KafkaRequest request = openConnection(softwareName, "client");
    commits.onOffsetsAdded(request, PRODUCER, PARTITION_ID);
    return request;
  }

  private boolean shouldClose(KafkaRequest request) {
    return ClientStates.shouldClose(request.client());
  }
}
