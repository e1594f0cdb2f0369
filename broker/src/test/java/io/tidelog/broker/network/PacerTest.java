package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.settings.Settings;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacerTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long SECOND_NS = 1000 * MILLISECOND_NS;

  private final Pacer pacer = new Pacer(new Settings(Map.of("network.pacing.max.ms", "8")), 0);

  @ParameterizedTest
  @CsvSource({
    "1000, 1, 1000, 0", // Light load.
    "1000, 6, 6000, 4",
    "4000, 6, 6000, 8",
    "25000, 1, 1500, 8",
    "2000, 50, 100000, 2", // Limited by the bytes.
  })
  void derivesTheCycleFromTheLoad(
      int requestsPerSecond, int batchCount, int sizeBytes, int expectedCycleMs) {
    applyLoad(requestsPerSecond, batchCount, sizeBytes);

    assertEquals(
        SECOND_NS + expectedCycleMs * MILLISECOND_NS,
        pacer.getNextPollTimeNs(SECOND_NS, SECOND_NS));
  }

  @Test
  void delaysNothingOnceTheLoadHasStopped() {
    applyLoad(4000, 6, 6000);

    assertEquals(2 * SECOND_NS, pacer.getNextPollTimeNs(2 * SECOND_NS, 2 * SECOND_NS));
    assertEquals(0, pacer.getCycleNs(2 * SECOND_NS));
  }

  private void applyLoad(int requestsPerSecond, int batchCount, int sizeBytes) {
    for (long index = 1; index <= requestsPerSecond; index++) {
      pacer.recordTraffic(batchCount, sizeBytes, index * SECOND_NS / requestsPerSecond);
    }
  }
}
