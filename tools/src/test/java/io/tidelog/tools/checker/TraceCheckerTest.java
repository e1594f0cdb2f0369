package io.tidelog.tools.checker;

import static io.tidelog.tools.checker.Anomaly.ABORTED_READ;
import static io.tidelog.tools.checker.Anomaly.CLIENT_ERROR;
import static io.tidelog.tools.checker.Anomaly.CONFLICTING_OFFSET;
import static io.tidelog.tools.checker.Anomaly.DIRTY_READ;
import static io.tidelog.tools.checker.Anomaly.DUPLICATE;
import static io.tidelog.tools.checker.Anomaly.FAILED_WRITE_STORED;
import static io.tidelog.tools.checker.Anomaly.LOST_WRITE;
import static io.tidelog.tools.checker.Anomaly.NODE_CRASH;
import static io.tidelog.tools.checker.Anomaly.NO_PROGRESS;
import static io.tidelog.tools.checker.Anomaly.OFFSET_GAP;
import static io.tidelog.tools.checker.Anomaly.REORDERED_WRITE;
import static io.tidelog.tools.checker.Anomaly.REPEATED_READ;
import static io.tidelog.tools.checker.Anomaly.SKIPPED_READ;
import static io.tidelog.tools.checker.Anomaly.SLOW_MOVE;
import static io.tidelog.tools.checker.Anomaly.TORN_TRANSACTION;
import static io.tidelog.tools.checker.Anomaly.UNCOMMITTED_READ;
import static io.tidelog.tools.checker.Anomaly.UNKNOWN_VALUE;
import static io.tidelog.tools.checker.Anomaly.UNSEEN_WRITE;
import static io.tidelog.tools.checker.Anomaly.WRONG_COMMITTED_OFFSET;
import static io.tidelog.tools.checker.Anomaly.WRONG_END_OFFSET;
import static io.tidelog.tools.checker.Anomaly.WRONG_START_OFFSET;
import static io.tidelog.tools.checker.Event.Outcome.FAILED;
import static io.tidelog.tools.checker.Event.Outcome.SUCCEEDED;
import static io.tidelog.tools.checker.Event.Outcome.UNKNOWN;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.tools.checker.Event.Deletion;
import io.tidelog.tools.checker.Event.Entry;
import io.tidelog.tools.checker.Event.FaultFreePeriod;
import io.tidelog.tools.checker.Event.FinalRead;
import io.tidelog.tools.checker.Event.OffsetCommit;
import io.tidelog.tools.checker.Event.OffsetFetch;
import io.tidelog.tools.checker.Event.OffsetQuery;
import io.tidelog.tools.checker.Event.Outcome;
import io.tidelog.tools.checker.Event.Poll;
import io.tidelog.tools.checker.Event.Send;
import io.tidelog.tools.checker.Event.Subscription;
import io.tidelog.tools.checker.Event.Transaction;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Shows, for each anomaly, a trace that has it, and the closest legal trace. */
class TraceCheckerTest {
  private static final TopicPartition PARTITION = new TopicPartition("topic", 0);
  private static final long SECOND_NS = 1_000_000_000;

  private final ClientTrace trace = new ClientTrace();

  /** Adds a send by a producer of its own, concurrent with all others of this method. */
  private void addSend(long valueId, Outcome outcome, long offset) {
    trace.addEvent(
        new Send(
            "producer-" + valueId,
            true,
            PARTITION,
            valueId,
            Event.NO_TRANSACTION,
            0,
            10,
            outcome,
            offset));
  }

  /**
   * Adds acknowledged sends of the values 100, 101 and 102 at offsets 0 to 2, and the final log.
   */
  private void addValidLog() {
    IntStream.range(0, 3).forEach(offset -> addSend(100 + offset, SUCCEEDED, offset));
    addFinalLog(0, 100, 1, 101, 2, 102);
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
    trace.addEvent(new FinalRead(PARTITION, false, 0, 3, createEntries(0, 100, 1, 101)));
    trace.addEvent(new FinalRead(PARTITION, true, 0, 3, createEntries(visibleOffsetsAndValues)));
  }

  private void addFinalLog(long... offsetsAndValues) {
    List<Entry> entries = createEntries(offsetsAndValues);
    for (boolean committedOnly : List.of(false, true)) {
      trace.addEvent(
          new FinalRead(
              PARTITION,
              committedOnly,
              entries.getFirst().offset(),
              entries.getLast().offset() + 1,
              entries));
    }
  }

  private void addPoll(long position, long... offsetsAndValues) {
    trace.addEvent(
        new Poll("reader", PARTITION, true, 20, position, createEntries(offsetsAndValues)));
  }

  private void addCommit(long offset, long startNs, Outcome outcome) {
    trace.addEvent(
        new OffsetCommit(
            "group",
            PARTITION,
            offset,
            Event.NO_TRANSACTION,
            startNs,
            startNs + 5,
            outcome,
            false));
  }

  private void addFetch(long offset, long startNs) {
    trace.addEvent(new OffsetFetch("group", PARTITION, offset, startNs, startNs + 1));
  }

