package io.tidelog.log;

import io.tidelog.log.state.ProducerBudget;

/** The sizes of one tail at its last measurement, or their sum over tails. Not thread-safe. */
final class TailUsage {
  static final long NO_SEGMENT = -1;

  long snapshotBytes;
  long backlogStateBytes;
  long packedRunBytes;
  long unuploadedBytes;
  long producerBytes;
  long transactionBytes;
  long excessHandoffBytes;

  // These exclude SEALED tails.
  int unsealedCount;
  long unsealedStateBytes;
  long unsealedProducerBytes;
  long unsealedKeyedBytes;

  // The segments with unuploaded batches. A sum does not include them.
  long firstSegmentNumber = NO_SEGMENT;
  long lastSegmentNumber = NO_SEGMENT;

  void measureTail(WalTail tail) {
    snapshotBytes = tail.getSnapshotSizeBytes();
    backlogStateBytes = tail.getBacklogStateBytes();
    packedRunBytes = tail.getPackedRunBytes();
    unuploadedBytes = tail.getUnuploadedBytes();
    producerBytes = tail.state.getProducerSizeBytes();
    transactionBytes = tail.state.getTransactionSizeBytes();
    excessHandoffBytes = tail.state.getExcessHandoffBytes();
    unsealedCount = tail.getPhase() == WalTail.Phase.SEALED ? 0 : 1;
    unsealedStateBytes = unsealedCount * tail.state.getSizeBytes();
    unsealedProducerBytes = unsealedCount * producerBytes;
    unsealedKeyedBytes = unsealedCount * tail.state.getKeyedSizeBytes();
    boolean unuploaded = tail.hasUnuploadedBatches();
    firstSegmentNumber = unuploaded ? tail.getFirstSegmentNumber() : NO_SEGMENT;
    lastSegmentNumber = unuploaded ? tail.getLastSegmentNumber() : NO_SEGMENT;
  }

  /** Adds {@code usage} if {@code sign} is 1, and subtracts it if it is -1. */
  void addUsage(TailUsage usage, int sign) {
    snapshotBytes += sign * usage.snapshotBytes;
    backlogStateBytes += sign * usage.backlogStateBytes;
    packedRunBytes += sign * usage.packedRunBytes;
    unuploadedBytes += sign * usage.unuploadedBytes;
    producerBytes += sign * usage.producerBytes;
    transactionBytes += sign * usage.transactionBytes;
    excessHandoffBytes += sign * usage.excessHandoffBytes;
    unsealedCount += sign * usage.unsealedCount;
    unsealedStateBytes += sign * usage.unsealedStateBytes;
    unsealedProducerBytes += sign * usage.unsealedProducerBytes;
    unsealedKeyedBytes += sign * usage.unsealedKeyedBytes;
  }

  ProducerBudget.Usage getProducerUsage() {
    return new ProducerBudget.Usage(producerBytes, transactionBytes, excessHandoffBytes);
  }
}
