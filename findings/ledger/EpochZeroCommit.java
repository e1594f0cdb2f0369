import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Commits offset 10 with leader epoch 0, and prints how many records a default consumer then receives up to offset 100. */
public final class EpochZeroCommit {
  public static void main(String[] arguments) throws Exception {
    var partition = new TopicPartition("events", 0);
    Map<String, Object> config = Map.of("bootstrap.servers", arguments[0], "group.id", "readers");
    try (var admin = Admin.create(config); var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      admin.alterConsumerGroupOffsets("readers", Map.of(partition, new OffsetAndMetadata(10, Optional.of(0), ""))).all().get();
      consumer.subscribe(List.of("events"));
      int recordCount = 0;
      do {
        recordCount += consumer.poll(Duration.ofMillis(500)).count();
      } while (consumer.assignment().isEmpty() || consumer.position(partition) < 100);
      System.out.println("record_count=" + recordCount);
    }
  }
}
