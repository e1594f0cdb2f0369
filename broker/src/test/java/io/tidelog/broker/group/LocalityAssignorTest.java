package io.tidelog.broker.group;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.broker.control.TopicLookup;
import io.tidelog.common.Address;
import io.tidelog.metadata.model.Broker;
import io.tidelog.metadata.model.BrokerConfiguration;
import io.tidelog.metadata.model.ClusterUpdate;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.group.api.assignor.GroupAssignment;
import org.apache.kafka.coordinator.group.api.assignor.GroupSpec;
import org.apache.kafka.coordinator.group.api.assignor.MemberAssignment;
import org.apache.kafka.coordinator.group.api.assignor.SubscribedTopicDescriber;
import org.apache.kafka.coordinator.group.api.assignor.SubscriptionType;
import org.apache.kafka.coordinator.group.assignor.UniformAssignor;
import org.apache.kafka.coordinator.group.modern.Assignment;
import org.apache.kafka.coordinator.group.modern.GroupSpecImpl;
import org.apache.kafka.coordinator.group.modern.MemberSubscriptionAndAssignmentImpl;
import org.junit.jupiter.api.Test;

/** Each partition is on a random one of 12 brokers in three zones. */
class LocalityAssignorTest {
  private static final int BROKER_COUNT = 12;
  private static final int PARTITION_COUNT = 300;
  private static final List<Topic> TOPICS =
      IntStream.rangeClosed(1, 4)
          .mapToObj(
              number ->
                  new Topic(
                      number, new UUID(1, number), "topic-" + number, PARTITION_COUNT, Map.of()))
          .toList();
  private static final List<Uuid> TOPIC_IDS =
      TOPICS.stream().map(topic -> TopicLookup.toKafkaId(topic.topicId())).toList();
  private static final SubscribedTopicDescriber DESCRIBER =
      new SubscribedTopicDescriber() {
        @Override
        public int numPartitions(Uuid topicId) {
          return PARTITION_COUNT;
        }

        @Override
        public Set<String> racksForPartition(Uuid topicId, int partitionIndex) {
          return Set.of();
        }
      };

  private ClusterView view = createView();
  private Map<String, MemberAssignment> assignments = Map.of();
  private IntFunction<Optional<String>> getRack = _ -> Optional.empty();
  private IntFunction<Set<Uuid>> getSubscription = _ -> Set.copyOf(TOPIC_IDS);

  @Test
  void keepsMembersOnFewBrokersWhileTheyJoinInTurn() {
    int revokedCount = 0;
    for (int memberCount = 1; memberCount <= 40; memberCount++) {
      revokedCount = rebalanceGroup(memberCount) + (memberCount > 20 ? revokedCount : 0);
    }

    double meanBrokerCount =
        assignments.values().stream()
            .mapToLong(
                member ->
                    listPartitionIds(member).stream().map(this::getLeaderId).distinct().count())
            .average()
            .orElseThrow();
    assertTrue(meanBrokerCount < 2.5, "meanBrokerCount=" + meanBrokerCount);
    // The last 20 joins need 830 revocations.
    assertTrue(revokedCount < 3 * 830, "revokedCount=" + revokedCount);
    assertEquals(0, rebalanceGroup(40));
  }

  @Test
  void prefersTheZoneOfAMember() {
    getRack = index -> Optional.of("zone-" + index % 3);
    rebalanceGroup(3);

    assignments.forEach(
        (memberId, member) -> {
          long localCount =
              listPartitionIds(member).stream()
                  .filter(id -> getLeaderId(id) % 3 == Integer.parseInt(memberId))
                  .count();
          assertTrue(localCount > 370, "localCount=" + localCount);
        });
    assertEquals(0, rebalanceGroup(3));
  }

  @Test
  void keepsTheBalanceWithUnevenRacksAndSubscriptions() {
    getRack =
        index ->
            index % 7 == 0 ? Optional.empty() : Optional.of(index % 5 == 0 ? "unknown" : "zone-0");
    getSubscription = index -> Set.copyOf(TOPIC_IDS.subList(index % 3, TOPIC_IDS.size()));

    new SplittableRandom(1).ints(30, 1, 50).forEach(this::rebalanceGroup);
    view = ClusterView.EMPTY;
    assertTrue(rebalanceGroup(60) > 0);
  }

