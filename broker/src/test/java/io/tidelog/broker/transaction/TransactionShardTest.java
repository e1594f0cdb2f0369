package io.tidelog.broker.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.transaction.TransactionRecord.State;
import io.tidelog.common.ManualScheduler;
import io.tidelog.common.Scheduler;
import io.tidelog.log.api.KeyedRecord;
import io.tidelog.metadata.model.PartitionIds;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transaction timeouts. The view has no partitions, so markers are durable at once. */
class TransactionShardTest {
  private static final String TRANSACTIONAL_ID = "orders";
  private static final int TIMEOUT_MS = 1000;
  private static final ProducerIdentity PRODUCER = new ProducerIdentity(100, (short) 0);
  private static final List<Long> PARTITION_IDS = List.of(PartitionIds.of(1, 0));

  private final ManualScheduler tasks = new ManualScheduler();
  private final Scheduler scheduler = new OffsetClockScheduler();
  private final TransactionTransitions rules =
      new TransactionTransitions(PRODUCER::id, scheduler::getWallTimeMs);
  private final TransactionRecord empty =
      rules.initializeProducer(null, ProducerIdentity.NONE, TIMEOUT_MS);
  private long wallClockOffsetMs;
  private FakeLog log;
  private TransactionShard shard;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesNoTimerOfTransactionThatBeginsAndEndsInOneTicket(boolean reverseOrder) {
    loadShard(empty);
    beginTransaction();
    applyTransition(current -> rules.endWithSameEpoch(current, PRODUCER, true));
    log.confirmTicket(reverseOrder);
    tasks.runFor(TIMEOUT_MS / 2);
    assertEquals(State.COMPLETE_COMMIT, getState());

    beginTransaction();
    log.confirmTicket(reverseOrder);

    assertAbortedAfter(TIMEOUT_MS);
  }

  @Test
  void ignoresWallClockJumpForTransactionThatItBegan() {
    loadShard(empty);
    beginTransaction();
    wallClockOffsetMs = 3_600_000;
    log.confirmTicket(false);

    assertAbortedAfter(TIMEOUT_MS);
  }

  @Test
  void keepsTheDeadlineWhenPartitionIsAdded() {
    loadShard(empty);
    beginTransaction();
    log.confirmTicket(false);
    tasks.runFor(400);

    applyTransition(
        current -> rules.addPartitions(current, PRODUCER, List.of(PartitionIds.of(1, 1))));
    log.confirmTicket(false);

    assertAbortedAfter(TIMEOUT_MS - 400);
  }

  @ParameterizedTest
  @CsvSource({"400, 600", "-3600000, 1000"})
  void limitsRemainingTimeOfLoadedTransactionToItsTimeout(long ageMs, long expectedRemainingMs) {
    TransactionRecord ongoing = rules.addPartitions(empty, PRODUCER, PARTITION_IDS);
    wallClockOffsetMs = ageMs;
    loadShard(ongoing);

    assertAbortedAfter(expectedRemainingMs);
  }

  private void loadShard(TransactionRecord record) {
    log =
        new FakeLog(
            List.of(
                new KeyedRecord(
                    0, -1, (short) -1, TRANSACTIONAL_ID.getBytes(UTF_8), record.encodeValue())));
    shard =
        new TransactionShard(
            log.findPartition(0),
            new TransactionShard.Context(
                new LogAccess(log, scheduler),
                scheduler,
                rules,
                new ProducerIdPool(/* controller= */ null, scheduler),
                new MarkerSender(log::getView, scheduler, /* transport= */ null),
                Integer.MAX_VALUE,
                Long.MAX_VALUE));
    tasks.runFor(0);
  }

  private void beginTransaction() {
    applyTransition(current -> rules.addPartitions(current, PRODUCER, PARTITION_IDS));
  }

  private void applyTransition(TransactionShard.Transition transition) {
    var _ = shard.applyTransition(TRANSACTIONAL_ID, transition);
  }

  private void assertAbortedAfter(long durationMs) {
    tasks.runFor(durationMs - 1);
    assertEquals(State.ONGOING, getState());
    tasks.runFor(1);
    assertEquals(State.PREPARE_ABORT, getState());
  }

  private State getState() {
    return shard.getTable().findRecord(TRANSACTIONAL_ID).state();
  }

  /** Adds {@link #wallClockOffsetMs} to the wall clock of {@link #tasks}. */
  private final class OffsetClockScheduler implements Scheduler {
    @Override
    public long getTimeNs() {
      return tasks.getTimeNs();
    }

    @Override
    public long getWallTimeMs() {
      return tasks.getWallTimeMs() + wallClockOffsetMs;
    }

    @Override
    public void execute(Runnable task) {
      tasks.execute(task);
    }

    @Override
    public Timer scheduleNs(long delayNs, Runnable task) {
      return tasks.scheduleNs(delayNs, task);
    }
  }
}
