package io.tidelog.broker.group;

import static java.util.Objects.requireNonNull;

import io.tidelog.broker.control.TopicLookup;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.group.api.assignor.GroupSpec;
import org.apache.kafka.coordinator.group.api.assignor.MemberAssignment;
import org.apache.kafka.coordinator.group.modern.MemberAssignmentImpl;

/**
 * Redistributes the partitions of members with one subscription, and keeps each member's count.
 * Members and brokers are each put in a sequence, and every member takes the next brokers'
 * partitions: first in its zone, and then anywhere. A member is sorted by the brokers that it has,
 * and keeps its partitions on those that it gets again. Not thread-safe.
 */
final class PartitionExchange {
  /** An exchange revokes partitions, so it must save this many brokers for each member. */
  private static final int MIN_SAVED_BROKER_COUNT = 2;

  /** Or it must bring this fraction of the partitions into their member's zone. */
  private static final double MIN_LOCALIZED_FRACTION = 0.1;

  private static final class Member {
    final String memberId;
    final String rack;
    final List<Item> items = new ArrayList<>();
    final Set<Source> sources = new HashSet<>();
    int missingCount;
    double meanSourceIndex;

    Member(String memberId, String rack) {
      this.memberId = memberId;
      this.rack = rack;
    }
  }

  /** {@code member} has the partition before the exchange. */
  private record Item(Uuid topicId, int partitionIndex, double rangePosition, Member member) {}

  /** The partitions of one broker, or those without a leader. */
  private static final class Source {
    final String zone;
    final List<Item> items = new ArrayList<>();
    final Map<Member, Integer> quotasByMember = new LinkedHashMap<>();
    int freeCount;

    Source(String zone) {
      this.zone = zone;
    }

    boolean isLocalTo(Member member) {
      return !zone.isEmpty() && zone.equals(member.rack);
    }
  }

  private final ClusterView view;
  private final List<Member> members = new ArrayList<>();
  private final Map<Integer, Source> sourcesByBrokerId = new TreeMap<>();

  PartitionExchange(
      ClusterView view,
      GroupSpec group,
      Map<String, MemberAssignment> assignments,
      List<String> memberIds) {
    this.view = view;
    for (String memberId : memberIds) {
      var member = new Member(memberId, group.memberSubscription(memberId).rackId().orElse(""));
      members.add(member);
      requireNonNull(assignments.get(memberId))
          .partitions()
          .forEach((topicId, indexes) -> addItems(member, topicId, indexes));
    }
  }

  /** Returns the members that have clearly more brokers than their partitions need. */
  List<String> listScatteredMemberIds() {
    int neededCount = Math.ceilDiv(sourcesByBrokerId.size(), members.size()) + 1;
    return members.stream()
        .filter(member -> member.sources.size() > neededCount + MIN_SAVED_BROKER_COUNT)
        .map(member -> member.memberId)
        .toList();
  }

  /** Returns the members' new assignments, or none if they would gain too little. */
  Map<String, MemberAssignment> planAssignments() {
    List<Source> sources = new ArrayList<>(sourcesByBrokerId.values());
    sources.sort(Comparator.comparing(source -> source.zone));
    for (int index = 0; index < sources.size(); index++) {
      for (Item item : sources.get(index).items) {
        item.member.meanSourceIndex += (double) index / item.member.missingCount;
      }
    }
    members.sort(Comparator.comparingDouble(member -> member.meanSourceIndex));
    Map<String, List<Member>> membersByRack =
        members.stream().collect(Collectors.groupingBy(member -> member.rack));
    sources.stream()
        .filter(source -> !source.zone.isEmpty())
        .collect(Collectors.groupingBy(source -> source.zone))
        .forEach(
            (zone, zoneSources) ->
                addQuotas(membersByRack.getOrDefault(zone, List.of()), zoneSources));
    addQuotas(members, sources);
    if (!hasClearGain(sources)) {
      return Map.of();
    }
    sources.forEach(PartitionExchange::distributeItems);
    return members.stream()
        .collect(Collectors.toMap(member -> member.memberId, PartitionExchange::createAssignment));
  }

  private void addItems(Member member, Uuid topicId, Set<Integer> indexes) {
    // The view may be later than the coordinator's image, and lack a deleted topic.
    Topic topic = view.topicsById().get(TopicLookup.fromKafkaId(topicId));
    for (int index : indexes) {
      Partition partition =
          topic == null ? null : view.findPartition(PartitionIds.of(topic.topicNumber(), index));
      Source source =
          sourcesByBrokerId.computeIfAbsent(
              partition == null ? Broker.NO_BROKER : view.getLeaderId(partition),
              this::createSource);
      source.items.add(
          new Item(topicId, index, topic == null ? 0 : topic.computeRangePosition(index), member));
      source.freeCount++;
      member.sources.add(source);
      member.missingCount++;
    }
  }

  private Source createSource(int brokerId) {
    Broker broker = view.brokers().get(brokerId);
    return new Source(broker == null ? "" : broker.zone());
  }

  private static void addQuotas(List<Member> members, List<Source> sources) {
    int sourceIndex = 0;
    for (Member member : members) {
      while (member.missingCount > 0 && sourceIndex < sources.size()) {
        Source source = sources.get(sourceIndex);
        int count = Math.min(member.missingCount, source.freeCount);
        if (count == 0) {
          sourceIndex++;
        } else {
          source.quotasByMember.merge(member, count, Integer::sum);
          source.freeCount -= count;
          member.missingCount -= count;
        }
      }
    }
  }

  private boolean hasClearGain(List<Source> sources) {
    long savedPairCount = members.stream().mapToLong(member -> member.sources.size()).sum();
    long localizedCount = 0;
    long itemCount = 0;
    for (Source source : sources) {
      savedPairCount -= source.quotasByMember.size();
      localizedCount +=
          source.quotasByMember.entrySet().stream()
                  .filter(entry -> source.isLocalTo(entry.getKey()))
                  .mapToLong(Map.Entry::getValue)
                  .sum()
              - source.items.stream().filter(item -> source.isLocalTo(item.member)).count();
      itemCount += source.items.size();
    }
    return savedPairCount >= (long) MIN_SAVED_BROKER_COUNT * members.size()
        || localizedCount > MIN_LOCALIZED_FRACTION * itemCount;
  }

  /** The balancer moves intervals of range positions, which then split few members. */
  private static void distributeItems(Source source) {
    source.items.sort(Comparator.comparingDouble(Item::rangePosition));
    Deque<Item> revokedItems = new ArrayDeque<>();
    for (Item item : source.items) {
      if (source.quotasByMember.getOrDefault(item.member, 0) > 0) {
        source.quotasByMember.merge(item.member, -1, Integer::sum);
        item.member.items.add(item);
      } else {
        revokedItems.add(item);
      }
    }
    source.quotasByMember.forEach(
        (member, quota) -> {
          for (int count = 0; count < quota; count++) {
            member.items.add(revokedItems.removeFirst());
          }
        });
  }

  private static MemberAssignment createAssignment(Member member) {
    Map<Uuid, Set<Integer>> indexesByTopicId = new HashMap<>();
    member.items.forEach(
        item ->
            indexesByTopicId
                .computeIfAbsent(item.topicId, _ -> new HashSet<>())
                .add(item.partitionIndex));
    return new MemberAssignmentImpl(indexesByTopicId);
  }
}
