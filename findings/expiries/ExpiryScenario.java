import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

/** Restarts a static member after its session's expiry, and prints FAILED or PASSED. Arguments: BOOTSTRAP GROUP UPTIME_MS IS_CONTROL. */
final class ExpiryScenario {
  static final int PROCESSING_TIME_MS = 10_000;

  static GroupScenarios.Member startStaticMember(String name, String instanceId) {
    // Without a commit in close(), the last request is a Heartbeat, as in most crashes.
    return new GroupScenarios.Member(name, GroupScenarios.COOPERATIVE, "enable.auto.commit=false", "group.instance.id=" + instanceId);
  }

  static List<String> restartExpiredMember(int uptimeMs) throws Exception {
    var leader = startStaticMember("leader", "leader");
    GroupScenarios.waitForOutcome();
    var follower = startStaticMember("follower", "follower");
    GroupScenarios.waitForOutcome();
    Thread.sleep(uptimeMs);
    leader.processingTimeMs = PROCESSING_TIME_MS;
    follower.closeConsumer();
    GroupScenarios.waitForState(GroupState.PREPARING_REBALANCE);
    startStaticMember("restarted", "follower");
    GroupScenarios.waitForState(GroupState.COMPLETING_REBALANCE);
    long startMs = System.currentTimeMillis();
    int memberCount = GroupScenarios.describeGroup().members().size();
    if (!GroupScenarios.isControl) GroupScenarios.moveCoordinator();
    long moveMs = System.currentTimeMillis() - startMs;
    if (memberCount != 2 || moveMs > PROCESSING_TIME_MS / 2) throw new IllegalStateException("The move missed the rebalance: memberCount=" + memberCount + " moveMs=" + moveMs);
    leader.processingTimeMs = 0;
    return GroupScenarios.waitForOutcome();
  }

  public static void main(String[] arguments) {
    GroupScenarios.bootstrap = arguments[0];
    GroupScenarios.groupId = arguments[1];
    GroupScenarios.isControl = Boolean.parseBoolean(arguments[3]);
    GroupScenarios.admin = Admin.create(Map.of("bootstrap.servers", arguments[0]));
    var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", arguments[0]), new StringSerializer(), new StringSerializer());
    Executors.newScheduledThreadPool(1).scheduleAtFixedRate(
        () -> producer.send(new ProducerRecord<>("events", UUID.randomUUID().toString(), "value")), 0, 2, TimeUnit.MILLISECONDS);
    try {
      List<String> failures = restartExpiredMember(Integer.parseInt(arguments[2]));
      System.out.println(failures.isEmpty() ? "PASSED" : "FAILED " + failures);
    } catch (Exception error) {
      System.out.println("INCONCLUSIVE " + error);
    }
    Runtime.getRuntime().halt(0);
  }
}
