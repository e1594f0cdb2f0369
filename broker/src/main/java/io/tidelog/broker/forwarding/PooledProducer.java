package io.tidelog.broker.forwarding;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the batches for one partition idempotent on behalf of their clients, so that the home can
 * repeat them after an owner's failure. No combination of producer id, epoch and sequence is
 * assigned twice. Confined to the loop of the connection that has leased it from the {@link
 * ProducerPool}.
 */
final class PooledProducer {
  /** Keeps the gap after a rejected batch far from the distance at which sequences wrap. */
  static final int MAX_SEQUENCE = 1 << 29;

  /** Producers must be able to write while the controllers cannot allocate an id. */
  private static final long MAX_ID_WAIT_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long SUSPENSION_NS = TimeUnit.SECONDS.toNanos(1);

  /** The position of a batch in its epoch. */
  record Sequence(Epoch epoch, int baseSequence) {
    /** Returns whether the batch is not stored, and cannot be stored with this sequence. */
    boolean followsGap() {
      return baseSequence >= epoch.gapSequence;
    }

    /**
     * Returns whether only a repetition with this sequence can tell if the batch is stored, because
     * no earlier batch of the epoch has failed.
     */
    boolean isUndecided() {
      return !followsGap() && !followsRejection() && !epoch.hasUnknownOutcome;
    }

    private boolean followsRejection() {
      return baseSequence > epoch.rejectedSequence;
    }

    /**
     * Records that the batch has completed with an error, after which its epoch gets no new batch.
     */
    void recordFailure(boolean hasUnknownOutcome) {
      epoch.ended = true;
      epoch.hasUnknownOutcome |= hasUnknownOutcome;
      if (!hasUnknownOutcome) {
        epoch.rejectedSequence = Math.min(epoch.rejectedSequence, baseSequence);
      }
    }
  }

  /** A run of consecutive sequences. An owner stores only a prefix of it. */
  static final class Epoch {
    final long producerId;
    final short producerEpoch;
    private int nextSequence;
    private int gapSequence = Integer.MAX_VALUE;
    private int rejectedSequence = Integer.MAX_VALUE;
    private boolean ended;
    private boolean hasUnknownOutcome;

    private Epoch(long producerId, short producerEpoch) {
      this.producerId = producerId;
      this.producerEpoch = producerEpoch;
    }

    boolean canAppend(int offsetCount) {
      return !ended && offsetCount <= MAX_SEQUENCE - nextSequence;
    }
  }

  private final Supplier<CompletableFuture<Long>> allocateProducerId;
  private @Nullable CompletableFuture<Long> producerId;
  private long allocationTimeNs;
  private short nextEpoch;
  private @Nullable Epoch epoch;
  private boolean suspended;
  private long suspensionTimeNs;

  PooledProducer(Supplier<CompletableFuture<Long>> allocateProducerId) {
    this.allocateProducerId = allocateProducerId;
  }

  /**
   * Returns whether the next batch must wait for a producer id. If this call starts an allocation,
   * {@code onAllocated} runs at its end, on any thread.
   */
  boolean awaitProducerId(long nowNs, Runnable onAllocated) {
    if (producerId == null
        || (producerId.isCompletedExceptionally() && nowNs - allocationTimeNs > SUSPENSION_NS)
        || nextEpoch == Short.MAX_VALUE) {
      producerId = allocateProducerId.get();
      allocationTimeNs = nowNs;
      nextEpoch = 0;
      var _ = producerId.whenComplete((_, _) -> onAllocated.run());
    }
    return !producerId.isDone()
        && nowNs - allocationTimeNs < MAX_ID_WAIT_NS
        && (epoch == null || epoch.ended);
  }

  /** Follows {@link #awaitProducerId}. Returns null if the batch is to be sent unchanged. */
  @Nullable Sequence assignSequence(int offsetCount, long nowNs) {
    if (epoch == null || !epoch.canAppend(offsetCount)) {
      suspended &= nowNs - suspensionTimeNs < SUSPENSION_NS;
      if (suspended || producerId == null || producerId.state() != Future.State.SUCCESS) {
        return null;
      }
      epoch = new Epoch(producerId.resultNow(), nextEpoch++);
    }
    var sequence = new Sequence(epoch, epoch.nextSequence);
    epoch.nextSequence += offsetCount;
    return sequence;
  }

  /**
   * Records an owner's error about a batch's producer id, epoch or sequence, and returns whether
   * the batch is known not to be stored.
   *
   * <p>The error alone proves nothing about an earlier attempt. An owner also refuses a stored
   * batch behind a refused sequence 0, after it has evicted the producer, for a paused link, and
   * for Sarama. An earlier batch of the epoch must therefore have been rejected.
   */
  boolean recordRefusal(Sequence sequence, boolean mayBeStored, long nowNs) {
    Epoch refused = sequence.epoch();
    boolean absent =
        !mayBeStored
            || sequence.followsGap()
            || (!refused.hasUnknownOutcome && sequence.followsRejection());
    sequence.recordFailure(!absent);
    if (absent) {
      refused.gapSequence = Math.min(refused.gapSequence, sequence.baseSequence());
    }
    if (sequence.baseSequence() == 0) {
      // The partition has no room for a new producer, so it would refuse the next epoch too.
      suspended = true;
      suspensionTimeNs = nowNs;
    }
    return absent;
  }
}
