package org.apache.kafka.coordinator.group;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;

/**
 * A link's commit of the positions that a group has on the source. It replaces only earlier copies,
 * so a consumer that has moved here keeps its own position.
 */
public final class CopiedOffsetCommit extends OffsetCommitRequestData {
  /** The stored leader epoch that marks a copy. OffsetFetch reports it as -1. */
  public static final int COPIED_LEADER_EPOCH = -1_000_003;

  /** An unchanged copy is stored again after this time, which restarts its retention. */
  private static final long RENEWAL_INTERVAL_MS = TimeUnit.HOURS.toMillis(1);

  private final boolean replacesOwnOffsets;
  private final List<TopicPartition> overtakenPartitions = new ArrayList<>();

  /** With {@code replacesOwnOffsets}, it also replaces the offsets that are not higher. */
  public CopiedOffsetCommit(boolean replacesOwnOffsets) {
    this.replacesOwnOffsets = replacesOwnOffsets;
  }

  /**
   * Once the commit is complete, returns where the group keeps an own offset below the source's.
   */
  public List<TopicPartition> getOvertakenPartitions() {
    return overtakenPartitions;
  }

  /** Must run in the event that writes the result. */
  List<CoordinatorRecord> createRecords(OffsetMetadataManager offsets, long nowMs) {
    List<CoordinatorRecord> records = new ArrayList<>();
    for (OffsetCommitRequestTopic topic : topics()) {
      for (OffsetCommitRequestPartition partition : topic.partitions()) {
        int index = partition.partitionIndex();
        var copy =
            new OffsetAndMetadata(
                partition.committedOffset(),
                OptionalInt.of(COPIED_LEADER_EPOCH),
                partition.committedMetadata(),
                nowMs,
                OptionalLong.empty(),
                topic.topicId());
        if (offsets.hasPendingTransactionalOffsets(groupId(), topic.name(), index)) {
          continue;
        }
        OffsetAndMetadata stored = offsets.offset(groupId(), topic.name(), index);
        if (stored == null || shouldReplace(stored, copy)) {
          records.add(
              GroupCoordinatorRecordHelpers.newOffsetCommitRecord(
                  groupId(), topic.name(), index, copy));
        } else if (stored.committedOffset < copy.committedOffset) {
          overtakenPartitions.add(new TopicPartition(topic.name(), index));
        }
      }
    }
    return records;
  }

  private boolean shouldReplace(OffsetAndMetadata stored, OffsetAndMetadata copy) {
    if (!stored.topicId.equals(copy.topicId)) {
      return true;
    }
    if (!stored.leaderEpoch.equals(copy.leaderEpoch)) {
      return replacesOwnOffsets && stored.committedOffset <= copy.committedOffset;
    }
    return stored.committedOffset != copy.committedOffset
        || !stored.metadata.equals(copy.metadata)
        || copy.commitTimestampMs - stored.commitTimestampMs > RENEWAL_INTERVAL_MS;
  }
}
