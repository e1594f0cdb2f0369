package io.tidelog.broker.forwarding;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the batches of one connection idempotent on behalf of its client, so that the home can
 * repeat them after an owner's failure. No combination of producer id, epoch and sequence is
 * assigned twice. Confined to the connection's forwarding loop.
 */
final class SequenceAssigner {
  /** A short-lived or sparse writer rarely has a batch in flight, and takes no producer state. */
  static final int UNASSIGNED_BATCH_COUNT = 8;

  /** Keeps the gap after a rejected batch far from the distance at which sequences wrap. */
  private static final int MAX_SEQUENCE = 1 << 29;

  /** The fields of a batch's header that identify it as a duplicate. */
  record ProducerFields(long producerId, short producerEpoch, int baseSequence) {
    boolean hasSameEpoch(@Nullable ProducerFields other) {
      return other != null
          && producerId == other.producerId
          && producerEpoch == other.producerEpoch;
    }
  }

  /** The sequences of one partition. Each restart takes a new epoch. */
  static final class PartitionSequences {
    private int batchCount;
    private @Nullable ProducerFields next;

    void restartSequences() {
      batchCount = 0;
      next = null;
    }
  }

  private final Supplier<CompletableFuture<Long>> allocateProducerId;
  private @Nullable CompletableFuture<Long> producerId;
  private short nextEpoch;

  SequenceAssigner(Supplier<CompletableFuture<Long>> allocateProducerId) {
    this.allocateProducerId = allocateProducerId;
  }

  /** Returns null if the batch is to be sent unchanged. Never waits for a producer id. */
  @Nullable ProducerFields assignFields(PartitionSequences sequences, int recordCount) {
    if (sequences.batchCount < UNASSIGNED_BATCH_COUNT) {
      sequences.batchCount++;
      return null;
    }
    ProducerFields fields = sequences.next != null ? sequences.next : startEpoch();
    if (fields == null || recordCount <= 0 || recordCount > MAX_SEQUENCE - fields.baseSequence()) {
      sequences.next = null;
      return null;
    }
    sequences.next =
        new ProducerFields(
            fields.producerId(), fields.producerEpoch(), fields.baseSequence() + recordCount);
    return fields;
  }

  private @Nullable ProducerFields startEpoch() {
    if (producerId == null
        || producerId.isCompletedExceptionally()
        || nextEpoch == Short.MAX_VALUE) {
      producerId = allocateProducerId.get();
      nextEpoch = 0;
    }
    return producerId.state() == Future.State.SUCCESS
        ? new ProducerFields(producerId.resultNow(), nextEpoch++, 0)
        : null;
  }
}
