import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Prints the errors of poll() in a group that changes its assignor. Arguments: BOOTSTRAP GROUP conversion|move IS_CONTROL. */
final class MixedAssignors {
  static final Map<String, Object> COOPERATIVE = Map.of("partition.assignment.strategy", CooperativeStickyAssignor.class.getName());
  static final Map<String, Integer> errorCounts = new ConcurrentSkipListMap<>();
  static String bootstrap, groupId;
  static Admin admin;

  static final class Member {
    volatile boolean assigned;
    volatile long processingMs;

    Member(String name, Map<String, Object> overrides) {
      var config = new HashMap<>(overrides);
      config.putAll(Map.of("bootstrap.servers", bootstrap, "group.id", groupId));
      var consumer = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
      consumer.subscribe(List.of("events"));
      Thread.ofPlatform().daemon().start(() -> {
        while (true) {
          try {
            consumer.poll(Duration.ofMillis(100));
            assigned = !consumer.assignment().isEmpty();
          } catch (KafkaException error) {
            errorCounts.merge(name + ": " + error, 1, Integer::sum);
            sleepMs(500);
          }
          sleepMs(processingMs);
        }
      });
    }
  }

  static void sleepMs(long durationMs) {
    try {
      Thread.sleep(durationMs);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  static boolean waitUntil(Callable<Boolean> condition) throws Exception {
    for (long deadlineMs = System.currentTimeMillis() + 40_000; System.currentTimeMillis() < deadlineMs; sleepMs(20)) {
      if (condition.call()) return true;
    }
    return false;
  }

  static void awaitGroup(GroupState state, int memberCount) throws Exception {
    if (!waitUntil(() -> {
      var group = admin.describeConsumerGroups(List.of(groupId)).all().get().get(groupId);
      return group.groupState() == state && group.members().size() == memberCount;
    })) throw new TimeoutException("state=" + state + " memberCount=" + memberCount);
  }

  /** The leader processes for 4 s between its JoinGroup and its SyncGroup. Two consumers start meanwhile. */
  static boolean convertGroup(boolean isControl) throws Exception {
    var leader = new Member("default assignors", Map.of());
    waitUntil(() -> leader.assigned);
    var follower = new Member("cooperative", COOPERATIVE);
    waitUntil(() -> follower.assigned);
    leader.processingMs = 4000;
    follower.processingMs = 9000;
    sleepMs(200);
    new Member("third", COOPERATIVE);
    awaitGroup(GroupState.COMPLETING_REBALANCE, 3);
    leader.processingMs = follower.processingMs = 0;
    if (!isControl) {
      new Member("fourth", COOPERATIVE);
      awaitGroup(GroupState.PREPARING_REBALANCE, 4);
    }
    var joiner = new Member("KIP-848", Map.of("group.protocol", "consumer"));
    sleepMs(10_000);
    return waitUntil(() -> joiner.assigned);
  }

  /** Moves the coordinator of a stable group, and then starts a member with only cooperative-sticky. */
  static boolean joinAfterMove(boolean isControl) throws Exception {
    var first = new Member("default assignors", Map.of());
    waitUntil(() -> first.assigned);
    if (!isControl) {
      var partition = new TopicPartition("__consumer_offsets", Math.abs(groupId.hashCode()) % 50);
      Callable<Integer> getLeaderId = () -> admin.describeTopics(List.of(partition.topic())).allTopicNames().get()
          .get(partition.topic()).partitions().get(partition.partition()).leader().id();
      int sourceId = getLeaderId.call();
      int targetId = admin.describeCluster().nodes().get().stream().mapToInt(Node::id).filter(id -> id != sourceId).findFirst().orElseThrow();
      admin.alterPartitionReassignments(Map.of(partition, Optional.of(new NewPartitionReassignment(List.of(targetId))))).all().get();
      if (!waitUntil(() -> getLeaderId.call() == targetId)) throw new TimeoutException("targetId=" + targetId);
    }
    sleepMs(10_000);
    var joiner = new Member("cooperative", COOPERATIVE);
    return waitUntil(() -> joiner.assigned);
  }

  public static void main(String[] arguments) throws Exception {
    bootstrap = arguments[0];
    groupId = arguments[1];
    admin = Admin.create(Map.of("bootstrap.servers", bootstrap));
    boolean isControl = Boolean.parseBoolean(arguments[3]);
    boolean assigned = arguments[2].equals("move") ? joinAfterMove(isControl) : convertGroup(isControl);
    System.out.println("joinerAssigned=" + assigned + " errors=" + errorCounts);
    Runtime.getRuntime().halt(0);
  }
}
