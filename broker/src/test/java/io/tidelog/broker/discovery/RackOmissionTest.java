package io.tidelog.broker.discovery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.broker.compatibility.ClientProfile;
import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RackOmissionTest {
  private static final short VERSION = 12;

  @ParameterizedTest
  @CsvSource({
    "librdkafka, rdkafka, NAMED, true",
    "librdkafka, producer-1, NAMED, true",
    "librdkafka, rdkafka, ALL, true",
    "librdkafka, rdkafka, NONE, false",
    "librdkafka, rdkafka, WITH_OPERATIONS, false",
    "apache-kafka-java, consumer-billing-1, NAMED, true",
    "apache-kafka-java, billing, NAMED, true",
    "apache-kafka-java, producer-1, NAMED, false",
    "apache-kafka-java, billing-StreamThread-1-producer, NAMED, false",
    "apache-kafka-java, adminclient-1, ALL, false",
    "kgo, kgo, NAMED, false",
  })
  void omitsRacksOnlyBesidePartitionsThatAConsumerMayCompare(
      String softwareName, String clientId, Topics topics, boolean expected) {
    MetadataRequest request =
        switch (topics) {
          case ALL -> MetadataRequest.Builder.allTopics().build(VERSION);
          case NONE -> new MetadataRequest.Builder(List.of(), false).build(VERSION);
          case NAMED, WITH_OPERATIONS ->
              new MetadataRequest.Builder(List.of("events"), false).build(VERSION);
        };
    request.data().setIncludeTopicAuthorizedOperations(topics == Topics.WITH_OPERATIONS);

    assertEquals(
        expected,
        RackOmission.omitsRacks(
            ClientProfile.UNKNOWN.withHandshake((short) 3, softwareName, "4.4.0"),
            new RequestHeader(ApiKeys.METADATA, VERSION, clientId, 1),
            request));
  }

  enum Topics {
    NONE,
    NAMED,
    WITH_OPERATIONS,
    ALL
  }
}
