import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Runs 10 classic groups of one member for each of three session timeouts. Argument: BOOTSTRAP. */
public class LiveMembers {
  public static void main(String[] arguments) throws Exception {
    for (int index = 0; index < 10; index++) {
      for (int timeoutMs : List.of(6000, 10000, 45000)) {
        var consumer = new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", arguments[0], "group.id", "session" + timeoutMs + "-" + index,
            "session.timeout.ms", timeoutMs), new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(List.of("input"));
        new Thread(() -> {
          while (true) consumer.poll(Duration.ofSeconds(1));
        }).start();
      }
      Thread.sleep(300);
    }
    System.out.println("Started");
  }
}
