import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.*;

/** Records Java clients for check_trace.py. Arguments: BOOTSTRAP DIRECTORY MAX_PARTITION_COUNT BULK_VALUE_BYTES. */
final class AcceptanceClients {
  interface Task { void runTask() throws Exception; }

  static final Map<String, Double> PROGRESS_TIMES = new ConcurrentHashMap<>();
  static final AtomicLong LAST_ID = new AtomicLong();
  static final List<String> TOPICS = List.of("events", "table", "sized", "timed", "bulk", "copy-java", "copy-rd");
  static final List<Thread> WRITERS = new ArrayList<>();
  static String bootstrap;
  static Path directory;
  static PrintWriter output;
  static Admin admin;
  static volatile int partitionCount = 8;
  static volatile boolean stopping;

  static double getTime() { return System.nanoTime() / 1e9; }

  static int nextInt(int bound) { return ThreadLocalRandom.current().nextInt(bound); }

  static String toJson(Object value) {
    return switch (value) {
      case null -> "null";
      case Number _, Boolean _ -> value.toString();
      case List<?> list -> list.stream().map(AcceptanceClients::toJson).collect(Collectors.joining(",", "[", "]"));
      default -> '"' + value.toString().replaceAll("[\"\\\\\\p{Cntrl}]", " ") + '"';
    };
  }

  static void recordEvent(String type, String actor, double startTime, Object... fields) {
    var line = new StringBuilder("{\"type\":\"" + type + "\",\"actor\":\"" + actor + "\",\"start\":" + startTime + ",\"end\":" + getTime());
    for (int index = 0; index < fields.length; index += 2) line.append(",\"" + fields[index] + "\":" + toJson(fields[index + 1]));
    output.println(line.append('}'));
  }

  static Thread startActor(String actor, Task task) {
    PROGRESS_TIMES.put(actor, 0.0);
    return Thread.ofPlatform().name(actor).start(() -> {
      while (!stopping || actor.startsWith("copy") || actor.startsWith("tail")) {
        try {
          task.runTask();
        } catch (Exception error) {
          recordEvent("error", actor, getTime(), "error", error + " / " + error.getCause());
          java.util.concurrent.locks.LockSupport.parkNanos(200_000_000);
        }
      }
    });
  }

  static Map<String, Object> createConfig(String actor, Object... entries) {
    Map<String, Object> config = new HashMap<>(Map.of("bootstrap.servers", bootstrap, "client.id", actor, "metadata.max.age.ms", 4000, "request.timeout.ms", 8000));
    for (int index = 0; index < entries.length; index += 2) config.put((String) entries[index], entries[index + 1]);
    return config;
  }

  static KafkaProducer<String, String> createProducer(String actor, Object... entries) {
    return new KafkaProducer<>(createConfig(actor, entries), new StringSerializer(), new StringSerializer());
  }

  static KafkaConsumer<String, String> createConsumer(String actor, Object... entries) {
    var config = createConfig(actor, entries);
    Map.of("enable.auto.commit", false, "auto.offset.reset", "none", "isolation.level", "read_committed", "max.poll.records", 5000).forEach(config::putIfAbsent);
    return new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
  }

  static String getId(ConsumerRecord<String, String> record) {
    String id = new String(record.headers().lastHeader("id").value(), UTF_8), value = record.value();
    if (value != null && !value.equals(id.repeat(value.length() / id.length()))) recordEvent("corrupt", "reader", getTime(), "id", id);
    return id;
  }

  static void sendRecord(Producer<String, String> producer, String actor, String topic, int sizeBytes, String transaction) {
    long number = LAST_ID.incrementAndGet();
    String id = "j" + number, key = topic.equals("table") ? "k" + nextInt(40) : null;
    int partition = nextInt(topic.equals("events") ? partitionCount : 4);
    String value = key != null && nextInt(4) == 0 ? null : id.repeat(1 + sizeBytes / id.length());
    var record = new ProducerRecord<>(topic, partition, key, value);
    record.headers().add("id", id.getBytes(UTF_8));
    double startTime = getTime();
    recordEvent("invoke", actor, startTime, "id", id, "number", number, "topic", topic, "partition", partition, "key", key, "size", value == null ? -1 : value.length(), "transaction", transaction);
    producer.send(record, (metadata, error) -> {
      recordEvent("result", actor, startTime, "id", id, "offset", error == null ? metadata.offset() : null, "error", error);
      if (error == null && transaction == null) PROGRESS_TIMES.put(actor, startTime);
    });
  }

