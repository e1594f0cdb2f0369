package io.tidelog.broker.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.broker.control.LogAccess;
import io.tidelog.broker.transaction.TransactionRecord.State;
import io.tidelog.common.ClusterClock;
import io.tidelog.common.ManualScheduler;
import io.tidelog.log.api.KeyedRecord;
import io.tidelog.log.api.StateUsage;
import io.tidelog.metadata.model.PartitionIds;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Timeouts, expiry and limits. The view has no partitions, so markers are durable at once. */
class TransactionShardTest {
  private static final String TRANSACTIONAL_ID = "orders";
  private static final int TIMEOUT_MS = 1000;
  private static final long EXPIRATION_MS = 100_000;
  private static final long MAX_BROKER_ID_BYTES = 1024;

  /** Four ids fit. */
  private static final long MAX_STATE_BYTES = 512;

  private static final ProducerIdentity PRODUCER = new ProducerIdentity(100, (short) 0);
  private static final List<Long> PARTITION_IDS = List.of(PartitionIds.of(1, 0));

  private final ManualScheduler tasks = new ManualScheduler();
  private final ClusterClock clock = new OffsetClock();
  private final TransactionTransitions rules =
      new TransactionTransitions(PRODUCER::id, clock::getTimeMs, _ -> 0);
  private final TransactionRecord empty =
      rules.initializeProducer(null, ProducerIdentity.NONE, TIMEOUT_MS);
  private long wallClockOffsetMs;
  private long maxAgreedTimeMs = Long.MAX_VALUE;
  private FakeLog log;
  private TransactionShard shard;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesNoTimerOfTransactionThatBeginsAndEndsInOneCommit(boolean reverseOrder) {
    loadShard(empty);
    beginTransaction();
    applyTransition(current -> rules.endWithSameEpoch(current, PRODUCER, true));
    log.confirmCommit(reverseOrder);
    tasks.runFor(TIMEOUT_MS / 2);
    assertEquals(State.COMPLETE_COMMIT, getState());

    beginTransaction();
    log.confirmCommit(reverseOrder);

    assertAbortedAfter(TIMEOUT_MS);
  }

  @Test
  void ignoresWallClockJumpForTransactionThatItBegan() {
    loadShard(empty);
    beginTransaction();
    wallClockOffsetMs = 3_600_000;
    log.confirmCommit(false);

    assertAbortedAfter(TIMEOUT_MS);
  }

