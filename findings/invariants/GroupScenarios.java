import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

/** Runs one scenario with Java consumers of the topic "events", and prints FAILED or PASSED. Arguments: BOOTSTRAP GROUP SCENARIO IS_CONTROL. */
final class GroupScenarios {
  static final String COOPERATIVE = "partition.assignment.strategy=" + CooperativeStickyAssignor.class.getName();
  static final int PROCESSING_TIME_MS = 3000;
  static final List<Member> members = new ArrayList<>();
  static String bootstrap, groupId;
  static boolean isControl;
  static Admin admin;

  /** A poll loop that takes processingTimeMs for each non-empty result, and ends at its first exception. With pollIntervalMs, it polls on a schedule without blocking. */
  static final class Member extends Thread {
    final KafkaConsumer<String, String> consumer;
    volatile int processingTimeMs, pollIntervalMs, partitionCount;
    volatile boolean closing;
    volatile Exception error;

    Member(String name, String... settings) {
      super(name);
      Map<String, Object> config = new HashMap<>(Map.of("bootstrap.servers", bootstrap, "group.id", groupId, "client.id", name));
      for (String setting : settings) config.put(setting.split("=")[0], setting.split("=")[1]);
      consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
      members.add(this);
      start();
    }

    @Override
    public void run() {
      try (consumer) {
        consumer.subscribe(List.of("events"));
        while (!closing) {
          boolean hasRecords = !consumer.poll(Duration.ofMillis(pollIntervalMs > 0 ? 0 : 100)).isEmpty();
          partitionCount = consumer.assignment().size();
          Thread.sleep(pollIntervalMs + (hasRecords ? processingTimeMs : 0));
        }
      } catch (Exception exception) {
        error = exception;
      }
    }

    void closeConsumer() throws InterruptedException {
      closing = true;
      join();
      members.remove(this);
    }
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    for (long deadlineMs = System.currentTimeMillis() + 70_000; !condition.call(); Thread.sleep(20)) {
      if (System.currentTimeMillis() > deadlineMs) throw new TimeoutException("Waited 70 s for " + description);
    }
  }

  static ConsumerGroupDescription describeGroup() throws Exception {
    return admin.describeConsumerGroups(List.of(groupId)).all().get().get(groupId);
  }

  static void waitForState(GroupState state) throws Exception {
    waitUntil("groupState=" + state, () -> describeGroup().groupState() == state);
  }

  /** Waits until the group is stable with all members or one has ended, and returns their errors. */
  static List<String> waitForOutcome() throws Exception {
    waitUntil("a stable group", () -> members.stream().anyMatch(member -> member.error != null)
        || (members.stream().allMatch(member -> member.partitionCount > 0) && describeGroup().groupState() == GroupState.STABLE));
    return members.stream().filter(member -> member.error != null).map(member -> member.getName() + ": " + member.error).toList();
  }

  static void moveCoordinator() throws Exception {
    int sourceId = describeGroup().coordinator().id();
    int targetId = admin.describeCluster().nodes().get().stream().map(Node::id).filter(id -> id != sourceId).findFirst().orElseThrow();
    var partition = new TopicPartition("__consumer_offsets", Math.abs(groupId.hashCode()) % 50);
    admin.alterPartitionReassignments(Map.of(partition, Optional.of(new NewPartitionReassignment(List.of(targetId))))).all().get();
    waitUntil("coordinator=" + targetId, () -> describeGroup().coordinator().id() == targetId);
  }

  static List<String> restartStaticMember() throws Exception {
    var leader = new Member("leader", COOPERATIVE, "group.instance.id=leader");
    waitForOutcome();
    var follower = new Member("follower", COOPERATIVE, "group.instance.id=follower");
    waitForOutcome();
    leader.processingTimeMs = PROCESSING_TIME_MS;
    follower.closeConsumer();
    new Member("added", COOPERATIVE, "group.instance.id=added");
    waitForState(GroupState.PREPARING_REBALANCE);
    new Member("restarted", COOPERATIVE, "group.instance.id=follower");
    waitForState(GroupState.COMPLETING_REBALANCE);
    if (!isControl) moveCoordinator();
    leader.processingTimeMs = 0;
    return waitForOutcome();
  }

  static List<String> convertDuringSecondRebalance() throws Exception {
    var leader = isControl ? new Member("leader", COOPERATIVE) : new Member("leader");
    waitForOutcome();
    new Member("second", COOPERATIVE);
    waitForOutcome();
    leader.pollIntervalMs = PROCESSING_TIME_MS;
    new Member("third", COOPERATIVE);
    waitForState(GroupState.COMPLETING_REBALANCE);
    new Member("fourth", COOPERATIVE);
    waitForState(GroupState.PREPARING_REBALANCE);
    new Member("converting", "group.protocol=consumer");
    Thread.sleep(1000);
    leader.pollIntervalMs = 0;
    return waitForOutcome();
  }

  static List<String> removeStaticMember() throws Exception {
    var leader = new Member("leader", "group.instance.id=leader", "session.timeout.ms=600000");
    waitForOutcome();
    var follower = new Member("follower", "group.instance.id=follower", "session.timeout.ms=600000");
    waitForOutcome();
    leader.closeConsumer();
    admin.removeMembersFromConsumerGroup(groupId, new RemoveMembersFromConsumerGroupOptions(List.of(new MemberToRemove("leader")))).all().get();
    if (!isControl) moveCoordinator();
    for (int seconds = 0; seconds < 100 && follower.partitionCount < 6; seconds++) Thread.sleep(1000);
    return follower.partitionCount == 6 ? List.of() : List.of("100 s after the removal, partitionCount=" + follower.partitionCount + " of 6, and the members are "
        + describeGroup().members().stream().map(MemberDescription::clientId).toList());
  }

  static List<String> changeAssignor() throws Exception {
    new Member("default");
    waitForOutcome();
    if (!isControl) moveCoordinator();
    Thread.sleep(15_000);
    new Member("cooperative", COOPERATIVE);
    return waitForOutcome();
  }

  public static void main(String[] arguments) {
    bootstrap = arguments[0];
    groupId = arguments[1];
    isControl = Boolean.parseBoolean(arguments[3]);
    admin = Admin.create(Map.of("bootstrap.servers", bootstrap));
    var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", bootstrap), new StringSerializer(), new StringSerializer());
    Executors.newScheduledThreadPool(1).scheduleAtFixedRate(
        () -> producer.send(new ProducerRecord<>("events", UUID.randomUUID().toString(), "value")), 0, 1, TimeUnit.MILLISECONDS);
    try {
      List<String> failures = switch (arguments[2]) {
        case "restart" -> restartStaticMember();
        case "conversion" -> convertDuringSecondRebalance();
        case "assignor" -> changeAssignor();
        default -> removeStaticMember();
      };
      System.out.println(failures.isEmpty() ? "PASSED" : "FAILED " + failures);
    } catch (Exception error) {
      System.out.println("INCONCLUSIVE " + error);
    }
    Runtime.getRuntime().halt(0);
  }
}
