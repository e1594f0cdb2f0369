import java.io.PrintWriter;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.*;

/** The Java clients of keyed_records.py. Arguments: BOOTSTRAP OUTPUT_DIRECTORY. */
final class KeyedClients {
  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[1]);
    for (String protocol : List.of("classic", "consumer")) {
      var output = new PrintWriter(directory.resolve(protocol + ".txt").toFile());
      new Thread(() -> consumeRecords(arguments[0], protocol, directory, output)).start();
    }
    try (var output = new PrintWriter(directory.resolve("java-acks.txt").toFile());
        var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", arguments[0]), new StringSerializer(), new StringSerializer())) {
      for (long sequence = 0; !Files.exists(directory.resolve("stop-producers")); Thread.sleep(5)) {
        for (int index = 0; index < 20; index++) {
          String key = "java-" + (int) Math.pow(5000, Math.random()), id = key + ":" + sequence++;
          producer.send(new ProducerRecord<>("telemetry", key, (id + "|").repeat(60)),
              (metadata, error) -> output.println(error == null ? metadata.partition() + " " + metadata.offset() + " " + id : "-1 -1 " + id));
        }
      }
    }
    Files.createFile(directory.resolve("java-producer-closed"));
  }

  static void consumeRecords(String bootstrap, String protocol, Path directory, PrintWriter output) {
    Map<String, Object> config = Map.of("bootstrap.servers", bootstrap, "group.id", protocol, "group.protocol", protocol, "auto.offset.reset", "earliest");
    try (output; var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of("telemetry"));
      while (!Files.exists(directory.resolve("stop-consumers"))) {
        for (var record : consumer.poll(Duration.ofMillis(200))) {
          String id = record.value().substring(0, record.value().indexOf('|'));
          boolean intact = id.startsWith(record.key() + ":") && record.value().equals((id + "|").repeat(60));
          output.println(record.partition() + " " + record.offset() + " " + (intact ? id : "corrupt:0"));
        }
      }
    }
  }
}
