package io.tidelog.tools.bench.measure;

import io.tidelog.tools.bench.measure.LoadViolations.Kind;
import io.tidelog.tools.bench.measure.RecordDigests.Field;
import io.tidelog.tools.bench.traffic.TelemetryRecord;
import io.tidelog.tools.bench.traffic.Traffic;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Checks and records what the consumers of one group receive and commit. Thread-safe. */
public final class DeliveryVerifier {
  private final String groupId;
  private final int groupIndex;
  private final Traffic traffic;
  private final RunMetrics metrics;
  private final List<Integer> consumedIndexes;
  private final RecordDigests delivered;
  private final AtomicLongArray nextOffsets;
  private final AtomicLongArray committedOffsets;
  private final AtomicLong redeliveredCount = new AtomicLong();

  public DeliveryVerifier(
      String groupId,
      int groupIndex,
      Traffic traffic,
      RunMetrics metrics,
      List<Integer> consumedIndexes,
      long[] startOffsets) {
    this.consumedIndexes = consumedIndexes;
    this.groupId = groupId;
    this.groupIndex = groupIndex;
    this.traffic = traffic;
    this.metrics = metrics;
    delivered = new RecordDigests(startOffsets.length);
    nextOffsets = new AtomicLongArray(startOffsets);
    committedOffsets = new AtomicLongArray(startOffsets.length);
  }

  public String getGroupId() {
    return groupId;
  }

  /** Returns the partitions that this process consumes for the group. */
  public List<Integer> getConsumedIndexes() {
    return consumedIndexes;
  }

  public long getNextOffset(int partitionIndex) {
    return nextOffsets.get(partitionIndex);
  }

  /** Returns the next offset of every consumed partition. */
  public Map<TopicPartition, Long> getPositions() {
    return consumedIndexes.stream()
        .collect(Collectors.toMap(traffic.layout()::getPartition, this::getNextOffset));
  }

  public long getDeliveredCount() {
    return delivered.getTotalRecordCount();
  }

  /** Returns how many records were received again, which a rebalance may cause. */
  public long getRedeliveredCount() {
    return redeliveredCount.get();
  }

  public void recordDelivery(
      int partitionIndex,
      long offset,
      @Nullable ByteBuffer key,
      @Nullable ByteBuffer value,
      long nowNs) {
    long expectedOffset = nextOffsets.getAndAccumulate(partitionIndex, offset + 1, Math::max);
    if (offset > expectedOffset) {
      addViolation(
          Kind.OFFSET_GAP,
          partitionIndex,
          "received offset " + offset + ", expected " + expectedOffset);
    }
    if (!TelemetryRecord.isValid(key, value, partitionIndex) || value == null) {
      addViolation(Kind.CORRUPT, partitionIndex, "offset " + offset);
    } else if (offset < expectedOffset) {
      redeliveredCount.incrementAndGet();
    } else {
      delivered.addRecord(partitionIndex, offset, TelemetryRecord.getChecksum(value));
      metrics.deliveries().addBytes(value.remaining());
      if (TelemetryRecord.getSourceId(value) == traffic.sourceId()) {
        long intendedTimeNs = TelemetryRecord.getIntendedTimeNs(value);
        metrics.deliveries().recordLatency(nowNs - intendedTimeNs);
        metrics
            .consumerPauses()
            .recordCompletion(
                groupIndex * nextOffsets.length() + partitionIndex, intendedTimeNs, nowNs);
      }
    }
  }

  /** Records an acknowledged commit, whose first attempt began at {@code startTimeNs}. */
  public void recordCommit(Map<TopicPartition, Long> offsets, long startTimeNs) {
    offsets.forEach(
        (partition, committed) ->
            committedOffsets.set(traffic.layout().getIndex(partition), committed));
    metrics.commitPauses().recordCompletion(groupIndex, startTimeNs, System.nanoTime());
  }

  public void recordError(Object error) {
    metrics.violations().addViolation(Kind.CLIENT_ERROR, "group " + groupId + ": " + error);
  }

  /** Checks that the group has received everything below {@code endOffset}. */
  public void verifyPosition(int partitionIndex, long endOffset) {
    if (getNextOffset(partitionIndex) < endOffset) {
      addViolation(
          Kind.UNDELIVERED,
          partitionIndex,
          "stopped at offset " + getNextOffset(partitionIndex) + " of " + endOffset);
    }
  }

  /** Compares the content; a difference in the count is reported by the other checks. */
  public void verifyContent(int partitionIndex, RecordDigests acknowledged) {
    Predicate<Field> differs =
        field ->
            delivered.getValue(partitionIndex, field)
                != acknowledged.getValue(partitionIndex, field);
    boolean hasAllOffsets = acknowledged.getValue(partitionIndex, Field.UNKNOWN_OFFSET_COUNT) == 0;
    if (!differs.test(Field.RECORD_COUNT)
        && (differs.test(Field.CONTENT_HASH_SUM)
            || (hasAllOffsets && differs.test(Field.POSITION_HASH_SUM)))) {
      addViolation(
          Kind.MOVED,
          partitionIndex,
          "the digest of offsets and checksums differs from the acknowledged one");
    }
  }

  public void verifyCommit(int partitionIndex, @Nullable Long stored) {
    if ((stored == null ? 0 : stored) < committedOffsets.get(partitionIndex)) {
      addViolation(
          Kind.LOST_COMMIT,
          partitionIndex,
          "committed " + committedOffsets.get(partitionIndex) + ", read back " + stored);
    }
  }

  private void addViolation(Kind kind, int partitionIndex, String description) {
    metrics
        .violations()
        .addViolation(
            kind,
            "group "
                + groupId
                + ", "
                + traffic.layout().getPartition(partitionIndex)
                + ": "
                + description);
  }
}
