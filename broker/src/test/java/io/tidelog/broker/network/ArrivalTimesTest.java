package io.tidelog.broker.network;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class ArrivalTimesTest {
  private static final long SECOND_NS = 1_000_000_000;
  private static final int REQUEST_BYTES = 100;

  private final ArrivalTimes times = new ArrivalTimes();

  @Test
  void keepsTheTimeOfEachWaitingRequest() {
    times.recordWaitingInput(REQUEST_BYTES, true, SECOND_NS);
    times.recordWaitingInput(3 * REQUEST_BYTES, true, 2 * SECOND_NS);
    times.recordWaitingInput(3 * REQUEST_BYTES, true, 3 * SECOND_NS);

    assertEquals(SECOND_NS, startRequest(5 * SECOND_NS));
    assertEquals(2 * SECOND_NS, startRequest(5 * SECOND_NS));
    assertEquals(2 * SECOND_NS, startRequest(5 * SECOND_NS));
    assertEquals(5 * SECOND_NS, startRequest(5 * SECOND_NS));
  }

  @Test
  void datesTheBacklogOfASocketFromWhenItsReadsStopped() {
    times.recordWaitingInput(REQUEST_BYTES, false, SECOND_NS);
    assertEquals(SECOND_NS, startRequest(5 * SECOND_NS));
    times.recordResumedReading(5 * SECOND_NS);

    times.recordRead(5 * SECOND_NS);
    assertEquals(SECOND_NS, startRequest(5 * SECOND_NS));
    times.recordRead(6 * SECOND_NS);
    assertEquals(6 * SECOND_NS, startRequest(6 * SECOND_NS));
  }

  private long startRequest(long nowNs) {
    long arrivalTimeNs = times.getNextArrivalTimeNs(nowNs);
    times.recordStartedRequest(REQUEST_BYTES);
    return arrivalTimeNs;
  }
}
