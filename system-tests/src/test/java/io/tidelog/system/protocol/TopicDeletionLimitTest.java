package io.tidelog.system.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.system.compatibility.WireClient;
import java.util.Collections;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The results for unknown topic ids have equal keys, so collecting them takes cubic time. */
class TopicDeletionLimitTest {
  private static final int MAX_UNKNOWN_ID_COUNT = 512;

  @AutoClose private final ProtocolFixture fixture = new ProtocolFixture(1, Map.of());

  @Test
  void closesConnectionThatDeletesTooManyUnknownIdsAndServesOthers() {
    try (WireClient client = fixture.connectTo(0)) {
      client.sendRequest(createDeletion(20_000), 6);
      assertTrue(client.isClosedByServer());
    }
    try (WireClient client = fixture.connectTo(0)) {
      DeleteTopicsResponseData response =
          client.callBroker(createDeletion(MAX_UNKNOWN_ID_COUNT), 6);
      assertEquals(
          Collections.nCopies(MAX_UNKNOWN_ID_COUNT, Errors.UNKNOWN_TOPIC_ID),
          response.responses().stream().map(result -> Errors.forCode(result.errorCode())).toList());
    }
  }

  private static DeleteTopicsRequestData createDeletion(int idCount) {
    return new DeleteTopicsRequestData()
        .setTopics(
            IntStream.range(0, idCount)
                .mapToObj(index -> new DeleteTopicState().setTopicId(new Uuid(1, index)))
                .toList());
  }
}
