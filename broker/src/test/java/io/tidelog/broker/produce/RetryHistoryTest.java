package io.tidelog.broker.produce;

import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.NOT_ENOUGH_REPLICAS;
import static org.apache.kafka.common.protocol.Errors.NOT_LEADER_OR_FOLLOWER;
import static org.apache.kafka.common.protocol.Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidelog.broker.compatibility.ClientProfile;
import io.tidelog.common.ExpectedFailure;
import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.BatchDigests;
import io.tidelog.log.state.PartitionState;
import io.tidelog.log.state.ProducerBudget;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class RetryHistoryTest {
  private static final long PARTITION_ID = 3;

  private final RetryHistory history = new RetryHistory();
  private final PartitionState state = PartitionState.createAfterLoss(0, null, List.of());
  private final ProducerBudget budget =
      new ProducerBudget(1L << 40, Integer.MAX_VALUE, Integer.MAX_VALUE);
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
    assertEquals(producerCount, state.getEndOffset());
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
    ProduceEntry entry = recordAttempt(sequence);
    ByteBuf batch =
        Unpooled.wrappedBuffer(
            MemoryRecords.withIdempotentRecords(
                    Compression.NONE,
                    producerId,
                    (short) 0,
                    sequence,
                    new SimpleRecord(new byte[1]))
                .buffer());
    var result = new AppendResult();
    state.checkBatch(batch, 0, entry.oldest, BatchDigests.NONE, budget, result);
    if (result.getStatus() == AppendResult.Status.APPENDED) {
      state.applyBatch(batch, 0, BatchDigests.NONE);
      state.confirmOffsets(state.getEndOffset());
    }
    entry.status = result.getStatus();
    history.completeBatch(entry, ClientProfile.UNKNOWN);
    return entry.error;
  }

  private void refuseBatch(int sequence) {
    ProduceEntry entry = recordAttempt(sequence);
    entry.setError(NOT_LEADER_OR_FOLLOWER);
    history.completeBatch(entry, ClientProfile.UNKNOWN);
    assertEquals(NOT_LEADER_OR_FOLLOWER, entry.error);
  }

  private ProduceEntry recordAttempt(int sequence) {
    var entry = new ProduceEntry(null);
    entry.partitionId = PARTITION_ID;
    entry.leaderEpoch = leaderEpoch;
    entry.atFirstLeader = leaderEpoch == 0;
    entry.producerId = producerId;
    entry.baseSequence = sequence;
    history.recordAttempt(entry);
    return entry;
  }
}
