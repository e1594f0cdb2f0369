import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.*;

/** Usage: BOOTSTRAP GROUP TOPIC LIMIT. Accepts at least LIMIT records, or until idle, and prints those that are confirmed. */
public class ShareReader {
  public static void main(String[] arguments) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
      admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.GROUP, arguments[1]),
          List.of(new AlterConfigOp(new ConfigEntry("share.auto.offset.reset", "earliest"), AlterConfigOp.OpType.SET)))).all().get();
    }
    try (var consumer = new KafkaShareConsumer<>(Map.<String, Object>of("bootstrap.servers", arguments[0], "group.id", arguments[1]),
        new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.subscribe(List.of(arguments[2]));
      int count = 0;
      for (long lastTime = System.nanoTime(); count < Integer.parseInt(arguments[3]) && System.nanoTime() - lastTime < 15e9; ) {
        var records = consumer.poll(Duration.ofMillis(300));
        if (!records.isEmpty() && consumer.commitSync().values().stream().allMatch(Optional::isEmpty)) {
          records.forEach(record -> System.out.println(record.partition() + " " + record.offset()));
          count += records.count();
          lastTime = System.nanoTime();
        }
      }
    }
  }
}
