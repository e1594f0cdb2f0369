package org.apache.kafka.coordinator.group;

import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.StreamsGroupTargetAssignmentMetadataKey;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.streams.StreamsCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.streams.StreamsGroup;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.apache.kafka.timeline.TimelineHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Since when consumer and streams groups have had no members. The time is a tagged field of the
 * group's assignment metadata, which Kafka replaces without that field whenever the last member
 * leaves. Confined to the events of one offsets partition.
 */
final class EmptyGroupTimes {
  /** Kafka numbers its own tags from 0. */
  private static final int TAG = 10_000;

  private final TimelineHashMap<String, Long> timeMsByGroupId;

  EmptyGroupTimes(SnapshotRegistry snapshots) {
    timeMsByGroupId = new TimelineHashMap<>(snapshots, 0);
  }

  static CoordinatorRecord createRecord(Group group, long timeMs) {
    CoordinatorRecord record =
        group instanceof StreamsGroup streams
            ? StreamsCoordinatorRecordHelpers.newStreamsGroupTargetAssignmentMetadataRecord(
                group.groupId(), streams.assignmentEpoch(), 0)
            : GroupCoordinatorRecordHelpers.newConsumerGroupTargetAssignmentMetadataRecord(
                group.groupId(), ((ConsumerGroup) group).assignmentEpoch(), 0);
    record
        .value()
        .message()
        .unknownTaggedFields()
        .add(new RawTaggedField(TAG, ByteBuffer.allocate(Long.BYTES).putLong(timeMs).array()));
    return record;
  }

  /** The result is valid only while the group is empty. */
  @Nullable Long findTimeMs(String groupId) {
    return timeMsByGroupId.get(groupId);
  }

  void replayRecord(CoordinatorRecord record) {
    switch (record.key()) {
      case ConsumerGroupTargetAssignmentMetadataKey key -> updateTime(key.groupId(), record);
      case StreamsGroupTargetAssignmentMetadataKey key -> updateTime(key.groupId(), record);
      case GroupMetadataKey key -> {
        timeMsByGroupId.remove(key.group());
        // An unfinished join leaves a classic group without a protocol, whose time Kafka ignores.
        if (record.value() != null
            && record.value().message() instanceof GroupMetadataValue value
            && value.protocolType().isEmpty()) {
          timeMsByGroupId.put(key.group(), value.currentStateTimestamp());
        }
      }
      default -> {}
    }
  }

  private void updateTime(String groupId, CoordinatorRecord record) {
    timeMsByGroupId.remove(groupId);
    if (record.value() != null) {
      for (RawTaggedField field : record.value().message().unknownTaggedFields()) {
        if (field.tag() == TAG) {
          timeMsByGroupId.put(groupId, ByteBuffer.wrap(field.data()).getLong());
        }
      }
    }
  }
}
