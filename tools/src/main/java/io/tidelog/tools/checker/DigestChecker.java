package io.tidelog.tools.checker;

import io.tidelog.tools.checker.RecordDigests.Field;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Checks a load that is too large for a {@link ClientTrace}, in constant memory per partition. It
 * detects lost, duplicated, moved and reordered records without identifying them, and supports
 * neither transactions nor deletions. Thread-safe.
 */
public final class DigestChecker {
  private final Violations<LoadAnomaly> violations = new Violations<>();
  private final IntFunction<TopicPartition> getPartition;
  private final long[] startOffsets;
  private final RecordDigests acknowledged;

  /** {@code startOffsets} has the end offset before the load, by partition index. */
  public DigestChecker(IntFunction<TopicPartition> getPartition, long[] startOffsets) {
    this.getPartition = getPartition;
    this.startOffsets = startOffsets;
    acknowledged = new RecordDigests(startOffsets.length);
  }

  public Violations<LoadAnomaly> getViolations() {
    return violations;
  }

  /**
   * Returns the digests of this process's producers. The final checks take the sum over all
   * processes.
   */
  public RecordDigests getAcknowledged() {
    return acknowledged;
  }

  public long computeEndOffset(int partitionIndex, RecordDigests written) {
    return startOffsets[partitionIndex] + written.getValue(partitionIndex, Field.RECORD_COUNT);
  }

  public void addFailedSend(int partitionIndex, Object error) {
    acknowledged.addFailure(partitionIndex);
    violations.addViolation(
        LoadAnomaly.FAILED_SEND, "%s: %s", getPartition.apply(partitionIndex), error);
  }

  public void checkEndOffset(int partitionIndex, long endOffset, RecordDigests written) {
    long expected = computeEndOffset(partitionIndex, written);
    // A failed send may have been stored, and already fails the run of its process.
    boolean mayHaveMore =
        violations.getAnomalies().contains(LoadAnomaly.FAILED_SEND)
            || written.getValue(partitionIndex, Field.FAILURE_COUNT) > 0;
    if (endOffset < expected || (endOffset > expected && !mayHaveMore)) {
      violations.addViolation(
          endOffset < expected ? LoadAnomaly.UNDELIVERED : LoadAnomaly.DUPLICATED,
          "%s ends at offset %d, expected %d",
          getPartition.apply(partitionIndex),
          endOffset,
          expected);
    }
  }

  /** Checks the acknowledgements of one producer. Confined to its I/O thread. */
  public final class ProducerChecks {
    /** For each partition, the highest acknowledged send number, then its offset. */
    private final long[] lastNumbersAndOffsets = new long[2 * startOffsets.length];

    public ProducerChecks() {
      Arrays.fill(lastNumbersAndOffsets, -1);
    }

    /**
     * Within a partition, {@code sendNumber} increases with each send. {@code offset} is negative
     * if the broker reported none.
     */
    public void addAcknowledgement(int partitionIndex, long sendNumber, long offset, int checksum) {
      acknowledged.addRecord(partitionIndex, offset, checksum);
      if (offset < 0) {
        return;
      }
      long lastNumber = lastNumbersAndOffsets[2 * partitionIndex];
      long lastOffset = lastNumbersAndOffsets[2 * partitionIndex + 1];
      // A retried batch may be acknowledged after its successor.
      if ((sendNumber > lastNumber) != (offset > lastOffset)) {
        violations.addViolation(
            LoadAnomaly.REORDERED,
            "%s: send %d has offset %d, but send %d has offset %d",
            getPartition.apply(partitionIndex),
            sendNumber,
            offset,
            lastNumber,
            lastOffset);
      }
      if (sendNumber > lastNumber) {
        lastNumbersAndOffsets[2 * partitionIndex] = sendNumber;
        lastNumbersAndOffsets[2 * partitionIndex + 1] = offset;
      }
    }
  }

  /** Checks what the consumers of one group receive and commit. Thread-safe. */
  public final class GroupChecks {
    private final String groupId;
    private final AtomicLongArray nextOffsets;
    private final AtomicLongArray committedOffsets = new AtomicLongArray(startOffsets.length);
    private final RecordDigests delivered = new RecordDigests(startOffsets.length);
    private final AtomicLong redeliveredCount = new AtomicLong();

    public GroupChecks(String groupId, long[] positions) {
      this.groupId = groupId;
      nextOffsets = new AtomicLongArray(positions);
    }

    public long getNextOffset(int partitionIndex) {
      return nextOffsets.get(partitionIndex);
    }

    public long getDeliveredCount() {
      return delivered.getTotalRecordCount();
    }

    /** Returns how many records were received again, which a rebalance may cause. */
    public long getRedeliveredCount() {
      return redeliveredCount.get();
    }

    /** Returns whether the record is intact, and new to the group. */
    public boolean addDelivery(int partitionIndex, long offset, boolean isIntact, int checksum) {
      long expectedOffset = nextOffsets.getAndAccumulate(partitionIndex, offset + 1, Math::max);
      if (offset > expectedOffset) {
        addViolation(
            LoadAnomaly.OFFSET_GAP,
            partitionIndex,
            "received offset " + offset + ", expected " + expectedOffset);
      }
      if (!isIntact) {
        addViolation(LoadAnomaly.CORRUPT, partitionIndex, "offset " + offset);
      } else if (offset < expectedOffset) {
        redeliveredCount.incrementAndGet();
      } else {
        delivered.addRecord(partitionIndex, offset, checksum);
        return true;
      }
      return false;
    }

    public void addCommit(int partitionIndex, long offset) {
      committedOffsets.set(partitionIndex, offset);
    }

    /** Checks that the group has received exactly the {@code written} records of the partition. */
    public void checkRecords(int partitionIndex, RecordDigests written) {
      long endOffset = computeEndOffset(partitionIndex, written);
      if (getNextOffset(partitionIndex) < endOffset) {
        addViolation(
            LoadAnomaly.UNDELIVERED,
            partitionIndex,
            "stopped at offset " + getNextOffset(partitionIndex) + " of " + endOffset);
      }
      Predicate<Field> differs =
          field ->
              delivered.getValue(partitionIndex, field) != written.getValue(partitionIndex, field);
      boolean hasAllOffsets = written.getValue(partitionIndex, Field.UNKNOWN_OFFSET_COUNT) == 0;
      // The other checks report a difference in RECORD_COUNT.
      if (!differs.test(Field.RECORD_COUNT)
          && (differs.test(Field.CONTENT_HASH_SUM)
              || (hasAllOffsets && differs.test(Field.POSITION_HASH_SUM)))) {
        addViolation(
            LoadAnomaly.MOVED,
            partitionIndex,
            "the digest of offsets and checksums differs from the acknowledged one");
      }
    }

    public void checkCommit(int partitionIndex, @Nullable Long stored) {
      if ((stored == null ? 0 : stored) < committedOffsets.get(partitionIndex)) {
        addViolation(
            LoadAnomaly.LOST_COMMIT,
            partitionIndex,
            "committed " + committedOffsets.get(partitionIndex) + ", read back " + stored);
      }
    }

    private void addViolation(LoadAnomaly anomaly, int partitionIndex, String description) {
      violations.addViolation(
          anomaly, "group %s, %s: %s", groupId, getPartition.apply(partitionIndex), description);
    }
  }
}
