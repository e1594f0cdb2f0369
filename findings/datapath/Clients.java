import java.io.*;
import java.nio.charset.StandardCharsets;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;

/** Stock Java clients that write the traces of check_traces.py. Arguments: mode, directory. */
public class Clients {
  static final Map<String, Integer> TOPICS =
      Map.of("keyed", 48, "txn", 6, "compact", 3, "large", 2, "stamped", 3, "homed", 6);
  static final Properties BASE = new Properties();
  static final List<Thread> THREADS = new ArrayList<>();
  static Path directory;
  static volatile boolean producersStopped, consumersStopped;

  public static void main(String[] arguments) throws Exception {
    directory = Path.of(arguments[1]);
    BASE.load(Files.newBufferedReader(directory.resolve("java.properties")));
    switch (arguments[0]) {
      case "create" -> createTopics();
      case "scan" -> {
        startThread(() -> scanLog("read_uncommitted"));
        startThread(() -> scanLog("read_committed"));
      }
      default -> runLoad();
    }
    for (Thread thread : THREADS) thread.join();
  }

  static void runLoad() throws Exception {
    startThread(() -> produce("jtiny", "keyed", 1200, 40, Map.of("linger.ms", "0")));
    startThread(() -> produce("jlz4", "keyed", 500, 2000, Map.of("linger.ms", "50", "compression.type", "lz4")));
    startThread(() -> produce("jretry", "keyed", 300, 300, Map.of("request.timeout.ms", "700", "linger.ms", "0")));
    startThread(() -> produce("plainj", "keyed", 300, 300, Map.of("enable.idempotence", "false", "acks", "1")));
    startThread(() -> produce("jlarge", "large", 1, 5_000_000, Map.of("max.request.size", "16000000")));
    startThread(() -> produce("jbetween", "large", 20, 40_000, Map.of()));
    startThread(() -> produce("jcompact", "compact", 200, 3000, Map.of("compression.type", "snappy")));
    startThread(() -> produce("jstamped", "stamped", 100, 500, Map.of("compression.type", "gzip")));
    startThread(() -> produce("jbeside", "txn", 100, 200, Map.of()));
    startThread(() -> {
      for (int index = 0; !producersStopped; index++) produce("jshort" + index, "keyed", 100, 100, Map.of());
      return null;
    });
    for (String name : List.of("jtxna", "jtxnb")) startThread(() -> produceTransactions(name));
    for (String index : List.of("0", "1")) {
      startThread(() -> consumeInGroup("classic", index, Map.of("isolation.level", "read_committed")));
      startThread(() -> consumeInGroup("modern", index, Map.of("group.protocol", "consumer", "fetch.max.wait.ms", "40")));
    }
    startThread(() -> replay("read_committed"));
    startThread(() -> replay("read_uncommitted"));
    startThread(Clients::pollEndOffsets);
    startThread(Clients::useShortLivedTopics);
    while (!consumersStopped) {
      Thread.sleep(100);
      producersStopped = Files.exists(directory.resolve("stop-producers"));
      consumersStopped = Files.exists(directory.resolve("stop-consumers"));
    }
  }

  static void startThread(Callable<?> task) {
    THREADS.add(Thread.ofPlatform().start(() -> {
      try {
        task.call();
      } catch (Exception e) {
        e.printStackTrace();
        System.out.println("CLIENT_FAILED " + e);
      }
    }));
  }

  static Properties createConfig(Map<String, String> overrides) {
    Properties config = new Properties();
    config.putAll(BASE);
    config.putAll(overrides);
    return config;
  }

  static PrintWriter openTrace(String name) throws IOException {
    return new PrintWriter(Files.newBufferedWriter(directory.resolve(name + ".trace")));
  }

