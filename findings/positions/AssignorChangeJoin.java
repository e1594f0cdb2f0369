import java.time.Duration;
import java.util.*;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Starts a KIP-848 consumer while a second classic member joins, and prints its outcome. Arguments: BOOTSTRAP GROUP SECOND_MEMBER_ASSIGNORS. */
final class AssignorChangeJoin {
  static KafkaConsumer<byte[], byte[]> createConsumer(String[] arguments, String key, String value) {
    var consumer = new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", arguments[0], "group.id", arguments[1], key, value),
        new ByteArrayDeserializer(), new ByteArrayDeserializer());
    consumer.subscribe(List.of("events"));
    return consumer;
  }

  static CountDownLatch startPolling(KafkaConsumer<?, ?> consumer) {
    var assigned = new CountDownLatch(1);
    Thread.ofPlatform().daemon().start(() -> {
      while (true) {
        consumer.poll(Duration.ofMillis(100));
        if (!consumer.assignment().isEmpty()) assigned.countDown();
      }
    });
    return assigned;
  }

  static ConsumerGroupDescription describeGroup(Admin admin, String groupId) throws Exception {
    return admin.describeConsumerGroups(List.of(groupId)).all().get().get(groupId);
  }

  public static void main(String[] arguments) throws Exception {
    var admin = Admin.create(Map.of("bootstrap.servers", arguments[0]));
    var consumer = createConsumer(arguments, "group.protocol", "consumer");
    startPolling(createConsumer(arguments, "group.protocol", "classic")).await();
    startPolling(createConsumer(arguments, "partition.assignment.strategy", arguments[2]));
    while (describeGroup(admin, arguments[1]).members().size() < 2) Thread.sleep(10);
    var groupState = describeGroup(admin, arguments[1]).groupState();
    List<String> errors = new ArrayList<>();
    for (long deadlineMs = System.currentTimeMillis() + 20_000; consumer.assignment().isEmpty() && System.currentTimeMillis() < deadlineMs; ) {
      try {
        consumer.poll(Duration.ofMillis(100));
      } catch (KafkaException error) {
        errors.add(error.getClass().getSimpleName());
      }
    }
    System.out.println("groupState=" + groupState + " partitionCount=" + consumer.assignment().size() + " errors=" + errors);
    Runtime.getRuntime().halt(0);
  }
}
