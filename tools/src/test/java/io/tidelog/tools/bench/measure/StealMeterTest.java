package io.tidelog.tools.bench.measure;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

final class StealMeterTest {
  @Test
  void readsTheStealTimeOfAllCores() {
    assertEquals(
        8.5,
        StealMeter.parseStealSeconds("cpu  1 2 3 4 5 6 7 850 9 10\ncpu0 1 2 3 4 5 6 7 8 9 10\n"));
  }
}
