package org.apache.kafka.coordinator.group;

import java.util.HashSet;
import java.util.List;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocolCollection;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.classic.ClassicGroupMember;
import org.apache.kafka.coordinator.group.classic.ClassicGroupState;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;

/**
 * Finds the valid requests of classic members that Kafka would refuse with
 * INCONSISTENT_GROUP_PROTOCOL, which is fatal for a client.
 */
final class ClassicProtocols {
  /** May be incomplete, because a group's record stores only the selected protocol. */
  private static final class LoadedProtocols extends JoinGroupRequestProtocolCollection {
    LoadedProtocols(JoinGroupRequestProtocolCollection protocols) {
      for (var protocol : protocols) {
        add(
            new JoinGroupRequestData.JoinGroupRequestProtocol()
                .setName(protocol.name())
                .setMetadata(protocol.metadata()));
      }
    }
  }

  private ClassicProtocols() {}

  /** The mark lasts until a JoinGroup replaces the member's protocols. */
  static void markMembersAsLoaded(ClassicGroup group) {
    for (ClassicGroupMember member : group.allMembers()) {
      member.setSupportedProtocols(new LoadedProtocols(member.supportedProtocols()));
    }
  }

  /**
   * Returns whether only the protocols of loaded members conflict with {@code request}. A group
   * with static members is excluded, because a rebalance would wait for a stopped one.
   */
  static boolean conflictsOnlyWithLoadedMembers(ClassicGroup group, JoinGroupRequestData request) {
    return group.protocolType().filter(request.protocolType()::equals).isPresent()
        && !group.supportsProtocols(request.protocolType(), request.protocols())
        && group.allMembers().stream().noneMatch(ClassicGroupMember::isStaticMember)
        && group.allMembers().stream().anyMatch(ClassicProtocols::isLoadedMember)
        && hasCommonProtocolWithJoinedMembers(group, request);
  }

  private static boolean hasCommonProtocolWithJoinedMembers(
      ClassicGroup group, JoinGroupRequestData request) {
    var names = new HashSet<>(ClassicGroupMember.plainProtocolSet(request.protocols()));
    for (ClassicGroupMember member : group.allMembers()) {
      if (!isLoadedMember(member)) {
        names.removeIf(name -> member.supportedProtocols().find(name) == null);
      }
    }
    return !names.isEmpty();
  }

  /**
   * Returns whether {@code request} names the protocol of a JoinGroup response from before a
   * conversion of {@code group}. A consumer group expects the member's first protocol instead, and
   * a conversion to a classic group selects one and starts a rebalance.
   */
  static boolean hasOutdatedProtocol(Group group, SyncGroupRequestData request) {
    String name = request.protocolName();
    if (name == null) {
      return false;
    }
    if (group instanceof ConsumerGroup consumerGroup
        && consumerGroup.hasMember(request.memberId())) {
      return consumerGroup
              .getOrMaybeCreateMember(request.memberId(), false)
              .supportedClassicProtocols()
              .orElse(List.of())
              .stream()
              .map(protocol -> protocol.name())
              .toList()
              .indexOf(name)
          > 0;
    }
    return group instanceof ClassicGroup classicGroup
        && classicGroup.isInState(ClassicGroupState.PREPARING_REBALANCE)
        && classicGroup.hasMember(request.memberId())
        && !classicGroup.protocolName().orElse(name).equals(name);
  }

  private static boolean isLoadedMember(ClassicGroupMember member) {
    return member.supportedProtocols() instanceof LoadedProtocols;
  }
}
