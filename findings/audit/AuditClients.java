import java.io.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;
import java.util.zip.CRC32;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.*;
import org.apache.kafka.common.record.internal.*;
import org.apache.kafka.common.serialization.*;
import org.apache.kafka.common.utils.Utils;

/** Java clients that write each request and result to DIRECTORY/java.jsonl. Arguments: BOOTSTRAP DIRECTORY. */
public final class AuditClients {
  static final List<String> TOPICS = List.of("plain", "compact", "both", "altered", "sized");
  static final List<TopicPartition> PARTITIONS = TOPICS.stream().flatMap(topic -> Stream.of(0, 1).map(index -> new TopicPartition(topic, index))).toList();
  static final List<String> CODECS = List.of("none", "gzip", "snappy", "lz4", "zstd");
  static final int LARGE_VALUE_BYTES = Integer.getInteger("large.value.bytes", 100_000);
  static final Map<String, Double> PROGRESS_TIMES = new ConcurrentHashMap<>();
  static final Map<TopicPartition, long[]> OFFSET_RANGES = new ConcurrentHashMap<>();
  static final long START_TIME_MS = System.currentTimeMillis();
  static String bootstrap;
  static Path directory;
  static PrintWriter output;

  interface Task {
    void run() throws Exception;
  }

  static double getTime() { return System.nanoTime() / 1e9; }
  static int chooseInt(int bound) { return ThreadLocalRandom.current().nextInt(bound); }
  static <T> T chooseElement(List<T> elements) { return elements.get(chooseInt(elements.size())); }
  static boolean isRunning() { return !Files.exists(directory.resolve("stop")); }
  static void recordProgress() { PROGRESS_TIMES.put(Thread.currentThread().getName(), getTime()); }

  static String encodeJson(Object value) {
    return switch (value) {
      case null -> "null";
      case Number _, Boolean _ -> value.toString();
      case List<?> list -> list.stream().map(AuditClients::encodeJson).collect(Collectors.joining(",", "[", "]"));
      default -> '"' + value.toString().replaceAll("[\"\\\\\\p{Cntrl}]", " ") + '"';
    };
  }

  static void recordEvent(String type, double startTime, Object... fields) {
    output.println(encodeJson(Arrays.asList(type, Thread.currentThread().getName(), startTime, getTime(), Arrays.asList(fields))));
  }

  static long computeChecksum(byte[] value) {
    var checksum = new CRC32();
    checksum.update(value == null ? new byte[0] : value);
    return value == null ? -1 : checksum.getValue();
  }

  static Thread startLoop(String name, int intervalMs, Task task) {
    PROGRESS_TIMES.put(name, 0.0);
    return Thread.ofPlatform().name(name).start(() -> {
      while (isRunning()) {
        double startTime = getTime();
        try {
          Thread.sleep(intervalMs);
          task.run();
          recordProgress();
        } catch (Exception error) {
          recordEvent("error", startTime, error + " " + error.getCause());
        }
      }
    });
  }

  static KafkaProducer<byte[], byte[]> createProducer(String transactionalId) {
    Map<String, Object> config = new HashMap<>(Map.of("bootstrap.servers", bootstrap, "compression.type", chooseElement(CODECS), "linger.ms", chooseInt(30),
        "max.request.size", 20 << 20, "request.timeout.ms", 5000, "delivery.timeout.ms", 120_000));
    if (transactionalId != null) config.putAll(Map.of("transactional.id", transactionalId, "transaction.timeout.ms", 25_000));
    return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
  }

  static void sendRecords(KafkaProducer<byte[], byte[]> producer, String producerName, String transaction) {
    TopicPartition partition = chooseElement(PARTITIONS);
    for (int count = 1 + chooseInt(8); count > 0; count--) {
      // Keys go out of use, so that tombstones expire and old records remain the last of their key.
      String id = Long.toHexString(ThreadLocalRandom.current().nextLong());
      String key = "k" + ((System.currentTimeMillis() / 500 + chooseInt(chooseElement(List.of(3, 60)))) % 100_000);
      byte[] value = chooseInt(4) == 0 ? null : new byte[chooseInt(chooseInt(300) == 0 ? LARGE_VALUE_BYTES : 200)];
      if (value != null && chooseInt(2) == 0) ThreadLocalRandom.current().nextBytes(value);
      long timestamp = System.currentTimeMillis() + (chooseInt(20) == 0 ? chooseInt(20_000) - 17_000 : 0);
      recordEvent("send", getTime(), id, partition, key, computeChecksum(value), timestamp, transaction, producerName);
      producer.send(new ProducerRecord<>(partition.topic(), partition.partition(), timestamp, key.getBytes(), value, List.of(new RecordHeader("id", id.getBytes()))),
          (result, error) -> recordEvent("ack", getTime(), id, error == null ? result.offset() : -1, error));
    }
  }

