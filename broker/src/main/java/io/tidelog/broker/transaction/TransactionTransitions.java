package io.tidelog.broker.transaction;

import io.tidelog.broker.control.Marker;
import io.tidelog.broker.transaction.TransactionRecord.State;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The transitions of a transactional id, without I/O. Each method takes the current record, which
 * is never prepared because requests wait for the markers, and returns the next one, returns the
 * same instance if nothing changes, or throws the ApiException for the client.
 *
 * <pre>
 * EMPTY, COMPLETE_*  --add partitions-->  ONGOING  --end, fence or timeout-->  PREPARE_*
 * PREPARE_*  --markers durable-->  COMPLETE_*  --initialize-->  EMPTY
 * </pre>
 */
final class TransactionTransitions {
  private final LongSupplier producerIds;
  private final LongSupplier wallClockMs;
  private final LongToIntFunction countLosses;

  /**
   * {@code producerIds} is called only if {@link #mayNeedProducerId} holds, at most once each time.
   * {@code countLosses} takes a partition id.
   */
  TransactionTransitions(
      LongSupplier producerIds, LongSupplier wallClockMs, LongToIntFunction countLosses) {
    this.countLosses = countLosses;
    this.producerIds = producerIds;
    this.wallClockMs = wallClockMs;
  }

  static boolean mayNeedProducerId(@Nullable TransactionRecord current) {
    return current == null || current.producer().isExhausted();
  }

  /**
   * Handles InitProducerId. If a transaction is ongoing, the result aborts it, and the request must
   * be applied again afterwards.
   *
   * @param expected the identity that the client has, or NONE for a new instance that fences others
   */
  TransactionRecord initializeProducer(
      @Nullable TransactionRecord current, ProducerIdentity expected, int timeoutMs) {
    if (current == null) {
      return buildEmpty(
          new ProducerIdentity(producerIds.getAsLong(), (short) 0), expected, null, timeoutMs);
    }
    if (expected.equals(ProducerIdentity.NONE) || expected.equals(current.producer())) {
      return current.state() == State.ONGOING
          ? prepareWithNewEpoch(current, false, expected)
          : buildEmpty(advanceIdentity(current.producer()), expected, current.marker(), timeoutMs);
    }
    if (!expected.equals(current.previousProducer())) {
      throw Errors.PRODUCER_FENCED.exception();
    }
    // An identity that this id never had is no evidence of a retry: two instances can claim it.
    boolean retry = expected.id() == current.producer().id() || expected.isExhausted();
    return buildEmpty(
        retry ? current.producer() : advanceIdentity(current.producer()),
        expected,
        current.marker(),
        timeoutMs);
  }

  /**
   * Handles InitProducerId of a new instance like {@link #initializeProducer}, but with another
   * producer id, which {@code producerIds} must have available.
   */
  TransactionRecord replaceProducerId(TransactionRecord current, int timeoutMs) {
    return current.state() == State.ONGOING
        ? prepareWithNewEpoch(current, false, ProducerIdentity.NONE)
        : buildEmpty(
            new ProducerIdentity(producerIds.getAsLong(), (short) 0),
            ProducerIdentity.NONE,
            current.marker(),
            timeoutMs);
  }

  /** A running producer that requests a new epoch keeps its timeout after the limit was lowered. */
  static void checkTimeout(@Nullable TransactionRecord current, int timeoutMs, long maxTimeoutMs) {
    if (timeoutMs > maxTimeoutMs && (current == null || current.timeoutMs() != timeoutMs)) {
      throw Errors.INVALID_TRANSACTION_TIMEOUT.exception();
    }
  }

  TransactionRecord addPartitions(
      @Nullable TransactionRecord record, ProducerIdentity producer, List<Long> partitionIds) {
    TransactionRecord current = verifyProducer(record, producer);
    if (partitionIds.stream().allMatch(current::containsPartition)) {
      return current;
    }
    long nowMs = wallClockMs.getAsLong();
    List<Long> union =
        Stream.concat(current.partitionIds().stream(), partitionIds.stream())
            .sorted()
            .distinct()
            .toList();
    int lossCount =
        current.lossCount()
            + sumLosses(
                partitionIds.stream().distinct().filter(id -> !current.containsPartition(id)));
    return new TransactionRecord(
        State.ONGOING,
        producer,
        ProducerIdentity.NONE,
        union,
        current.marker(),
        current.timeoutMs(),
        current.state() == State.ONGOING ? current.startTimeMs() : nowMs,
        nowMs,
        /* timedOut= */ false,
        lossCount);
  }

