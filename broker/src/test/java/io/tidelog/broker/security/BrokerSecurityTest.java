package io.tidelog.broker.security;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidelog.common.settings.ConfigurationException;
import io.tidelog.common.settings.Settings;
import io.tidelog.metadata.model.ClusterView;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The checks of the settings. No socket is opened. */
class BrokerSecurityTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      bind.host=0.0.0.0 | kafka.allow.unauthenticated=true
      bind.host=0.0.0.0 kafka.acl.mode=on | kafka.sasl.mechanisms
      kafka.tls.key.file=key.pem | kafka.tls.certificate.file
      kafka.tls.client.trust.file=trust.pem | kafka.tls.certificate.file
      kafka.tls.certificate.file=absent.pem kafka.tls.key.file=absent.pem | absent.pem
      kafka.tls.client.crl.file=revoked.pem | kafka.tls.client.trust.file
      kafka.sasl.mechanisms=GSSAPI | expected PLAIN
          kafka.listener.name.absent.sasl.mechanisms=PLAIN | neither DEFAULT nor in kafka.listeners
          bind.host=0.0.0.0 kafka.sasl.mechanisms=PLAIN kafka.listener.name.default.sasl.mechanisms= | kafka.allow.unauthenticated=true
      kafka.admin.password=hunter2 | kafka.sasl.mechanisms
      kafka.acl.mode=on kafka.acl.super.users=alice | kafka.acl.super.users
      """)
  void refusesUnsafeOrIncompleteSettings(String entries, String expectedText) {
    String message =
        assertThrows(ConfigurationException.class, () -> createSecurity(entries)).getMessage();
    assertTrue(message.contains(expectedText), message);
    assertFalse(message.contains("hunter2"), message);
  }

  @ParameterizedTest
  @CsvSource({
    "bind.host=127.0.0.1, false",
    "bind.host=0.0.0.0 kafka.allow.unauthenticated=true, false",
    "bind.host=0.0.0.0 kafka.sasl.mechanisms=SCRAM-SHA-256, true",
    "kafka.sasl.mechanisms=PLAIN kafka.acl.mode=off, false",
    "kafka.acl.mode=on, true"
  })
  void enforcesAclsWheneverClientsAuthenticate(String entries, boolean expected) {
    try (BrokerSecurity security = createSecurity(entries)) {
      assertEquals(expected, security.getAccessControl().isEnabled());
    }
  }

  private static BrokerSecurity createSecurity(String entries) {
    Map<String, String> textByKey =
        Arrays.stream(entries.split(" ", -1))
            .map(entry -> entry.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
    return new BrokerSecurity(
        new Settings(textByKey), () -> ClusterView.EMPTY, new PrometheusRegistry());
  }
}
