package org.apache.kafka.coordinator.group;

import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.generated.ShareGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.generated.StreamsGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.share.ShareGroup;
import org.apache.kafka.coordinator.group.streams.StreamsGroup;

/**
 * Kafka cancels a member's timers before it writes its removal. A failed write restores the member
 * without them, so it would keep its partitions forever. Confined to one partition's events.
 */
final class SessionTimerRepair {
  private static final String TIMER_KEY = "repair-session-timers";

  /** The runtime attempts a write within milliseconds of its event. */
  private static final long CHECK_INTERVAL_MS = 5000;

  private final GroupMetadataManager groups;
  private final CoordinatorTimer<CoordinatorRecord> timer;
  private boolean memberRemoved;

  SessionTimerRepair(GroupMetadataManager groups, CoordinatorTimer<CoordinatorRecord> timer) {
    this.groups = groups;
    this.timer = timer;
  }

  void replayRecord(CoordinatorRecord record) {
    if (record.value() == null
        && (record.key() instanceof ConsumerGroupMemberMetadataKey
            || record.key() instanceof StreamsGroupMemberMetadataKey
            || record.key() instanceof ShareGroupMemberMetadataKey)) {
      memberRemoved = true;
      scheduleCheck();
    }
  }

  private void scheduleCheck() {
    timer.scheduleIfAbsent(
        TIMER_KEY, CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS, true, this::repairTimers);
  }

  private CoordinatorResult<Void, CoordinatorRecord> repairTimers() {
    if (memberRemoved) {
      // The write of the latest removal may still fail.
      memberRemoved = false;
      scheduleCheck();
    }
    if (groups.groupIds().stream().anyMatch(this::lacksTimer)) {
      // This schedules the timers of every member.
      groups.onLoaded();
    }
    return new CoordinatorResult<>(List.of());
  }

  private boolean lacksTimer(String groupId) {
    Set<String> memberIds =
        switch (groups.group(groupId)) {
          case ConsumerGroup group -> group.members().keySet();
          case StreamsGroup group -> group.members().keySet();
          case ShareGroup group -> group.members().keySet();
          default -> Set.of();
        };
    return memberIds.stream()
        .anyMatch(
            id -> !timer.isScheduled(GroupMetadataManager.groupSessionTimeoutKey(groupId, id)));
  }
}
