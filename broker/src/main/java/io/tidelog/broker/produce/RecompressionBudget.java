package io.tidelog.broker.produce;

import org.apache.kafka.common.protocol.Errors;

/**
 * Limits the heap memory of the recompressed batches that are not yet appended. A batch cannot wait
 * for it, because its request may hold earlier batches. Thread-safe.
 */
final class RecompressionBudget {
  private final long limitBytes;
  private long usedBytes;

  RecompressionBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Sets the charge of {@code entry} to {@code sizeBytes}. The only charged entry may exceed the
   * limit.
   *
   * @throws BatchRejectedException with a retriable error, after it has released the charge
   */
  synchronized void chargeEntry(ProduceEntry entry, int sizeBytes) {
    releaseEntry(entry);
    if (usedBytes > 0 && usedBytes + sizeBytes > limitBytes) {
      throw new BatchRejectedException(
          Errors.NOT_ENOUGH_REPLICAS,
          "Batches that were recompressed for compression.type fill their "
              + limitBytes
              + " bytes of memory");
    }
    usedBytes += sizeBytes;
    entry.recompressionBytes = sizeBytes;
  }

  synchronized void releaseEntry(ProduceEntry entry) {
    usedBytes -= entry.recompressionBytes;
    entry.recompressionBytes = 0;
  }
}
