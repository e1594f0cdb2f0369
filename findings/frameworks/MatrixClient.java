import java.io.FileReader;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.*;

/** The Java clients of client-matrix.py, which describes the trace. Arguments: PROPERTIES_FILE NAME STOP_FILE. */
public class MatrixClient {
  interface Role { void runClient() throws Exception; }

  static final Properties BASE_CONFIG = new Properties();
  static final Random RANDOM = new Random();
  static final int PARTITION_COUNT = 6;
  static String name;
  static java.io.File stopFile;

  public static void main(String[] arguments) throws Exception {
    BASE_CONFIG.load(new FileReader(arguments[0]));
    name = arguments[1];
    stopFile = new java.io.File(arguments[2]);
    startRole("idempotent", MatrixClient::writeRecords);
    startRole("transactional", MatrixClient::writeTransactions);
    startRole("scanner", MatrixClient::scanPartition);
    for (String protocol : name.startsWith("java-4") ? List.of("classic", "consumer") : List.of("classic")) {
      for (int index = 0; index < 2; index++) {
        String group = name + "-" + protocol, transactionalId = group + index;
        startRole("reader-" + protocol, () -> readGroup(group, protocol));
        startRole("copier-" + protocol, () -> copyRecords("copy-" + group, protocol, transactionalId));
      }
    }
  }

  static void startRole(String roleName, Role role) {
    new Thread(() -> {
      while (true) {
        try {
          Thread.sleep(300);
          role.runClient();
        } catch (Exception error) {
          printEvent("ERROR", roleName, error, error.getCause());
        }
      }
    }).start();
  }

  static void printEvent(Object... fields) {
    System.out.println(String.join(" ", Arrays.stream(fields).map(String::valueOf).toList()).replace('\n', ' '));
  }

  static Properties createConfig(Map<String, Object> overrides) {
    var config = new Properties();
    config.putAll(BASE_CONFIG);
    config.putAll(Map.of("isolation.level", "read_committed", "auto.offset.reset", "earliest"));
    config.putAll(overrides);
    return config;
  }

  static KafkaProducer<String, String> createProducer(Map<String, Object> overrides) {
    return new KafkaProducer<>(createConfig(overrides), new StringSerializer(), new StringSerializer());
  }

  static KafkaConsumer<String, String> createConsumer(Map<String, Object> overrides) {
    return new KafkaConsumer<>(createConfig(overrides), new StringDeserializer(), new StringDeserializer());
  }

  static void sendRecord(KafkaProducer<String, String> producer, String value) {
    producer.send(new ProducerRecord<>("events", RANDOM.nextInt(PARTITION_COUNT), value, value), (result, error) -> {
      if (error == null) printEvent("ACK", value, result.partition(), result.offset());
      else printEvent("ERROR", "send", error);
    });
  }

  static void writeRecords() throws Exception {
    if (stopFile.exists()) return;
    long session = System.nanoTime();
    try (var producer = createProducer(Map.of("enable.idempotence", true))) {
      for (int sequence = 0; !stopFile.exists(); sequence++, Thread.sleep(RANDOM.nextInt(10) == 0 ? 200 : 3))
        sendRecord(producer, "I" + name + "." + session + ":" + sequence + ":0");
    }
  }

  static void commitTransaction(KafkaProducer<String, String> producer) {
    producer.flush();
    while (true) {
      try {
        producer.commitTransaction();
        return;
      } catch (TimeoutException error) {
        printEvent("ERROR", "commit", error);
      }
    }
  }

  static void writeTransactions() throws Exception {
    long session = System.nanoTime();
    var producer = createProducer(Map.of("transactional.id", name, "transaction.timeout.ms", 4000));
    try {
      producer.initTransactions();
      for (int sequence = 0; !stopFile.exists(); sequence++, Thread.sleep(RANDOM.nextInt(2) * 100)) {
        String transaction = "T" + name + "." + session + ":" + sequence;
        producer.beginTransaction();
        try {
          int recordCount = 1 + RANDOM.nextInt(6);
          for (int index = 0; index < recordCount; index++, Thread.sleep(RANDOM.nextInt(500) == 0 ? 3900 + RANDOM.nextInt(300) : RANDOM.nextInt(8)))
            sendRecord(producer, transaction + ":" + index);
          if (RANDOM.nextInt(4) == 0) {
            producer.abortTransaction();
            continue;
          }
          printEvent("COMMITTING", transaction, recordCount);
          commitTransaction(producer);
          printEvent("COMMITTED", transaction);
        } catch (KafkaException error) {
          printEvent("ERROR", "transaction", error, error.getCause());
          producer.abortTransaction();
          printEvent("ABORTED", transaction);
        }
      }
      Thread.sleep(Long.MAX_VALUE);
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  static void scanPartition() {
    try (var consumer = createConsumer(Map.of("auto.offset.reset", "none", "max.partition.fetch.bytes", 1 << (12 + RANDOM.nextInt(9))))) {
      var partition = new TopicPartition("events", RANDOM.nextInt(PARTITION_COUNT));
      consumer.assign(List.of(partition));
      long endOffset = consumer.endOffsets(List.of(partition)).get(partition), startOffset = RANDOM.nextLong(endOffset + 1);
      consumer.seek(partition, startOffset);
      var offsets = new StringJoiner(" ");
      while (consumer.position(partition) < endOffset) consumer.poll(Duration.ofMillis(200)).forEach(record -> offsets.add("" + record.offset()));
      printEvent("SCAN", partition.partition(), startOffset, consumer.position(partition), offsets);
    }
  }

  static void readGroup(String group, String protocol) {
    long deadlineMs = System.currentTimeMillis() + RANDOM.nextInt(60000);
    try (var consumer = createConsumer(Map.of("group.id", group, "group.protocol", protocol))) {
      consumer.subscribe(List.of("events"));
      while (System.currentTimeMillis() < deadlineMs || stopFile.exists())
        consumer.poll(Duration.ofMillis(200)).forEach(record -> printEvent("READ", group, record.partition(), record.offset(), record.value()));
    }
  }

  static void copyRecords(String group, String protocol, String transactionalId) throws Exception {
    long deadlineMs = System.currentTimeMillis() + RANDOM.nextInt(60000);
    var producer = createProducer(Map.of("transactional.id", transactionalId, "transaction.timeout.ms", 10000));
    try (var consumer = createConsumer(Map.of("group.id", group, "group.protocol", protocol, "enable.auto.commit", false))) {
      producer.initTransactions();
      consumer.subscribe(List.of("events"));
      for (; System.currentTimeMillis() < deadlineMs || stopFile.exists(); Thread.sleep(50)) {
        var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
        var records = consumer.poll(Duration.ofMillis(200));
        if (records.isEmpty()) continue;
        producer.beginTransaction();
        for (var record : records) {
          producer.send(new ProducerRecord<>("copies", record.partition(), group, "" + record.offset()));
          offsets.put(new TopicPartition("events", record.partition()), new OffsetAndMetadata(record.offset() + 1, record.leaderEpoch(), ""));
        }
        producer.sendOffsetsToTransaction(offsets, consumer.groupMetadata());
        commitTransaction(producer);
      }
    } finally {
      producer.close(Duration.ZERO);
    }
  }
}
