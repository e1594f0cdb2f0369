package io.tidelog.common;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

final class StealMeterTest {
  @Test
  void readsTheStealTimeOfAllCores() {
    StealMeter.CpuTimes times =
        StealMeter.parseTimes("cpu  1000 2 3 1123 5 6 411 850 9 10\ncpu0 1 2 3 4 5 6 7 8 9 10\n");

    assertEquals(new StealMeter.CpuTimes(8.5, 34), times);
    assertEquals(25, times.computeStealPercent());
  }
}
