package io.tidelog.broker.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.ActiveFeatureLevel;
import io.tidelog.metadata.model.ClusterView;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;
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
            createView(2),
            new RequestHeader(ApiKeys.METADATA, VERSION, clientId, 1),
            request));
  }

  /** Brokers of 0.3.0 report racks, and may run until feature level 2. */
  @Test
  void keepsRacksUntilTheUpgradeIsFinished() {
    var client = ClientProfile.UNKNOWN.withHandshake((short) 3, "apache-kafka-java", "4.4.0");
    assertFalse(RackOmission.appliesTo(client, createView(1)));
    assertTrue(RackOmission.appliesTo(client, createView(2)));
  }

  private static ClusterView createView(int featureLevel) {
    return new ClusterView(
        0,
        "",
        Map.of(),
        Map.of(),
        Map.of(),
        Map.of(),
        Map.of(),
        ActiveFeatureLevel.createEntry(featureLevel));
  }

  enum Topics {
    NONE,
    NAMED,
    WITH_OPERATIONS,
    ALL
  }
}
