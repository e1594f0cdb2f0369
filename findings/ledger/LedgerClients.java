import java.io.*;
import java.nio.ByteBuffer;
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
import org.apache.kafka.common.message.*;
import org.apache.kafka.common.serialization.*;

/** Records transactions across the exhaustion of their epochs, and consumers that seek and pause. See check_ledger.py. */
public final class LedgerClients {
  interface Task { void runTask() throws Exception; }

  static final List<TopicPartition> PARTITIONS = Stream.of("plain", "keyed", "bulk")
      .flatMap(topic -> IntStream.range(0, 4).mapToObj(index -> new TopicPartition(topic, index))).toList();
  static final AtomicLong NEXT_ID = new AtomicLong(1);
  static final Map<String, Double> PROGRESS = new ConcurrentHashMap<>();
  static final BlockingQueue<String> AGED_IDS = new ArrayBlockingQueue<>(4);
  static final List<Thread> THREADS = new ArrayList<>();
  static volatile boolean stopped;
  static String bootstrap;
  static PrintWriter output;
  static Admin admin;

  static int drawInt(int bound) { return ThreadLocalRandom.current().nextInt(bound); }

  @SafeVarargs
  static <T> T drawValue(T... values) { return values[drawInt(values.length)]; }

  static void recordEvent(Object... fields) {
    output.println(System.nanoTime() / 1000000 + "\t" + Stream.of(fields).map(field -> ("" + field).replace('\n', ' ')).collect(Collectors.joining("\t")));
  }

  static void recordProgress() { PROGRESS.put(Thread.currentThread().getName(), System.nanoTime() / 1e9); }

  static void startLoop(String name, Task task) {
    THREADS.add(Thread.ofPlatform().name(name).daemon().start(() -> {
      while (!stopped) {
        try {
          task.runTask();
        } catch (Exception e) {
          recordEvent("error", name, e + " " + e.getCause());
          java.util.concurrent.locks.LockSupport.parkNanos(200_000_000);
        }
      }
    }));
  }

  static KafkaProducer<String, byte[]> createProducer(Map<String, Object> overrides) {
    var config = new HashMap<String, Object>(Map.of("bootstrap.servers", bootstrap, "request.timeout.ms", 4000, "max.request.size", 30 << 20,
        "compression.type", drawValue("none", "lz4", "zstd", "snappy"), "linger.ms", 0, "metadata.max.age.ms", 5000));
    config.putAll(overrides);
    return new KafkaProducer<>(config, new StringSerializer(), new ByteArraySerializer());
  }

  static KafkaConsumer<String, byte[]> createConsumer(String isolation, Map<String, Object> overrides) {
    var config = new HashMap<String, Object>(Map.of("bootstrap.servers", bootstrap, "request.timeout.ms", 4000,
        "auto.offset.reset", "none", "isolation.level", isolation));
    config.putAll(overrides);
    return new KafkaConsumer<>(config, new StringDeserializer(), new ByteArrayDeserializer());
  }

  static byte[] createValue(long id, int sizeBytes) {
    byte[] value = new byte[sizeBytes];
    new SplittableRandom(id).nextBytes(value);
    return ByteBuffer.wrap(value).putLong(id).putInt(sizeBytes).array();
  }

  /** Returns -1 if the value differs from the one that was sent. */
  static long readId(byte[] value) {
    long id = ByteBuffer.wrap(value).getLong();
    return Arrays.equals(value, createValue(id, value.length)) ? id : -1;
  }

  static Future<RecordMetadata> sendRecord(KafkaProducer<String, byte[]> producer, TopicPartition partition, long transaction, int sizeBytes) {
    long id = NEXT_ID.getAndIncrement();
    String key = drawInt(8) == 0 ? "u" + id : "k" + drawInt(30);
    recordEvent("send", id, partition, transaction, key);
    return producer.send(new ProducerRecord<>(partition.topic(), partition.partition(), key, createValue(id, sizeBytes)),
        (metadata, error) -> recordEvent(error == null ? "ack" : "failure", id, error == null ? metadata.offset() : error));
  }

