package io.tidelog.tools.checker;

import static io.tidelog.tools.checker.Anomaly.CLIENT_ERROR;
import static io.tidelog.tools.checker.Anomaly.NODE_CRASH;
import static io.tidelog.tools.checker.Anomaly.NO_PROGRESS;
import static io.tidelog.tools.checker.Anomaly.SLOW_MOVE;
import static io.tidelog.tools.checker.Event.Outcome.FAILED;
import static io.tidelog.tools.checker.Event.Outcome.SUCCEEDED;
import static io.tidelog.tools.checker.Event.Outcome.UNKNOWN;

import io.tidelog.tools.checker.Event.FaultFreePeriod;
import io.tidelog.tools.checker.Event.Send;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checks of moves and the validity of a run. */
class RunChecksTest extends TraceFixture {
  @Test
  void detectsRequestWithoutResponseDuringMoves() {
    addValidLog();
    trace.addEvent(new FaultFreePeriod(0, 12 * SECOND_NS));
    trace.addEvent(
        new Send(
            "no-retries", false, PARTITION, 103, Event.NO_TRANSACTION, 0, SECOND_NS, FAILED, -1));
    assertAnomalies();
    trace.addEvent(
        new Send(
            "no-retries",
            false,
            PARTITION,
            104,
            Event.NO_TRANSACTION,
            0,
            10 * SECOND_NS,
            UNKNOWN,
            -1));
    assertAnomalies(SLOW_MOVE);
  }

  @Test
  void detectsSlowSendOnlyWithoutFaults() {
    trace.addEvent(
        new Send(
            "producer",
            true,
            PARTITION,
            100,
            Event.NO_TRANSACTION,
            0,
            6 * SECOND_NS,
            SUCCEEDED,
            0));
    addFinalLog(0, 100);
    trace.addEvent(new FaultFreePeriod(0, 4 * SECOND_NS));
    assertAnomalies();
    trace.addEvent(new FaultFreePeriod(0, 10 * SECOND_NS));
    assertAnomalies(SLOW_MOVE);
  }

  @Test
  void reportsUnreadPartitionsAndRecordedFailures() {
    addSend(100, SUCCEEDED, 0);
    trace.addFailure(NODE_CRASH, "broker-0");
    trace.addFailure(CLIENT_ERROR, "OffsetOutOfRangeException");
    assertAnomalies(NO_PROGRESS, NODE_CRASH, CLIENT_ERROR);
  }

  @Test
  void detectsMoveThatTransfersTheRecords() {
    addValidLog();
    for (int moveCount = 0; moveCount < 3; moveCount++) {
      trace.addEvent(new Event.IdleMove(1, trace.countStoredBytes() / 3, 0));
      assertAnomalies(Anomaly.COPIED_HISTORY);
    }
  }

  @Test
  void detectsCopyInOnlyTheFirstMove() {
    addValidLog();
    trace.addEvent(new Event.IdleMove(1, trace.countStoredBytes() / 3, 0));
    trace.addEvent(new Event.IdleMove(1, 0, 0));
    assertAnomalies(Anomaly.COPIED_HISTORY);
  }

  @Test
  void acceptsMaintenanceReadsOnlyIfTheyDoNotRecurWithTheNextMove() {
    addValidLog();
    long storedBytes = trace.countStoredBytes();
    trace.addEvent(new Event.IdleMove(1, storedBytes, storedBytes));
    assertAnomalies(Anomaly.COPIED_HISTORY);
    trace.addEvent(new Event.IdleMove(1, storedBytes / 10, 0));
    assertAnomalies();
  }

  @Test
  void rejectsRunThatReachesALimitTooRarely() {
    trace.addEvent(new Event.LimitExpectation("expiry", 2));
    trace.addEvent(new Event.LimitReached("expiry", 10));
    assertAnomalies(Anomaly.INVALID_RUN);
    trace.addEvent(new Event.LimitReached("expiry", 20));
    assertAnomalies();
  }

  @Test
  void acceptsClientDefectOnlyWithAFaultOrATimeout() {
    trace.addEvent(new Event.Fault("kill broker", "broker-0", 10, 20));
    trace.addEvent(new Event.ClientDefect("purging", 2, 15, 25, false));
    trace.addEvent(new Event.ClientDefect("purging", 2, 30, 40, true));
    assertAnomalies();
    trace.addEvent(new Event.ClientDefect("purging", 2, 21, 25, false));
    assertAnomalies(CLIENT_ERROR);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void detectsSequenceErrorWithoutAGapDuringAFault(int baseSequence) {
    addValidLog();
    trace.addEvent(new Event.Fault("kill broker", "broker-0", 10, 20));
    trace.addEvent(new Event.ClientDefect("producer-100", 2, 15, 25, true));
    assertAnomalies();
    trace.addEvent(new Event.ClientDefect("producer-100", baseSequence, 15, 25, true));
    assertAnomalies(CLIENT_ERROR);
  }

  @Test
  void detectsMoveThatCopiesAFifthOfALongHistory() {
    long[] offsetsAndValues = LongStream.range(0, 200_000).map(index -> index / 2).toArray();
    addFinalLog(offsetsAndValues);
    trace.addEvent(new Event.IdleMove(1, trace.countStoredBytes() / 5, 0));
    assertAnomalies(Anomaly.COPIED_HISTORY);
  }
}
