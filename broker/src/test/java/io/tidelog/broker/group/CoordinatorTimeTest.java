package io.tidelog.broker.group;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.ClusterClock;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CoordinatorTimeTest implements ClusterClock {
  private static final long YEAR_MS = TimeUnit.DAYS.toMillis(365);

  private final CoordinatorTime time = new CoordinatorTime(this);
  private long localMs;
  private long agreedMs;

  @Test
  void ignoresWrongLocalClockBeforeAndAfterAgreement() {
    assertTrue(readTime(0, 100 * YEAR_MS) < YEAR_MS);
    assertFalse(time.isInitialized());
    assertEquals(YEAR_MS, readTime(YEAR_MS, YEAR_MS));
    assertTrue(time.isInitialized());
    assertEquals(YEAR_MS + 1000, readTime(YEAR_MS, 2 * YEAR_MS));
  }

  @Test
  void advancesWithoutAgreementAndReturnsToTheNextOne() {
    for (long elapsedMs = 0; elapsedMs < 60_000; elapsedMs += 500) {
      assertEquals(
          (double) (YEAR_MS + elapsedMs), (double) readTime(YEAR_MS, YEAR_MS + elapsedMs), 1000);
    }
    assertEquals(YEAR_MS + 30_000, readTime(YEAR_MS + 30_000, YEAR_MS + 30_000));
  }

  private long readTime(long newAgreedMs, long newLocalMs) {
    agreedMs = newAgreedMs;
    localMs = newLocalMs;
    return time.milliseconds();
  }

  @Override
  public long getTimeMs() {
    return localMs;
  }

  @Override
  public long getAgreedTimeMs() {
    return agreedMs;
  }
}