  @Test
  void keepsTheDeadlineWhenPartitionIsAdded() {
    loadShard(empty);
    beginTransaction();
    log.confirmCommit(false);
    tasks.runFor(400);

    applyTransition(
        current -> rules.addPartitions(current, PRODUCER, List.of(PartitionIds.of(1, 1))));
    log.confirmCommit(false);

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timesLoadedTransactionByTheLowerBound(boolean lowerBoundKnown) {
    TransactionRecord ongoing = rules.addPartitions(empty, PRODUCER, PARTITION_IDS);
    maxAgreedTimeMs = lowerBoundKnown ? clock.getTimeMs() + 400 : 0;
    wallClockOffsetMs = 3_600_000;
    loadShard(ongoing);

    assertAbortedAfter(lowerBoundKnown ? TIMEOUT_MS - 400 : TIMEOUT_MS);
  }

  @Test
  void expiresIdsBehindAnUpdateWithFutureTime() {
    wallClockOffsetMs = 100 * EXPIRATION_MS;
    loadShard(rules.initializeProducer(null, ProducerIdentity.NONE, TIMEOUT_MS));
    wallClockOffsetMs = 0;
    assertFalse(initializeId("a").isCompletedExceptionally());

    tasks.runFor(3 * EXPIRATION_MS);

    assertEquals(List.of(TRANSACTIONAL_ID), listIds());
  }

  @Test
  void expiresIdsOnlyByTheAgreedTime() {
    loadShard(empty);
    maxAgreedTimeMs = clock.getTimeMs() + EXPIRATION_MS;
    tasks.runFor(10 * EXPIRATION_MS);
    assertEquals(List.of(TRANSACTIONAL_ID), listIds());

    maxAgreedTimeMs++;
    tasks.runFor(EXPIRATION_MS);
    assertEquals(List.of(), listIds());
  }

  @Test
  void storesNoTimeBeforeTheFirstAgreement() {
    maxAgreedTimeMs = 0;
    loadShard(empty);

    assertRefused(initializeId("a"));
  }

  @Test
  void refusesNewIdUntilTheOldestHasExpired() {
    loadShard(empty);
    tasks.runFor(EXPIRATION_MS);
    List.of("a", "b", "c").forEach(id -> assertFalse(initializeId(id).isCompletedExceptionally()));
    assertEquals(0, log.stateRefusalCount);
    assertRefused(initializeId("d"));
    assertEquals(1, log.stateRefusalCount);

    assertEquals(List.of(TRANSACTIONAL_ID, "a", "b", "c"), listIds());

    tasks.runFor(EXPIRATION_MS);

    assertFalse(initializeId("d").isCompletedExceptionally());
    assertEquals(List.of("a", "b", "c", "d"), listIds());
  }

  @Test
  void refusesNewIdsBeyondTheRoomInTheStateRingButServesKnownOnes() {
    loadShard(empty);
    // Producers leave 100 bytes of the 7,000 up to which the state may grow.
    log.stateUsage = new StateUsage(24_000, 2, 6_900, 6_900, 0, 2, 0);

    assertRefused(initializeId("a"));
    beginTransaction();
    assertEquals(State.ONGOING, getState());
  }

  @Test
  void dividesTheHeapLimitAmongTheBrokersPartitions() {
    loadShard(empty);
    log.stateUsage = new StateUsage(1 << 30, 4, 0, 0, 0, 4, 0);

    assertFalse(initializeId("a").isCompletedExceptionally());
    assertRefused(initializeId("b"));
  }

  @Test
  void refusesPartitionsBeyondTheLimitButEndsTheTransaction() {
    loadShard(empty);
    beginTransaction();
    List<Long> partitionIds =
        LongStream.range(0, 2 * MAX_STATE_BYTES / Long.BYTES).boxed().toList();

    assertRefused(
        shard.applyTransition(
            TRANSACTIONAL_ID, current -> rules.addPartitions(current, PRODUCER, partitionIds)));
    applyTransition(current -> rules.endWithSameEpoch(current, PRODUCER, true));
    assertEquals(State.PREPARE_COMMIT, getState());
  }

  @Test
  void keepsIdsAndSmallTransactionsBesideALargeTransaction() {
    loadShard(empty);
    assertFalse(initializeId("idle").isCompletedExceptionally());
    tasks.runFor(EXPIRATION_MS / 2);
    for (long partitionId = 0; partitionId < MAX_STATE_BYTES; partitionId++) {
      List<Long> added = List.of(partitionId);
      applyTransition(current -> rules.addPartitions(current, PRODUCER, added));
    }

    assertFalse(initializeId("new").isCompletedExceptionally());
    assertFalse(
        shard
            .applyTransition(
                "idle", current -> rules.addPartitions(current, PRODUCER, PARTITION_IDS))
            .isCompletedExceptionally());
    assertEquals(List.of(TRANSACTIONAL_ID, "new", "idle"), listIds());
  }

  private static void assertRefused(CompletableFuture<?> result) {
    assertEquals(Errors.COORDINATOR_LOAD_IN_PROGRESS, Errors.forException(result.exceptionNow()));
  }

  private CompletableFuture<?> initializeId(String transactionalId) {
    return shard.applyTransition(
        transactionalId,
        current -> rules.initializeProducer(current, ProducerIdentity.NONE, TIMEOUT_MS));
  }

  private List<String> listIds() {
    return List.copyOf(shard.getTable().getRecords().keySet());
  }

  private ProducerIdPool createProducerIdPool() {
    var pool = new ProducerIdPool(_ -> CompletableFuture.completedFuture(0L), tasks);
    pool.requestRefill();
    return pool;
  }

  @Test
  void decodesRecordsOnlyOnTheLoadExecutor() {
    List<Runnable> loadTasks = new ArrayList<>();
    createShard(rules.addPartitions(empty, PRODUCER, PARTITION_IDS), loadTasks::add);
    tasks.runFor(400);
    assertFalse(shard.isLoaded());
    assertEquals(List.of(), listIds());

    loadTasks.forEach(Runnable::run);
    tasks.runFor(0);

    assertTrue(shard.isLoaded());
    assertAbortedAfter(TIMEOUT_MS - 400);
  }

  private void loadShard(TransactionRecord record) {
    createShard(record, tasks);
    tasks.runFor(0);
  }

  private void createShard(TransactionRecord record, Executor loadExecutor) {
    log =
        new FakeLog(
            List.of(
                new KeyedRecord(
                    0, -1, (short) -1, TRANSACTIONAL_ID.getBytes(UTF_8), record.encodeValue())));
    shard =
        new TransactionShard(
            log.findPartition(0),
            new TransactionShard.Context(
                new LogAccess(log, tasks),
                tasks,
                loadExecutor,
                clock,
                rules,
                createProducerIdPool(),
                new TransactionMarkerSender(log::getView, tasks, /* transport= */ null),
                EXPIRATION_MS,
                MAX_BROKER_ID_BYTES,
                MAX_STATE_BYTES));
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

  /** Is a year behind the broker's own clock, plus {@link #wallClockOffsetMs}. */
  private final class OffsetClock implements ClusterClock {
    @Override
    public long getTimeMs() {
      return tasks.getWallTimeMs() - TimeUnit.DAYS.toMillis(365) + wallClockOffsetMs;
    }

    @Override
    public long getAgreedTimeMs() {
      return Math.min(getTimeMs(), maxAgreedTimeMs);
    }
  }
}