  /** Raises the epoch of a new transactional id to just below its maximum. */
  static void ageTransactionalId() throws Exception {
    String id = "aged-" + NEXT_ID.getAndIncrement();
    var epoch = new AtomicInteger();
    int targetEpoch = 32752 + drawInt(14);
    List<Thread> workers = IntStream.range(0, 96).mapToObj(index -> Thread.ofVirtual().start(() -> {
      Wire[] wires = Stream.of(bootstrap.split(",")).map(address -> new Wire(address, 3000)).toArray(Wire[]::new);
      for (int broker = 0; !stopped && epoch.get() < targetEpoch - 3 * index; ) {
        try {
          InitProducerIdResponseData response = wires[broker].sendRequest(
              new InitProducerIdRequestData().setTransactionalId(id).setTransactionTimeoutMs(10000), 4);
          if (response.errorCode() == 0) {
            epoch.accumulateAndGet(response.producerEpoch(), Math::max);
            continue;
          }
        } catch (IOException e) {
          // The next broker may be the coordinator.
        }
        broker = (broker + 1) % wires.length;
        java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);
      }
    })).toList();
    for (Thread worker : workers) worker.join();
    while (!stopped && !AGED_IDS.offer(id, 1, TimeUnit.SECONDS)) {}
  }

  @SuppressWarnings("removal")
  static void runTransactions() throws Exception {
    String id = Objects.requireNonNullElse(AGED_IDS.poll(), Thread.currentThread().getName());
    for (int count = 0; count < 40 && !stopped; count++) {
      var producer = createProducer(Map.of("transactional.id", id, "transaction.timeout.ms", drawValue(1000, 8000, 8000), "max.block.ms", 15000));
      try {
        producer.initTransactions();
        while (count++ < 40 && !stopped) {
          long transaction = NEXT_ID.getAndIncrement();
          producer.beginTransaction();
          for (int round = drawInt(4); round >= 0; round--) {
            for (int index = drawInt(12); index >= 0; index--) sendRecord(producer, PARTITIONS.get(drawInt(10)), transaction, 12 + drawInt(1500));
            sendRecord(producer, PARTITIONS.get(drawInt(10)), transaction, 12).get(20, TimeUnit.SECONDS);
            Thread.sleep(drawInt(60) == 0 ? 1500 : drawInt(10));
          }
          producer.sendOffsetsToTransaction(Map.of(PARTITIONS.getFirst(), new OffsetAndMetadata(transaction)), new ConsumerGroupMetadata(id));
          if (drawInt(15) == 0) break;
          if (drawInt(3) == 0) {
            producer.abortTransaction();
          } else {
            producer.flush();
            recordEvent("committing", transaction, id);
            producer.commitTransaction();
            recordEvent("committed", transaction, id);
          }
          recordProgress();
        }
      } catch (Exception e) {
        recordEvent("error", "transaction", e + " " + e.getCause(), id);
      } finally {
        producer.close(Duration.ZERO);
      }
    }
    admin.fenceProducers(List.of(id)).all().get();
    var offset = admin.listConsumerGroupOffsets(id, new ListConsumerGroupOffsetsOptions().requireStable(true))
        .partitionsToOffsetAndMetadata().get().get(PARTITIONS.getFirst());
    recordEvent("offset", id, offset == null ? -1 : offset.offset(), admin.describeTransactions(List.of(id)).description(id).get().producerEpoch());
  }

  static void recordRead(String name, String isolation, TopicPartition partition, long start, long end, ConsumerRecords<String, byte[]> records) {
    recordEvent("read", name, isolation, partition, start, end,
        records.records(partition).stream().map(record -> record.offset() + ":" + readId(record.value())).collect(Collectors.joining(",")));
  }

  static void runConsumer() {
    String isolation = drawValue("read_committed", "read_committed", "read_uncommitted");
    try (var consumer = createConsumer(isolation, Map.of("fetch.min.bytes", drawValue(1, 20000, 300000, 5000000), "fetch.max.wait.ms", drawValue(5, 100, 1000),
        "max.partition.fetch.bytes", drawValue(500, 30000, 1 << 20), "fetch.max.bytes", drawValue(10000, 200000, 8 << 20), "max.poll.records", drawValue(20, 500)))) {
      consumer.assign(PARTITIONS);
      var ends = consumer.endOffsets(PARTITIONS);
      var positions = new HashMap<>(ends);
      positions.forEach(consumer::seek);
      for (int count = 0; count < 300 && !stopped; count++) {
        TopicPartition selected = PARTITIONS.get(drawInt(PARTITIONS.size()));
        switch (drawInt(20)) {
          case 0, 1 -> {
            positions.put(selected, Math.max(0, ends.get(selected) - drawInt(drawValue(200, ends.get(selected).intValue() + 1))));
            consumer.seek(selected, positions.get(selected));
          }
          case 2 -> consumer.pause(List.of(selected));
          case 3, 4, 5 -> consumer.resume(List.of(selected));
          default -> {}
        }
        var records = consumer.poll(Duration.ofMillis(30));
        for (TopicPartition partition : records.partitions()) {
          long end = records.nextOffsets().get(partition).offset();
          recordRead(Thread.currentThread().getName(), isolation, partition, positions.put(partition, end), end, records);
          recordProgress();
        }
        java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
      }
    }
  }

  static void scanPartitions(String isolation) {
    try (var consumer = createConsumer(isolation, Map.of()); var uncommitted = createConsumer("read_uncommitted", Map.of())) {
      var ends = uncommitted.endOffsets(PARTITIONS);
      var positions = new HashMap<TopicPartition, Long>();
      PARTITIONS.forEach(partition -> positions.put(partition, 0L));
      consumer.assign(PARTITIONS);
      positions.forEach(consumer::seek);
      while (PARTITIONS.stream().anyMatch(partition -> positions.get(partition) < ends.get(partition))) {
        var records = consumer.poll(Duration.ofMillis(300));
        for (TopicPartition partition : PARTITIONS) {
          long end = consumer.position(partition);
          if (end != positions.get(partition)) recordRead("scan", isolation, partition, positions.put(partition, end), end, records);
        }
      }
      recordEvent("scanned", isolation);
    }
  }

  public static void main(String[] arguments) throws Exception {
    bootstrap = arguments[0];
    Path directory = Path.of(arguments[1]);
    int bulkBytesPerMs = Integer.parseInt(arguments[2]);
    output = new PrintWriter(Files.newBufferedWriter(directory.resolve("record.tsv")));
    admin = Admin.create(Map.of("bootstrap.servers", bootstrap, "request.timeout.ms", 4000, "default.api.timeout.ms", 15000));
    admin.createTopics(List.of(new NewTopic("plain", 4, (short) 1),
        new NewTopic("bulk", 4, (short) 1).configs(Map.of("max.message.bytes", "" + (30 << 20))),
        new NewTopic("keyed", 4, (short) 1).configs(Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "2000", "delete.retention.ms", "0")))).all().get();
    startLoop("aging", LedgerClients::ageTransactionalId);
    for (int index = 0; index < 5; index++) {
      startLoop("transaction-" + index, LedgerClients::runTransactions);
      startLoop("consumer-" + index, LedgerClients::runConsumer);
    }
    var producer = createProducer(Map.of("compression.type", "none", "delivery.timeout.ms", 600000, "max.block.ms", 600000));
    startLoop("bulk", () -> {
      Future<RecordMetadata> result = null;
      for (int count = 0; count < 20; count++) {
        int sizeBytes = 12 + drawInt(bulkBytesPerMs * (drawInt(200) == 0 ? 2000 : 30));
        sendRecord(producer, PARTITIONS.get(drawInt(8)), 0, 100);
        result = sendRecord(producer, PARTITIONS.get(8 + drawInt(4)), 0, sizeBytes);
        Thread.sleep(sizeBytes / bulkBytesPerMs);
      }
      result.get();
      recordProgress();
    });
    startLoop("moves", () -> {
      Thread.sleep(400);
      var moves = new HashMap<TopicPartition, Optional<NewPartitionReassignment>>();
      for (int count = 0; count < 10; count++) {
        moves.put(count == 0 ? PARTITIONS.get(drawInt(PARTITIONS.size())) : new TopicPartition(drawValue("__consumer_offsets", "__transaction_state"), drawInt(50)),
            Optional.of(new NewPartitionReassignment(List.of(drawInt(3)))));
      }
      admin.alterPartitionReassignments(moves).all().get();
    });
    while (!Files.exists(directory.resolve("stop"))) {
      Files.writeString(directory.resolve("progress.new"), PROGRESS.entrySet().stream()
          .map(entry -> "\"" + entry.getKey() + "\":" + entry.getValue()).collect(Collectors.joining(",", "{", "}")));
      Files.move(directory.resolve("progress.new"), directory.resolve("java.progress"), StandardCopyOption.ATOMIC_MOVE);
      output.flush();
      Thread.sleep(300);
    }
    stopped = true;
    for (Thread thread : THREADS) thread.join(60000);
    producer.close();
    scanPartitions("read_committed");
    scanPartitions("read_uncommitted");
    output.close();
    System.exit(0);
  }
}
