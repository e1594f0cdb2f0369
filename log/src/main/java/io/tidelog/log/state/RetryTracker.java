package io.tidelog.log.state;

import java.util.LinkedHashMap;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;

/// Finds out whether a batch of one connection is its producer's oldest unacknowledged one.
///
/// A batch that is not known to have the next sequence may have overtaken another, which the client
/// sent to a former leader or which was refused. Appending it would lose or reorder that one, and a
/// sequence error can be fatal for librdkafka. So it gets a retriable error until it has been first
/// in three consecutive rounds of attempts at one leader, since clients retry from their oldest
/// batch. `model/sequences.pml` checks the rule, and `journal/decisions/producer-sequences.md`
/// derives it.
///
/// Call [#recordAttempt] for every batch in the order of arrival, also if it is then refused, and
/// [#recordOutcome] in the order of the responses. Confined to the connection's thread.
public final class RetryTracker {
  /** The leader epoch of a partition that this broker does not own. */
  public static final int NO_LEADER_EPOCH = -1;

  /** librdkafka can overtake in two rounds, and Sarama by default makes only four attempts. */
  private static final int REQUIRED_ROUND_COUNT = 3;

  private static final int MAX_TRACKED_COUNT = 1 << 13;

  /** A full table replaces rarely, so that an entry outlasts its rounds but a stale one leaves. */
  private static final int OVERFLOWS_PER_REPLACEMENT = 64;

  private record Key(long partitionId, long producerId) {}

  /** A round is a run of ascending sequences. */
  private static final class Rounds {
    int leaderEpoch;
    short producerEpoch;
    int firstSequence;
    int lastSequence;
    int roundCount;

    void restartCount(int newLeaderEpoch, short newProducerEpoch, int sequence) {
      leaderEpoch = newLeaderEpoch;
      producerEpoch = newProducerEpoch;
      firstSequence = sequence;
      lastSequence = sequence;
      roundCount = 1;
    }
  }

  private final LinkedHashMap<Key, Rounds> roundsByKey = new LinkedHashMap<>();
  private int overflowCount;
  private boolean hasRefusedBatch;

  /** If this is false, {@link #recordAttempt} has no effect and returns false. */
  public boolean isTracking() {
    return !roundsByKey.isEmpty();
  }

  /** Returns whether the batch is the producer's oldest, for {@link PartitionState#checkBatch}. */
  public boolean recordAttempt(
      long partitionId, int leaderEpoch, long producerId, short producerEpoch, int baseSequence) {
    Rounds rounds =
        roundsByKey.isEmpty() ? null : roundsByKey.get(new Key(partitionId, producerId));
    if (rounds == null) {
      return false;
    }
    boolean sameEpochs = rounds.leaderEpoch == leaderEpoch && rounds.producerEpoch == producerEpoch;
    // Sequences have 31 bits and wrap; the shift makes their difference signed.
    boolean ascending = (baseSequence - rounds.lastSequence) << 1 > 0;
    rounds.lastSequence = baseSequence;
    if (sameEpochs && baseSequence == rounds.firstSequence) {
      rounds.roundCount = Math.min(rounds.roundCount + 1, REQUIRED_ROUND_COUNT);
      return rounds.roundCount == REQUIRED_ROUND_COUNT;
    }
    if (!sameEpochs || !ascending) {
      rounds.restartCount(leaderEpoch, producerEpoch, baseSequence);
    }
    return false;
  }

  /**
   * Returns the error to send instead of {@code error}.
   *
   * @param oldest the result of {@link #recordAttempt} for this batch
   */
  public Errors recordOutcome(
      long partitionId,
      int leaderEpoch,
      long producerId,
      short producerEpoch,
      int baseSequence,
      boolean oldest,
      Errors error) {
    // Without a former leader or a refusal, there is no batch to overtake.
    boolean mayHaveOvertaken = !oldest && (leaderEpoch != 0 || hasRefusedBatch);
    if (error == Errors.UNKNOWN_PRODUCER_ID
        || (error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER && mayHaveOvertaken)) {
      hasRefusedBatch = true;
      startTracking(new Key(partitionId, producerId), leaderEpoch, producerEpoch, baseSequence);
      return Errors.NOT_ENOUGH_REPLICAS;
    }
    if (error.exception() instanceof RetriableException) {
      hasRefusedBatch = true;
    } else if (error != Errors.OUT_OF_ORDER_SEQUENCE_NUMBER && !roundsByKey.isEmpty()) {
      roundsByKey.remove(new Key(partitionId, producerId));
    }
    return error;
  }

  private void startTracking(Key key, int leaderEpoch, short producerEpoch, int baseSequence) {
    if (roundsByKey.containsKey(key)) {
      return;
    }
    if (roundsByKey.size() == MAX_TRACKED_COUNT) {
      if (++overflowCount % OVERFLOWS_PER_REPLACEMENT != 0) {
        return;
      }
      roundsByKey.pollFirstEntry();
    }
    var rounds = new Rounds();
    rounds.restartCount(leaderEpoch, producerEpoch, baseSequence);
    roundsByKey.put(key, rounds);
  }
}
