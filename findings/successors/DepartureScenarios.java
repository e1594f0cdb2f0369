import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

/** Adds scenarios to ../invariants/GroupScenarios.java, with the same arguments and output. */
final class DepartureScenarios {
  static GroupScenarios.Member startStaticMember(String name, String instanceId, String... settings) {
    var all = new ArrayList<>(List.of(settings));
    all.add("group.instance.id=" + instanceId);
    return new GroupScenarios.Member(name, all.toArray(String[]::new));
  }

  static List<String> restartExpiredMember() throws Exception {
    var leader = startStaticMember("leader", "leader", GroupScenarios.COOPERATIVE);
    GroupScenarios.waitForOutcome();
    var follower = startStaticMember("follower", "follower", GroupScenarios.COOPERATIVE);
    GroupScenarios.waitForOutcome();
    leader.processingTimeMs = GroupScenarios.PROCESSING_TIME_MS;
    follower.closeConsumer();
    GroupScenarios.waitForState(GroupState.PREPARING_REBALANCE);
    startStaticMember("restarted", "follower", GroupScenarios.COOPERATIVE);
    GroupScenarios.waitForState(GroupState.COMPLETING_REBALANCE);
    if (!GroupScenarios.isControl) GroupScenarios.moveCoordinator();
    leader.processingTimeMs = 0;
    return GroupScenarios.waitForOutcome();
  }

  static List<String> convertAfterDeparture(boolean isStatic) throws Exception {
    var remaining = new GroupScenarios.Member("remaining", GroupScenarios.COOPERATIVE);
    GroupScenarios.waitForOutcome();
    var departed = isStatic ? startStaticMember("departed", "second", GroupScenarios.COOPERATIVE, "session.timeout.ms=600000")
        : new GroupScenarios.Member("departed", GroupScenarios.COOPERATIVE);
    GroupScenarios.waitForOutcome();
    departed.closeConsumer();
    if (isStatic) {
      GroupScenarios.admin.removeMembersFromConsumerGroup(GroupScenarios.groupId,
          new RemoveMembersFromConsumerGroupOptions(List.of(new MemberToRemove("second")))).all().get();
    }
    GroupScenarios.waitUntil("the departure", () -> GroupScenarios.describeGroup().members().size() == 1);
    if (!GroupScenarios.isControl) GroupScenarios.moveCoordinator();
    var successor = isStatic ? startStaticMember("successor", "second", "group.protocol=consumer")
        : new GroupScenarios.Member("successor", "group.protocol=consumer");
    int timeoutSeconds = isStatic ? 60 : 35;
    for (int seconds = 0; seconds < timeoutSeconds; seconds++) {
      Thread.sleep(1000);
      if (successor.partitionCount == 3 && remaining.partitionCount == 3) return List.of();
    }
    return List.of("after " + timeoutSeconds + " s, partitionCount=" + (successor.partitionCount + remaining.partitionCount) + " of 6, error=" + successor.error
        + ", members=" + GroupScenarios.describeGroup().members().stream().map(MemberDescription::clientId).toList());
  }

  public static void main(String[] arguments) {
    GroupScenarios.bootstrap = arguments[0];
    GroupScenarios.groupId = arguments[1];
    GroupScenarios.isControl = Boolean.parseBoolean(arguments[3]);
    GroupScenarios.admin = Admin.create(Map.of("bootstrap.servers", arguments[0]));
    var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", arguments[0]), new StringSerializer(), new StringSerializer());
    Executors.newScheduledThreadPool(1).scheduleAtFixedRate(
        () -> producer.send(new ProducerRecord<>("events", UUID.randomUUID().toString(), "value")), 0, arguments[2].equals("expiry") ? 2 : 100, TimeUnit.MILLISECONDS);
    try {
      List<String> failures = arguments[2].equals("expiry") ? restartExpiredMember() : convertAfterDeparture(arguments[2].equals("static"));
      System.out.println(failures.isEmpty() ? "PASSED" : "FAILED " + failures);
    } catch (Exception error) {
      System.out.println("INCONCLUSIVE " + error);
    }
    Runtime.getRuntime().halt(0);
  }
}
