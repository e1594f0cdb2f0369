package io.tidelog.log.state;

import io.tidelog.log.api.AppendResult.DuplicateEvidence;
import java.util.LinkedHashMap;
import org.apache.kafka.common.protocol.Errors;

/// Withholds a duplicate's success from a client that may have restarted its sequences at 0 within
/// an epoch, as franz-go does after a purge. Its new batches would otherwise pass for retries.
///
/// Sequence 0 gets a sequence error unless there is evidence that it is a retry. Whenever it is
/// refused, the duplicates that are pipelined behind it get a retriable error. `model/restarts.pml`
/// checks the rule.
///
/// Confined to the connection's thread.
public final class SequenceRestartDetector {
  private static final int MAX_TRACKED_COUNT = 1 << 13;

  private record Key(long partitionId, long producerId, short producerEpoch) {}

  /** The last of the ascending sequences that followed a refusal of sequence 0. */
  private final LinkedHashMap<Key, Integer> lastSequencesByKey = new LinkedHashMap<>();

  /**
   * Returns the error to send instead of {@code error}. Call it in the order of the responses.
   *
   * @param identicalRetries whether the client is known to retry a batch with the same bytes
   */
  public Errors recordOutcome(
      long partitionId,
      long producerId,
      short producerEpoch,
      int baseSequence,
      DuplicateEvidence evidence,
      boolean identicalRetries,
      Errors error) {
    if (producerId < 0 || (baseSequence != 0 && lastSequencesByKey.isEmpty())) {
      return error;
    }
    var key = new Key(partitionId, producerId, producerEpoch);
    Integer lastSequence = lastSequencesByKey.remove(key);
    boolean duplicate = evidence != DuplicateEvidence.NONE;
    boolean refused = !duplicate && error != Errors.NONE;
    if (baseSequence == 0) {
      boolean restarted =
          evidence == DuplicateEvidence.OLD_SEQUENCE
              || (evidence == DuplicateEvidence.DIFFERENT_CHECKSUM && identicalRetries);
      if (restarted || refused) {
        trackSequence(key, 0);
      }
      return restarted ? Errors.OUT_OF_ORDER_SEQUENCE_NUMBER : error;
    }
    if (lastSequence != null && baseSequence > lastSequence && (duplicate || refused)) {
      trackSequence(key, baseSequence);
      return duplicate ? Errors.NOT_ENOUGH_REPLICAS : error;
    }
    return error;
  }

  /** If this is false, {@link #recordOutcome} has an effect only for sequence 0. */
  public boolean isTracking() {
    return !lastSequencesByKey.isEmpty();
  }

  private void trackSequence(Key key, int sequence) {
    if (lastSequencesByKey.size() == MAX_TRACKED_COUNT) {
      lastSequencesByKey.pollFirstEntry();
    }
    lastSequencesByKey.put(key, sequence);
  }
}
