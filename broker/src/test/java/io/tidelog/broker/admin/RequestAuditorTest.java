package io.tidelog.broker.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.broker.network.ApiRegistry;
import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.ClientStates;
import io.tidelog.metadata.model.AuditEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.DescribeGroupsRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestAuditorTest {
  private final ApiRegistry registry = new ApiRegistry();
  private final List<AuditEvent> events = new ArrayList<>();
  private final ClientState client = ClientStates.createClient();

  @BeforeEach
  void registerHandlers() {
    var accepted =
        new OffsetCommitResponseData.OffsetCommitResponseTopic()
            .setPartitions(List.of(new OffsetCommitResponseData.OffsetCommitResponsePartition()));
    registry.registerHandler(
        ApiKeys.OFFSET_COMMIT,
        9,
        9,
        _ ->
            CompletableFuture.completedFuture(
                new OffsetCommitResponseData().setTopics(List.of(accepted))));
    registry.registerHandler(
        ApiKeys.DESCRIBE_GROUPS,
        5,
        5,
        _ -> CompletableFuture.completedFuture(new DescribeGroupsResponseData()));
    RequestAuditor.wrapHandlers(registry, events::add);
  }

  @ParameterizedTest
  @ValueSource(strings = {"consumer-1", "adminclient-1"})
  void recordsNoCommitOfAnApplication(String clientId) {
    commitOffset(clientId, -1, 1);
    commitOffset(clientId, -1, 2);
    commitOffset(clientId, 5, 3);

    assertEquals(List.of(), events);
  }

  @Test
  void recordsOneCommitAfterADescriptionOfTheGroup() {
    sendRequest(
        "tool",
        new DescribeGroupsRequest.Builder(new DescribeGroupsRequestData()).build((short) 5));
    commitOffset("tool", -1, 7);
    commitOffset("tool", -1, 8);

    assertEquals(
        List.of(new AuditEvent.Change("Set offsets", "group billing", null, "orders-0=7")),
        events.stream().map(AuditEvent::change).toList());
  }

  private void commitOffset(String clientId, int generationId, long offset) {
    var topic =
        new OffsetCommitRequestData.OffsetCommitRequestTopic()
            .setName("orders")
            .setPartitions(
                List.of(
                    new OffsetCommitRequestData.OffsetCommitRequestPartition()
                        .setCommittedOffset(offset)));
    sendRequest(
        clientId,
        new OffsetCommitRequest(
            new OffsetCommitRequestData()
                .setGroupId("billing")
                .setGenerationIdOrMemberEpoch(generationId)
                .setTopics(List.of(topic)),
            (short) 9));
  }

  private void sendRequest(String clientId, AbstractRequest body) {
    var _ =
        registry
            .getRegistrations()
            .get(body.apiKey())
            .handler()
            .handleRequest(ClientStates.createRequest(client, clientId, body))
            .join();
  }
}
