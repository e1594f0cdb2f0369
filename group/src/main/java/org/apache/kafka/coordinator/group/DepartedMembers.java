package org.apache.kafka.coordinator.group;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.classic.ClassicGroupMember;
import org.jspecify.annotations.Nullable;

/**
 * Kafka stores a classic member's removal, or its replacement during a rebalance, only at the
 * rebalance's end, so a move would undo it. This stores it in {@link LoadedTimers} meanwhile.
 */
final class DepartedMembers {
  private DepartedMembers() {}

  /** Runs {@code operation}, and records those of {@code members} that it removes or replaces. */
  static <T> CoordinatorResult<T, CoordinatorRecord> recordDepartures(
      LoadedTimers timers,
      @Nullable ClassicGroup group,
      List<MemberIdentity> members,
      Supplier<CoordinatorResult<T, CoordinatorRecord>> operation) {
    if (group == null) {
      return operation.get();
    }
    List<ClassicGroupMember> present =
        members.stream()
            .map(member -> resolveMemberId(group, member))
            .filter(group::hasMember)
            .distinct()
            .map(group::member)
            .toList();
    var result = operation.get();
    for (ClassicGroupMember member : present) {
      if (result.records().isEmpty() && !group.hasMember(member.memberId())) {
        timers.addDeparture(group.groupId(), getHeartbeatKey(group.groupId(), member.memberId()));
        if (member.groupInstanceId().filter(group::hasStaticMember).isPresent()) {
          timers.addDeparture(
              group.groupId(), getReplacementKey(group.groupId(), member.memberId()));
        }
      }
    }
    return result;
  }

  /** Runs the {@code operation} of a timer, which may remove any member. */
  static <T> CoordinatorResult<T, CoordinatorRecord> recordExpiries(
      LoadedTimers timers,
      @Nullable ClassicGroup group,
      Supplier<CoordinatorResult<T, CoordinatorRecord>> operation) {
    List<MemberIdentity> members =
        group == null
            ? List.of()
            : group.allMemberIds().stream()
                .map(id -> new MemberIdentity().setMemberId(id))
                .toList();
    return recordDepartures(timers, group, members, operation);
  }

  private static String resolveMemberId(ClassicGroup group, MemberIdentity member) {
    String instanceId = member.groupInstanceId();
    return instanceId != null && group.hasStaticMember(instanceId)
        ? group.staticMemberId(instanceId)
        : member.memberId();
  }

  /**
   * Makes the departed static members of a loaded group dynamic, so that they do not fence their
   * successors. They stay until their expiry, which starts a rebalance.
   */
  static void releaseInstanceIds(LoadedTimers timers, ClassicGroup group) {
    for (ClassicGroupMember member : List.copyOf(group.allMembers())) {
      if (member.isStaticMember() && isStoredAsExpired(timers, group, member)) {
        String replacementKey = getReplacementKey(group.groupId(), member.memberId());
        if (timers.getStoredElapsedMs(replacementKey) > 0) {
          timers.addDeparture(group.groupId(), replacementKey);
        }
        group.remove(member.memberId());
        group.add(
            new ClassicGroupMember(
                member.memberId(),
                Optional.empty(),
                member.clientId(),
                member.clientHost(),
                member.rebalanceTimeoutMs(),
                member.sessionTimeoutMs(),
                member.protocolType(),
                member.supportedProtocols(),
                member.assignment()));
      }
    }
  }

  /**
   * Throws FENCED_INSTANCE_ID for a replaced static member. A loaded group may lack its successor,
   * and after UNKNOWN_MEMBER_ID the member would join again and fence that successor.
   */
  static void requireNotReplaced(LoadedTimers timers, String groupId, String memberId) {
    if (timers.hasDeparture(groupId, getReplacementKey(groupId, memberId))) {
      throw Errors.FENCED_INSTANCE_ID.exception();
    }
  }

  /** A conversion to a consumer group would give such a member a new session. */
  static boolean hasLoadedDeparture(LoadedTimers timers, ClassicGroup group) {
    return group.allMembers().stream().anyMatch(member -> isStoredAsExpired(timers, group, member));
  }

  private static boolean isStoredAsExpired(
      LoadedTimers timers, ClassicGroup group, ClassicGroupMember member) {
    return timers.getStoredElapsedMs(getHeartbeatKey(group.groupId(), member.memberId()))
        >= member.sessionTimeoutMs();
  }

  private static String getHeartbeatKey(String groupId, String memberId) {
    return GroupMetadataManager.classicGroupHeartbeatKey(groupId, memberId);
  }

  private static String getReplacementKey(String groupId, String memberId) {
    return "replaced/" + getHeartbeatKey(groupId, memberId);
  }
}
