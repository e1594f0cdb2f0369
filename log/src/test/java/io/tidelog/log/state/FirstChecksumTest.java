package io.tidelog.log.state;

import static io.tidelog.log.api.AppendResult.DuplicateEvidence.DIFFERENT_CHECKSUM;
import static io.tidelog.log.api.AppendResult.DuplicateEvidence.RECENT_SEQUENCE;
import static io.tidelog.log.api.AppendResult.DuplicateEvidence.SAME_CHECKSUM;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.log.api.AppendResult.DuplicateEvidence;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checksum of the batch at sequence 0 is evidence only in the epoch that recorded it. */
class FirstChecksumTest {
  private static final long PRODUCER_ID = 10;
  private static final int PRODUCER_EPOCH_OFFSET = 20;

  private final ProducerTable table = new ProducerTable(-1);

  @AfterEach
  void releaseTable() {
    table.releaseEntries();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -1, -2, Integer.MAX_VALUE})
  void comparesTheChecksumInEveryEpoch(int checksum) {
    for (int epoch = 0; epoch <= Short.MAX_VALUE; epoch++) {
      table.recordBatch(PRODUCER_ID, (short) epoch, 0, epoch, 1);
      assertEquals(RECENT_SEQUENCE, compareChecksum(checksum));
      table.recordFirstChecksum(PRODUCER_ID, checksum);

      assertEquals(SAME_CHECKSUM, compareChecksum(checksum));
      assertEquals(DIFFERENT_CHECKSUM, compareChecksum(checksum ^ 4));
      assertEquals(-1, table.getCoordinatorEpoch(table.findEntry(PRODUCER_ID)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void ignoresTheFieldThatThePreviousReleaseKeepsInANewEpoch(int firstSequence) {
    table.recordBatch(PRODUCER_ID, (short) 0, firstSequence, 0, 1);
    if (firstSequence == 0) {
      table.recordFirstChecksum(PRODUCER_ID, 50);
    }
    for (short epoch = 1; epoch < 30; epoch++) {
      startEpochAsPreviousRelease(epoch);

      assertEquals(RECENT_SEQUENCE, compareChecksum(51));
      assertEquals(RECENT_SEQUENCE, compareChecksum(50));
    }
  }

  private DuplicateEvidence compareChecksum(int checksum) {
    return table.compareFirstChecksum(
        table.findEntry(PRODUCER_ID), checksum, checksum, RECENT_SEQUENCE);
  }

  /** Stores sequence 0 of {@code epoch} without changing the coordinatorEpoch field. */
  private void startEpochAsPreviousRelease(short epoch) {
    byte[] entry = table.copyEntry(table.findEntry(PRODUCER_ID));
    ByteBuffer.wrap(entry).order(ByteOrder.LITTLE_ENDIAN).putShort(PRODUCER_EPOCH_OFFSET, epoch);
    table.restoreEntry(PRODUCER_ID, entry);
    table.recordBatch(PRODUCER_ID, epoch, 0, epoch, 1);
  }
}
