package io.tidelog.log.state;

import static io.tidelog.log.api.AppendResult.Status.APPENDED;
import static io.tidelog.log.api.AppendResult.Status.DUPLICATE;
import static io.tidelog.log.api.AppendResult.Status.OLD_DUPLICATE;
import static io.tidelog.log.api.AppendResult.Status.OUT_OF_ORDER_SEQUENCE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.tidelog.common.ExpectedFailure;
import io.tidelog.log.api.AppendResult;
import java.util.List;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch counts as a duplicate only if it is stored, across wraps and truncations. */
class DuplicateEvidenceTest {
  private static final long PRODUCER_ID = 10;
  private static final int MAX_OFFSET_COUNT = 1 << 27;

  private StateFixture partition = new StateFixture(StateFixture.createLargeBudget(), 0);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesBatchesThatOvertakeAcrossTheWrap(boolean moved) {
    appendSequences(0, 3, 1);
    if (moved) {
      partition.changeOwner();
    }
    appendSequences(3, Integer.MAX_VALUE - 10, MAX_OFFSET_COUNT);
    appendSequences(Integer.MAX_VALUE - 10, Integer.MAX_VALUE, 1);

    assertEquals(OUT_OF_ORDER_SEQUENCE, partition.appendIdempotent(PRODUCER_ID, 0));
    assertEquals(OUT_OF_ORDER_SEQUENCE, partition.appendIdempotent(PRODUCER_ID, 1));
    assertEquals(APPENDED, partition.appendIdempotent(PRODUCER_ID, Integer.MAX_VALUE));
    appendSequences(0, 8, 1);
    assertEquals(OLD_DUPLICATE, partition.appendIdempotent(PRODUCER_ID, 1));
    assertEquals(OLD_DUPLICATE, partition.appendIdempotent(PRODUCER_ID, Integer.MAX_VALUE));
  }

  @Test
  void recognizesOldBatchesOfResumedProducerFromItsFirstStoredSequence() {
    partition = new StateFixture(StateFixture.createLargeBudget(), PRODUCER_ID + 1);
    assertEquals(APPENDED, partition.appendIdempotent(PRODUCER_ID, 50, true));
    appendSequences(51, 70, 1);

    assertEquals(OUT_OF_ORDER_SEQUENCE, partition.appendIdempotent(PRODUCER_ID, 49));
    assertEquals(OLD_DUPLICATE, partition.appendIdempotent(PRODUCER_ID, 50));
    assertEquals(-1, partition.state.getCoordinatorEpoch(PRODUCER_ID));
  }

  @Test
  void refusesBatchOfExpiredProducerThatSequenceZeroHasOvertaken() {
    appendSequences(0, Integer.MAX_VALUE, MAX_OFFSET_COUNT);
    partition.state.expireProducers(0);
    appendSequences(0, 8, 1);

    assertEquals(OUT_OF_ORDER_SEQUENCE, partition.appendIdempotent(PRODUCER_ID, Integer.MAX_VALUE));
  }

  @Test
  void undoesAnyNumberOfUnconfirmedBatches() {
    int batchCount = 20;
    for (int confirmedCount = 0; confirmedCount <= batchCount; confirmedCount++) {
      for (int earlyCount = 0; earlyCount <= confirmedCount; earlyCount++) {
        partition = new StateFixture(StateFixture.createLargeBudget(), 0);
        appendSequences(0, earlyCount, 1);
        partition.confirmsAppends = false;
        appendSequences(earlyCount, batchCount, 1);
        partition.state.confirmOffsets(confirmedCount);
        partition.state.truncateUnconfirmed();
        partition.changeOwner();

        for (int sequence = 0; sequence < confirmedCount; sequence++) {
          AppendResult.Status status = partition.appendIdempotent(PRODUCER_ID, sequence);
          assertEquals(
              partition.result.getBaseOffset() == sequence ? DUPLICATE : OLD_DUPLICATE, status);
        }
        appendSequences(confirmedCount, batchCount, 1);
        assertEquals(batchCount, partition.state.getEndOffset());
      }
    }
  }

  @Test
  void keepsOffsetsOfAllRecentProducersAcrossMovesWithinTheBudget() {
    assertEquals(APPENDED, partition.appendIdempotent(1000, 0));
    partition.state.advanceTime(10, 900);
    for (int sequence = 0; sequence < 12; sequence++) {
      if (sequence == 5 || sequence == 6) {
        partition.changeOwner();
      }
      for (long producerId = 0; producerId < 200; producerId++) {
        assertEquals(APPENDED, partition.appendIdempotent(producerId, sequence));
      }
    }
    StateFixture.createLargeBudget()
        .advanceSecond(List.of(partition.state), ProducerBudget.Usage.NONE);

    for (long producerId = 0; producerId < 200; producerId++) {
      assertEquals(DUPLICATE, partition.appendIdempotent(producerId, 0));
      assertEquals(1 + producerId, partition.result.getBaseOffset());
    }
    new ProducerBudget(64 << 10, 900_000, 900_000)
        .advanceSecond(List.of(partition.state), ProducerBudget.Usage.NONE);
    assertEquals(OLD_DUPLICATE, partition.appendIdempotent(0, 0));
  }

  @Test
  @ExpectedFailure(bug = "J31")
  void returnsOffsetOfRetryBeforeTheLastFiveBatches() {
    appendSequences(0, 7, 1);

    assertEquals(DUPLICATE, partition.appendIdempotent(PRODUCER_ID, 1));
  }

  @Test
  @ExpectedFailure(bug = "J30")
  void appendsNoRetryAfterTheProducersExpiry() {
    appendSequences(0, 2, 1);
    partition.state.expireProducers(0);

    assertNotEquals(APPENDED, partition.appendIdempotent(PRODUCER_ID, 1, true));
  }

  private void appendSequences(int startSequence, int endSequence, int maxOffsetCount) {
    for (int sequence = startSequence; sequence < endSequence; ) {
      int offsetCount = Math.min(maxOffsetCount, endSequence - sequence);
      MemoryRecords batch = StateFixture.createIdempotentBatch(PRODUCER_ID, sequence);
      batch.buffer().putInt(DefaultRecordBatch.LAST_OFFSET_DELTA_OFFSET, offsetCount - 1);
      assertEquals(APPENDED, partition.appendBatch(batch, false), "sequence=" + sequence);
      sequence += offsetCount;
    }
  }
}
