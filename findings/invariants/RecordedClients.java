import java.io.*;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.*;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.*;

/** Writes each call and its result to DIRECTORY/trace.jsonl, with the fields that check_trace.py names. Arguments: BOOTSTRAP DIRECTORY BULK_RECORD_BYTES. */
final class RecordedClients {
  interface Step {
    void runStep() throws Exception;
  }

  static final int PARTITION_COUNT = 6;
  static final Map<String, Map<String, String>> TOPICS = Map.of(
      "plain", Map.of("max.message.bytes", "6000"),
      "compacted", Map.of("cleanup.policy", "compact", "delete.retention.ms", "20000", "max.compaction.lag.ms", "4000"),
      "sized", Map.of("retention.bytes", "20000000"),
      "timed", Map.of("retention.ms", "30000", "message.timestamp.type", "LogAppendTime"),
      "input", Map.of(), "output-classic", Map.of(), "output-consumer", Map.of());
  static final List<String> SHARED_TOPICS = List.of("plain", "compacted", "timed", "input");
  static final List<TopicPartition> PARTITIONS =
      TOPICS.keySet().stream().flatMap(topic -> IntStream.range(0, PARTITION_COUNT).mapToObj(index -> new TopicPartition(topic, index))).toList();
  static final AtomicLong lastId = new AtomicLong();
  static final Random random = new Random();
  static final Map<String, Double> progressTimes = new ConcurrentHashMap<>();
  static final List<Thread> actors = new ArrayList<>();
  static volatile boolean stopping;
  static String bootstrap;
  static PrintWriter trace;

  static double getTime() {
    return System.nanoTime() / 1e9;
  }

  static void writeEvent(String type, double startTime, Object... fields) {
    trace.println(Stream.concat(Stream.of(type, Thread.currentThread().getName(), startTime, getTime()), Arrays.stream(fields))
        .map(field -> field instanceof String || field instanceof TopicPartition ? "\"" + field + "\"" : String.valueOf(field))
        .collect(Collectors.joining(",", "[", "]")));
  }

  @SafeVarargs
  static <T> T chooseValue(T... values) {
    return chooseElement(List.of(values));
  }

