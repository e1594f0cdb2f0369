package io.tidelog.log.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.log.api.AppendResult;
import io.tidelog.wal.CorruptWalException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProducerSnapshotTest {
  private static final int PRODUCER_COUNT = 200;

  private record Batch(
      long producerId, short epoch, int baseSequence, int offsetCount, long baseOffset) {}

  @ParameterizedTest
  @ValueSource(longs = {0, (1L << 40) - 2000})
  void answersEveryRetryLikeTheOriginalTable(long firstValue) {
    var random = new SplittableRandom(firstValue);
    var table = new ProducerTable(-1);
    var sequences = new int[PRODUCER_COUNT];
    List<Batch> batches = new ArrayList<>();
    long offset = firstValue;
    for (int index = 0; index < 1000; index++) {
      int producer = random.nextInt(PRODUCER_COUNT);
      var batch =
          new Batch(
              firstValue + producer,
              (short) (producer % 3),
              sequences[producer],
              random.nextInt(1, 9),
              offset);
      if (random.nextInt(20) == 0) {
        table.recordMarker(batch.producerId(), batch.epoch(), producer);
        table.advanceTime(1);
      } else {
        table.recordBatch(
            batch.producerId(), batch.epoch(), batch.baseSequence(), offset, batch.offsetCount());
        sequences[producer] += batch.offsetCount();
        offset += batch.offsetCount();
        batches.add(batch);
      }
    }
    table.truncateBatches(offset - 500);

    ProducerTable.Snapshot snapshot = table.toSnapshot();
    ProducerTable copy = ProducerTable.fromSnapshot(snapshot);

    assertEquals(table.describeProducers(0, _ -> -1), copy.describeProducers(0, _ -> -1));
    batches.forEach(batch -> assertEquals(checkRetry(table, batch), checkRetry(copy, batch)));
    assertTrue(snapshot.entries().length < table.getSizeBytes() * 2 / 3);
  }

  @Test
  void rejectsAnEntryCountBeforeAllocatingForIt() {
    var snapshot =
        new ProducerTable.Snapshot(0, -1, 100_000_000, new byte[12], null, List.of(), null);

    assertThrows(CorruptWalException.class, () -> ProducerTable.fromSnapshot(snapshot));
  }

  private static String checkRetry(ProducerTable table, Batch batch) {
    var result = new AppendResult();
    table.checkSequence(
        table.findEntry(batch.producerId()),
        batch.producerId(),
        batch.epoch(),
        batch.baseSequence(),
        batch.offsetCount(),
        /* hash= */ 0,
        result);
    if (result.getStatus() == AppendResult.Status.DUPLICATE) {
      assertEquals(batch.baseOffset(), result.getBaseOffset());
    }
    return result.getStatus() + " at " + result.getBaseOffset();
  }
}
