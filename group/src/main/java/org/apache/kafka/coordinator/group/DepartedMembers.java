package org.apache.kafka.coordinator.group;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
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
    List<String> memberIds =
        members.stream()
            .map(member -> resolveMemberId(group, member))
            .filter(group::hasMember)
            .distinct()
            .toList();
    var result = operation.get();
    if (result.records().isEmpty()) {
      memberIds.stream()
          .filter(memberId -> !group.hasMember(memberId))
          .forEach(memberId -> timers.addDeparture(group.groupId(), memberId));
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

  /** A conversion to a consumer group would give such a member a new session. */
  static boolean hasLoadedDeparture(LoadedTimers timers, ClassicGroup group) {
    return group.allMembers().stream().anyMatch(member -> isStoredAsExpired(timers, group, member));
  }

  private static boolean isStoredAsExpired(
      LoadedTimers timers, ClassicGroup group, ClassicGroupMember member) {
    String key = GroupMetadataManager.classicGroupHeartbeatKey(group.groupId(), member.memberId());
    return timers.getStoredElapsedMs(key) >= member.sessionTimeoutMs();
  }
}
