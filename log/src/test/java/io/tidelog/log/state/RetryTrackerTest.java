package io.tidelog.log.state;

import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.NOT_ENOUGH_REPLICAS;
import static org.apache.kafka.common.protocol.Errors.NOT_LEADER_OR_FOLLOWER;
import static org.apache.kafka.common.protocol.Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.ExpectedFailure;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class RetryTrackerTest {
  private static final long PARTITION_ID = 3;

  private final RetryTracker tracker = new RetryTracker();
  private final StateFixture partition =
      new StateFixture(StateFixture.createLargeBudget(), Long.MAX_VALUE);
  private long producerId = 7;
  private int leaderEpoch = 1;

  @Test
  void acceptsUnknownSequenceInThirdRoundWithItsSuccessors() {
    assertErrors(NOT_ENOUGH_REPLICAS, 5, 6, 7, 5, 6, 7, 8);
    assertErrors(NONE, 5, 6, 7, 8);
  }

  @Test
  void restartsCountWhenOvertakenBatchArrives() {
    assertErrors(NOT_ENOUGH_REPLICAS, 6, 6, 5, 6, 5, 6);
    assertErrors(NONE, 5, 6);
  }

  @Test
  void restartsCountWhenOvertakenBatchIsRefusedForAnotherReason() {
    assertErrors(NOT_ENOUGH_REPLICAS, 6, 6);
    refuseBatch(5);
    assertErrors(NOT_ENOUGH_REPLICAS, 6, 6, 6);
  }

  @Test
  void restartsCountInNewLeaderEpoch() {
    assertErrors(NOT_ENOUGH_REPLICAS, 6, 6);
    leaderEpoch += 2;
    assertErrors(NOT_ENOUGH_REPLICAS, 6, 6);
    assertErrors(NONE, 6);
  }

  @Test
  void acceptsSuccessorOfBatchThatTheClientDropped() {
    assertErrors(NOT_ENOUGH_REPLICAS, 5, 6, 6, 6);
    assertErrors(NONE, 6);
  }

  @Test
  void reportsRealGapFromThirdRound() {
    assertErrors(NONE, 0);
    assertErrors(NOT_ENOUGH_REPLICAS, 2, 2);
    assertErrors(OUT_OF_ORDER_SEQUENCE_NUMBER, 2, 2);
  }

  @Test
  void reportsGapAtOnceIfNoBatchCanHaveBeenOvertaken() {
    leaderEpoch = 0;
    assertErrors(NONE, 0);
    assertErrors(OUT_OF_ORDER_SEQUENCE_NUMBER, 2);
    refuseBatch(1);
    assertErrors(NOT_ENOUGH_REPLICAS, 2);
  }

  @Test
  void resumesMoreProducersThanItTracksAtOnce() {
    int producerCount = 20_000;
    for (int round = 0; round < 12; round++) {
      for (producerId = 0; producerId < producerCount; producerId++) {
        sendBatch(5);
      }
    }
    assertEquals(producerCount, partition.state.getEndOffset());
  }

  /** As @platformatic/kafka does with concurrent calls: 10 new batches per fixed retry delay. */
  @Test
  @ExpectedFailure(bug = "adapters-8")
  void acceptsNewBatchesAgainIfTheClientSendsThemBetweenItsRetries() {
    assertErrors(NONE, 0);
    refuseBatch(1);
    Set<Integer> refusedSequences = new HashSet<>(Set.of(1));
    for (int sequence = 2; sequence < 1000; sequence++) {
      if (refusedSequences.remove(sequence - 10)) {
        assertErrors(NONE, sequence - 10);
      }
      if (sendBatch(sequence) != NONE) {
        refusedSequences.add(sequence);
      }
    }

    assertEquals(Set.of(), refusedSequences);
  }

  private void assertErrors(Errors expected, int... sequences) {
    for (int index = 0; index < sequences.length; index++) {
      assertEquals(expected, sendBatch(sequences[index]), "index=" + index);
    }
  }

  private Errors sendBatch(int sequence) {
    boolean oldest = recordAttempt(sequence);
    return recordOutcome(
        sequence, oldest, partition.appendIdempotent(producerId, sequence, oldest).getError());
  }

  private void refuseBatch(int sequence) {
    assertEquals(
        NOT_LEADER_OR_FOLLOWER,
        recordOutcome(sequence, recordAttempt(sequence), NOT_LEADER_OR_FOLLOWER));
  }

  private boolean recordAttempt(int sequence) {
    return tracker.recordAttempt(PARTITION_ID, leaderEpoch, producerId, (short) 0, sequence);
  }

  private Errors recordOutcome(int sequence, boolean oldest, Errors error) {
    return tracker.recordOutcome(
        PARTITION_ID, leaderEpoch, producerId, (short) 0, sequence, oldest, error);
  }
}
