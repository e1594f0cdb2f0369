import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.*;

/** Usage: BOOTSTRAP trigger|control BROKER_1_PID. Lists 40 groups while broker 1 is paused. */
public class ListingDuringPause {
  static final int GROUP_COUNT = 40;

  public static void main(String[] arguments) throws Exception {
    Admin setup = Admin.create(Map.of("bootstrap.servers", arguments[0]));
    setup.createTopics(List.of(new NewTopic("events", 4, (short) 1))).all().get();
    var commits = new ArrayList<KafkaFuture<Void>>();
    for (int index = 0; index < GROUP_COUNT; index++)
      commits.add(setup.alterConsumerGroupOffsets("group-" + index,
          Map.of(new TopicPartition("events", 0), new OffsetAndMetadata(0))).all());
    for (var commit : commits) commit.get();
    var clients = new LinkedHashMap<String, Admin>();
    for (String strategy : List.of("rebootstrap", "none"))
      for (int[] backoffMs : new int[][] {{50, 1000}, {1000, 10000}, {1000, 30000}, {5000, 30000}, {10000, 10000}, {15000, 15000}, {20000, 20000}})
        for (String call : List.of("groups", "directories")) {
          String name = call + "-" + strategy + "-" + backoffMs[0] + "-" + backoffMs[1];
          Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0], "client.id", name,
              "reconnect.backoff.ms", backoffMs[0], "reconnect.backoff.max.ms", backoffMs[1],
              "metadata.recovery.strategy", strategy, "request.timeout.ms", 5000, "default.api.timeout.ms", 45000));
          if (admin.listGroups().all().get().size() != GROUP_COUNT) throw new IllegalStateException(name);
          clients.put(name, admin);
        }
    if (arguments[1].equals("trigger")) {
      new ProcessBuilder("bash", "-c", "kill -STOP " + arguments[2]).start().waitFor();
      Thread.sleep(50);
    }
    var results = new LinkedHashMap<String, KafkaFuture<?>>();
    clients.forEach((name, admin) -> results.put(name, name.startsWith("groups")
        ? admin.listGroups().all().thenApply(Collection::size)
        : admin.describeLogDirs(List.of(1)).allDescriptions().thenApply(Map::keySet)));
    int wrongCount = 0;
    for (var entry : results.entrySet())
      try {
        Object result = entry.getValue().get();
        System.out.println(entry.getKey() + ": " + result);
        if (result instanceof Integer count ? count != GROUP_COUNT : arguments[1].equals("trigger")) wrongCount++;
      } catch (ExecutionException error) {
        System.out.println(entry.getKey() + ": " + error.getCause().getClass().getSimpleName());
      }
    System.out.println((wrongCount > 0 ? "BUG" : "HOLDS") + ": wrong_count=" + wrongCount);
    new ProcessBuilder("bash", "-c", "grep State /proc/" + arguments[2] + "/status >&2; kill -CONT " + arguments[2]).inheritIO().start().waitFor();
    System.exit(0);
  }
}
