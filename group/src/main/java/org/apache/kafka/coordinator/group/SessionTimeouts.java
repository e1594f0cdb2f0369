package org.apache.kafka.coordinator.group;

import java.util.Optional;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.streams.StreamsGroup;
import org.jspecify.annotations.Nullable;

/** Finds the session timeouts that Kafka's private methods apply to members. */
record SessionTimeouts(GroupCoordinatorConfig config, GroupConfigManager groupConfigs) {
  /** Returns nothing unless {@code memberId} can own partitions of {@code group} exclusively. */
  Optional<Integer> findTimeoutMs(@Nullable Group group, String memberId) {
    return switch (group) {
      case ClassicGroup classic when classic.hasMember(memberId) ->
          Optional.of(classic.member(memberId).sessionTimeoutMs());
      case ConsumerGroup consumer when consumer.hasMember(memberId) ->
          consumer
              .getOrMaybeCreateMember(memberId, false)
              .classicProtocolSessionTimeout()
              .or(() -> findOverrides(consumer).flatMap(GroupConfig::consumerSessionTimeoutMs))
              .or(() -> Optional.of(config.consumerGroupSessionTimeoutMs()));
      case StreamsGroup streams when streams.hasMember(memberId) ->
          findOverrides(streams)
              .flatMap(GroupConfig::streamsSessionTimeoutMs)
              .or(() -> Optional.of(config.streamsGroupSessionTimeoutMs()));
      case null, default -> Optional.empty();
    };
  }

  private Optional<GroupConfig> findOverrides(Group group) {
    return groupConfigs.groupConfig(group.groupId());
  }
}
