package io.tidelog.broker.group;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;

/** Asks the transaction coordinator about the offsets partition of a TxnOffsetCommit request. */
@FunctionalInterface
public interface OffsetCommitVerifier {
  /** Verifies that the partition is in the producer's transaction, or from version 5 adds it. */
  CompletableFuture<Errors> verifyOffsetsPartition(
      String transactionalId,
      long producerId,
      short producerEpoch,
      long partitionId,
      int requestVersion);
}
