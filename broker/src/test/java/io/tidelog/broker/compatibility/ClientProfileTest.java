package io.tidelog.broker.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientProfileTest {
  @ParameterizedTest
  @CsvSource({
    "apache-kafka-java, 4.1.0, ROUTES_TO_OWNER, true",
    "librdkafka, 2.0.2, ROUTES_TO_OWNER, true",
    "wrapper, 1.0-rdkafka-2.3.0, ROUTES_TO_OWNER, true",
    "kgo, 1.18.0, ROUTES_TO_OWNER, true",
    "tidelog-bench, 1, ROUTES_TO_OWNER, true",
    "sarama, 1.46.0, ROUTES_TO_OWNER, false",
    "platformatic-kafka, 1.0.0, ROUTES_TO_OWNER, false",
    "librdkafka, 1.9.2, REPEATS_ABORT_AFTER_INVALID_MAPPING, true",
    "confluent-kafka-go, v2.3.0, BUMPS_EPOCH_IN_ABORT, true",
    "librdkafka, 2.2.0, VALIDATES_WITH_STALE_LEADER_EPOCH, true",
    "librdkafka, 2.12.0, VALIDATES_WITH_STALE_LEADER_EPOCH, false",
  })
  void assignsTraitsBySoftwareNameAndVersion(
      String name, String version, ClientTrait trait, boolean expected) {
    assertEquals(
        expected, ClientProfile.UNKNOWN.withHandshake((short) 3, name, version).hasTrait(trait));
  }

  @Test
  void recognizesKafkaJsAtItsFirstMetadataRequest() {
    var header = new RequestHeader(ApiKeys.METADATA, (short) 6, "application", 1);
    ClientProfile seed =
        ClientProfile.UNKNOWN.withHandshake((short) 2, "", "").withRequestHeader(header);
    ClientProfile sarama =
        ClientProfile.UNKNOWN.withRequestHeader(
            new RequestHeader(ApiKeys.METADATA, (short) 6, "sarama", 1));

    assertTrue(seed.hasTrait(ClientTrait.NEEDS_HOME_ON_EVERY_LISTENER));
    assertFalse(seed.hasTrait(ClientTrait.SKIPS_ANSWERED_BROKERS_IN_RETRY));
    assertTrue(
        seed.withNonIdempotentProduce((short) 7)
            .hasTrait(ClientTrait.SKIPS_ANSWERED_BROKERS_IN_RETRY));
    assertFalse(sarama.hasTrait(ClientTrait.NEEDS_HOME_ON_EVERY_LISTENER));
  }

  @Test
  void truncatesALongSoftwareNameAndVersion() {
    ClientProfile profile =
        ClientProfile.UNKNOWN.withHandshake((short) 3, "n".repeat(32_000), "v".repeat(32_000));

    assertEquals(new ClientInformation("n".repeat(256), "v".repeat(256)), profile.getInformation());
  }
}
