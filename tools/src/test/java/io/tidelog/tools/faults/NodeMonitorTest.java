package io.tidelog.tools.faults;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class NodeMonitorTest {
  private static final String RETIREMENT_LOG =
      """
      [main] INFO NodeProcess - Started broker 2: pid=100, http.port=9202
      [main] INFO NodeProcess - Retired broker 2
      """
          + "[group-coordinator] ERROR GroupCoordinatorService - Unable to cleanup state\n"
              .repeat(6);
  private static final String STOP_LINE = "[shutdown] INFO NodeProcess - Stopped\n";

  @Test
  void acceptsARetirementThatOtherLinesFollow() {
    assertTrue(NodeMonitor.hasRetired((RETIREMENT_LOG + STOP_LINE).lines(), 100));
  }

  @Test
  void rejectsACrashDuringTheShutdown() {
    assertFalse(NodeMonitor.hasRetired(RETIREMENT_LOG.lines(), 100));
  }

  @Test
  void rejectsACrashDuringTheStartAfterARetirement() {
    assertFalse(NodeMonitor.hasRetired((RETIREMENT_LOG + STOP_LINE).lines(), 200));
  }
}
