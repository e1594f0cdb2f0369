import java.time.Duration;
import java.util.*;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Starts a KIP-848 consumer beside a classic one, and prints its outcome. Arguments: BOOTSTRAP GROUP WAIT_FOR_ASSIGNMENT. */
final class MixedGroupJoin {
  static KafkaConsumer<byte[], byte[]> createConsumer(String[] arguments, String protocol) {
    var consumer = new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", arguments[0], "group.id", arguments[1], "group.protocol", protocol),
        new ByteArrayDeserializer(), new ByteArrayDeserializer());
    consumer.subscribe(List.of("events"));
    return consumer;
  }

  public static void main(String[] arguments) throws Exception {
    var classicAssigned = new CountDownLatch(1);
    var admin = Admin.create(Map.of("bootstrap.servers", arguments[0]));
    admin.listConsumerGroupOffsets(arguments[1]).all().get();
    var classic = createConsumer(arguments, "classic");
    var consumer = createConsumer(arguments, "consumer");
    Thread.ofPlatform().daemon().start(() -> {
      while (true) {
        classic.poll(Duration.ofMillis(100));
        if (!classic.assignment().isEmpty()) classicAssigned.countDown();
      }
    });
    if (Boolean.parseBoolean(arguments[2])) classicAssigned.await();
    while (admin.describeConsumerGroups(List.of(arguments[1])).describedGroups().get(arguments[1]).toCompletionStage()
        .handle((group, _) -> group == null || group.members().isEmpty()).toCompletableFuture().get()) Thread.sleep(10);
    List<String> errors = new ArrayList<>();
    for (long deadlineMs = System.currentTimeMillis() + 30_000; consumer.assignment().isEmpty() && System.currentTimeMillis() < deadlineMs; ) {
      try {
        consumer.poll(Duration.ofMillis(100));
      } catch (KafkaException error) {
        errors.add(error.getClass().getSimpleName());
      }
    }
    System.out.println("partitionCount=" + consumer.assignment().size() + " errors=" + errors);
    Runtime.getRuntime().halt(0);
  }
}
