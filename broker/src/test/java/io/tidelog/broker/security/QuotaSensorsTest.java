package io.tidelog.broker.security;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.util.Optional;
import org.apache.kafka.common.metrics.Quota;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.network.Session;
import org.apache.kafka.server.config.ClientQuotaManagerConfig;
import org.apache.kafka.server.quota.ClientQuotaManager;
import org.apache.kafka.server.quota.QuotaType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuotaSensorsTest {
  private static final Session SESSION =
      new Session(new KafkaPrincipal("User", "CN=a"), InetAddress.getLoopbackAddress());

  private static final long START_TIME_MS = 1_000_000;

  private volatile long timeMs = START_TIME_MS;

  /** Every method that the sensors call returns milliseconds. */
  private final Time time =
      (Time)
          Proxy.newProxyInstance(
              getClass().getClassLoader(), new Class<?>[] {Time.class}, (_, _, _) -> timeMs);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsActiveClientsApartDuringABurstOfIdsAndForgetsIdleOnes(boolean perUser) {
    try (var sensors = new QuotaSensors(QuotaType.PRODUCE, time, 100, Runnable::run)) {
      var manager =
          new ClientQuotaManager(
              new ClientQuotaManagerConfig(), sensors.getRegistry(), QuotaType.PRODUCE, time, "");
      try {
        manager.updateQuota(
            perUser ? Optional.of(ClientQuotaManager.DEFAULT_USER_ENTITY) : Optional.empty(),
            Optional.of(ClientQuotaManager.DEFAULT_USER_CLIENT_ID),
            Optional.of(Quota.upperBound(1_000_000)));
        manager.recordAndGetThrottleTimeMs(SESSION, "steady", 1, timeMs);
        int initialMetricCount = sensors.getRegistry().metrics().size();
        for (int index = 0; index < 50; index++) {
          manager.recordAndGetThrottleTimeMs(SESSION, "brief-" + index, 1, timeMs);
        }
        assertFalse(sensors.admitsClient(SESSION, "new"));

        for (int second = 1; second <= 15; second++) {
          timeMs = START_TIME_MS + 1000L * second;
          assertTrue(sensors.admitsClient(SESSION, "steady"));
          manager.recordAndGetThrottleTimeMs(SESSION, "steady", 1, timeMs);
        }

        assertTrue(sensors.admitsClient(SESSION, "new"));
        assertEquals(initialMetricCount, sensors.getRegistry().metrics().size());
      } finally {
        manager.shutdown();
      }
    }
  }
}
