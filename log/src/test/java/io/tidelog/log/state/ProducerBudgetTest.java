package io.tidelog.log.state;

import static io.tidelog.log.api.AppendResult.Status.APPENDED;
import static io.tidelog.log.api.AppendResult.Status.DUPLICATE;
import static io.tidelog.log.api.AppendResult.Status.PRODUCER_STATE_FULL;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.ExpectedFailure;
import io.tidelog.log.api.AppendResult.DuplicateEvidence;
import io.tidelog.log.api.AppendResult.Status;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.junit.jupiter.api.Test;

class ProducerBudgetTest {
  private static final int EXPIRATION_SECONDS = 1000;
  private static final int RETRY_WINDOW_SECONDS = 10;

  /** Eviction starts above 112 entries, and 124 are admitted. */
  private ProducerBudget budget = createBudget(128L * ProducerEntries.ENTRY_SIZE_BYTES);

  private StateFixture first = new StateFixture(budget, 0);
  private final StateFixture second = new StateFixture(budget, 0);

  @Test
  @ExpectedFailure(bug = "J51")
  void admitsAnyNumberOfRecentProducers() {
    var partition = new StateFixture(StateFixture.createLargeBudget(), 0);

    for (int producerId = 0; producerId < 300_000; producerId++) {
      assertEquals(APPENDED, partition.appendIdempotent(producerId, 0));
    }
  }

  @Test
  void evictsLongestIdleProducersWhateverTheSizeOfTheirTable() {
    addProducers(first, 0, 5);
    advanceSeconds(100);
    addProducers(second, 0, 5);
    advanceSeconds(100);
    addProducers(first, 5, 10);
    advanceSeconds(100);
    addProducers(second, 5, 109);

    advanceSeconds(1);

    assertEquals(listIds(5, 10), first.listProducerIds());
    assertEquals(listIds(5, 109), second.listProducerIds());
  }

  @Test
  void refusesNewProducersUntilOthersHaveLeftTheRetryWindow() {
    addProducers(first, 0, 124);
    advanceSeconds(RETRY_WINDOW_SECONDS);

    assertEquals(PRODUCER_STATE_FULL, second.appendIdempotent(200, 0));
    assertEquals(DUPLICATE, first.appendIdempotent(0, 0));
    assertEquals(APPENDED, first.appendIdempotent(1, 1));
    assertEquals(APPENDED, first.appendTransactional(2, 1));

    advanceSeconds(1);

    assertEquals(APPENDED, second.appendIdempotent(200, 0));
    assertEquals(listIds(0, 3), first.listProducerIds());
  }

  @Test
  void recognizesTheRetriesOfEvictedProducersUntilTheyExpire() {
    addProducers(first, 0, 120);
    assertEquals(APPENDED, first.appendIdempotent(1, 1));
    assertEquals(APPENDED, first.appendTransactional(2, 1));
    assertEquals(APPENDED, first.appendMarker(2, ControlRecordType.COMMIT));
    advanceSeconds(EXPIRATION_SECONDS);
    first.changeOwner();
    assertEquals(List.of(), first.listProducerIds());
    assertTrue(first.state.getProducerSizeBytes() < 120 * 8);

    assertEquals(Status.OLD_DUPLICATE, first.appendIdempotent(0, 0, true));
    assertEquals(DuplicateEvidence.SAME_CHECKSUM, first.result.getDuplicateEvidence());
    assertEquals(Status.OLD_DUPLICATE, first.appendIdempotent(1, 1, true));
    assertEquals(Status.REUSED_SEQUENCE, first.appendTransactional(2, 1));
    assertEquals(APPENDED, first.appendIdempotent(119, 1));
    assertEquals(DUPLICATE, first.appendIdempotent(119, 1));

    advanceSeconds(1);
    assertEquals(4 * ProducerEntries.ENTRY_SIZE_BYTES, first.state.getProducerSizeBytes());
    assertEquals(Status.UNKNOWN_SEQUENCE, first.appendIdempotent(3, 1));
  }

  @Test
  void admitsSixTimesItsEntriesIfProducersAreEvictedOneByOne() {
    for (int producerId = 0; producerId < 6 * 128; producerId++) {
      assertEquals(APPENDED, first.appendIdempotent(producerId, 0));
      advanceSeconds(1);
    }

    assertEquals(Status.OLD_DUPLICATE, first.appendIdempotent(0, 0));
  }

