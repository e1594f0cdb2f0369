import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

/** Usage: BOOTSTRAP SECONDS. Moves a partition every 2 s, and prints the longest delivery delay of eight consumers in ms. */
public class ConsumerStall {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> config = Map.of("bootstrap.servers", arguments[0]);
    Admin admin = Admin.create(config);
    admin.createTopics(List.of(new NewTopic("events", 12, (short) 1))).all().get();
    var partitions = java.util.stream.IntStream.range(0, 12).mapToObj(index -> new TopicPartition("events", index)).toList();
    var longestDelayMs = new java.util.concurrent.atomic.AtomicLong();
    for (int index = 0; index < 8; index++) {
      Thread.ofPlatform().daemon().start(() -> {
        var consumer = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        consumer.assign(partitions);
        consumer.seekToBeginning(partitions);
        Map<Integer, Long> timestamps = new HashMap<>();
        while (true) {
          consumer.poll(Duration.ofMillis(200)).forEach(record -> timestamps.put(record.partition(), record.timestamp()));
          timestamps.values().forEach(timestamp -> longestDelayMs.accumulateAndGet(System.currentTimeMillis() - timestamp, Math::max));
        }
      });
    }
    Thread.sleep(3000);
    var producer = new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    Random random = new Random(1);
    for (int step = 1; step <= 10 * Integer.parseInt(arguments[1]); step++) {
      partitions.forEach(partition -> producer.send(new ProducerRecord<>("events", partition.partition(), null, new byte[100])));
      if (step % 20 == 0) {
        admin.alterPartitionReassignments(Map.of(partitions.get(random.nextInt(12)), Optional.of(new NewPartitionReassignment(List.of(random.nextInt(3))))));
      }
      Thread.sleep(100);
    }
    System.out.println(longestDelayMs);
    Runtime.getRuntime().halt(0);
  }
}
