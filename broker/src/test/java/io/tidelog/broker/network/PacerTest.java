package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.settings.Settings;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacerTest {
  private static final long MS = 1_000_000;
  private static final long SECOND = 1000 * MS;

  private final Pacer pacer = new Pacer(new Settings(Map.of("network.pacing.max.ms", "8")), 0);

  @ParameterizedTest
  @CsvSource({
    "1000, 1, 1000, 0", // Light load.
    "1000, 6, 6000, 4",
    "4000, 6, 6000, 8",
    "25000, 1, 1500, 5", // Limited by the request count.
    "2000, 50, 100000, 2", // Limited by the bytes.
  })
  void derivesTheCycleFromTheLoad(
      int requestsPerSecond, int batchCount, int sizeBytes, int expectedCycleMs) {
    applyLoad(requestsPerSecond, batchCount, sizeBytes);

    assertEquals(SECOND + expectedCycleMs * MS, pacer.getNextPollTimeNs(SECOND, SECOND));
  }

  @Test
  void releasesFetchesInTheMiddleOfEveryThirdCycle() {
    applyLoad(4000, 6, 6000);

    assertEquals(1012 * MS, pacer.getNextFetchTimeNs(SECOND, SECOND));
    assertEquals(1036 * MS, pacer.getNextFetchTimeNs(1012 * MS, 1013 * MS));
  }

  @Test
  void delaysNothingOnceTheLoadHasStopped() {
    applyLoad(4000, 6, 6000);

    assertEquals(2 * SECOND, pacer.getNextPollTimeNs(2 * SECOND, 2 * SECOND));
    assertEquals(2 * SECOND, pacer.getNextFetchTimeNs(2 * SECOND, 2 * SECOND));
  }

  private void applyLoad(int requestsPerSecond, int batchCount, int sizeBytes) {
    for (long index = 1; index <= requestsPerSecond; index++) {
      pacer.recordRequest(batchCount, sizeBytes, index * SECOND / requestsPerSecond);
    }
  }
}
