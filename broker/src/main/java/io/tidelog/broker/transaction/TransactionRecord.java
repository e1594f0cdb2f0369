package io.tidelog.broker.transaction;

import static io.tidelog.common.Invariants.checkState;

import io.tidelog.broker.control.Marker;
import io.tidelog.common.codec.FormatVersion;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.common.codec.Stored;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one transactional id, and the value of its record in {@code __transaction_state}.
 * Immutable.
 *
 * @param producer the identity that the next request must have
 * @param previousProducer the identity from which the client may repeat the request that replaced
 *     it, or {@link ProducerIdentity#NONE}
 * @param partitionIds sorted; empty unless the transaction is ongoing or prepared
 * @param marker the latest marker, or null if no transaction has ended
 * @param timedOut whether the prepared or completed transaction was aborted by its timeout
 * @param lossCount the losses that the partitions of the ongoing transaction had when they joined
 *     it. It is 0 if none is ongoing, and omits the partitions that an earlier release stored
 */
@Stored("transaction-record")
record TransactionRecord(
    State state,
    ProducerIdentity producer,
    ProducerIdentity previousProducer,
    List<Long> partitionIds,
    @Nullable Marker marker,
    int timeoutMs,
    long startTimeMs,
    long updateTimeMs,
    boolean timedOut,
    int lossCount) {

  private static final RecordCodec<TransactionRecord> CODEC =
      RecordCodec.of(TransactionRecord.class);

  /** Stored by ordinal. */
  enum State {
    EMPTY("Empty"),
    ONGOING("Ongoing"),
    PREPARE_COMMIT("PrepareCommit"),
    PREPARE_ABORT("PrepareAbort"),
    COMPLETE_COMMIT("CompleteCommit"),
    COMPLETE_ABORT("CompleteAbort");

    private final String kafkaName;

    State(String kafkaName) {
      this.kafkaName = kafkaName;
    }

    String getKafkaName() {
      return kafkaName;
    }

    boolean isPrepared() {
      return this == PREPARE_COMMIT || this == PREPARE_ABORT;
    }

    boolean isIdle() {
      return this != ONGOING && !isPrepared();
    }
  }

  static TransactionRecord decodeValue(byte[] value) {
    checkState(
        FormatVersion.isReadable(value[0]),
        "Transaction record version=%d, expected %d",
        value[0],
        FormatVersion.CURRENT);
    return CODEC.decodeValue(Arrays.copyOfRange(value, 1, value.length));
  }

  byte[] encodeValue() {
    byte[] body = CODEC.encodeValue(this);
    return ByteBuffer.allocate(1 + body.length).put(FormatVersion.CURRENT).put(body).array();
  }

  long getPartitionBytes() {
    return (long) Long.BYTES * partitionIds.size();
  }

  boolean containsPartition(long partitionId) {
    return Collections.binarySearch(partitionIds, partitionId) >= 0;
  }

  /** Returns the record that follows a prepared one once its markers are durable. */
  TransactionRecord completeTransaction(long nowMs) {
    State completed = state == State.PREPARE_COMMIT ? State.COMPLETE_COMMIT : State.COMPLETE_ABORT;
    return new TransactionRecord(
        completed,
        producer,
        previousProducer,
        List.of(),
        marker,
        timeoutMs,
        startTimeMs,
        nowMs,
        timedOut,
        /* lossCount= */ 0);
  }

  TransactionRecord markTimedOut() {
    return new TransactionRecord(
        state,
        producer,
        previousProducer,
        partitionIds,
        marker,
        timeoutMs,
        startTimeMs,
        updateTimeMs,
        /* timedOut= */ true,
        lossCount);
  }
}
