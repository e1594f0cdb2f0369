package io.tidelog.broker.discovery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.InetAddress;
import java.util.Locale;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KafkaJsRacksTest {
  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", "192.0.2.7", "::1", "2001:db8::a:1", "::ffff:192.0.2.7"})
  void randomizedLiteralDenotesTheSameAddress(String host) {
    for (int attempt = 0; attempt < 100; attempt++) {
      String randomized = KafkaJsRacks.randomizeHost(host);
      assertEquals(InetAddress.ofLiteral(host), InetAddress.ofLiteral(randomized), randomized);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"localhost", "broker-0.tidelog.example.com"})
  void randomizedNameDiffersOnlyInLetterCase(String host) {
    assertEquals(host, KafkaJsRacks.randomizeHost(host).toLowerCase(Locale.ROOT));
  }
}
