package io.tidelog.tools.checker;

import static io.tidelog.tools.checker.Anomaly.ABORTED_READ;
import static io.tidelog.tools.checker.Anomaly.DUPLICATE;
import static io.tidelog.tools.checker.Anomaly.LOST_WRITE;
import static io.tidelog.tools.checker.Anomaly.OFFSET_GAP;
import static io.tidelog.tools.checker.Anomaly.UNKNOWN_VALUE;
import static io.tidelog.tools.checker.Anomaly.WRONG_COMMITTED_OFFSET;
import static io.tidelog.tools.checker.Anomaly.WRONG_START_OFFSET;
import static io.tidelog.tools.checker.Event.Outcome.FAILED;
import static io.tidelog.tools.checker.Event.Outcome.SUCCEEDED;

import io.tidelog.tools.checker.Event.Deletion;
import io.tidelog.tools.checker.Event.OffsetQuery;
import io.tidelog.tools.checker.Event.Send;
import io.tidelog.tools.checker.Event.Transaction;
import org.junit.jupiter.api.Test;

/** The checks of deletion, retention, key compaction and re-created topics. */
class CleanupChecksTest extends TraceFixture {
  @Test
  void detectsCompactedPartitionWithMoreOffsetsThanSends() {
    trace.addEvent(new Event.KeyCompaction(PARTITION));
    addSend(101, Event.Outcome.SUCCEEDED, 1);
    addFinalLog(1, 101);
    assertAnomalies(Anomaly.OFFSET_GAP);
    addSend(100, Event.Outcome.UNKNOWN, -1);
    assertAnomalies();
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
  void detectsUnrequestedAndRevertedDeletion() {
    addLogWithoutFirstRecord();
    assertAnomalies(WRONG_START_OFFSET);
    trace.addEvent(new Deletion(PARTITION, 1, 20, 30, SUCCEEDED));
    assertAnomalies();
    trace.addEvent(new OffsetQuery(PARTITION, 0, 2, 40, 50));
    assertAnomalies(WRONG_START_OFFSET);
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

  private void addLogWithoutFirstRecord() {
    addSend(100, SUCCEEDED, 0);
    addSend(101, SUCCEEDED, 1);
    addFinalLog(1, 101);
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

  /** Adds a topic with the value 100 at offset 0, which is scanned and then deleted at time 30. */
  private void addDeletedTopic() {
    addSend(100, SUCCEEDED, 0);
    addScan(20, 1, 0, 100);
    trace.addEvent(new Event.TopicDeletion(PARTITION, 30));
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
}