  /** Handles EndTxn before version 5, which keeps the epoch. */
  TransactionRecord endWithSameEpoch(
      @Nullable TransactionRecord record, ProducerIdentity producer, boolean commit) {
    TransactionRecord current = verifyProducer(record, producer);
    return current.state() == State.ONGOING
        ? prepareOutcome(current, commit, producer, producer, ProducerIdentity.NONE)
        : verifyOutcome(current, commit);
  }

  /** Handles EndTxn from version 5, which gives each transaction its own epoch (KIP-890). */
  TransactionRecord endWithNewEpoch(
      @Nullable TransactionRecord record, ProducerIdentity producer, boolean commit) {
    if (record != null
        && record.state() != State.EMPTY
        && !producer.equals(ProducerIdentity.NONE)
        && producer.equals(record.previousProducer())) {
      if (commit && record.timedOut()) {
        // Kafka Streams recovers from this error, but not from INVALID_TXN_STATE.
        throw Errors.PRODUCER_FENCED.exception();
      }
      return verifyOutcome(record, commit);
    }
    TransactionRecord current = verifyProducer(record, producer);
    // A client may abort without knowing whether any of its partitions were added.
    if (commit && current.state() != State.ONGOING) {
      throw Errors.INVALID_TXN_STATE.exception();
    }
    return prepareWithNewEpoch(current, commit, producer);
  }

  /**
   * Aborts an ongoing transaction. Its producer may recover with an abort or with InitProducerId.
   */
  TransactionRecord abortAfterTimeout(TransactionRecord current) {
    return prepareWithNewEpoch(current, false, current.producer()).markTimedOut();
  }

  /** Returns {@code current} if it belongs to {@code producer}. */
  static TransactionRecord verifyProducer(
      @Nullable TransactionRecord current, ProducerIdentity producer) {
    if (current != null && current.timedOut() && producer.equals(current.previousProducer())) {
      throw new TransactionTimedOutException(current.timeoutMs());
    }
    if (current == null || current.producer().id() != producer.id()) {
      throw Errors.INVALID_PRODUCER_ID_MAPPING.exception();
    }
    if (current.producer().epoch() != producer.epoch()) {
      throw Errors.PRODUCER_FENCED.exception();
    }
    return current;
  }

  private static TransactionRecord verifyOutcome(TransactionRecord current, boolean commit) {
    if (!commit && current.state() == State.COMPLETE_COMMIT) {
      throw new TransactionCommittedException();
    }
    if (current.state() != (commit ? State.COMPLETE_COMMIT : State.COMPLETE_ABORT)) {
      throw Errors.INVALID_TXN_STATE.exception();
    }
    return current;
  }

  private TransactionRecord prepareWithNewEpoch(
      TransactionRecord current, boolean commit, ProducerIdentity previous) {
    return prepareOutcome(
        current,
        commit,
        current.producer().incrementEpoch(),
        advanceIdentity(current.producer()),
        previous);
  }

  private TransactionRecord prepareOutcome(
      TransactionRecord current,
      boolean commit,
      ProducerIdentity markerIdentity,
      ProducerIdentity next,
      ProducerIdentity previous) {
    if (commit && sumLosses(current.partitionIds().stream()) > current.lossCount()) {
      throw Errors.TRANSACTION_ABORTABLE.exception(
          "A partition lost offsets during the transaction");
    }
    Marker last = current.marker();
    int sequence =
        last == null || last.producerId() != markerIdentity.id()
            ? 0
            : (int) Math.min(last.sequence() + 1L, Marker.MAX_SEQUENCE);
    var marker = new Marker(markerIdentity.id(), markerIdentity.epoch(), sequence, commit);
    long nowMs = wallClockMs.getAsLong();
    return new TransactionRecord(
        commit ? State.PREPARE_COMMIT : State.PREPARE_ABORT,
        next,
        previous,
        current.partitionIds(),
        marker,
        current.timeoutMs(),
        current.state() == State.ONGOING ? current.startTimeMs() : nowMs,
        nowMs,
        /* timedOut= */ false,
        /* lossCount= */ 0);
  }

  private int sumLosses(Stream<Long> partitionIds) {
    return partitionIds.mapToInt(countLosses::applyAsInt).sum();
  }

  private ProducerIdentity advanceIdentity(ProducerIdentity identity) {
    return identity.isExhausted()
        ? new ProducerIdentity(producerIds.getAsLong(), (short) 0)
        : identity.incrementEpoch();
  }

  private TransactionRecord buildEmpty(
      ProducerIdentity producer,
      ProducerIdentity previous,
      @Nullable Marker marker,
      int timeoutMs) {
    return new TransactionRecord(
        State.EMPTY,
        producer,
        previous,
        List.of(),
        marker,
        timeoutMs,
        -1,
        wallClockMs.getAsLong(),
        /* timedOut= */ false,
        /* lossCount= */ 0);
  }
}
