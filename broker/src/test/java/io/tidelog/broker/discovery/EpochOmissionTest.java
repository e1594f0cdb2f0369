package io.tidelog.broker.discovery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.broker.network.ClientState;
import io.tidelog.broker.network.ClientStates;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochOmissionTest {
  @ParameterizedTest
  @CsvSource({
    "apache-kafka-java, consumer-billing-1, 13, false, true",
    "apache-kafka-java, billing, 12, false, true",
    "apache-kafka-java, billing, 11, false, false",
    "apache-kafka-java, billing, 13, true, false",
    "apache-kafka-java, producer-1, 13, false, false",
    "apache-kafka-java, tidelog-link-kafka, 13, false, false",
    "librdkafka, rdkafka, 13, false, false",
  })
  void omitsEpochsOnlyForAJavaClientThatMayConsumeByTopicId(
      String softwareName, String clientId, short version, boolean hasProduced, boolean expected) {
    ClientState client = ClientStates.createClient(softwareName, "4.4.0");
    if (hasProduced) {
      var _ =
          ClientStates.createRequest(
              client, clientId, new ProduceRequest(new ProduceRequestData(), (short) 12));
    }

    assertEquals(
        expected,
        EpochOmission.omitsEpochs(
            client, new RequestHeader(ApiKeys.METADATA, version, clientId, 1)));
  }
}
