package io.tidelog.broker.transaction;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertThrowsExactly;

import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.control.Marker;
import io.tidelog.broker.transaction.TransactionRecord.State;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidTxnTimeoutException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class TransactionTransitionsTest {
  private static final ProducerIdentity FIRST = new ProducerIdentity(100, (short) 0);
  private static final ProducerIdentity SECOND = FIRST.incrementEpoch();

  private final AtomicLong nextProducerId = new AtomicLong(FIRST.id());
  private final Map<Long, Integer> lossCounts = new HashMap<>(Map.of(3L, 1, 5L, 2));
  private final TransactionTransitions rules =
      new TransactionTransitions(
          nextProducerId::getAndIncrement, () -> 5000, id -> lossCounts.getOrDefault(id, 0));
  private final TransactionRecord empty =
      rules.initializeProducer(null, ProducerIdentity.NONE, 1000);
  private final TransactionRecord ongoing = rules.addPartitions(empty, FIRST, List.of(9L, 3L));

  @Test
  void acceptsOnlyTheStoredTimeoutAboveTheLimit() {
    TransactionRecord current = rules.initializeProducer(null, ProducerIdentity.NONE, 60_000);

    TransactionTransitions.checkTimeout(current, 60_000, 1000);
    assertThrows(
        InvalidTxnTimeoutException.class,
        () -> TransactionTransitions.checkTimeout(current, 60_001, 1000));
    assertThrows(
        InvalidTxnTimeoutException.class,
        () -> TransactionTransitions.checkTimeout(null, 60_000, 1000));
  }

  @Test
  void abortsAndFencesTheOldInstanceWhenItReplacesTheProducerId() {
    TransactionRecord aborting = rules.replaceProducerId(ongoing, 1000);
    assertEquals(rules.initializeProducer(ongoing, ProducerIdentity.NONE, 1000), aborting);
    assertEquals(State.PREPARE_ABORT, aborting.state());

    TransactionRecord replaced = rules.replaceProducerId(empty, 1000);
    assertEquals(new ProducerIdentity(FIRST.id() + 1, (short) 0), replaced.producer());
    assertError(
        Errors.INVALID_PRODUCER_ID_MAPPING,
        () -> rules.addPartitions(replaced, FIRST, List.of(3L)));
    assertError(
        Errors.INVALID_PRODUCER_ID_MAPPING, () -> rules.endWithNewEpoch(replaced, FIRST, true));
    assertError(Errors.PRODUCER_FENCED, () -> rules.initializeProducer(replaced, FIRST, 1000));
  }

  @Test
  void refusesACommitOnlyAfterALossInAPartitionThatHadJoined() {
    lossCounts.put(7L, 1);
    TransactionRecord extended = rules.addPartitions(ongoing, FIRST, List.of(3L, 5L, 5L));
    assertEquals(State.PREPARE_COMMIT, rules.endWithSameEpoch(extended, FIRST, true).state());

    lossCounts.put(9L, 1);
    TransactionRecord affected = rules.addPartitions(extended, FIRST, List.of(7L, 9L));
    assertError(Errors.TRANSACTION_ABORTABLE, () -> rules.endWithSameEpoch(affected, FIRST, true));
    assertError(Errors.TRANSACTION_ABORTABLE, () -> rules.endWithNewEpoch(affected, FIRST, true));
    assertEquals(State.PREPARE_ABORT, rules.endWithNewEpoch(affected, FIRST, false).state());
  }

  @Test
  void refusesACommitAfterALossIfThePreviousReleaseBeganTheTransaction() {
    var stored =
        new TransactionRecord(
            State.ONGOING, FIRST, ProducerIdentity.NONE, List.of(9L), null, 1000, 0, 0, false, 0);
    TransactionRecord extended = rules.addPartitions(stored, FIRST, List.of(3L, 7L));
    assertEquals(State.PREPARE_COMMIT, rules.endWithSameEpoch(extended, FIRST, true).state());

    lossCounts.put(7L, 1);
    assertError(Errors.TRANSACTION_ABORTABLE, () -> rules.endWithSameEpoch(extended, FIRST, true));
  }

  @Test
  void givesNoIdentityTwiceForAnExpectedIdentityThatTheIdNeverHad() {
    var claimed = new ProducerIdentity(0, (short) 0);
    TransactionRecord first = rules.initializeProducer(null, claimed, 1000);
    TransactionRecord second = rules.initializeProducer(first, claimed, 1000);
    TransactionRecord third = rules.initializeProducer(second, claimed, 1000);

    assertEquals(first.producer().incrementEpoch(), second.producer());
    assertEquals(second.producer().incrementEpoch(), third.producer());
    assertError(
        Errors.PRODUCER_FENCED, () -> rules.addPartitions(third, second.producer(), List.of(3L)));
  }

  @Test
  void addsEachPartitionOnce() {
    assertEquals(
        List.of(3L, 5L, 9L), rules.addPartitions(ongoing, FIRST, List.of(5L, 9L)).partitionIds());
    assertEquals(ongoing, rules.addPartitions(ongoing, FIRST, List.of(3L)));
    assertError(Errors.PRODUCER_FENCED, () -> rules.addPartitions(ongoing, SECOND, List.of(3L)));
    assertError(
        Errors.INVALID_PRODUCER_ID_MAPPING, () -> rules.addPartitions(null, FIRST, List.of(3L)));
  }

  @Test
  void givesEachTransactionItsOwnEpochAndAnswersRetries() {
    TransactionRecord committed =
        rules.endWithNewEpoch(ongoing, FIRST, true).completeTransaction(0);

    assertEquals(new Marker(100, (short) 1, 0, true), committed.marker());
    assertEquals(SECOND, committed.producer());
    assertEquals(committed, rules.endWithNewEpoch(committed, FIRST, true));
    assertError(Errors.INVALID_TXN_STATE, () -> rules.endWithNewEpoch(committed, FIRST, false));
    assertError(Errors.INVALID_TXN_STATE, () -> rules.endWithNewEpoch(committed, SECOND, true));
    assertEquals(State.PREPARE_ABORT, rules.endWithNewEpoch(committed, SECOND, false).state());
  }

  @Test
  void refusesDelayedEndOfPreviousTransaction() {
    TransactionRecord next =
        rules.addPartitions(
            rules.endWithNewEpoch(ongoing, FIRST, true).completeTransaction(0),
            SECOND,
            List.of(3L));

    assertError(Errors.PRODUCER_FENCED, () -> rules.endWithNewEpoch(next, FIRST, true));
    assertError(Errors.PRODUCER_FENCED, () -> rules.initializeProducer(next, FIRST, 1000));
  }

  @Test
  void numbersMarkersOfTheOlderProtocol() {
    TransactionRecord first = rules.endWithSameEpoch(ongoing, FIRST, true).completeTransaction(0);
    TransactionRecord second =
        rules.endWithSameEpoch(rules.addPartitions(first, FIRST, List.of(3L)), FIRST, false);

    assertEquals(new Marker(100, (short) 0, 0, true), first.marker());
    assertEquals(new Marker(100, (short) 0, 1, false), second.marker());
    assertError(Errors.INVALID_TXN_STATE, () -> rules.endWithSameEpoch(empty, FIRST, false));
  }

  @Test
  void keepsMarkerSequenceAcrossInitialization() {
    TransactionRecord restarted =
        rules.initializeProducer(
            rules.endWithSameEpoch(ongoing, FIRST, true).completeTransaction(0),
            ProducerIdentity.NONE,
            1000);

    assertEquals(
        1,
        rules
            .endWithSameEpoch(rules.addPartitions(restarted, SECOND, List.of(3L)), SECOND, true)
            .marker()
            .sequence());
  }

  @Test
  void neverLetsFencedInstanceRecover() {
    TransactionRecord aborted =
        rules.initializeProducer(ongoing, ProducerIdentity.NONE, 1000).completeTransaction(0);

    assertEquals(new Marker(100, (short) 1, 0, false), aborted.marker());
    assertError(Errors.PRODUCER_FENCED, () -> rules.initializeProducer(aborted, FIRST, 1000));
    assertError(Errors.PRODUCER_FENCED, () -> rules.endWithNewEpoch(aborted, FIRST, false));
  }

  @Test
  void letsProducerRecoverFromTimeoutButNotCommit() {
    TransactionRecord aborted = rules.abortAfterTimeout(ongoing).completeTransaction(0);

    assertEquals(SECOND, rules.initializeProducer(aborted, FIRST, 1000).producer());
    assertEquals(aborted, rules.endWithNewEpoch(aborted, FIRST, false));
    assertError(Errors.PRODUCER_FENCED, () -> rules.endWithNewEpoch(aborted, FIRST, true));
    assertError(Errors.PRODUCER_FENCED, () -> rules.endWithSameEpoch(aborted, FIRST, true));
  }

  @Test
  void distinguishesTimeoutFromFencingInAbortWithSameEpoch() {
    TransactionRecord aborted = rules.abortAfterTimeout(ongoing).completeTransaction(0);
    TransactionRecord replaced = rules.initializeProducer(aborted, ProducerIdentity.NONE, 1000);

    assertThrowsExactly(
        TransactionTimedOutException.class, () -> rules.endWithSameEpoch(aborted, FIRST, false));
    assertThrowsExactly(
        TransactionTimedOutException.class, () -> rules.endWithSameEpoch(aborted, FIRST, true));
    assertThrowsExactly(
        TransactionTimedOutException.class, () -> rules.addPartitions(aborted, FIRST, List.of(3L)));
    assertThrowsExactly(
        ProducerFencedException.class, () -> rules.endWithSameEpoch(replaced, FIRST, true));
    assertThrowsExactly(
        ProducerFencedException.class, () -> rules.endWithSameEpoch(replaced, FIRST, false));
    assertEquals(
        Errors.PRODUCER_FENCED,
        CoordinatorTopic.toCoordinatorError(new TransactionTimedOutException(1000)));
  }

  @Test
  void refusesACommitAfterTheProducersOwnAbort() {
    TransactionRecord aborted = rules.endWithNewEpoch(ongoing, FIRST, false).completeTransaction(0);

    assertError(Errors.INVALID_TXN_STATE, () -> rules.endWithNewEpoch(aborted, FIRST, true));
  }

  @Test
  void replacesProducerIdWhenEpochsAreExhausted() {
    TransactionRecord record = empty;
    ProducerIdentity last = FIRST;
    while (record.producer().id() == FIRST.id()) {
      last = record.producer();
      record =
          rules
              .endWithNewEpoch(rules.addPartitions(record, last, List.of(3L)), last, true)
              .completeTransaction(0);
    }

    assertEquals(new Marker(100, Short.MAX_VALUE, Short.MAX_VALUE - 1, true), record.marker());
    assertEquals(new ProducerIdentity(101, (short) 0), record.producer());
    assertEquals(record, rules.endWithNewEpoch(record, last, true));
    assertEquals(
        new Marker(101, (short) 1, 0, false),
        rules.endWithNewEpoch(record, record.producer(), false).marker());
  }

  @Test
  void decodesItsOwnVersionOnly() {
    TransactionRecord prepared = rules.endWithNewEpoch(ongoing, FIRST, true);
    byte[] encoded = prepared.encodeValue();

    assertEquals(prepared, TransactionRecord.decodeValue(encoded));
    encoded[0]++;
    assertThrows(IllegalStateException.class, () -> TransactionRecord.decodeValue(encoded));
  }

  private static void assertError(Errors expected, Executable operation) {
    assertEquals(expected, Errors.forException(assertThrows(ApiException.class, operation)));
  }
}
