package io.tidelog.broker.produce;

import org.agrona.collections.Long2ObjectHashMap;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The idempotent batches that one connection had refused with a retriable error. The batches that
 * the client pipelined behind one must get the same error: accepting them could reorder the
 * producer's records, and a sequence error makes librdkafka bump its epoch. Confined to the event
 * loop.
 */
final class RefusalHistory {
  static final int MAX_PARTITION_COUNT = 1 << 13;

  private record Refusal(long producerId, short producerEpoch, int lastSequence, Errors error) {}

  private final Long2ObjectHashMap<Refusal> refusalsByPartition = new Long2ObjectHashMap<>();

  /** Fails {@code entry} with a retriable error, and records the refusal. */
  void refuseEntry(ProduceEntry entry, Errors error) {
    entry.setError(error);
    if (entry.producerId >= 0) {
      refusalsByPartition.put(
          entry.partitionId,
          new Refusal(entry.producerId, entry.producerEpoch, entry.baseSequence, error));
    }
  }

  /**
   * Returns the error of the refused batch that {@code entry} follows, or NONE. A sequence that is
   * not higher than the last refused one is a retry, and clients retry from their oldest batch.
   */
  Errors findEarlierError(ProduceEntry entry) {
    Refusal refusal = findRefusal(entry);
    if (refusal == null) {
      return Errors.NONE;
    }
    // Sequences have 31 bits and wrap; the shift makes their difference signed.
    return (entry.baseSequence - refusal.lastSequence) << 1 > 0 ? refusal.error : Errors.NONE;
  }

  /** Returns whether the producer was refused since its last accepted batch for the partition. */
  boolean hasRefusal(ProduceEntry entry) {
    return findRefusal(entry) != null;
  }

  private @Nullable Refusal findRefusal(ProduceEntry entry) {
    Refusal refusal =
        refusalsByPartition.isEmpty() ? null : refusalsByPartition.get(entry.partitionId);
    return refusal != null
            && refusal.producerId == entry.producerId
            && refusal.producerEpoch == entry.producerEpoch
        ? refusal
        : null;
  }

  void removeRefusal(ProduceEntry entry) {
    if (!refusalsByPartition.isEmpty()) {
      refusalsByPartition.remove(entry.partitionId);
    }
  }

  boolean isFull() {
    return refusalsByPartition.size() > MAX_PARTITION_COUNT;
  }
}
