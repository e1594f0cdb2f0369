import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.serialization.*;

/** Usage: BOOTSTRAP PID. Drains PID unless it is 0, closes 72 members within 4 s, and prints the groups that keep theirs 10 s later. */
public class LeaveInDrain {
  static volatile long drainTimeMs = Long.MAX_VALUE / 2;

  public static void main(String[] arguments) throws Exception {
    Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]));
    admin.createTopics(List.of(new NewTopic("events", 3, (short) 1))).all().get();
    List<Thread> threads = new ArrayList<>();
    for (String protocol : List.of("classic", "consumer", "share")) {
      for (int index = 0; index < 24; index++) {
        long delayMs = 160 * index;
        Map<String, Object> config = new HashMap<>(Map.of("bootstrap.servers", arguments[0], "group.id", protocol + "-" + index,
            "key.deserializer", ByteArrayDeserializer.class, "value.deserializer", ByteArrayDeserializer.class));
        threads.add(Thread.ofPlatform().start(() -> {
          if (protocol.equals("share")) {
            try (var consumer = new KafkaShareConsumer<>(config)) {
              consumer.subscribe(List.of("events"));
              while (System.currentTimeMillis() < drainTimeMs + delayMs) consumer.poll(Duration.ofMillis(100));
            }
          } else {
            config.putAll(Map.of("group.protocol", protocol, "enable.auto.commit", false));
            try (var consumer = new KafkaConsumer<>(config)) {
              consumer.subscribe(List.of("events"));
              while (System.currentTimeMillis() < drainTimeMs + delayMs) consumer.poll(Duration.ofMillis(100));
            }
          }
        }));
      }
    }
    Thread.sleep(20_000);
    drainTimeMs = System.currentTimeMillis();
    if (!arguments[1].equals("0")) ProcessHandle.of(Long.parseLong(arguments[1])).get().destroy();
    for (Thread thread : threads) thread.join();
    Thread.sleep(10_000);
    System.out.println(admin.listGroups().all().get().stream().filter(group -> !group.groupState().get().toString().equals("Empty")).map(GroupListing::groupId).sorted().toList());
    Runtime.getRuntime().halt(0);
  }
}
