package io.tidelog.tools.checker;

import static io.tidelog.tools.checker.Anomaly.CONFLICTING_OFFSET;
import static io.tidelog.tools.checker.Anomaly.DUPLICATE;
import static io.tidelog.tools.checker.Anomaly.FAILED_WRITE_STORED;
import static io.tidelog.tools.checker.Anomaly.LOST_WRITE;
import static io.tidelog.tools.checker.Anomaly.OFFSET_GAP;
import static io.tidelog.tools.checker.Anomaly.REORDERED_WRITE;
import static io.tidelog.tools.checker.Anomaly.REPEATED_READ;
import static io.tidelog.tools.checker.Anomaly.SKIPPED_READ;
import static io.tidelog.tools.checker.Anomaly.UNCOMMITTED_READ;
import static io.tidelog.tools.checker.Anomaly.UNKNOWN_VALUE;
import static io.tidelog.tools.checker.Anomaly.UNSEEN_WRITE;
import static io.tidelog.tools.checker.Anomaly.WRONG_END_OFFSET;
import static io.tidelog.tools.checker.Event.Outcome.FAILED;
import static io.tidelog.tools.checker.Event.Outcome.SUCCEEDED;
import static io.tidelog.tools.checker.Event.Outcome.UNKNOWN;

import io.tidelog.tools.checker.Event.OffsetQuery;
import io.tidelog.tools.checker.Event.Send;
import io.tidelog.tools.checker.Event.Subscription;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The checks of writes and reads. */
class LogChecksTest extends TraceFixture {
  @Test
  void acceptsUnknownSendsWhetherStoredOrNot() {
    addSend(100, UNKNOWN, -1);
    addSend(101, UNKNOWN, -1);
    addSend(102, FAILED, -1);
    addFinalLog(0, 101);
    assertAnomalies();
  }

  @Test
  void detectsWriteLostAtTheEnd() {
    addValidLog();
    addSend(103, SUCCEEDED, 3);
    assertAnomalies(LOST_WRITE, WRONG_END_OFFSET);
  }

  @Test
  void detectsTwoAcknowledgementsOfOneOffset() {
    addValidLog();
    addSend(103, SUCCEEDED, 0);
    assertAnomalies(LOST_WRITE, CONFLICTING_OFFSET);
  }

  @Test
  void detectsRetryStoredTwice() {
    addSend(100, SUCCEEDED, 1);
    addFinalLog(0, 100, 1, 100);
    assertAnomalies(DUPLICATE);
  }

  @Test
  void detectsGap() {
    addSend(100, SUCCEEDED, 0);
    addSend(101, SUCCEEDED, 2);
    addFinalLog(0, 100, 2, 101);
    assertAnomalies(OFFSET_GAP);
  }

  @Test
  void detectsReorderedSendsOfOneProducer() {
    addSend(100, SUCCEEDED, 1);
    trace.addEvent(
        new Send("producer-100", true, PARTITION, 101, Event.NO_TRANSACTION, 1, 10, SUCCEEDED, 0));
    addFinalLog(0, 101, 1, 100);
    assertAnomalies(REORDERED_WRITE);
  }

  @Test
  void detectsSendStoredBeforeAnEarlierAcknowledgement() {
    addSend(100, SUCCEEDED, 1);
    trace.addEvent(
        new Send("other", false, PARTITION, 101, Event.NO_TRANSACTION, 11, 12, UNKNOWN, -1));
    addFinalLog(0, 101, 1, 100);
    assertAnomalies(REORDERED_WRITE);
  }

  @Test
  void detectsValueThatWasNeverSent() {
    addSend(100, SUCCEEDED, 0);
    addFinalLog(0, 100, 1, -1);
    assertAnomalies(UNKNOWN_VALUE);
  }

  @Test
  void detectsStoredFailedSend() {
    addSend(100, FAILED, -1);
    addFinalLog(0, 100);
    assertAnomalies(FAILED_WRITE_STORED);
  }

  @Test
  void detectsReadPastTheCommittedEnd() {
    addValidLog();
    addSend(103, UNKNOWN, -1);
    addPoll(3, 3, 103);
    assertAnomalies(UNCOMMITTED_READ, WRONG_END_OFFSET);
  }

  @Test
  void detectsSkipsAndRewindsExceptAfterRebalance() {
    addValidLog();
    addPoll(-1, 1, 101, 2, 102);
    assertAnomalies();
    addPoll(0, 1, 101);
    assertAnomalies(SKIPPED_READ);
    addPoll(2, 1, 101);
    assertAnomalies(SKIPPED_READ, REPEATED_READ);
  }

  @Test
  void detectsRecordThatSubscriberNeverReceived() {
    addValidLog();
    trace.addEvent(new Subscription("reader", List.of(PARTITION)));
    addPoll(-1, 1, 101, 2, 102);
    assertAnomalies(UNSEEN_WRITE);
    addPoll(-1, 0, 100);
    assertAnomalies();
  }

  @Test
  void detectsStaleEndOffset() {
    addValidLog();
    trace.addEvent(new OffsetQuery(PARTITION, 0, 2, 9, 12));
    assertAnomalies();
    trace.addEvent(new OffsetQuery(PARTITION, 0, 2, 11, 12));
    assertAnomalies(WRONG_END_OFFSET);
  }

  @Test
  void detectsFirstBatchThatItsSuccessorOvertook() {
    // librdkafka reports a batch as delivered, without an offset, once a later one is acknowledged.
    addSend(100, SUCCEEDED, -1001);
    addSend(101, SUCCEEDED, 0);
    addFinalLog(0, 101);
    assertAnomalies(LOST_WRITE);
  }

  @Test
  void detectsAppendTimeThatDecreasesUnderOneLeader() {
    trace.addEvent(new Event.AppendTime(PARTITION, 0, 1, 1000));
    trace.addEvent(new Event.AppendTime(PARTITION, 1, 2, 900));
    trace.addEvent(new Event.AppendTime(PARTITION, 2, 2, 900));
    assertAnomalies();
    trace.addEvent(new Event.AppendTime(PARTITION, 3, 2, 899));
    assertAnomalies(Anomaly.WRONG_TIMESTAMP);
  }

  @Test
  void detectsRangeThatEveryReaderSkips() {
    IntStream.range(0, 3).forEach(offset -> addSend(100 + offset, SUCCEEDED, offset));
    addFinalLog(0, 100, 2, 102);
    assertAnomalies(LOST_WRITE, OFFSET_GAP);
  }
}
