import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** A group consumer for reader-sweep.py. Arguments: PROTOCOL BOOTSTRAP TOPIC GROUP MAX_PARTITION_BYTES. */
public class GroupReader {
  public static void main(String[] arguments) {
    var consumer = new KafkaConsumer<>(Map.<String, Object>of("group.protocol", arguments[0], "bootstrap.servers", arguments[1], "group.id", arguments[3],
        "max.partition.fetch.bytes", arguments[4], "auto.offset.reset", System.getenv().getOrDefault("OFFSET_RESET", "earliest"), "isolation.level", "read_committed"),
        new ByteArrayDeserializer(), new ByteArrayDeserializer());
    consumer.subscribe(List.of(arguments[2]));
    while (true) {
      for (var record : consumer.poll(Duration.ofSeconds(1))) {
        System.out.println(record.partition() + " " + record.offset() + " " + record.timestamp());
      }
    }
  }
}