  private static List<Entry> createEntries(long... offsetsAndValues) {
    return IntStream.range(0, offsetsAndValues.length / 2)
        .mapToObj(index -> new Entry(offsetsAndValues[2 * index], offsetsAndValues[2 * index + 1]))
        .toList();
  }

  private void assertAnomalies(Anomaly... expected) {
    Violations violations = TraceChecker.checkTrace(trace);
    assertEquals(Set.of(expected), violations.getAnomalies(), violations::toString);
  }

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

  /** Commits offset 1, and then offset 2 in the transaction of {@link #addTransaction}. */
  private void addTransactionalCommit() {
    addCommit(1, 0, SUCCEEDED);
    trace.addEvent(new OffsetCommit("group", PARTITION, 2, 7, 10, 60, UNKNOWN, false));
  }

  @Test
  void acceptsRetentionAfterTheFinalRead() {
    addValidLog();
    trace.addEvent(new Event.Expiration(PARTITION, 100, 20));
    trace.addEvent(new OffsetQuery(PARTITION, 0, 3, 30, 40));
    trace.addEvent(new OffsetQuery(PARTITION, 1, 3, 50, 60));
    assertAnomalies();
  }

  @Test
  void detectsExpiredRecordThatReappears() {
    addLogWithoutFirstRecord();
    trace.addEvent(new Event.Expiration(PARTITION, 100, 20));
    trace.addEvent(new OffsetQuery(PARTITION, 1, 2, 30, 40));
    trace.addEvent(new OffsetQuery(PARTITION, 0, 2, 35, 45));
    assertAnomalies();
    trace.addEvent(new OffsetQuery(PARTITION, 0, 2, 50, 60));
    assertAnomalies(WRONG_START_OFFSET);
  }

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
  void detectsStaleEndOffset() {
    addValidLog();
    trace.addEvent(new OffsetQuery(PARTITION, 0, 2, 9, 12));
    assertAnomalies();
    trace.addEvent(new OffsetQuery(PARTITION, 0, 2, 11, 12));
    assertAnomalies(WRONG_END_OFFSET);
  }

