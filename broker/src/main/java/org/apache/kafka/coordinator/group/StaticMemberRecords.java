package org.apache.kafka.coordinator.group;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue.MemberMetadata;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.apache.kafka.timeline.TimelineHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Kafka stores a static member's removal, or its replacement during a rebalance, only at the
 * rebalance's end, so a move would undo it. This stores it at once, in a copy of the record of the
 * last complete generation. Confined to the events of one offsets partition.
 */
final class StaticMemberRecords {
  /** A removed member stays in the record, so that its expiry after a load starts a rebalance. */
  private static final int REMOVED_SESSION_TIMEOUT_MS = 1;

  /** Only for groups with static members. The values share their arrays with those members. */
  private final TimelineHashMap<String, CoordinatorRecord> recordsByGroupId;

  StaticMemberRecords(SnapshotRegistry snapshots) {
    recordsByGroupId = new TimelineHashMap<>(snapshots, 0);
  }

  void replayRecord(CoordinatorRecord record) {
    if (!(record.key() instanceof GroupMetadataKey key)) {
      return;
    }
    if (record.value() != null
        && ((GroupMetadataValue) record.value().message())
            .members().stream().anyMatch(member -> member.groupInstanceId() != null)) {
      recordsByGroupId.put(key.group(), record);
    } else {
      recordsByGroupId.remove(key.group());
    }
  }

  /**
   * Returns {@code result} with a record if a stored static member of {@code group} has changed.
   * {@code appendFuture} completes once that record is durable, or at once without one.
   */
  <T> CoordinatorResult<T, CoordinatorRecord> storeChanges(
      @Nullable ClassicGroup group,
      CoordinatorResult<T, CoordinatorRecord> result,
      CompletableFuture<Void> appendFuture) {
    CoordinatorRecord record =
        group != null && result.records().isEmpty() ? createUpdatedRecord(group) : null;
    if (record == null) {
      appendFuture.complete(null);
      return result;
    }
    return new CoordinatorResult<>(List.of(record), result.response(), appendFuture, false);
  }

  private @Nullable CoordinatorRecord createUpdatedRecord(ClassicGroup group) {
    CoordinatorRecord record = recordsByGroupId.get(group.groupId());
    if (record == null) {
      return null;
    }
    var stored = (GroupMetadataValue) record.value().message();
    var updated =
        new GroupMetadataValue()
            .setProtocolType(stored.protocolType())
            .setGeneration(stored.generation())
            .setProtocol(stored.protocol())
            .setLeader(stored.leader())
            .setCurrentStateTimestamp(stored.currentStateTimestamp())
            .setMembers(new ArrayList<>());
    for (MemberMetadata member : stored.members()) {
      MemberMetadata updatedMember =
          member.groupInstanceId() == null ? member : updateMember(group, member);
      updated.members().add(updatedMember);
      if (member.memberId().equals(stored.leader())) {
        updated.setLeader(updatedMember.memberId());
      }
    }
    return updated.equals(stored)
        ? null
        : CoordinatorRecord.record(
            record.key(), new ApiMessageAndVersion(updated, record.value().version()));
  }

  /** Unlike {@code duplicate()}, this does not copy the subscription and the assignment. */
  private static MemberMetadata updateMember(ClassicGroup group, MemberMetadata stored) {
    String memberId = group.staticMemberId(stored.groupInstanceId());
    return new MemberMetadata()
        .setMemberId(memberId == null ? stored.memberId() : memberId)
        .setSessionTimeout(
            memberId == null
                ? REMOVED_SESSION_TIMEOUT_MS
                : group.member(memberId).sessionTimeoutMs())
        .setGroupInstanceId(stored.groupInstanceId())
        .setClientId(stored.clientId())
        .setClientHost(stored.clientHost())
        .setRebalanceTimeout(stored.rebalanceTimeout())
        .setSubscription(stored.subscription())
        .setAssignment(stored.assignment());
  }
}
