package io.tidelog.broker.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidelog.broker.limits.RateLimitedLogger;
import io.tidelog.log.api.KeyedRecord;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.coordinator.common.runtime.CoordinatorPlayback;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.Group.GroupType;
import org.apache.kafka.coordinator.group.LoadedTimersMessage;
import org.apache.kafka.coordinator.group.ShareStateKey;
import org.apache.kafka.coordinator.group.generated.CoordinatorRecordType;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.slf4j.LoggerFactory;

/**
 * Replays one load of an offsets partition, so that inconsistent membership records affect only
 * their group. Members can join again, whereas a failure to replay an offset fails the load.
 */
final class GroupRecordReplay {
  private static final RateLimitedLogger LOG =
      new RateLimitedLogger(LoggerFactory.getLogger(GroupRecordReplay.class));

  private final TopicPartition partition;
  private final CoordinatorPlayback<CoordinatorRecord> playback;
  private final Map<String, GroupType> typesByGroupId = new HashMap<>();

  GroupRecordReplay(TopicPartition partition, CoordinatorPlayback<CoordinatorRecord> playback) {
    this.partition = partition;
    this.playback = playback;
  }

  /** {@code record} is the decoded form of {@code stored}. */
  void replayRecord(KeyedRecord stored, CoordinatorRecord record) {
    GroupType type = getGroupType(record);
    if (type == GroupType.UNKNOWN) {
      playback.replay(stored.offset(), stored.producerId(), stored.producerEpoch(), record);
      return;
    }
    // Each key has its type, the size of the group id, and that id.
    String groupId =
        new String(
            stored.key(),
            2 * Short.BYTES,
            ByteBuffer.wrap(stored.key()).getShort(Short.BYTES),
            UTF_8);
    GroupType previousType = typesByGroupId.put(groupId, type);
    if (previousType != null && previousType != type) {
      // The group was converted without tombstones. This one removes a group of any type.
      playback.replay(
          stored.offset(),
          stored.producerId(),
          stored.producerEpoch(),
          CoordinatorRecord.tombstone(new GroupMetadataKey().setGroup(groupId)));
    }
    try {
      playback.replay(stored.offset(), stored.producerId(), stored.producerEpoch(), record);
    } catch (RuntimeException e) {
      LOG.logError(
          partition,
          () ->
              "Skipped the membership record at offset=%d of %s"
                  .formatted(stored.offset(), partition),
          e);
    }
  }

  private static GroupType getGroupType(CoordinatorRecord record) {
    if (record.key() instanceof LoadedTimersMessage || record.key() instanceof ShareStateKey) {
      return GroupType.UNKNOWN;
    }
    CoordinatorRecordType type = CoordinatorRecordType.fromId(record.key().apiKey());
    if (type.name().startsWith("CONSUMER_GROUP_")) {
      return GroupType.CONSUMER;
    }
    if (type.name().startsWith("SHARE_GROUP_")) {
      return GroupType.SHARE;
    }
    if (type.name().startsWith("STREAMS_GROUP_")) {
      return GroupType.STREAMS;
    }
    return type == CoordinatorRecordType.GROUP_METADATA ? GroupType.CLASSIC : GroupType.UNKNOWN;
  }
}
