package io.tidelog.tools.bench.measure;

import io.tidelog.tools.checker.DigestChecker;

/**
 * Measures the acknowledgements of one producer, and has them checked. Confined to its I/O thread.
 */
public record AcknowledgementRecorder(RunMetrics metrics, DigestChecker.ProducerChecks checks) {
  public AcknowledgementRecorder(RunMetrics metrics) {
    this(metrics, metrics.checker().new ProducerChecks());
  }

  public void recordAcknowledgement(
      int partitionIndex,
      long sendNumber,
      long offset,
      int checksum,
      int sizeBytes,
      long intendedTimeNs,
      long nowNs) {
    checks.addAcknowledgement(partitionIndex, sendNumber, offset, checksum);
    metrics.acknowledgements().recordLatency(nowNs - intendedTimeNs);
    metrics.acknowledgements().addBytes(sizeBytes);
    metrics.writePauses().recordCompletion(partitionIndex, intendedTimeNs, nowNs);
  }

  /** May be called from any thread. */
  public void recordFailure(int partitionIndex, Object error) {
    metrics.checker().addFailedSend(partitionIndex, error);
  }
}
