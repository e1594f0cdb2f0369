package io.tidelog.broker.control;

import io.tidelog.log.api.AppendResult;
import io.tidelog.log.api.LeaderPartition;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * The control record that ends a transaction on a partition.
 *
 * @param sequence counts the producer id's transactions, and is stored as Kafka's coordinator
 *     epoch. A partition ignores a marker that is not above its latest, so a delayed or repeated
 *     marker cannot end a later transaction, even one with the same producer epoch
 */
public record Marker(long producerId, short producerEpoch, int sequence, boolean commit) {
  /** The sequence stops here, after which markers are no longer deduplicated. */
  public static final int MAX_SEQUENCE = Integer.MAX_VALUE;

  /** Returns whether the partition has this marker or a later one, confirmed or not. */
  public static boolean isStored(LeaderPartition partition, long producerId, int sequence) {
    return sequence < MAX_SEQUENCE && sequence <= partition.getCoordinatorEpoch(producerId);
  }

  /** Throws the Kafka exception for a coordinator's batch that the partition did not store. */
  public static void throwIfRefused(AppendResult result) {
    switch (result.getStatus()) {
      case APPENDED -> {}
      case INVALID_PRODUCER_EPOCH -> throw Errors.INVALID_PRODUCER_EPOCH.exception();
      case COORDINATOR_FENCED -> throw Errors.TRANSACTION_COORDINATOR_FENCED.exception();
      case DUPLICATE,
          OLD_DUPLICATE,
          OUT_OF_ORDER_SEQUENCE,
          REUSED_SEQUENCE,
          UNKNOWN_SEQUENCE,
          PRODUCER_STATE_FULL,
          INVALID_TRANSACTION_STATE,
          WAL_FULL ->
          throw new InvalidTxnStateException(
              "A batch without a sequence was refused as " + result.getStatus());
    }
  }

  public MemoryRecords buildBatch(long timestamp) {
    return MemoryRecords.withEndTransactionMarker(
        timestamp,
        producerId,
        producerEpoch,
        new EndTransactionMarker(
            commit ? ControlRecordType.COMMIT : ControlRecordType.ABORT, sequence));
  }
}