  static <T> T chooseElement(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  static Map<String, Object> createConfig(String settings) {
    Map<String, Object> config = new HashMap<>(Map.of("bootstrap.servers", bootstrap, "request.timeout.ms", "5000"));
    for (String setting : settings.split(" ")) config.put(setting.split("=")[0], setting.split("=")[1]);
    return config;
  }

  static KafkaProducer<String, byte[]> createProducer(String settings) {
    return new KafkaProducer<>(createConfig(settings), new StringSerializer(), new ByteArraySerializer());
  }

  static KafkaConsumer<String, byte[]> createConsumer(String settings) {
    return new KafkaConsumer<>(createConfig("enable.auto.commit=false " + settings), new StringDeserializer(), new ByteArrayDeserializer());
  }

  static long computeChecksum(String key, byte[] value) {
    var checksum = new CRC32C();
    checksum.update(key.getBytes());
    if (value != null) checksum.update(value);
    return checksum.getValue();
  }

  static long getRecordId(ConsumerRecord<?, ?> record) {
    return ByteBuffer.wrap(record.headers().lastHeader("id").value()).getLong();
  }

  static void sendRecord(Producer<String, byte[]> producer, String topic, int sizeBytes, long transactionId, long sourceId) {
    long id = lastId.incrementAndGet();
    var partition = new TopicPartition(topic, random.nextInt(PARTITION_COUNT));
    String key = "key-" + random.nextInt(chooseValue(5, 200, 20000)), actor = Thread.currentThread().getName();
    byte[] value = topic.equals("compacted") && random.nextInt(4) == 0 ? null : new byte[sizeBytes];
    if (value != null) ThreadLocalRandom.current().nextBytes(value);
    var record = new ProducerRecord<>(topic, partition.partition(), System.currentTimeMillis() - random.nextInt(5000), key, value);
    record.headers().add("id", ByteBuffer.allocate(8).putLong(id).array());
    double startTime = getTime();
    writeEvent("Send", startTime, id, partition, key, value == null ? -1 : sizeBytes, computeChecksum(key, value), transactionId, sourceId);
    producer.send(record, (metadata, error) -> {
      if (error == null) writeEvent("Ack", startTime, id, metadata.offset(), metadata.timestamp());
      else writeEvent("SendError", startTime, actor, error.getClass().getSimpleName());
    });
  }

  static void reportProgress() {
    progressTimes.put(Thread.currentThread().getName(), getTime());
  }

  /** Repeats {@code step} until the run stops, also after an exception. */
  static void startActor(String name, Step step) {
    progressTimes.put(name, 0.0);
    actors.add(Thread.ofPlatform().name(name).start(() -> {
      while (!stopping) {
        try {
          Thread.sleep(20);
          step.runStep();
          reportProgress();
        } catch (Exception error) {
          writeEvent("Error", getTime(), (error.getCause() == null ? error : error.getCause()).getClass().getSimpleName());
          error.printStackTrace();
        }
      }
    }));
  }

  static void produceRecords(String settings, List<String> topics, int burstCount, int sizeBytes, int intervalMs) throws Exception {
    try (var producer = createProducer("delivery.timeout.ms=600000 max.block.ms=600000 " + settings)) {
      for (int round = 0; !stopping; round++, Thread.sleep(intervalMs)) {
        for (int index = 0; index < burstCount; index++) sendRecord(producer, chooseElement(topics), 1 + random.nextInt(sizeBytes), 0, 0);
        if (round % 50 == 0) {
          producer.flush();
          reportProgress();
        }
      }
    }
  }

  static void endTransaction(Producer<?, ?> producer, long transactionId, boolean commits) {
    double startTime = getTime();
    if (commits) {
      producer.flush();
      writeEvent("CommitStart", startTime, transactionId);
      producer.commitTransaction();
      writeEvent("CommitEnd", startTime, transactionId);
    } else {
      if (random.nextBoolean()) producer.flush();
      producer.abortTransaction();
    }
    reportProgress();
  }

  /** Returns with an open transaction, which the next instance aborts. */
  static void runTransactions(String transactionalId) throws Exception {
    var producer = createProducer("transaction.timeout.ms=10000 transactional.id=" + transactionalId + " compression.type=" + chooseValue("none", "lz4", "zstd"));
    try {
      producer.initTransactions();
      while (!stopping) {
        long transactionId = lastId.incrementAndGet();
        producer.beginTransaction();
        for (int count = random.nextInt(20); count >= 0; count--, Thread.sleep(random.nextInt(200) == 0 ? 4000 : 3)) {
          sendRecord(producer, chooseElement(SHARED_TOPICS), 100, transactionId, 0);
        }
        if (random.nextInt(30) == 0) return;
        endTransaction(producer, transactionId, random.nextInt(3) > 0);
      }
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  static void copyRecords(String protocol, String name, String settings) throws Exception {
    var producer = createProducer("transaction.timeout.ms=10000 transactional.id=" + name);
    try (var consumer = createConsumer("isolation.level=read_committed auto.offset.reset=earliest group.id=copy-" + protocol + " group.protocol=" + protocol + settings)) {
      producer.initTransactions();
      if (protocol.equals("consumer")) consumer.subscribe(new SubscriptionPattern("inp.*"));
      else consumer.subscribe(List.of("input"));
      while (!stopping && random.nextInt(400) > 0) {
        var records = consumer.poll(Duration.ofMillis(200));
        if (records.isEmpty()) continue;
        long transactionId = lastId.incrementAndGet();
        producer.beginTransaction();
        for (var record : records) sendRecord(producer, "output-" + protocol, 8, transactionId, getRecordId(record));
        producer.sendOffsetsToTransaction(records.nextOffsets(), consumer.groupMetadata());
        endTransaction(producer, transactionId, true);
        Thread.sleep(50);
      }
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  /** Records the offsets that one poll covered in each partition, and updates {@code positions}. */
  static void pollRecords(Consumer<String, byte[]> consumer, boolean readCommitted, Map<TopicPartition, Long> positions) {
    double startTime = getTime();
    try {
      var records = consumer.poll(Duration.ofMillis(200));
      records.nextOffsets().forEach((partition, next) -> writeEvent("Read", startTime, partition, readCommitted, positions.put(partition, next.offset()), next.offset(),
          records.records(partition).stream()
              .map(record -> List.of(record.offset(), getRecordId(record), record.timestamp(), computeChecksum(record.key(), record.value()))).toList()));
      if (!records.isEmpty()) reportProgress();
    } catch (OffsetOutOfRangeException error) {
      error.offsetOutOfRangePartitions().forEach((partition, offset) -> writeEvent("OutOfRange", startTime, partition, offset));
      positions.putAll(consumer.beginningOffsets(error.partitions()));
      error.partitions().forEach(partition -> consumer.seek(partition, positions.get(partition)));
    }
  }

  /** Mode "tail" starts at the end, "seek" at random offsets, and "scan" reads from the start to the end. */
  static void readRecords(String mode, boolean readCommitted) throws Exception {
    try (var consumer = createConsumer("auto.offset.reset=none isolation.level=read_" + (readCommitted ? "" : "un") + "committed max.partition.fetch.bytes="
        + (mode.equals("seek") ? chooseValue(500, 20000, 1000000) + " fetch.min.bytes=" + chooseValue(0, 1, 100000) : "1000000"))) {
      var partitions = mode.equals("seek") ? Stream.generate(() -> chooseElement(PARTITIONS)).limit(10).distinct().toList() : PARTITIONS;
      consumer.assign(partitions);
      var positions = new HashMap<>(consumer.beginningOffsets(partitions));
      var endOffsets = consumer.endOffsets(partitions);
      positions.replaceAll((partition, start) -> mode.equals("scan") ? start
          : mode.equals("tail") ? endOffsets.get(partition) : random.nextLong(start, Math.max(start, endOffsets.get(partition)) + 1));
      positions.forEach(consumer::seek);
      double deadline = getTime() + (mode.equals("seek") ? 2 : 1e6);
      while (mode.equals("scan") ? partitions.stream().anyMatch(partition -> positions.get(partition) < endOffsets.get(partition)) : !stopping && getTime() < deadline) {
        pollRecords(consumer, readCommitted, positions);
      }
      if (mode.equals("scan")) positions.forEach((partition, offset) -> writeEvent("ScanEnd", getTime(), partition, offset));
    }
  }

  static void lookUpOffsets(Admin admin) throws Exception {
    var partition = chooseElement(PARTITIONS);
    long query = chooseValue(-1L, -2L, -3L, System.currentTimeMillis() - random.nextInt(chooseValue(8000, 200000)));
    OffsetSpec spec = query == -1 ? OffsetSpec.latest() : query == -2 ? OffsetSpec.earliest() : query == -3 ? OffsetSpec.maxTimestamp() : OffsetSpec.forTimestamp(query);
    double startTime = getTime();
    var result = admin.listOffsets(Map.of(partition, spec)).all().get().get(partition);
    writeEvent("Lookup", startTime, partition, query, result.offset(), result.timestamp());
  }

  /** Each commit has its own group, because a commit that timed out may follow a later one. */
  static void commitOffsets(Admin admin, List<Long> committedIds) throws Exception {
    var partition = new TopicPartition("input", 0);
    long id = lastId.incrementAndGet();
    admin.alterConsumerGroupOffsets("position-" + id, Map.of(partition, new OffsetAndMetadata(id))).all().get();
    committedIds.add(id);
    for (long expected : List.of(id, chooseElement(committedIds), committedIds.get(Math.max(0, committedIds.size() - 20)))) {
      double startTime = getTime();
      var result = admin.listConsumerGroupOffsets("position-" + expected).partitionsToOffsetAndMetadata().get().get(partition);
      writeEvent("Position", startTime, expected, result == null ? -1 : result.offset());
    }
  }

  static void changeCluster(Admin admin) throws Exception {
    Thread.sleep(200);
    switch (random.nextInt(8)) {
      case 0 -> {
        var partition = new TopicPartition(chooseValue("plain", "compacted"), random.nextInt(PARTITION_COUNT / 2));
        long offset = (long) (admin.listOffsets(Map.of(partition, OffsetSpec.latest())).all().get().get(partition).offset() * chooseValue(0.3, 0.5, 0.5, 1.0));
        writeEvent("DeleteStart", getTime(), partition, offset);
        admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset))).all().get();
        writeEvent("DeleteEnd", getTime(), partition, offset);
      }
      case 1 -> {
        String topic = chooseValue("compacted", "timed", "input");
        var entry = topic.equals("compacted") ? new ConfigEntry("cleanup.policy", chooseValue("compact", "compact,delete", "compact,delete", "compact,delete", "delete"))
            : new ConfigEntry("compression.type", chooseValue("producer", "uncompressed", "gzip", "snappy", "zstd"));
        admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(new AlterConfigOp(entry, AlterConfigOp.OpType.SET)))).all().get();
      }
      default -> {
        var nodes = List.copyOf(admin.describeCluster().nodes().get());
        Map<TopicPartition, Optional<NewPartitionReassignment>> moves = new HashMap<>();
        for (var partition : List.of(chooseElement(PARTITIONS), new TopicPartition(chooseValue("__consumer_offsets", "__transaction_state"), random.nextInt(50)))) {
          moves.put(partition, Optional.of(new NewPartitionReassignment(List.of(chooseElement(nodes).id()))));
        }
        admin.alterPartitionReassignments(moves).all().get();
        writeEvent("Move", getTime());
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    bootstrap = arguments[0];
    Path directory = Path.of(arguments[1]);
    trace = new PrintWriter(Files.newBufferedWriter(directory.resolve("trace.jsonl")));
    var admin = Admin.create(createConfig("default.api.timeout.ms=15000"));
    admin.createTopics(TOPICS.keySet().stream().map(topic -> new NewTopic(topic, PARTITION_COUNT, (short) 1).configs(TOPICS.get(topic))).toList()).all().get();
    startActor("idempotent", () -> produceRecords("linger.ms=0", SHARED_TOPICS, 4, 300, 10));
    startActor("compressed", () -> produceRecords("compression.type=gzip", SHARED_TOPICS, 60, 100, 100));
    startActor("splitting", () -> produceRecords("batch.size=30000", List.of("plain"), 20, 3000, 100));
    startActor("bulk", () -> produceRecords("batch.size=500000", List.of("sized"), 4, Integer.parseInt(arguments[2]), 20));
    for (int index = 0; index < 4; index++) {
      String name = "transactional-" + index, copyName = "copy-" + index, protocol = index < 2 ? "classic" : "consumer";
      String settings = (index < 2 ? " session.timeout.ms=10000" : "") + (index % 2 == 0 ? " group.instance.id=" + copyName : "");
      boolean readCommitted = index != 0;
      startActor(name, () -> runTransactions(name));
      startActor(copyName, () -> copyRecords(protocol, copyName, settings));
      String mode = index == 1 ? "tail" : "seek";
      startActor(mode + "-" + index, () -> readRecords(mode, readCommitted));
    }
    List<Long> committedIds = new ArrayList<>();
    startActor("lookups", () -> lookUpOffsets(admin));
    startActor("positions", () -> commitOffsets(admin, committedIds));
    startActor("changes", () -> changeCluster(admin));
    for (; !Files.exists(directory.resolve("stop")); Thread.sleep(300)) {
      Files.writeString(directory.resolve("progress.new"),
          progressTimes.entrySet().stream().map(entry -> "\"" + entry.getKey() + "\":" + entry.getValue()).collect(Collectors.joining(",", "{", "}")));
      Files.move(directory.resolve("progress.new"), directory.resolve("java.progress"), StandardCopyOption.ATOMIC_MOVE);
    }
    stopping = true;
    for (Thread actor : actors) actor.join(60_000);
    Thread.sleep(13_000); // Exceeds transaction.timeout.ms.
    readRecords("scan", true);
    trace.close();
    Runtime.getRuntime().halt(0);
  }
}