  static void createTopics() throws Exception {
    Map<String, Map<String, String>> configs = Map.of(
        "compact", Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "20000"),
        "large", Map.of("max.message.bytes", "16000000"),
        "stamped", Map.of("message.timestamp.type", "LogAppendTime", "compression.type", "zstd"));
    try (Admin admin = Admin.create(BASE)) {
      admin.createTopics(TOPICS.keySet().stream().map(name -> new NewTopic(name, TOPICS.get(name), (short) 1)
          .configs(configs.getOrDefault(name, Map.of()))).toList()).all().get();
    }
  }

  static long computeChecksum(byte[] value) {
    CRC32 checksum = new CRC32();
    checksum.update(value);
    return checksum.getValue();
  }

  static void sendRecord(Producer<String, byte[]> producer, PrintWriter trace, String topic, String id, int maxBytes, Random random) {
    byte[] header = (id + " ").getBytes(StandardCharsets.US_ASCII);
    byte[] value = new byte[header.length + random.nextInt(maxBytes)];
    if (random.nextBoolean()) random.nextBytes(value);
    System.arraycopy(header, 0, value, 0, header.length);
    String key = "k" + (int) (Math.pow(random.nextDouble(), 3) * 5000);
    long checksum = computeChecksum(value), startMs = System.currentTimeMillis();
    producer.send(new ProducerRecord<>(topic, null, startMs - random.nextInt(2000), key, value), (metadata, error) ->
        trace.println(error != null ? "F " + topic + " " + id + " " + error
            : "A " + topic + " " + metadata.partition() + " " + metadata.offset() + " " + id + " " + checksum + " "
                + key + " " + metadata.timestamp() + " " + startMs + " " + System.currentTimeMillis()));
  }

  static Producer<String, byte[]> createProducer(Map<String, String> overrides) {
    return new KafkaProducer<>(createConfig(overrides), new StringSerializer(), new ByteArraySerializer());
  }

  static Void produce(String name, String topic, int rate, int maxBytes, Map<String, String> overrides) throws Exception {
    Random random = new Random();
    long recordLimit = name.startsWith("jshort") ? 150 : Long.MAX_VALUE;
    try (PrintWriter trace = openTrace(name); var producer = createProducer(overrides)) {
      long startNs = System.nanoTime();
      for (long sequence = 0; !producersStopped && sequence < recordLimit; sequence++) {
        LockSupport.parkNanos(startNs + sequence * 1_000_000_000L / rate - System.nanoTime());
        sendRecord(producer, trace, topic, name + ":" + sequence + ":-", maxBytes, random);
      }
    }
    return null;
  }

  static Void produceTransactions(String name) throws Exception {
    Random random = new Random();
    long sequence = 0, transaction = 0;
    try (PrintWriter trace = openTrace(name)) {
      while (!producersStopped) {
        try (var producer = createProducer(Map.of("transactional.id", name, "compression.type", "zstd"))) {
          producer.initTransactions();
          while (!producersStopped) {
            transaction++;
            producer.beginTransaction();
            for (int remaining = 1 + random.nextInt(20); remaining > 0; remaining--) {
              sendRecord(producer, trace, "txn", name + ":" + sequence++ + ":" + transaction, 800, random);
            }
            producer.flush();
            Thread.sleep(random.nextInt(100));
            boolean commits = random.nextInt(4) > 0;
            if (commits) producer.commitTransaction(); else producer.abortTransaction();
            trace.println("T " + name + ":" + transaction + (commits ? " committed" : " aborted"));
          }
        } catch (KafkaException e) {
          trace.println("E " + e + " " + e.getCause());
        }
      }
    }
    return null;
  }

  static Consumer<String, byte[]> createConsumer(Map<String, String> overrides) {
    return new KafkaConsumer<>(createConfig(overrides), new StringDeserializer(), new ByteArrayDeserializer());
  }

  static void writeRecords(PrintWriter trace, ConsumerRecords<String, byte[]> records) {
    for (var record : records) {
      String header = new String(record.value(), 0, Math.min(60, record.value().length), StandardCharsets.ISO_8859_1);
      trace.println("R " + record.topic() + " " + record.partition() + " " + record.offset() + " " + header.split(" ")[0]
          + " " + computeChecksum(record.value()) + " " + record.key() + " " + record.timestamp());
    }
  }

  static List<TopicPartition> listPartitions() {
    List<TopicPartition> partitions = new ArrayList<>();
    TOPICS.forEach((topic, count) -> {
      for (int index = 0; index < count; index++) partitions.add(new TopicPartition(topic, index));
    });
    return partitions;
  }

  static Void consumeInGroup(String group, String index, Map<String, String> overrides) throws Exception {
    Map<String, String> config = new HashMap<>(overrides);
    config.putAll(Map.of("group.id", group, "auto.offset.reset", "earliest", "enable.auto.commit", "false"));
    try (PrintWriter trace = openTrace("group-" + group + "-" + index); var consumer = createConsumer(config)) {
      consumer.subscribe(TOPICS.keySet(), new ConsumerRebalanceListener() {
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
          partitions.forEach(p -> trace.println("P " + p.topic() + " " + p.partition() + " -1"));
        }
      });
      Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>();
      for (long commitMs = 0; !consumersStopped; ) {
        try {
          var records = consumer.poll(Duration.ofMillis(100));
          writeRecords(trace, records);
          positions.putAll(records.nextOffsets());
          if (System.currentTimeMillis() < commitMs) continue;
          commitMs = System.currentTimeMillis() + 500;
          positions.keySet().retainAll(consumer.assignment());
          consumer.commitSync(positions);
          var stored = consumer.committed(positions.keySet());
          positions.forEach((partition, position) -> {
            if (stored.get(partition) == null || stored.get(partition).offset() < position.offset()) {
              trace.println("E STALE_COMMIT " + partition + " " + position + " " + stored.get(partition));
            }
          });
          positions.clear();
        } catch (KafkaException e) {
          positions.clear();
          trace.println("E " + e);
        }
      }
    }
    return null;
  }

  /** Reads from random offsets and looks up random timestamps. */
  static Void replay(String isolation) throws Exception {
    Random random = new Random();
    long startMs = System.currentTimeMillis();
    try (PrintWriter trace = openTrace("replay-" + isolation);
        var consumer = createConsumer(Map.of("isolation.level", isolation, "auto.offset.reset", "none", "max.partition.fetch.bytes", "50000"))) {
      List<String> topics = new ArrayList<>(TOPICS.keySet());
      while (!producersStopped) {
        try {
          String topic = topics.get(random.nextInt(topics.size()));
          TopicPartition partition = new TopicPartition(topic, random.nextInt(TOPICS.get(topic)));
          consumer.assign(List.of(partition));
          long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
          long timestamp = startMs + random.nextLong(System.currentTimeMillis() - startMs + 1);
          var found = consumer.offsetsForTimes(Map.of(partition, timestamp)).get(partition);
          trace.println("Q " + topic + " " + partition.partition() + " " + (found == null ? -1 : found.offset()) + " " + timestamp + " " + endOffset);
          long offset = random.nextBoolean() ? random.nextLong(endOffset + 1) : Math.max(0, endOffset - random.nextInt(100));
          consumer.seek(partition, offset);
          trace.println("P " + topic + " " + partition.partition() + " " + offset);
          for (int pollIndex = 0; pollIndex < 3; pollIndex++) writeRecords(trace, consumer.poll(Duration.ofMillis(300)));
          Thread.sleep(50);
        } catch (KafkaException e) {
          trace.println("E " + e);
        }
      }
    }
    return null;
  }

  static Void pollEndOffsets() throws Exception {
    try (PrintWriter trace = openTrace("ends"); var consumer = createConsumer(Map.of())) {
      while (!producersStopped) {
        long startMs = System.currentTimeMillis();
        try {
          consumer.endOffsets(listPartitions()).forEach((p, offset) ->
              trace.println("L " + p.topic() + " " + p.partition() + " " + offset + " " + startMs));
        } catch (KafkaException e) {
          trace.println("E " + e);
        }
        Thread.sleep(200);
      }
    }
    return null;
  }

  /** Makes brokers reuse the rows of deleted partitions, under one producer and one fetch session. */
  static Void useShortLivedTopics() throws Exception {
    Random random = new Random();
    try (PrintWriter trace = openTrace("churn"); Admin admin = Admin.create(BASE); var producer = createProducer(Map.of("metadata.max.idle.ms", "5000"));
        var consumer = createConsumer(Map.of("auto.offset.reset", "none", "allow.auto.create.topics", "false"))) {
      for (int round = 0; !producersStopped; round++) {
        String topic = "churn" + round;
        try {
          admin.createTopics(List.of(new NewTopic(topic, 8, (short) 1))).all().get();
          var partitions = java.util.stream.IntStream.range(0, 8).mapToObj(index -> new TopicPartition(topic, index)).toList();
          consumer.assign(partitions);
          partitions.forEach(partition -> consumer.seek(partition, 0));
          for (int offset = 0; offset < 10; offset++) {
            Set<String> expected = new HashSet<>();
            for (var partition : partitions) {
              expected.add(partition + "@" + offset);
              producer.send(new ProducerRecord<>(topic, partition.partition(), partition + "@" + offset, new byte[random.nextInt(100)]));
            }
            for (long deadlineMs = System.currentTimeMillis() + 100_000; !expected.isEmpty(); ) {
              if (System.currentTimeMillis() > deadlineMs) throw new IllegalStateException("Not delivered: " + expected);
              for (var record : consumer.poll(Duration.ofMillis(100))) {
                if (!expected.remove(record.key()) || !record.key().equals(topic + "-" + record.partition() + "@" + record.offset())) {
                  trace.println("E WRONG_RECORD " + record);
                }
              }
            }
            if (offset == 5) admin.deleteRecords(Map.of(partitions.get(0), RecordsToDelete.beforeOffset(4))).all().get();
          }
          long startOffset = consumer.beginningOffsets(partitions).get(partitions.get(0));
          if (startOffset != 4) trace.println("E WRONG_START_OFFSET " + topic + " " + startOffset);
          consumer.assign(List.of());
          admin.deleteTopics(List.of(topic)).all().get();
        } catch (Exception e) {
          trace.println("E " + new Date() + " " + topic + " " + e);
        }
      }
    }
    return null;
  }

  static Void scanLog(String isolation) throws Exception {
    try (PrintWriter trace = openTrace("scan-" + isolation);
        var consumer = createConsumer(Map.of("isolation.level", isolation, "max.poll.records", "20000"))) {
      consumer.assign(listPartitions());
      consumer.seekToBeginning(listPartitions());
      var endOffsets = consumer.endOffsets(listPartitions());
      while (endOffsets.keySet().stream().anyMatch(p -> consumer.position(p) < endOffsets.get(p))) {
        writeRecords(trace, consumer.poll(Duration.ofMillis(200)));
      }
      endOffsets.forEach((p, offset) -> trace.println("Z " + p.topic() + " " + p.partition() + " " + offset));
    }
    return null;
  }
}
