package io.tidelog.broker.produce;

import io.tidelog.broker.limits.HeapAccount;
import org.apache.kafka.common.protocol.Errors;

/**
 * Limits the heap memory of the recompressed batches that are not yet appended. A batch cannot wait
 * for it, because its request may hold earlier batches. Thread-safe.
 */
final class RecompressionBudget {
  private final long limitBytes;
  private final HeapAccount account;
  private long usedBytes;

  RecompressionBudget(long limitBytes, HeapAccount account) {
    this.account = account;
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
    if (usedBytes > 0 && (usedBytes + sizeBytes > limitBytes || !account.admitsGrowth(this))) {
      throw new BatchRejectedException(
          Errors.NOT_ENOUGH_REPLICAS,
          "Batches that were recompressed for compression.type fill their "
              + usedBytes
              + " bytes of memory");
    }
    usedBytes += sizeBytes;
    account.addUsage(this, sizeBytes);
    entry.recompressionBytes = sizeBytes;
  }

  synchronized void releaseEntry(ProduceEntry entry) {
    usedBytes -= entry.recompressionBytes;
    account.addUsage(this, -entry.recompressionBytes);
    entry.recompressionBytes = 0;
  }
}
