package io.tidelog.tools.checker;

import static io.tidelog.tools.checker.Anomaly.ABORTED_READ;
import static io.tidelog.tools.checker.Anomaly.DIRTY_READ;
import static io.tidelog.tools.checker.Anomaly.TORN_TRANSACTION;
import static io.tidelog.tools.checker.Anomaly.WRONG_COMMITTED_OFFSET;
import static io.tidelog.tools.checker.Event.Outcome.FAILED;
import static io.tidelog.tools.checker.Event.Outcome.SUCCEEDED;
import static io.tidelog.tools.checker.Event.Outcome.UNKNOWN;

import io.tidelog.tools.checker.Event.FinalRead;
import io.tidelog.tools.checker.Event.OffsetCommit;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.Poll;
import io.tidelog.tools.checker.Event.Send;
import io.tidelog.tools.checker.Event.Transaction;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The checks of transactions and committed offsets. */
class TransactionChecksTest extends TraceFixture {
  @Test
  void detectsAbortedRead() {
    addTransaction(FAILED);
    assertAnomalies();
    addPoll(0, 0, 100);
    assertAnomalies(ABORTED_READ);
  }

  @Test
  void detectsReadBeforeCommitRequest() {
    addTransaction(SUCCEEDED, 0, 100, 1, 101);
    assertAnomalies();
    addPoll(0, 0, 100);
    assertAnomalies(DIRTY_READ);
  }

  @Test
  void detectsPartlyVisibleTransaction() {
    addTransaction(UNKNOWN, 0, 100);
    assertAnomalies(TORN_TRANSACTION);
  }

  @Test
  void detectsLostTransaction() {
    addTransaction(SUCCEEDED);
    assertAnomalies(TORN_TRANSACTION);
  }

  @Test
  void detectsOffsetWithoutARecordOrAMarker() {
    trace.addEvent(new Send("producer", true, PARTITION, 100, 7, 0, 10, SUCCEEDED, 0));
    trace.addEvent(new Transaction(7, 50, SUCCEEDED));
    addSend(101, SUCCEEDED, 3);
    addFinalLog(0, 100, 3, 101);
    trace.addEvent(new Event.MarkerRead(PARTITION, List.of(1L)));
    assertAnomalies(Anomaly.OFFSET_GAP);
    trace.addEvent(new Event.MarkerRead(PARTITION, List.of(2L)));
    assertAnomalies();
  }

  @Test
  void detectsMarkerAtTheOffsetOfARecord() {
    addTransaction(SUCCEEDED, 0, 100, 1, 101);
    trace.addEvent(new Event.MarkerRead(PARTITION, List.of(1L)));
    assertAnomalies(Anomaly.OFFSET_GAP);
  }

  @Test
  void detectsStaleCommittedOffset() {
    addCommit(1, 10, SUCCEEDED);
    addCommit(2, 20, UNKNOWN);
    addCommit(3, 30, SUCCEEDED);
    addFetch(-1, 12);
    addFetch(1, 32);
    addFetch(2, 40);
    addFetch(3, 40);
    assertAnomalies();
    addFetch(1, 40);
    assertAnomalies(WRONG_COMMITTED_OFFSET);
  }

  @Test
  void detectsLostCommittedOffset() {
    addCommit(1, 10, SUCCEEDED);
    addFetch(-1, 20);
    assertAnomalies(WRONG_COMMITTED_OFFSET);
  }

  @Test
  void detectsOffsetOfAbortedTransaction() {
    addCommit(1, 10, FAILED);
    addFetch(1, 20);
    assertAnomalies(WRONG_COMMITTED_OFFSET);
  }

  @Test
  void detectsOffsetWithoutTheRecordsOfItsTransaction() {
    addTransaction(UNKNOWN);
    addTransactionalCommit();
    addFetch(1, 100);
    assertAnomalies();
    addFetch(2, 100);
    assertAnomalies(WRONG_COMMITTED_OFFSET);
  }

  @Test
  void detectsRecordsWithoutTheOffsetOfTheirTransaction() {
    addTransaction(UNKNOWN, 0, 100, 1, 101);
    addTransactionalCommit();
    trace.addEvent(new Poll("reader", PARTITION, true, 90, 0, createEntries(0, 100)));
    addFetch(1, 80);
    addFetch(2, 100);
    assertAnomalies();
    addFetch(1, 100);
    assertAnomalies(WRONG_COMMITTED_OFFSET);
  }

  @Test
  void detectsOffsetThatExpiresBeforeItsRetention() {
    trace.addEvent(new Event.OffsetRetention(100));
    addCommit(1, 10, SUCCEEDED);
    addFetch(-1, 109);
    assertAnomalies();
    addFetch(-1, 108);
    assertAnomalies(WRONG_COMMITTED_OFFSET);
  }

  /** Adds a transaction that sent the values 100 and 101, and the part of it that is visible. */
  private void addTransaction(Outcome outcome, long... visibleOffsetsAndValues) {
    IntStream.range(0, 2)
        .forEach(
            offset ->
                trace.addEvent(
                    new Send(
                        "producer", true, PARTITION, 100 + offset, 7, 0, 10, SUCCEEDED, offset)));
    trace.addEvent(new Transaction(7, 50, outcome));
    trace.addEvent(new Event.MarkerRead(PARTITION, List.of(2L)));
    trace.addEvent(new FinalRead(PARTITION, false, 0, 3, createEntries(0, 100, 1, 101)));
    trace.addEvent(new FinalRead(PARTITION, true, 0, 3, createEntries(visibleOffsetsAndValues)));
  }

  /** Commits offset 1, and then offset 2 in the transaction of {@link #addTransaction}. */
  private void addTransactionalCommit() {
    addCommit(1, 0, SUCCEEDED);
    trace.addEvent(new OffsetCommit("group", PARTITION, 2, 7, 10, 60, UNKNOWN, false));
  }
}
