package io.tidelog.broker.produce;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class LargeAppendWindowTest {
  private static final int LARGE_BYTES = 1 << 20;

  private long confirmedSequence = -1;
  private final LargeAppendWindow window =
      new LargeAppendWindow(sequence -> sequence > confirmedSequence);

  @Test
  void delaysOnlyLargeRequestsUntilAnEarlierOneIsConfirmed() {
    for (int sequence = 0; sequence < 8; sequence++) {
      assertTrue(window.admitRequest(LARGE_BYTES));
      window.recordAppend(sequence, LARGE_BYTES);
    }
    assertFalse(window.admitRequest(LARGE_BYTES));
    assertTrue(window.admitRequest(1000));
    assertFalse(window.releaseAppends());

    confirmedSequence = 0;

    assertTrue(window.releaseAppends());
    assertTrue(window.admitRequest(LARGE_BYTES));
    assertFalse(window.releaseAppends());
  }

  @Test
  void ignoresRequestsWithoutAPendingCommit() {
    window.recordAppend(ProduceEntry.NO_COMMIT, 64 << 20);
    window.recordAppend(confirmedSequence, 64 << 20);

    assertTrue(window.admitRequest(LARGE_BYTES));
  }
}
