package io.tidelog.tools.bench.measure;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

final class PauseTrackerTest {
  @Test
  void measuresPauseOnlyWhileOperationIsOutstanding() {
    var pauses = new PauseTracker(1);
    long startNs = System.nanoTime();
    pauses.recordCompletion(0, startNs, startNs + 3_000_000);
    pauses.recordCompletion(0, startNs, startNs + 10_000_000);
    pauses.recordCompletion(0, startNs + 900_000_000, startNs + 901_000_000);
    assertEquals(7, pauses.takeLongestPauseMs());
  }
}