  static void runProducer() throws Exception {
    String producerName = UUID.randomUUID().toString();
    try (var producer = createProducer(null)) {
      for (int count = 0; count < 1500 && isRunning(); count++) {
        sendRecords(producer, producerName, null);
        Thread.sleep(25);
        if (count % 100 == 99) {
          producer.flush();
          recordProgress();
        }
      }
    }
  }

  /** Each transaction commits its own number as the offset of the group that has the thread's name. */
  static void runTransactions(int maxDurationMs) throws Exception {
    String name = Thread.currentThread().getName();
    var producer = createProducer(name);
    try {
      producer.initTransactions();
      while (isRunning()) {
        long number = System.nanoTime();
        String transaction = name + ":" + number;
        producer.beginTransaction();
        for (int count = 1 + chooseInt(5); count > 0; count--) {
          sendRecords(producer, transaction, transaction);
          Thread.sleep(chooseInt(maxDurationMs / 5));
        }
        producer.sendOffsetsToTransaction(Map.of(PARTITIONS.getFirst(), new OffsetAndMetadata(number)), createGroupMetadata(name));
        if (chooseInt(60) == 0) return; // The next instance fences this one.
        boolean commit = chooseInt(3) > 0;
        if (commit || chooseInt(3) > 0) producer.flush();
        recordEvent("end_request", getTime(), transaction, commit);
        if (commit) producer.commitTransaction(); else producer.abortTransaction();
        recordEvent("end_result", getTime(), transaction, commit);
        recordProgress();
      }
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  @SuppressWarnings("removal")
  static ConsumerGroupMetadata createGroupMetadata(String groupId) { return new ConsumerGroupMetadata(groupId); }

  static long chooseOffset(TopicPartition partition) {
    long[] range = OFFSET_RANGES.getOrDefault(partition, new long[2]);
    int size = (int) (range[1] - range[0]) + 1;
    return switch (chooseInt(4)) {
      case 0 -> range[0] + chooseInt(Math.min(size, 5));
      case 1 -> range[1] - chooseInt(Math.min(size, 300));
      default -> range[0] + chooseInt(size);
    };
  }

  /** Returns the next offset, or -1 after an error. */
  static long fetchRecords(Wire wire, TopicPartition partition, long offset, boolean committed, int maxBytes) throws IOException {
    var request = new FetchRequestData().setMaxWaitMs(300).setMinBytes(1).setIsolationLevel((byte) (committed ? 1 : 0)).setTopics(List.of(
        new FetchRequestData.FetchTopic().setTopic(partition.topic()).setPartitions(List.of(
            new FetchRequestData.FetchPartition().setPartition(partition.partition()).setFetchOffset(offset).setPartitionMaxBytes(maxBytes)))));
    double startTime = getTime();
    var result = wire.<FetchResponseData>sendRequest(request, 12).responses().getFirst().partitions().getFirst();
    if (result.errorCode() != 0) {
      if (result.errorCode() != 6) recordEvent("fetch_error", startTime, partition, offset, result.errorCode());
      return -1;
    }
    var aborted = new ArrayList<>(Objects.requireNonNullElse(result.abortedTransactions(), List.of()));
    Set<Long> abortedProducerIds = new HashSet<>();
    List<Object> records = new ArrayList<>(), markers = new ArrayList<>();
    long nextOffset = offset;
    for (var batch : ((MemoryRecords) Objects.requireNonNullElse(result.records(), MemoryRecords.EMPTY)).batches()) {
      batch.ensureValid();
      aborted.removeIf(entry -> entry.firstOffset() <= batch.lastOffset() && (abortedProducerIds.add(entry.producerId()) || true));
      nextOffset = Math.max(nextOffset, batch.nextOffset());
      for (var record : batch) {
        if (batch.isControlBatch()) {
          markers.add(List.of(record.offset(), record.timestamp()));
          if (ControlRecordType.parse(record.key()) == ControlRecordType.ABORT) abortedProducerIds.remove(batch.producerId());
        } else if (record.offset() >= offset && !(batch.isTransactional() && abortedProducerIds.contains(batch.producerId()))) {
          records.add(List.of(record.offset(), new String(record.headers()[0].value()), record.timestamp(), computeChecksum(Utils.toNullableArray(record.value()))));
        }
      }
    }
    OFFSET_RANGES.put(partition, new long[] {result.logStartOffset(), result.highWatermark()});
    recordEvent("bounds", startTime, partition, result.logStartOffset(), result.lastStableOffset(), result.highWatermark(), wire.address);
    recordEvent("read", startTime, partition, offset, nextOffset, committed, records, markers);
    return nextOffset;
  }

  static void listOffset(Wire wire, TopicPartition partition, long timestamp) throws IOException {
    var request = new ListOffsetsRequestData().setReplicaId(-1).setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic().setName(partition.topic())
        .setPartitions(List.of(new ListOffsetsRequestData.ListOffsetsPartition().setPartitionIndex(partition.partition()).setTimestamp(timestamp)))));
    double startTime = getTime();
    var result = wire.<ListOffsetsResponseData>sendRequest(request, 7).topics().getFirst().partitions().getFirst();
    if (result.errorCode() == 0) {
      recordEvent("lookup", startTime, partition, timestamp, result.offset(), result.timestamp());
      if (timestamp == -2) OFFSET_RANGES.compute(partition, (_, range) -> new long[] {result.offset(), Math.max(result.offset(), range == null ? 0 : range[1])});
    }
  }