  @Test
  void expiresIdleProducersAcrossOwnersUnlessTheirTransactionIsOpen() {
    addProducers(first, 0, 2);
    assertEquals(APPENDED, first.appendTransactional(1, 1));
    advanceSeconds(EXPIRATION_SECONDS);
    assertEquals(listIds(0, 2), first.listProducerIds());

    first.changeOwner();
    advanceSeconds(EXPIRATION_SECONDS / 7);

    assertEquals(listIds(1, 2), first.listProducerIds());
  }

  @Test
  void refusesNewTransactionsUntilAbortedOnesAreUploaded() {
    int sequence = 0;
    for (; first.appendTransactional(1, sequence) == APPENDED; sequence++) {
      assertEquals(APPENDED, first.appendMarker(1, ControlRecordType.ABORT));
    }
    assertEquals(127, sequence);
    advanceSeconds(1);
    assertEquals(PRODUCER_STATE_FULL, first.appendTransactional(1, sequence));

    first.state.removeAbortedTransactions(first.state.getEndOffset());
    advanceSeconds(1);

    assertEquals(APPENDED, first.appendTransactional(1, sequence));
  }

  @Test
  void limitsTransactionsByTheHeapExceptInPartitionsThatHaveFew() {
    budget = new ProducerBudget(1L << 30, 1_000_000, 1_000_000, /* heapBytes= */ 1000 << 10);
    first = new StateFixture(budget, 0);
    var other = new StateFixture(budget, 0);
    assertEquals(APPENDED, first.appendIdempotent(1, 0));

    assertEquals(1000, abortUntilRefused(first, 1));
    assertEquals(64, abortUntilRefused(other, 0));

    first.state.removeAbortedTransactions(first.state.getEndOffset());
    advanceSeconds(1);
    assertEquals(APPENDED, first.appendTransactional(1, 1001));
  }

  @Test
  void keepsTheTransactionReserveWhenTheLimitFallsBelowTheUsage() {
    addProducers(first, 0, 100);
    budget.setLimitBytes(64L * ProducerEntries.ENTRY_SIZE_BYTES);

    assertEquals(PRODUCER_STATE_FULL, first.appendIdempotent(100, 0));
    for (int producerId = 0; producerId < 4; producerId++) {
      advanceSeconds(1);
      assertEquals(APPENDED, first.appendTransactional(producerId, 1));
    }
    assertEquals(PRODUCER_STATE_FULL, first.appendTransactional(4, 1));
  }

  @Test
  void limitsTheSnapshotAndMemoryOfOnePartition() {
    budget = createBudget(1L << 30);
    first = new StateFixture(budget, 0);
    long producerCount = 0;
    while (first.appendIdempotent(producerCount, 0) == APPENDED) {
      producerCount++;
      assertTrue(
          first.state.getMemoryBytes()
              <= 512 + ProducerBudget.MAX_MEMORY_FACTOR * first.state.getProducerSizeBytes());
    }

    assertEquals(253_952, producerCount);
    assertTrue(first.state.encodeState().length < ProducerBudget.MAX_PARTITION_BYTES);
    advanceSeconds(RETRY_WINDOW_SECONDS + 1);
    assertEquals(APPENDED, first.appendIdempotent(producerCount, 0));
    for (long producerId = 0; producerId < producerCount; producerId += 127) {
      assertEquals(Status.OLD_DUPLICATE, first.appendIdempotent(producerId, 0));
    }
  }

  private void advanceSeconds(int secondCount) {
    for (int index = 0; index < secondCount; index++) {
      budget.advanceSecond(List.of(first.state, second.state), ProducerBudget.Usage.NONE);
    }
  }

  /** Returns the number of transactions that producer 1 could abort. */
  private static int abortUntilRefused(StateFixture partition, int firstSequence) {
    int count = 0;
    for (; partition.appendTransactional(1, firstSequence + count) == APPENDED; count++) {
      assertEquals(APPENDED, partition.appendMarker(1, ControlRecordType.ABORT));
    }
    return count;
  }

  private static void addProducers(StateFixture partition, long startId, long endId) {
    listIds(startId, endId)
        .forEach(id -> assertEquals(APPENDED, partition.appendIdempotent(id, 0)));
  }

  private static List<Long> listIds(long startId, long endId) {
    return LongStream.range(startId, endId).boxed().toList();
  }

  private static ProducerBudget createBudget(long limitBytes) {
    return new ProducerBudget(limitBytes, EXPIRATION_SECONDS * 1000, RETRY_WINDOW_SECONDS * 1000);
  }
}
