import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

/** The Java clients of version-matrix.py, which states the contract. Arguments: BOOTSTRAP TOPIC STOP_FILE INTERVAL_MS ROLE... */
public class VersionClient {
  static String bootstrap, topic;
  static Path stopFile;
  static long intervalMs;

  public static void main(String[] arguments) {
    bootstrap = arguments[0];
    topic = arguments[1];
    stopFile = Path.of(arguments[2]);
    intervalMs = Long.parseLong(arguments[3]);
    for (String role : Arrays.copyOfRange(arguments, 4, arguments.length)) {
      new Thread(() -> {
        try {
          var config = new HashMap<String, Object>(Map.of("bootstrap.servers", bootstrap));
          if (!role.equals("default")) config.put("metadata.recovery.strategy", "rebootstrap");
          switch (role) {
            case "default", "idempotent", "transactional" -> produceRecords(role, config);
            default -> consumeRecords(role, config);
          }
        } catch (Throwable error) {
          error.printStackTrace();
          printEvent("FATAL", role, error);
        }
      }, role).start();
    }
  }

  static void printEvent(String kind, String role, Object details) {
    System.out.println(kind + " " + role + " " + System.currentTimeMillis() + " " + details.toString().replace('\n', ' '));
  }

  static void produceRecords(String role, Map<String, Object> config) throws Exception {
    boolean transactional = role.equals("transactional");
    if (!role.equals("default")) config.put("enable.idempotence", true);
    if (transactional) config.put("transactional.id", topic + "-" + role);
    var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
    if (transactional) producer.initTransactions();
    for (int callIndex = 0; !Files.exists(stopFile); callIndex++) {
      long startTimeMs = System.currentTimeMillis();
      if (transactional) producer.beginTransaction();
      for (int index = 0; index < 10; index++) {
        String value = role + ":" + (callIndex * 10 + index);
        producer.send(new ProducerRecord<>(topic, index % 2 == 0 ? value : null, value), (metadata, error) -> {
          if (error != null) printEvent("ERROR", role, error);
          else printEvent("ACK", role, value + " " + metadata.partition() + " " + metadata.offset() + " " + startTimeMs);
        });
      }
      if (transactional) {
        producer.flush();
        if (callIndex % 5 == 4) producer.abortTransaction();
        else producer.commitTransaction();
        printEvent("END", role, callIndex + " " + startTimeMs);
      }
      Thread.sleep(intervalMs);
    }
    producer.flush();
    printEvent("STOP", role, 0);
  }

  static void consumeRecords(String role, Map<String, Object> config) throws Exception {
    boolean temporary = role.endsWith("+");
    String group = topic + "-" + role.replace("+", "");
    KafkaProducer<String, String> producer = null;
    if (role.equals("copier")) {
      config.putAll(Map.of("transactional.id", group, "enable.auto.commit", false));
      producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
      producer.initTransactions();
    }
    config.putAll(Map.of("group.id", group, "auto.offset.reset", "earliest", "isolation.level", "read_committed"));
    if (role.startsWith("cooperative")) config.put("partition.assignment.strategy", "org.apache.kafka.clients.consumer.CooperativeStickyAssignor");
    if (role.startsWith("kip848")) config.put("group.protocol", "consumer");
    do {
      if (temporary) Thread.sleep(2000 + new Random().nextInt(4000));
      try (var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
        consumer.subscribe(List.of(topic));
        for (long endTimeMs = System.currentTimeMillis() + 9000; !temporary || System.currentTimeMillis() < endTimeMs; ) {
          var records = consumer.poll(Duration.ofMillis(300));
          if (records.isEmpty()) continue;
          long startTimeMs = System.currentTimeMillis();
          if (producer != null) producer.beginTransaction();
          var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
          for (var record : records) {
            printEvent("READ", role, record.value() + " " + record.partition() + " " + record.offset());
            offsets.put(new TopicPartition(topic, record.partition()), new OffsetAndMetadata(record.offset() + 1));
            if (producer != null) producer.send(new ProducerRecord<>(topic + "-copy", record.key(), record.value()));
          }
          if (producer != null) {
            try {
              producer.sendOffsetsToTransaction(offsets, consumer.groupMetadata());
            } catch (LinkageError error) {
              producer.sendOffsetsToTransaction(offsets, group);
            }
            producer.flush();
            producer.commitTransaction();
            printEvent("END", role, "0 " + startTimeMs);
            Thread.sleep(100);
          }
        }
      }
    } while (!Files.exists(stopFile));
  }
}
