package io.tidelog.log.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.log.api.AppendResult.DuplicateEvidence;
import io.tidelog.log.api.AppendResult.Status;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Transactional batches with the sequences of an ended transaction of the same epoch. */
class ReusedSequenceTest {
  private final StateFixture fixture = new StateFixture(StateFixture.createLargeBudget(), 0);

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 0", "8, 0", "3, 1", "8, 4", "8, 5", "8, 7"})
  void acknowledgesOnlyDuplicatesOfTheOpenTransaction(int abortedCount, int openCount) {
    abortBatches(abortedCount);
    fixture.changeOwner();
    for (int index = 0; index < openCount; index++) {
      assertEquals(Status.APPENDED, fixture.appendTransactional(1, abortedCount + index));
    }

    for (int sequence = 0; sequence < abortedCount; sequence++) {
      assertEquals(Status.REUSED_SEQUENCE, fixture.appendTransactional(1, sequence));
      assertEquals(DuplicateEvidence.NONE, fixture.result.getDuplicateEvidence());
    }
    for (int index = 0; index < openCount; index++) {
      assertEquals(
          index < openCount - 5 ? Status.OLD_DUPLICATE : Status.DUPLICATE,
          fixture.appendTransactional(1, abortedCount + index));
    }
    assertEquals(
        Status.OUT_OF_ORDER_SEQUENCE, fixture.appendTransactional(1, abortedCount + openCount + 1));
  }

  @Test
  void refusesBatchThatMatchesNoAbortedOneBeforeAndAfterItsSuccessor() {
    abortBatches(3);
    var record = new SimpleRecord(new byte[1]);
    MemoryRecords batch =
        MemoryRecords.withTransactionalRecords(Compression.NONE, 1, (short) 0, 1, record, record);

    assertEquals(Status.REUSED_SEQUENCE, fixture.appendBatch(batch, false));
    assertEquals(Status.APPENDED, fixture.appendTransactional(1, 3));
    assertEquals(Status.REUSED_SEQUENCE, fixture.appendBatch(batch, false));
  }

  private void abortBatches(int batchCount) {
    for (int sequence = 0; sequence < batchCount; sequence++) {
      assertEquals(Status.APPENDED, fixture.appendTransactional(1, sequence));
    }
    assertEquals(Status.APPENDED, fixture.appendMarker(1, ControlRecordType.ABORT));
  }
}