  static void runWriter(String actor, List<String> topics, int sizeBytes, Object... entries) throws Exception {
    try (var producer = createProducer(actor, entries)) {
      for (; !stopping; Thread.sleep(8)) sendRecord(producer, actor, topics.get(nextInt(topics.size())), nextInt(sizeBytes), null);
    }
  }

  static void runTransactions(String actor) throws Exception {
    var producer = createProducer(actor, "transactional.id", actor, "transaction.timeout.ms", 7000, "compression.type", "zstd");
    try {
      producer.initTransactions();
      while (!stopping) {
        String transaction = actor + "/" + LAST_ID.incrementAndGet();
        producer.beginTransaction();
        for (int count = 1 + nextInt(12); count > 0; count--, Thread.sleep(nextInt(400) == 0 ? 7000 : 10)) sendRecord(producer, actor, nextInt(2) == 0 ? "events" : "table", 60, transaction);
        double startTime = getTime();
        boolean commit = nextInt(4) > 0;
        if (commit || nextInt(2) == 0) producer.flush();
        if (nextInt(100) == 0) return;
        if (commit) recordEvent("commit_invoked", actor, getTime(), "transaction", transaction);
        if (commit) producer.commitTransaction(); else producer.abortTransaction();
        if (commit) recordEvent("committed", actor, startTime, "transaction", transaction);
        PROGRESS_TIMES.put(actor, startTime);
      }
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  /** Copies events exactly once. It sometimes aborts, ends, or exceeds max.poll.interval.ms within a transaction. */
  static void runCopy(String actor) throws Exception {
    boolean classic = nextInt(2) == 0;
    var producer = createProducer(actor, "transactional.id", actor, "transaction.timeout.ms", 15000);
    var config = new ArrayList<Object>(List.of("group.id", "copy-java", "group.protocol", classic ? "classic" : "consumer", "auto.offset.reset", "earliest", "max.poll.interval.ms", 8000));
    if (classic) config.addAll(List.of("session.timeout.ms", 8000, "heartbeat.interval.ms", 1000));
    try (var consumer = createConsumer(actor, config.toArray())) {
      producer.initTransactions();
      if (classic) consumer.subscribe(List.of("events")); else consumer.subscribe(new SubscriptionPattern("ev.*"));
      while (true) {
        double startTime = getTime();
        var records = consumer.poll(Duration.ofMillis(200));
        if (records.isEmpty()) continue;
        var membership = consumer.groupMetadata();
        producer.beginTransaction();
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        for (var record : records) {
          var copy = new ProducerRecord<String, String>("copy-java", record.partition() % 4, null, null);
          copy.headers().add("id", (record.partition() + ":" + record.offset()).getBytes(UTF_8));
          producer.send(copy);
          offsets.put(new TopicPartition("events", record.partition()), new OffsetAndMetadata(record.offset() + 1));
        }
        int choice = stopping ? -1 : nextInt(300);
        if (choice == 0) Thread.sleep(10_000);
        producer.sendOffsetsToTransaction(offsets, membership);
        producer.flush();
        if (choice == 1) Thread.sleep(10_000);
        if (choice == 2) producer.abortTransaction();
        if (choice == 2 || choice == 3) return;
        producer.commitTransaction();
        PROGRESS_TIMES.put(actor, startTime);
        Thread.sleep(100);
      }
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  static void recordReads(String actor, double startTime, ConsumerRecords<String, String> records, boolean committedOnly) {
    for (TopicPartition partition : records.partitions()) {
      recordEvent("read", actor, startTime, "topic", partition.topic(), "partition", partition.partition(), "committed", committedOnly,
          "records", records.records(partition).stream().map(record -> List.of(record.offset(), getId(record))).toList());
    }
  }

  static List<TopicPartition> listPartitions(String topic) {
    return IntStream.range(0, topic.equals("events") ? partitionCount : 4).mapToObj(index -> new TopicPartition(topic, index)).toList();
  }

  static void runTail(String actor, boolean committedOnly) {
    try (var consumer = createConsumer(actor, "isolation.level", committedOnly ? "read_committed" : "read_uncommitted")) {
      for (String session = actor + "/" + LAST_ID.incrementAndGet(); ; ) {
        var added = listPartitions("events").stream().filter(partition -> !consumer.assignment().contains(partition)).toList();
        if (!added.isEmpty()) consumer.assign(Stream.concat(consumer.assignment().stream(), added.stream()).toList());
        added.forEach(partition -> consumer.seek(partition, 0));
        double startTime = getTime();
        var records = consumer.poll(Duration.ofMillis(200));
        recordReads(session, startTime, records, committedOnly);
        if (!records.isEmpty()) PROGRESS_TIMES.put(actor, startTime);
      }
    }
  }

  static void scanPartitions(String actor, List<TopicPartition> partitions, boolean committedOnly) {
    double startTime = getTime();
    try (var consumer = createConsumer(actor, "isolation.level", committedOnly ? "read_committed" : "read_uncommitted", "auto.offset.reset", "earliest", "fetch.max.wait.ms", 100)) {
      consumer.assign(partitions);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      while (partitions.stream().anyMatch(partition -> consumer.position(partition) < endOffsets.get(partition))) {
        if (getTime() > startTime + 120) throw new IllegalStateException("The scan " + actor + " exceeded 120 s");
        recordReads(actor, getTime(), consumer.poll(Duration.ofMillis(100)), committedOnly);
      }
      endOffsets.forEach((partition, offset) -> recordEvent("scan", actor, startTime, "topic", partition.topic(), "partition", partition.partition(), "offset", offset));
    }
  }

  static void listOffsets() throws Exception {
    for (String kind : List.of("latest", "stable", "earliest")) {
      double startTime = getTime();
      var partitions = Stream.of("events", "sized", "timed", "bulk").flatMap(topic -> listPartitions(topic).stream().limit(12)).toList();
      admin.listOffsets(partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> kind.equals("earliest") ? OffsetSpec.earliest() : OffsetSpec.latest())),
          new ListOffsetsOptions(kind.equals("stable") ? IsolationLevel.READ_COMMITTED : IsolationLevel.READ_UNCOMMITTED)).all().get()
          .forEach((partition, result) -> recordEvent("offset", "offsets", startTime, "kind", kind, "topic", partition.topic(), "partition", partition.partition(), "offset", result.offset()));
      PROGRESS_TIMES.put("offsets", startTime);
    }
    Thread.sleep(300);
  }

  /** Writes an increasing number to a committed offset or a topic config, and reads it. */
  static void updateRegister(String actor) throws Exception {
    long value = LAST_ID.incrementAndGet();
    var partition = new TopicPartition("events", 0);
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, "events");
    double startTime = getTime();
    recordEvent("write_invoked", actor, startTime, "value", value);
    if (actor.equals("config")) admin.incrementalAlterConfigs(Map.of(resource, List.of(new AlterConfigOp(new ConfigEntry("flush.ms", "" + value), AlterConfigOp.OpType.SET)))).all().get();
    else admin.alterConsumerGroupOffsets(actor, Map.of(partition, new OffsetAndMetadata(value))).all().get();
    recordEvent("write", actor, startTime, "value", value);
    Thread.sleep(nextInt(1500));
    startTime = getTime();
    OffsetAndMetadata position = actor.equals("config") ? new OffsetAndMetadata(Long.parseLong(admin.describeConfigs(List.of(resource)).all().get().get(resource).get("flush.ms").value()))
        : admin.listConsumerGroupOffsets(actor).partitionsToOffsetAndMetadata().get().get(partition);
    recordEvent("register", actor, startTime, "value", position == null ? -1 : position.offset());
    PROGRESS_TIMES.put(actor, startTime);
  }

  static void changeTopics(int maxPartitionCount) throws Exception {
    double startTime = getTime();
    var description = admin.describeTopics(List.of("events")).allTopicNames().get().get("events");
    recordEvent("partition_count", "topics", startTime, "count", description.partitions().size(), "expected", partitionCount);
    partitionCount = Math.max(partitionCount, description.partitions().size());
    int count = partitionCount + 1 + nextInt(1 + maxPartitionCount / 10);
    if (count <= maxPartitionCount && nextInt(8) == 0) {
      admin.createPartitions(Map.of("events", NewPartitions.increaseTo(count))).all().get();
      partitionCount = count;
    }
    var brokers = List.copyOf(admin.describeCluster().nodes().get());
    Map<TopicPartition, Optional<NewPartitionReassignment>> moves = new HashMap<>();
    for (int index = 0; index < 10; index++) {
      String topic = index < 6 ? List.of("__consumer_offsets", "__transaction_state").get(index % 2) : TOPICS.get(nextInt(TOPICS.size()));
      moves.put(new TopicPartition(topic, nextInt(index < 6 ? 50 : listPartitions(topic).size())), Optional.of(new NewPartitionReassignment(List.of(brokers.get(nextInt(brokers.size())).id()))));
    }
    admin.alterPartitionReassignments(moves).all().get();
    PROGRESS_TIMES.put("topics", startTime);
    Thread.sleep(500);
  }

  public static void main(String[] arguments) throws Exception {
    bootstrap = arguments[0];
    directory = Path.of(arguments[1]);
    output = new PrintWriter(Files.newBufferedWriter(directory.resolve("java.jsonl")));
    admin = Admin.create(createConfig("admin", "default.api.timeout.ms", 20000));
    Map<String, Map<String, String>> configs = Map.of(
        "table", Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "3000", "delete.retention.ms", "25000"),
        "sized", Map.of("retention.bytes", "200000"), "timed", Map.of("retention.ms", "30000"), "bulk", Map.of("retention.bytes", "100000000"));
    admin.createTopics(TOPICS.stream().map(topic -> new NewTopic(topic, listPartitions(topic).size(), (short) 1).configs(configs.getOrDefault(topic, Map.of()))).toList()).all().get();
    WRITERS.add(startActor("idempotent", () -> runWriter("idempotent", List.of("events", "table"), 200, "compression.type", "lz4")));
    WRITERS.add(startActor("retained", () -> runWriter("retained", List.of("sized", "timed"), 2000)));
    WRITERS.add(startActor("bulk", () -> runWriter("bulk", List.of("bulk"), Integer.parseInt(arguments[3]))));
    WRITERS.add(startActor("plain", () -> runWriter("plain", List.of("events"), 200, "enable.idempotence", false, "acks", "1")));
    for (String actor : List.of("transaction-0", "transaction-1")) WRITERS.add(startActor(actor, () -> runTransactions(actor)));
    for (String actor : List.of("copy-0", "copy-1")) startActor(actor, () -> runCopy(actor));
    for (String actor : List.of("config", "group-0", "group-1", "group-2")) startActor(actor, () -> updateRegister(actor));
    startActor("tail-committed", () -> runTail("tail-committed", true));
    startActor("tail-uncommitted", () -> runTail("tail-uncommitted", false));
    startActor("offsets", AcceptanceClients::listOffsets);
    WRITERS.add(startActor("topics", () -> changeTopics(Integer.parseInt(arguments[2]))));
    startActor("scan", () -> {
      double startTime = getTime();
      scanPartitions("scan/" + LAST_ID.incrementAndGet(), listPartitions("table"), true);
      PROGRESS_TIMES.put("scan", startTime);
      Thread.sleep(1000);
    });
    for (; !Files.exists(directory.resolve("stop")); Thread.sleep(300)) {
      Files.writeString(directory.resolve("java.new"), PROGRESS_TIMES.entrySet().stream().map(entry -> toJson(entry.getKey()) + ":" + entry.getValue()).collect(Collectors.joining(",", "{", "}")));
      Files.move(directory.resolve("java.new"), directory.resolve("java.progress"), StandardCopyOption.ATOMIC_MOVE);
    }
    stopping = true;
    for (Thread writer : WRITERS) writer.join(130_000);
    Thread.sleep(45_000); // Exceeds the transaction timeouts and one rebalance of the copying groups.
    var partitions = TOPICS.stream().flatMap(topic -> listPartitions(topic).stream()).toList();
    try {
      scanPartitions("final-uncommitted", partitions, false);
      scanPartitions("final-committed", partitions.stream().filter(partition -> !partition.topic().equals("bulk")).toList(), true);
    } finally {
      output.flush();
      Runtime.getRuntime().halt(0);
    }
  }
}
