import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Arguments: BOOTSTRAP RESET_POLICY RECORD_COUNT TIMEOUT_SECONDS COMMITS_EPOCH. Prints the offsets
 * that the group `billing` reads from events-0, and commits and prints its position.
 */
public final class GroupReader {
  public static void main(String[] arguments) {
    var partition = new TopicPartition("events", 0);
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers", arguments[0],
            "group.id", "billing",
            "enable.auto.commit", false,
            "auto.offset.reset", arguments[1]);
    try (var consumer =
        new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(partition));
      long deadlineNs = System.nanoTime() + Long.parseLong(arguments[3]) * 1_000_000_000L;
      int remainingCount = Integer.parseInt(arguments[2]);
      while (remainingCount > 0 && System.nanoTime() < deadlineNs) {
        for (var record : consumer.poll(Duration.ofMillis(200))) {
          System.out.println("offset=" + record.offset());
          remainingCount--;
        }
      }
      long position = consumer.position(partition);
      if (Boolean.parseBoolean(arguments[4])) {
        consumer.commitSync();
      } else {
        consumer.commitSync(Map.of(partition, new OffsetAndMetadata(position)));
      }
      System.out.println("position=" + position);
    }
  }
}
