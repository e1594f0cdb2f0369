package io.tidelog.broker.produce;

import io.tidelog.broker.compatibility.ClientProfile;
import io.tidelog.broker.produce.SequencePolicy.Decision;
import io.tidelog.log.api.AppendResult.Status;
import java.util.LinkedHashMap;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;

/**
 * What one connection's earlier responses tell {@link SequencePolicy} about a batch. Confined to
 * the connection's thread.
 */
final class RetryHistory {
  private static final int MAX_RESTART_COUNT = 1 << 13;

  private record RestartKey(long partitionId, long producerId, short producerEpoch) {}

  private final RetryTracker rounds = new RetryTracker();

  /** The last of the ascending sequences that followed a refusal of sequence 0. */
  private final LinkedHashMap<RestartKey, Integer> lastSequencesByRestart = new LinkedHashMap<>();

  private boolean hasRefusedBatch;

  /** The last producer that sent new records with a used sequence. */
  private long reusingProducerId = -1;

  /** If this is false, {@link #recordAttempt} has no effect for the producer's batches. */
  boolean isCountingAttempts(long partitionId, long producerId) {
    return rounds.isTracking(partitionId, producerId);
  }

  /**
   * If this is true, {@link #completeBatch} has no effect for a regular batch that was appended.
   */
  boolean isEmpty() {
    return !rounds.isTracking() && lastSequencesByRestart.isEmpty();
  }

  /** Sets {@code batch.oldest}. Call it for every batch in the order of arrival. */
  void recordAttempt(ProduceEntry batch) {
    batch.oldest = rounds.recordAttempt(batch);
  }

  /** Sets the error of a batch that the log has checked. Call it for every response, in order. */
  void completeBatch(ProduceEntry batch, ClientProfile client) {
    Status status = batch.status;
    if (status != null) {
      applyDecision(batch, SequencePolicy.chooseResponse(status, batch, client, this));
    }
    if (batch.error.exception() instanceof RetriableException) {
      hasRefusedBatch = true;
    } else if (batch.error != Errors.OUT_OF_ORDER_SEQUENCE_NUMBER) {
      rounds.stopTracking(batch);
    }
    if (batch.producerId >= 0 && SequencePolicy.mayReuseSequence(client, 0)) {
      trackRestart(batch);
    }
  }

  /** Without a former leader or a refusal, there is no batch to overtake. */
  boolean mayHaveOvertaken(ProduceEntry batch) {
    return !batch.oldest && (!batch.atFirstLeader || hasRefusedBatch);
  }

  boolean hasReusedSequence(ProduceEntry batch) {
    return batch.producerId == reusingProducerId;
  }

  /** Returns whether the batch is pipelined behind a refused sequence 0, which may be a restart. */
  boolean followsRefusedRestart(ProduceEntry batch) {
    return !lastSequencesByRestart.isEmpty()
        && batch.baseSequence
            > lastSequencesByRestart.getOrDefault(createKey(batch), Integer.MAX_VALUE);
  }

  private void applyDecision(ProduceEntry batch, Decision decision) {
    if (decision == Decision.ACKNOWLEDGE || decision == Decision.ACKNOWLEDGE_ALONE) {
      batch.error = decision.error;
      return;
    }
    batch.setError(decision.error);
    if (decision == Decision.RETRY_UNTIL_OLDEST) {
      rounds.startTracking(batch);
    } else if (decision == Decision.REFUSE_REUSE) {
      reusingProducerId = batch.producerId;
    }
  }

  private void trackRestart(ProduceEntry batch) {
    boolean refused = batch.error != Errors.NONE && batch.error != Errors.DUPLICATE_SEQUENCE_NUMBER;
    boolean tracked = refused && (batch.baseSequence == 0 || followsRefusedRestart(batch));
    if (!lastSequencesByRestart.isEmpty()) {
      lastSequencesByRestart.remove(createKey(batch));
    }
    if (tracked) {
      if (lastSequencesByRestart.size() == MAX_RESTART_COUNT) {
        lastSequencesByRestart.pollFirstEntry();
      }
      lastSequencesByRestart.put(createKey(batch), batch.baseSequence);
    }
  }

  private static RestartKey createKey(ProduceEntry batch) {
    return new RestartKey(batch.partitionId, batch.producerId, batch.producerEpoch);
  }
}