  @Test
  void detectsUnrequestedAndRevertedDeletion() {
    addLogWithoutFirstRecord();
    assertAnomalies(WRONG_START_OFFSET);
    trace.addEvent(new Deletion(PARTITION, 1, 20, 30, SUCCEEDED));
    assertAnomalies();
    trace.addEvent(new OffsetQuery(PARTITION, 0, 2, 40, 50));
    assertAnomalies(WRONG_START_OFFSET);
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
  void acceptsSizeRetentionThatKeepsTheLimit() {
    addLogWithoutFirstRecord();
    trace.addEvent(new Event.SizeLimit(PARTITION, Values.createValue(101).length));
    assertAnomalies();
  }

  @Test
  void detectsSizeRetentionBelowTheLimit() {
    addLogWithoutFirstRecord();
    int maxRetainedBytes =
        Values.createValue(101).length + RetentionBounds.MAX_RECORD_OVERHEAD_BYTES;
    trace.addEvent(new Event.SizeLimit(PARTITION, maxRetainedBytes + 1));
    assertAnomalies(WRONG_START_OFFSET);
  }

  @Test
  void acceptsDeletionOfExpiredRecord() {
    addLogWithoutFirstRecord();
    trace.addEvent(new Event.Expiration(PARTITION, 100, 20));
    assertAnomalies();
  }

  @Test
  void detectsDeletionOfUnexpiredRecord() {
    addLogWithoutFirstRecord();
    trace.addEvent(new Event.Expiration(PARTITION, 99, 20));
    assertAnomalies(WRONG_START_OFFSET);
  }

  private void addLogWithoutFirstRecord() {
    addSend(100, SUCCEEDED, 0);
    addSend(101, SUCCEEDED, 1);
    addFinalLog(1, 101);
  }

  @Test
  void acceptsCompactionToLastRecordsWithoutTombstone() {
    addCompactedLog(1, 108);
    assertAnomalies();
  }

  @Test
  void detectsCompactionOfLastRecord() {
    addCompactedLog(0, 100);
    assertAnomalies(Anomaly.WRONG_COMPACTION);
  }

  @Test
  void detectsRecordThatOutlivesItsTombstone() {
    addCompactedLog(1, 108, 2, 102);
    assertAnomalies(Anomaly.WRONG_COMPACTION);
  }

  @Test
  void detectsOffsetChangedByCompaction() {
    addCompactedLog(2, 108);
    assertAnomalies(DUPLICATE);
  }

  @Test
  void detectsAbortedRecordThatReplacesCommittedOne() {
    trace.addEvent(new Send("producer", true, PARTITION, 116, 7, 0, 10, SUCCEEDED, 4));
    trace.addEvent(new Transaction(7, 50, FAILED));
    addCompactedLog(4, 116);
    assertAnomalies(ABORTED_READ);
  }

  /** The values 100, 108 and 116 share a key. 110 is the tombstone of 102. */
  private void addCompactedLog(long... remainingOffsetsAndValues) {
    trace.addEvent(new Event.KeyCompaction(PARTITION));
    addSend(100, SUCCEEDED, 0);
    addSend(108, SUCCEEDED, 1);
    addSend(102, SUCCEEDED, 2);
    addSend(110, SUCCEEDED, 3);
    addFinalLog(remainingOffsetsAndValues);
  }

  @Test
  void detectsMoveThatTransfersTheRecords() {
    addValidLog();
    trace.addEvent(new Event.IdleMove(1, trace.countStoredBytes() / 10));
    assertAnomalies();
    trace.addEvent(new Event.IdleMove(1, trace.countStoredBytes()));
    assertAnomalies(Anomaly.COPIED_HISTORY);
  }

  @Test
  void detectsFirstBatchThatItsSuccessorOvertook() {
    // librdkafka reports a batch as delivered, without an offset, once a later one is acknowledged.
    addSend(100, SUCCEEDED, -1001);
    addSend(101, SUCCEEDED, 0);
    addFinalLog(0, 101);
    assertAnomalies(LOST_WRITE);
  }

  /** Adds a topic with the value 100 at offset 0, which is scanned and then deleted at time 30. */
  private void addDeletedTopic() {
    addSend(100, SUCCEEDED, 0);
    addScan(20, 1, 0, 100);
    trace.addEvent(new Event.TopicDeletion(PARTITION, 30));
  }

  private void addScan(long startNs, long endOffset, long... offsetsAndValues) {
    trace.addEvent(
        new Event.Scan(
            PARTITION, 0, endOffset, createEntries(offsetsAndValues), startNs, startNs + 5));
  }

  private void addAcknowledgedSend(long valueId, long offset, long startNs, long endNs) {
    trace.addEvent(
        new Send(
            "producer",
            true,
            PARTITION,
            valueId,
            Event.NO_TRANSACTION,
            startNs,
            endNs,
            SUCCEEDED,
            offset));
  }

  @Test
  void detectsWriteAcknowledgedIntoDeletedTopic() {
    addDeletedTopic();
    addAcknowledgedSend(101, 1, 29, 40);
    addAcknowledgedSend(102, 0, 29, 40);
    addAcknowledgedSend(104, 1, 45, 51);
    addScan(50, 1, 0, 102);
    assertAnomalies();
    addAcknowledgedSend(103, 2, 31, 40);
    assertAnomalies(LOST_WRITE);
  }

  @Test
  void detectsRecordOfDeletedTopicInTheNewOne() {
    addDeletedTopic();
    addScan(50, 1, 0, 100);
    assertAnomalies(UNKNOWN_VALUE);
  }

  @Test
  void detectsDuplicateAndGapInRecreatedTopic() {
    addDeletedTopic();
    addAcknowledgedSend(101, 1, 31, 40);
    addScan(50, 3, 1, 101, 2, 101);
    assertAnomalies(DUPLICATE, OFFSET_GAP);
  }

  @Test
  void detectsCommittedOffsetOfDeletedTopic() {
    addCommit(60, 10, SUCCEEDED);
    addCommit(-1, 20, SUCCEEDED);
    addFetch(60, 22);
    addFetch(-1, 30);
    assertAnomalies();
    addFetch(60, 30);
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

  @Test
  void detectsDeletedKeyThatReturns() {
    addCompactedLog(1, 108);
    addScan(20, 4, 1, 108);
    addScan(24, 4, 1, 108, 2, 102, 3, 110);
    addScan(30, 4, 0, 100, 1, 108);
    assertAnomalies();
    addScan(40, 4, 1, 108, 2, 102);
    assertAnomalies(Anomaly.WRONG_COMPACTION);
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

  @Test
  void rejectsRunThatReachesALimitTooRarely() {
    trace.addEvent(new Event.LimitExpectation("expiry", 2));
    trace.addEvent(new Event.LimitReached("expiry", 10));
    assertAnomalies(Anomaly.INVALID_RUN);
    trace.addEvent(new Event.LimitReached("expiry", 20));
    assertAnomalies();
  }

  @Test
  void acceptsDeletedRecordWithoutOffsetOnlyIfAnOffsetIsLeftForIt() {
    addAcknowledgedSend(100, 0, 0, 10);
    addAcknowledgedSend(101, -1, 0, 10);
    addAcknowledgedSend(103, 2, 0, 10);
    addFinalLog(2, 103);
    trace.addEvent(new Event.Expiration(PARTITION, 102, 20));
    assertAnomalies();
    addAcknowledgedSend(102, -1, 0, 10);
    assertAnomalies(LOST_WRITE);
  }

  @Test
  void acceptsClientDefectOnlyWithAFaultOrATimeout() {
    trace.addEvent(new Event.Fault("kill broker", "broker-0", 10, 20));
    trace.addEvent(new Event.ClientDefect("defect", 15, 25, false));
    trace.addEvent(new Event.ClientDefect("defect", 30, 40, true));
    assertAnomalies();
    trace.addEvent(new Event.ClientDefect("defect", 21, 25, false));
    assertAnomalies(CLIENT_ERROR);
  }
}