  static List<Wire> createConnections() { return Stream.of(bootstrap.split(",")).map(address -> new Wire(address, 4000)).toList(); }

  /** Records each run of delivered records as one read, so that a skipped record counts as missing. */
  static void runGroupMember(String protocol) {
    Map<String, Object> config = Map.of("bootstrap.servers", bootstrap, "group.id", protocol, "group.protocol", protocol, "isolation.level", "read_committed",
        "auto.offset.reset", "earliest", "enable.auto.commit", false, "request.timeout.ms", 5000);
    double startTime = getTime();
    Map<TopicPartition, Long> positions = new HashMap<>();
    try (var consumer = new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.subscribe(TOPICS, new ConsumerRebalanceListener() {
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) { partitions.forEach(positions::remove); }
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) { partitions.forEach(positions::remove); }
      });
      for (double deadline = startTime + 20 + chooseInt(60); getTime() < deadline && isRunning(); ) {
        var records = consumer.poll(Duration.ofMillis(500));
        for (TopicPartition partition : records.partitions()) {
          var list = records.records(partition);
          List<Object> rows = list.stream().<Object>map(record -> List.of(record.offset(), new String(record.headers().lastHeader("id").value()), record.timestamp(), computeChecksum(record.value()))).toList();
          recordEvent("read", startTime, partition, positions.getOrDefault(partition, list.getFirst().offset()), list.getLast().offset() + 1, true, rows, List.of());
          positions.put(partition, list.getLast().offset() + 1);
        }
        if (!records.isEmpty()) {
          consumer.commitSync();
          recordProgress();
          Utils.sleep(100);
        }
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    bootstrap = arguments[0];
    directory = Path.of(arguments[1]);
    output = new PrintWriter(Files.newBufferedWriter(directory.resolve("java.jsonl")));
    Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap, "request.timeout.ms", 5000, "default.api.timeout.ms", 15_000));
    Map<String, String> policies = Map.of("compact", "compact", "both", "compact,delete");
    admin.createTopics(TOPICS.stream().map(topic -> new NewTopic(topic, 2, (short) 1).configs(Map.of("cleanup.policy", policies.getOrDefault(topic, "delete"),
        "delete.retention.ms", "15000", "max.compaction.lag.ms", "4000", "max.message.bytes", "21000000", "retention.bytes", topic.equals("sized") ? "200000" : "-1"))).toList()).all().get();
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      threads.add(startLoop("producer-" + index, 0, AuditClients::runProducer));
      for (String protocol : List.of("classic", "consumer")) threads.add(startLoop("group-" + protocol + "-" + index, 0, () -> runGroupMember(protocol)));
    }
    List<Integer> durationsMs = List.of(100, 200, 1500, 25_000);
    durationsMs.forEach(durationMs -> threads.add(startLoop("txn-" + durationMs, 100, () -> runTransactions(durationMs))));
    for (int index = 0; index < 3; index++) {
      for (Wire wire : createConnections()) {
        boolean lookups = index == 0;
        threads.add(startLoop("wire-" + index + "-" + wire.address, 20, () -> {
          TopicPartition partition = chooseElement(PARTITIONS);
          long timestamp = chooseInt(2) == 0 ? -1 - chooseInt(3) : START_TIME_MS + chooseInt((int) (System.currentTimeMillis() - START_TIME_MS) + 4000);
          if (lookups) listOffset(wire, partition, timestamp);
          else fetchRecords(wire, partition, chooseOffset(partition), chooseInt(3) > 0, chooseElement(List.of(1, 500, 5000, 30_000)));
        }));
      }
    }
    threads.add(startLoop("delete-records", 2500, () -> {
      var partition = new TopicPartition(chooseElement(List.of("plain", "both", "altered")), 1);
      long[] range = OFFSET_RANGES.getOrDefault(partition, new long[2]);
      long offset = chooseInt(12) == 0 ? range[1] : range[0] + chooseInt((int) (range[1] - range[0]) / 3 + 1);
      recordEvent("delete_request", getTime(), partition, offset);
      admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset))).all().get();
      recordEvent("delete_result", getTime(), partition, offset);
    }));
    threads.add(startLoop("alter-configs", 3000, () -> {
      ConfigEntry entry = chooseElement(List.of(new ConfigEntry("cleanup.policy", chooseElement(List.of("delete", "compact", "compact,delete"))),
          new ConfigEntry("compression.type", chooseElement(List.of("producer", "uncompressed", "zstd", "snappy", "lz4", "gzip"))),
          new ConfigEntry("message.timestamp.type", chooseElement(List.of("CreateTime", "LogAppendTime")))));
      admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "altered"), List.of(new AlterConfigOp(entry, AlterConfigOp.OpType.SET)))).all().get();
    }));
    threads.add(startLoop("offset-fetch", 50, () -> {
      String groupId = "txn-" + chooseElement(durationsMs.subList(0, 3));
      double startTime = getTime();
      var position = admin.listConsumerGroupOffsets(groupId, new ListConsumerGroupOffsetsOptions().requireStable(true)).partitionsToOffsetAndMetadata().get().get(PARTITIONS.getFirst());
      if (position != null) recordEvent("position", startTime, groupId, position.offset());
    }));
    threads.add(startLoop("moves", Integer.getInteger("move.interval.ms", 700), () -> {
      TopicPartition partition = chooseInt(2) == 0 || Files.exists(directory.resolve("pause-moves")) ? chooseElement(PARTITIONS) : new TopicPartition(
          chooseElement(List.of("__consumer_offsets", "__transaction_state")),
          Utils.abs(chooseElement(List.of("txn-100", "txn-200", "txn-1500", "txn-25000", "txn-librdkafka", "classic", "consumer")).hashCode()) % 50);
      int brokerId = chooseElement(List.copyOf(admin.describeCluster().nodes().get())).id();
      admin.alterPartitionReassignments(Map.of(partition, Optional.of(new NewPartitionReassignment(List.of(brokerId))))).all().get();
    }));
    while (isRunning()) {
      Files.writeString(directory.resolve("java.new"), PROGRESS_TIMES.entrySet().stream().map(entry -> encodeJson(entry.getKey()) + ":" + entry.getValue()).collect(Collectors.joining(",", "{", "}")));
      Files.move(directory.resolve("java.new"), directory.resolve("java.progress"), StandardCopyOption.ATOMIC_MOVE);
      Thread.sleep(300);
    }
    double deadline = getTime() + 40;
    for (Thread thread : threads) thread.join(Math.max(1, (long) ((deadline - getTime()) * 1000)));
    List<Wire> connections = createConnections();
    for (TopicPartition partition : PARTITIONS) {
      for (boolean committed : List.of(false, true)) {
        long offset = admin.listOffsets(Map.of(partition, OffsetSpec.earliest())).partitionResult(partition).get().offset();
        long endOffset = admin.listOffsets(Map.of(partition, OffsetSpec.latest())).partitionResult(partition).get().offset();
        for (deadline = getTime() + 40; offset < endOffset && getTime() < deadline; ) {
          Wire wire = chooseElement(connections);
          listOffset(wire, partition, -2);
          offset = Math.max(offset, OFFSET_RANGES.get(partition)[0]);
          offset = Math.max(offset, fetchRecords(wire, partition, offset, committed, 1 << 20));
        }
        recordEvent("scan", getTime(), partition, committed, offset, endOffset);
      }
    }
    output.close();
    Runtime.getRuntime().halt(0);
  }
}
