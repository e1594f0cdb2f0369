package io.tidelog.broker.security;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionRateLimitTest {
  @Test
  void admitsBurstThenDelaysThenRefusesOneSource() {
    var limit = new ConnectionRateLimit(1_000_000_000);
    assertEquals(
        List.of(0L, 0L, 500_000_000L, 1_000_000_000L, ConnectionRateLimit.REFUSED),
        Stream.generate(() -> limit.reserveConnection("source", 2, 0)).limit(5).toList());
    assertEquals(0, limit.reserveConnection("other", 2, 0));
    assertEquals(0, limit.reserveConnection("source", 2, 1_500_000_000));
  }
}
