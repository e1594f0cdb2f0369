package io.tidelog.broker.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.DynamicSettings;
import java.net.InetAddress;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaConnectionLimiterTest {
  @ParameterizedTest
  @CsvSource({"0, '', 50", "0, 127.0.0.2:5, 0", "0, 127.0.0.1:5, 5", "7, '', 7"})
  void ignoresOnlyAStoredLimitOfZeroWithoutOverrides(String limit, String overrides, int expected) {
    ClusterView view =
        new ClusterView(
            0,
            "",
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(
                "config.v1.broker/max.connections.per.ip/", limit.getBytes(UTF_8),
                "config.v1.broker/max.connections.per.ip.overrides/", overrides.getBytes(UTF_8)));
    var settings = new Settings(Map.of("node.id", "0", "kafka.max.connections.per.ip", "50"));

    assertEquals(
        expected,
        KafkaConnectionLimiter.getMaxCount(
            DynamicSettings.forBroker(settings, () -> view), InetAddress.ofLiteral("127.0.0.1")));
  }
}
