package io.tidelog.log.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.history.api.RecordBatches;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.BatchDigests;
import io.tidelog.wal.CorruptWalException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class DeferredBatchesTest {
  private static final int PRODUCER_COUNT = 6;

  private record Batch(ByteBuf bytes, long digest) {}

  /** Both states take the same random batches, and one of them is replayed and transferred. */
  private static final class StatePair {
    final List<Batch> batches = new ArrayList<>();
    final int[] sequences = new int[PRODUCER_COUNT];
    final short[] epochs = new short[PRODUCER_COUNT];
    final Random random;
    PartitionState expected = PartitionState.createEmpty(0, false, 2);
    PartitionState replayed = PartitionState.createEmpty(0, false, 2);
    int leaderEpoch;

    StatePair(long seed) {
      random = new Random(seed);
      replayed.startReplay();
      for (int index = random.nextInt(60); index >= 0; index--) {
        switch (random.nextInt(30)) {
          case 0, 1, 2 -> transferStates();
          case 3, 4, 5 -> {
            expected.replayTime(expected.getTimeSeconds() + 1);
            replayed.replayTime(replayed.getTimeSeconds() + 1);
          }
          case 6 -> leaderEpoch++;
          default -> applyBatch();
        }
      }
      transferStates();
    }

    private void transferStates() {
      expected = PartitionState.decodeState(expected.encodeState());
      replayed = PartitionState.decodeState(replayed.encodeState());
      replayed.startReplay();
    }

    private void applyBatch() {
      int producerId = random.nextInt(PRODUCER_COUNT);
      if (random.nextInt(20) == 0) {
        epochs[producerId]++;
        sequences[producerId] = random.nextBoolean() ? 0 : random.nextInt(Integer.MAX_VALUE - 1000);
      }
      ByteBuf bytes = Unpooled.wrappedBuffer(createRecords(producerId).buffer());
      RecordBatches.assignOffset(bytes, 0, expected.getEndOffset(), leaderEpoch);
      long digest = random.nextInt(8) == 0 ? random.nextLong() | Long.MIN_VALUE : BatchDigests.NONE;
      batches.add(new Batch(bytes, digest));
      for (PartitionState state : List.of(expected, replayed)) {
        state.applyBatch(bytes, 0, digest);
        state.confirmOffsets(state.getEndOffset());
      }
    }

    private MemoryRecords createRecords(int producerId) {
      short epoch = epochs[producerId];
      if (producerId == 0 && random.nextInt(4) == 0) {
        return MemoryRecords.withEndTransactionMarker(
            producerId, epoch, new EndTransactionMarker(ControlRecordType.ABORT, 0));
      }
      var record = new SimpleRecord(random.nextInt(1000), new byte[1]);
      int sequence = sequences[producerId];
      sequences[producerId] += 2;
      return producerId == 0
          ? MemoryRecords.withTransactionalRecords(
              Compression.NONE, producerId, epoch, sequence, record, record)
          : MemoryRecords.withIdempotentRecords(
              Compression.NONE, producerId, epoch, sequence, record, record);
    }

    List<String> checkRetries(PartitionState state) {
      var result = new AppendResult();
      List<String> answers = new ArrayList<>();
      for (Batch batch : batches.reversed()) {
        state.checkBatch(
            batch.bytes(), 0, false, batch.digest(), StateFixture.createLargeBudget(), result);
        answers.add(
            result.getStatus()
                + " "
                + result.getBaseOffset()
                + " "
                + result.getDuplicateEvidence());
      }
      return answers;
    }
  }

  @Test
  void answersEveryFirstUseAsADecodedTableDoes() {
    int deferredCount = 0;
    for (int seed = 0; seed < 1_200; seed++) {
      var pair = new StatePair(seed);
      deferredCount += pair.replayed.hasDeferredBatches() ? 1 : 0;
      assertTrue(pair.replayed.getSizeBytes() >= pair.expected.getSizeBytes(), "seed=" + seed);
      List<Function<PartitionState, ?>> uses =
          List.of(
              pair::checkRetries,
              state -> state.describeProducers(0),
              PartitionState::listOpenTransactions,
              state -> state.getProducerEpoch(1),
              state -> {
                state.expireProducers(2);
                return state.getSizeBytes();
              },
              state -> {
                state.evictProducers(2);
                return state.getSizeBytes();
              });
      for (int index = 0; index < uses.size(); index++) {
        Function<PartitionState, ?> use = uses.get((seed + index) % uses.size());
        assertEquals(use.apply(pair.expected), use.apply(pair.replayed), "seed=" + seed);
      }
    }
    assertTrue(deferredCount > 400, "deferredCount=" + deferredCount);
  }

  @Test
  void encodesAsADecodedTableOnceTheBatchesAreRecorded() {
    var fixture = new StateFixture(StateFixture.createLargeBudget(), 0);
    var replayed = PartitionState.createEmpty(0, false, 0);
    replayed.startReplay();
    MemoryRecords records = StateFixture.createIdempotentBatch(7, 0);
    fixture.appendBatch(records, false);
    replayed.applyBatch(Unpooled.wrappedBuffer(records.buffer()), 0, BatchDigests.NONE);
    assertTrue(replayed.hasDeferredBatches());

    replayed.recordDeferredBatches();

    assertFalse(replayed.hasDeferredBatches());
    assertArrayEquals(fixture.state.encodeState(), replayed.encodeState());
  }

  @Test
  void refusesASnapshotWithANegativeProducerId() {
    var deferred = new DeferredBatches();
    deferred.addBatch(new HandoffBatches.Batch(-1, (short) 0, 0, 1, 0, 0, 0), 0, 0);

    assertThrows(
        CorruptWalException.class, () -> DeferredBatches.fromSnapshot(deferred.toSnapshot()));
  }
}
