package io.tidelog.tools.bench.measure;

import io.tidelog.tools.client.TopicLayout;
import java.util.Arrays;

/** Checks and records the acknowledgements of one producer. Confined to its I/O thread. */
public final class AcknowledgementVerifier {
  private final TopicLayout layout;
  private final RunMetrics metrics;

  /** For each partition, the highest acknowledged send number, then its offset. */
  private final long[] lastNumbersAndOffsets;

  public AcknowledgementVerifier(TopicLayout layout, RunMetrics metrics) {
    this.layout = layout;
    this.metrics = metrics;
    lastNumbersAndOffsets = new long[2 * layout.getPartitionCount()];
    Arrays.fill(lastNumbersAndOffsets, -1);
  }

  /**
   * Records an acknowledgement. Within a partition, {@code sendNumber} increases with each send.
   * {@code offset} is negative if the broker reported none.
   */
  public void recordAcknowledgement(
      int partitionIndex,
      long sendNumber,
      long offset,
      int checksum,
      int sizeBytes,
      long intendedTimeNs,
      long nowNs) {
    if (offset >= 0) {
      checkOrder(partitionIndex, sendNumber, offset);
    }
    metrics.acknowledged().addRecord(partitionIndex, offset, checksum);
    metrics.acknowledgements().recordLatency(nowNs - intendedTimeNs);
    metrics.acknowledgements().addBytes(sizeBytes);
    metrics.writePauses().recordCompletion(partitionIndex, intendedTimeNs, nowNs);
  }

  /** May be called from any thread. */
  public void recordFailure(int partitionIndex, Object error) {
    metrics.acknowledged().addFailure(partitionIndex);
    metrics
        .violations()
        .addViolation(
            LoadViolations.Kind.FAILED_SEND, layout.getPartition(partitionIndex) + ": " + error);
  }

  private void checkOrder(int partitionIndex, long sendNumber, long offset) {
    int slot = 2 * partitionIndex;
    // A retried batch may be acknowledged after its successor.
    boolean isLatest = sendNumber > lastNumbersAndOffsets[slot];
    if (isLatest != (offset > lastNumbersAndOffsets[slot + 1])) {
      metrics
          .violations()
          .addViolation(
              LoadViolations.Kind.REORDERED,
              "%s: send %d has offset %d, but send %d has offset %d"
                  .formatted(
                      layout.getPartition(partitionIndex),
                      sendNumber,
                      offset,
                      lastNumbersAndOffsets[slot],
                      lastNumbersAndOffsets[slot + 1]));
    }
    if (isLatest) {
      lastNumbersAndOffsets[slot] = sendNumber;
      lastNumbersAndOffsets[slot + 1] = offset;
    }
  }
}
