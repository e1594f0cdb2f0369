package io.tidelog.log.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.log.api.AppendResult.Status;
import io.tidelog.log.api.BatchDigests;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Consumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Compares a state that takes regular batches through its row with one that never does. */
class RegularProducersTest {
  private static final int PRODUCER_COUNT = 12;

  private final short[] epochs = new short[PRODUCER_COUNT];
  private final int[] nextSequences = new int[PRODUCER_COUNT];
  private StateFixture actual;
  private StateFixture expected;
  private int regularCount;

  @Test
  void leavesTheSameStateAsTheGeneralPath() {
    for (int seed = 0; seed < 100; seed++) {
      var random = new Random(seed);
      createStates(random.nextInt(3));
      for (int step = 0; step < 500; step++) {
        runRandomStep(random);
        assertArrayEquals(
            expected.state.encodeState(),
            actual.state.encodeState(),
            "seed=" + seed + ", step=" + step);
      }
    }
    assertTrue(regularCount > 10_000, "regularCount=" + regularCount);
  }

  @Test
  void disablesTheRowWhenTheTableMoves() {
    createStates(0);
    appendBatch(0, 0, 1);
    TailRow row = actual.state.getRow();
    assertTrue(row.getField(TailRow.PRODUCER_SLOT_COUNT) > 0);

    actual.state.releaseOwnerState();

    assertEquals(0, row.getField(TailRow.ENABLED_APPENDER_ID));
    assertFalse(RegularProducers.tryRecordBatch(row, 0, (short) 0, 1, 1));
  }

  private void createStates(int firstNewProducerId) {
    actual = new StateFixture(StateFixture.createLargeBudget(), firstNewProducerId);
    expected = new StateFixture(StateFixture.createLargeBudget(), firstNewProducerId);
    updateBoth(fixture -> fixture.confirmsAppends = false);
    Arrays.fill(epochs, (short) 0);
    Arrays.fill(nextSequences, 0);
  }

  private void runRandomStep(Random random) {
    int producerId = random.nextInt(1 + random.nextInt(PRODUCER_COUNT));
    int recordCount = random.nextInt(1, 4);
    switch (random.nextInt(100)) {
      case 0 -> updateBoth(StateFixture::changeOwner);
      case 1 -> updateBoth(fixture -> fixture.state.truncateUnconfirmed());
      case 2, 3 -> updateBoth(fixture -> fixture.state.advanceTime(1, 10));
      case 4 -> updateBoth(fixture -> fixture.state.evictProducers(2));
      case 5 -> updateBoth(fixture -> fixture.state.expireProducers(3));
      case 6 -> {
        epochs[producerId]++;
        nextSequences[producerId] = random.nextBoolean() ? 0 : Integer.MAX_VALUE - 10;
      }
      case 7, 8, 9 ->
          appendBatch(
              producerId,
              (nextSequences[producerId] + random.nextInt(-3, 3)) & Integer.MAX_VALUE,
              recordCount);
      case 10 -> {
        updateBoth(fixture -> fixture.appendTransactional(PRODUCER_COUNT, 0));
        updateBoth(fixture -> fixture.appendMarker(PRODUCER_COUNT, ControlRecordType.ABORT));
      }
      case 11, 12, 13, 14, 15 ->
          updateBoth(fixture -> fixture.state.confirmOffsets(fixture.state.getEndOffset()));
      default -> {
        // A digest makes the partition keep the details of its batches for good.
        long digest = random.nextInt(2000) == 0 ? BatchDigests.createDigest(1, true) : 0;
        updateBoth(fixture -> fixture.digest = digest);
        appendBatch(producerId, nextSequences[producerId], recordCount);
        updateBoth(fixture -> fixture.digest = BatchDigests.NONE);
      }
    }
  }

  private void appendBatch(int producerId, int sequence, int recordCount) {
    var records = new SimpleRecord[recordCount];
    Arrays.fill(records, new SimpleRecord(0, new byte[1]));
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, producerId, epochs[producerId], sequence, records);
    Status status = expected.appendBatch(batch, true);
    TailRow row = actual.state.getRow();
    if (actual.digest == BatchDigests.NONE
        && row.getField(TailRow.ENABLED_APPENDER_ID) > 0
        && RegularProducers.tryRecordBatch(
            row, producerId, epochs[producerId], sequence, recordCount)) {
      regularCount++;
      row.addToField(TailRow.END_OFFSET, recordCount);
      assertEquals(Status.APPENDED, status);
      assertFalse(expected.result.isResumed());
    } else {
      assertEquals(status, actual.appendBatch(batch, true));
      if (status == Status.APPENDED) {
        actual.state.enableRow(1);
      }
    }
    if (status == Status.APPENDED) {
      nextSequences[producerId] = (sequence + recordCount) & Integer.MAX_VALUE;
    } else if (status == Status.OUT_OF_ORDER_SEQUENCE) {
      epochs[producerId]++;
      nextSequences[producerId] = 0;
    }
  }

  private void updateBoth(Consumer<StateFixture> update) {
    update.accept(actual);
    update.accept(expected);
  }
}
