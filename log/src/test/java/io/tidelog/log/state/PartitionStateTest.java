package io.tidelog.log.state;

import static io.tidelog.log.api.AppendResult.Status.APPENDED;
import static io.tidelog.log.api.AppendResult.Status.DUPLICATE;
import static io.tidelog.log.api.AppendResult.Status.OLD_DUPLICATE;
import static io.tidelog.log.api.AppendResult.Status.OUT_OF_ORDER_SEQUENCE;
import static io.tidelog.log.api.AppendResult.Status.UNKNOWN_SEQUENCE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigInteger;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class PartitionStateTest {
  private static final long OLD_PRODUCER_ID = 9;
  private static final long NEW_PRODUCER_ID = 10;

  private final StateFixture partition =
      new StateFixture(StateFixture.createLargeBudget(), NEW_PRODUCER_ID);

  @Test
  void requiresSequenceZeroFromProducerThatCannotHaveExpired() {
    assertEquals(UNKNOWN_SEQUENCE, partition.appendIdempotent(NEW_PRODUCER_ID, 1));
    assertEquals(OUT_OF_ORDER_SEQUENCE, partition.appendIdempotent(NEW_PRODUCER_ID, 1, true));
    assertEquals(APPENDED, partition.appendIdempotent(NEW_PRODUCER_ID, 0));
  }

  @Test
  void resumesExpiredProducerOnlyAtItsOldestBatch() {
    assertEquals(APPENDED, partition.appendIdempotent(NEW_PRODUCER_ID, 0));
    partition.state.expireProducers(0);
    partition.changeOwner();

    assertEquals(UNKNOWN_SEQUENCE, partition.appendIdempotent(NEW_PRODUCER_ID, 2));
    assertEquals(APPENDED, partition.appendIdempotent(NEW_PRODUCER_ID, 2, true));
    assertEquals(APPENDED, partition.appendIdempotent(NEW_PRODUCER_ID, 3));
    assertEquals(OUT_OF_ORDER_SEQUENCE, partition.appendIdempotent(NEW_PRODUCER_ID, 1, true));
    assertEquals(OUT_OF_ORDER_SEQUENCE, partition.appendIdempotent(NEW_PRODUCER_ID, 5, true));
  }

  @Test
  void resumesProducerWhoseEntryCameFromMarker() {
    assertEquals(APPENDED, partition.appendMarker(OLD_PRODUCER_ID, ControlRecordType.ABORT));

    assertEquals(UNKNOWN_SEQUENCE, partition.appendIdempotent(OLD_PRODUCER_ID, 7));
    assertEquals(APPENDED, partition.appendIdempotent(OLD_PRODUCER_ID, 7, true));
  }

  @Test
  void returnsOffsetsOfFormerOwnersLastBatchesWithinRetryWindow() {
    for (int sequence = 0; sequence < 60; sequence++) {
      if (sequence == 20 || sequence == 40) {
        partition.changeOwner();
      }
      assertEquals(APPENDED, partition.appendIdempotent(NEW_PRODUCER_ID, sequence));
    }

    for (int sequence : new int[] {15, 19, 35, 39}) {
      assertEquals(DUPLICATE, partition.appendIdempotent(NEW_PRODUCER_ID, sequence));
      assertEquals(sequence, partition.result.getBaseOffset());
    }
    partition.state.advanceTime(10, 10);
    assertEquals(OLD_DUPLICATE, partition.appendIdempotent(NEW_PRODUCER_ID, 39));
  }

  @Test
  void raisesLogAppendTimeToThatOfEarlierBatchWithValidChecksum() {
    var random = new SplittableRandom(1);
    long expectedTimeMs = 0;
    for (int index = 0; index < 200; index++) {
      long timeMs = random.nextLong(1L << 45);
      expectedTimeMs = Math.max(expectedTimeMs, timeMs);

      assertEquals(expectedTimeMs, appendWithTime(timeMs, random.nextInt(1 << (index % 20))));
    }
    partition.changeOwner();
    assertEquals(5, appendWithTime(5, 1));
  }

  @Test
  void findsProducersWhoseIdsCollideUnderTheInitialHash() {
    long step =
        new BigInteger("9E3779B97F4A7C15", 16).modInverse(BigInteger.TWO.pow(64)).longValue();
    for (var expected : List.of(APPENDED, DUPLICATE)) {
      for (long index = 1; index < 5000; index++) {
        if (index * step > 0) {
          assertEquals(expected, partition.appendIdempotent(index * step, 0));
        }
      }
    }
  }

  private long appendWithTime(long timeMs, int valueSizeBytes) {
    var records =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[valueSizeBytes]));
    MutableRecordBatch batch = records.batches().iterator().next();
    batch.setMaxTimestamp(TimestampType.LOG_APPEND_TIME, timeMs);
    assertEquals(APPENDED, partition.appendBatch(records, false));
    batch.ensureValid();
    return batch.maxTimestamp();
  }
}
