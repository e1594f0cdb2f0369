import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Usage: ProducersDuringFreeze BOOTSTRAP trigger|control FREEZE_COMMAND...
 *
 * <p>A default producer keeps sending to a topic on broker 0, and sends to a quiet topic after
 * broker 1 has frozen. With "trigger", that topic has moved from broker 1 since its last record.
 */
public final class ProducersDuringFreeze {
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> config = Map.of("bootstrap.servers", arguments[0]);
    Admin admin = Admin.create(config);
    admin.createTopics(List.of(
        new NewTopic("busy", Map.of(0, List.of(0))), new NewTopic("quiet", Map.of(0, List.of(1))))).all().get();
    var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
    producer.send(new ProducerRecord<>("quiet", "value")).get();
    Executors.newSingleThreadScheduledExecutor().scheduleAtFixedRate(
        () -> producer.send(new ProducerRecord<>("busy", "value")), 0, 50, TimeUnit.MILLISECONDS);
    Thread.sleep(6000); // The end of the bootstrap connection causes one metadata refresh.
    if (arguments[1].equals("trigger")) {
      var target = Optional.of(new NewPartitionReassignment(List.of(0)));
      admin.alterPartitionReassignments(Map.of(new TopicPartition("quiet", 0), target)).all().get();
    }
    Thread.sleep(4000);
    new ProcessBuilder(List.of(arguments).subList(2, arguments.length)).inheritIO().start().waitFor();
    long startMs = System.currentTimeMillis();
    producer.send(new ProducerRecord<>("quiet", "value")).get();
    long durationMs = System.currentTimeMillis() - startMs;
    System.out.printf("%s: send() completed %d ms after the freeze%n", durationMs > 25_000 ? "BUG" : "HOLDS", durationMs);
    System.exit(0);
  }
}
