package io.tidelog.tools.checker;

import static io.tidelog.tools.checker.Anomaly.SLOW_REQUEST;
import static io.tidelog.tools.checker.Event.Outcome.SUCCEEDED;

import io.tidelog.tools.checker.Event.TransactionOperation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The 5 s bound for fetches, offset commits and transactions, in a period of 12 s without faults.
 */
class MoveDelayChecksTest extends TraceFixture {
  @BeforeEach
  void addFaultFreePeriod() {
    trace.addEvent(new Event.FaultFreePeriod(0, 12 * SECOND_NS));
  }

  @Test
  void detectsSlowFetch() {
    addPolls(1, 7);
    assertAnomalies(SLOW_REQUEST);
  }

  @Test
  void acceptsFetchAtTheLimit() {
    addPolls(1, 6);
    assertAnomalies();
  }

  @Test
  void acceptsSlowFetchAfterARebalance() {
    addPolls(-1, 7);
    assertAnomalies();
  }

  @Test
  void detectsSlowOffsetCommit() {
    addOffsetCommit(0, 5);
    addOffsetCommit(8, 20);
    assertAnomalies();
    addOffsetCommit(6, 20);
    assertAnomalies(SLOW_REQUEST);
  }

  @Test
  void detectsSlowTransactionalSend() {
    trace.addEvent(
        new Event.Send("producer", true, PARTITION, 100, 7, 0, 6 * SECOND_NS, SUCCEEDED, 0));
    trace.addEvent(new Event.Transaction(7, 50, SUCCEEDED));
    addFinalLog(0, 100);
    assertAnomalies(SLOW_REQUEST);
  }

  @Test
  void detectsSlowTransactionCallUnlessItsTopicIsDeleted() {
    addTransactionCall(0, 5, true);
    assertAnomalies();
    addTransactionCall(0, 6, true);
    assertAnomalies(SLOW_REQUEST);
    trace.addEvent(new Event.TopicDeletion(PARTITION, 0));
    assertAnomalies();
  }

  @Test
  void detectsFailedTransactionCall() {
    addTransactionCall(11, 13, false);
    assertAnomalies();
    addTransactionCall(1, 2, false);
    assertAnomalies(SLOW_REQUEST);
  }

  @Test
  void attributesOnlyThreeLatenciesOfAConcurrentSendToTheLoad() {
    trace.addEvent(
        new Event.Send(
            "producer", true, PARTITION, 100, Event.NO_TRANSACTION, 0, SECOND_NS, SUCCEEDED, 0));
    addFinalLog(0, 100);
    addTransactionCall(0, 8, true);
    assertAnomalies(Anomaly.SLOW_REQUEST_UNDER_LOAD);
    addTransactionCall(0, 9, true);
    assertAnomalies(SLOW_REQUEST, Anomaly.SLOW_REQUEST_UNDER_LOAD);
  }

  @Test
  void attributesAFailureAfterAnAbandonedRequestToTheLoad() {
    trace.addEvent(
        new Event.TransactionCall(
            "producer",
            PARTITION.topic(),
            TransactionOperation.INITIALIZE,
            0,
            3 * SECOND_NS,
            true,
            true,
            false));
    addTransactionCall(4, 5, false);
    assertAnomalies(Anomaly.SLOW_REQUEST_UNDER_LOAD);
  }

  @ParameterizedTest
  @CsvSource({
    "ABORT, true, SLOW_ABORT",
    "ABORT, false, SLOW_REQUEST",
    "COMMIT, true, SLOW_REQUEST"
  })
  void distinguishesOnlyTheAbortOfLibrdkafka(
      TransactionOperation operation, boolean usesLibrdkafka, Anomaly expected) {
    long endNs = 60 * SECOND_NS;
    trace.addEvent(
        new Event.Send("producer", true, PARTITION, 200, 7, 0, endNs, Event.Outcome.UNKNOWN, -1));
    trace.addEvent(new Event.Transaction(7, Long.MAX_VALUE, Event.Outcome.FAILED));
    addValidLog();
    trace.addEvent(
        new Event.TransactionCall(
            "producer", PARTITION.topic(), operation, 1, endNs, true, true, usesLibrdkafka));
    assertAnomalies(expected);
  }

  /** Adds a poll of the first record after 1 s, and a second poll of the others. */
  private void addPolls(long secondPosition, long secondTimeSeconds) {
    addValidLog();
    trace.addEvent(new Event.Subscription("reader", List.of(PARTITION)));
    trace.addEvent(new Event.Poll("reader", PARTITION, true, SECOND_NS, 0, createEntries(0, 100)));
    trace.addEvent(
        new Event.Poll(
            "reader",
            PARTITION,
            true,
            secondTimeSeconds * SECOND_NS,
            secondPosition,
            createEntries(1, 101, 2, 102)));
  }

  private void addOffsetCommit(long startSeconds, long endSeconds) {
    trace.addEvent(
        new Event.OffsetCommit(
            "group",
            PARTITION,
            1,
            Event.NO_TRANSACTION,
            startSeconds * SECOND_NS,
            endSeconds * SECOND_NS,
            SUCCEEDED,
            true));
  }

  private void addTransactionCall(long startSeconds, long endSeconds, boolean succeeded) {
    trace.addEvent(
        new Event.TransactionCall(
            "producer",
            PARTITION.topic(),
            TransactionOperation.COMMIT,
            startSeconds * SECOND_NS,
            endSeconds * SECOND_NS,
            succeeded,
            false,
            false));
  }
}
