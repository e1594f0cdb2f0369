package io.tidelog.broker.produce;

import io.tidelog.log.api.AppendResult.DuplicateEvidence;
import org.apache.kafka.common.protocol.Errors;

/**
 * Sarama before 1.48 sends new records with sequences that it has already used: 0, or one from an
 * earlier epoch, and each retriable error produces more of them. Once a producer has done so, an
 * earlier sequence no longer proves a retry. It gets a sequence error, which Sarama reports and
 * never retries. Confined to the connection's thread.
 */
final class SaramaSequenceGuard {
  private long reusingProducerId = -1;

  /** Returns whether {@code entry} must get OUT_OF_ORDER_SEQUENCE_NUMBER. */
  boolean needsSequenceError(ProduceEntry entry) {
    boolean doubtful =
        entry.error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER
            || (entry.duplicateEvidence != DuplicateEvidence.NONE
                && entry.duplicateEvidence != DuplicateEvidence.SAME_CHECKSUM);
    if (entry.duplicateEvidence == DuplicateEvidence.DIFFERENT_CHECKSUM
        || (doubtful
            && entry.baseSequence == 0
            && entry.duplicateEvidence != DuplicateEvidence.RECENT_SEQUENCE)) {
      reusingProducerId = entry.producerId;
    }
    // A duplicate without an offset cannot be compared with the stored batch. Kafka refuses it too.
    return doubtful
        && (entry.producerId == reusingProducerId
            || entry.error == Errors.DUPLICATE_SEQUENCE_NUMBER);
  }
}