  /** Verifies the new assignment, and returns how many partitions it takes from their members. */
  @CanIgnoreReturnValue
  private int rebalanceGroup(int memberCount) {
    Map<String, MemberAssignment> previous = assignments;
    GroupAssignment uniform = new UniformAssignor().assign(createGroup(memberCount), DESCRIBER);
    assignments =
        new LocalityAssignor(() -> view).assign(createGroup(memberCount), DESCRIBER).members();

    List<Long> assignedIds = new ArrayList<>();
    int revokedCount = 0;
    for (int index = 0; index < memberCount; index++) {
      String memberId = String.valueOf(index);
      List<Long> partitionIds = listPartitionIds(assignments.get(memberId));
      assertEquals(listPartitionIds(uniform.members().get(memberId)).size(), partitionIds.size());
      assertTrue(
          getSubscription
              .apply(index)
              .containsAll(assignments.get(memberId).partitions().keySet()));
      assignedIds.addAll(partitionIds);
      if (previous.containsKey(memberId)) {
        revokedCount +=
            (int)
                listPartitionIds(previous.get(memberId)).stream()
                    .filter(id -> !partitionIds.contains(id))
                    .count();
      }
    }
    assertEquals(TOPICS.size() * PARTITION_COUNT, assignedIds.size());
    assertEquals(assignedIds.size(), Set.copyOf(assignedIds).size());
    return revokedCount;
  }

  private GroupSpec createGroup(int memberCount) {
    Map<String, MemberSubscriptionAndAssignmentImpl> members = new TreeMap<>();
    Map<Uuid, Map<Integer, String>> memberIdsByPartition = new HashMap<>();
    for (int index = 0; index < memberCount; index++) {
      String memberId = String.valueOf(index);
      Map<Uuid, Set<Integer>> partitions =
          assignments.containsKey(memberId) ? assignments.get(memberId).partitions() : Map.of();
      partitions.forEach(
          (topicId, indexes) ->
              indexes.forEach(
                  partitionIndex ->
                      memberIdsByPartition
                          .computeIfAbsent(topicId, _ -> new HashMap<>())
                          .put(partitionIndex, memberId)));
      members.put(
          memberId,
          new MemberSubscriptionAndAssignmentImpl(
              getRack.apply(index),
              Optional.empty(),
              getSubscription.apply(index),
              new Assignment(partitions)));
    }
    boolean homogeneous =
        IntStream.range(0, memberCount).mapToObj(getSubscription).collect(Collectors.toSet()).size()
            == 1;
    return new GroupSpecImpl(
        members,
        homogeneous ? SubscriptionType.HOMOGENEOUS : SubscriptionType.HETEROGENEOUS,
        memberIdsByPartition);
  }

  private static List<Long> listPartitionIds(MemberAssignment member) {
    return member.partitions().entrySet().stream()
        .flatMap(
            entry ->
                entry.getValue().stream()
                    .map(index -> PartitionIds.of(TOPIC_IDS.indexOf(entry.getKey()) + 1, index)))
        .toList();
  }

  private int getLeaderId(long partitionId) {
    return view.getLeaderId(view.findPartition(partitionId));
  }

  private static ClusterView createView() {
    var random = new SplittableRandom(1);
    var address = new Address("127.0.0.1", 9092);
    List<Partition> partitions = new ArrayList<>();
    for (Topic topic : TOPICS) {
      for (int index = 0; index < PARTITION_COUNT; index++) {
        partitions.add(
            new Partition(
                PartitionIds.of(topic.topicNumber(), index),
                1,
                random.nextInt(BROKER_COUNT),
                null,
                0,
                List.of()));
      }
    }
    List<Broker> brokers =
        IntStream.range(0, BROKER_COUNT)
            .mapToObj(
                id ->
                    new Broker(
                        id,
                        1,
                        "host",
                        address,
                        address,
                        Broker.Phase.ACTIVE,
                        "zone-" + id % 3,
                        0,
                        null,
                        BrokerConfiguration.EMPTY))
            .toList();
    List<Wal> wals =
        IntStream.range(0, BROKER_COUNT)
            .mapToObj(id -> new Wal(id, "volume", 1 << 30, Wal.Phase.OPEN, id, id, Wal.UNKNOWN_END))
            .toList();
    return ClusterView.EMPTY.applyUpdate(
        new ClusterUpdate(
            1,
            true,
            "cluster",
            brokers,
            wals,
            TOPICS,
            List.of(),
            partitions,
            Map.of(),
            List.of(),
            List.of()));
  }
}
