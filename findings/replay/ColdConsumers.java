import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** Arguments: BOOTSTRAP PARTITION_COUNT DURATION_SECONDS. Prints "TOPIC PARTITION POSITION OFFSET VALUE_PREFIX" for each record. */
public class ColdConsumers {
  public static void main(String[] arguments) {
    long deadlineMs = System.currentTimeMillis() + 1000L * Integer.parseInt(arguments[2]);
    List<TopicPartition> partitions = new ArrayList<>();
    for (String topic : List.of("plain", "compacted")) {
      for (int index = 0; index < Integer.parseInt(arguments[1]); index++) partitions.add(new TopicPartition(topic, index));
    }
    for (int index = 0; index < 3; index++) {
      Thread.ofPlatform().start(() -> {
        while (System.currentTimeMillis() < deadlineMs) consumeRecords(arguments[0], partitions, new Random());
      });
    }
  }

  private static void consumeRecords(String bootstrap, List<TopicPartition> partitions, Random random) {
    Map<String, Object> config = Map.of("bootstrap.servers", bootstrap, "isolation.level", "read_committed", "auto.offset.reset", "none",
        "fetch.min.bytes", List.of(1, 100_000, 1 << 20, 20 << 20).get(random.nextInt(4)),
        "fetch.max.wait.ms", List.of(30, 500, 2000).get(random.nextInt(3)),
        "fetch.max.bytes", List.of(200_000, 50 << 20).get(random.nextInt(2)),
        "max.partition.fetch.bytes", List.of(16384, 1 << 20, 16 << 20).get(random.nextInt(3)));
    List<TopicPartition> assigned = new ArrayList<>(partitions);
    Collections.shuffle(assigned);
    assigned = assigned.subList(0, 1 + random.nextInt(assigned.size()));
    try (var consumer = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(assigned);
      Map<TopicPartition, Long> positions = new HashMap<>();
      assigned.forEach(partition -> { consumer.seek(partition, 0); positions.put(partition, 0L); });
      for (long endMs = System.currentTimeMillis() + 8000; System.currentTimeMillis() < endMs; ) {
        var output = new StringBuilder();
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          long position = positions.put(new TopicPartition(record.topic(), record.partition()), record.offset() + 1);
          output.append(record.topic() + " " + record.partition() + " " + position + " " + record.offset() + " " + new String(record.value(), 0, 12) + "\n");
        }
        System.out.print(output);
        java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
        TopicPartition partition = assigned.get(random.nextInt(assigned.size()));
        switch (random.nextInt(20)) {
          case 0 -> consumer.seek(partition, positions.compute(partition, (_, position) -> random.nextLong(position + 1)));
          case 1 -> consumer.pause(List.of(partition));
          case 2, 3 -> consumer.resume(assigned);
          default -> {}
        }
      }
    }
  }
}
