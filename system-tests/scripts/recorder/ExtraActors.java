import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.*;

/** Share consumers, a lagging consumer, and producers without idempotence. */
final class ExtraActors {
  static final Map<String, String> SHARE_TOPICS = Map.of("share-plain", "plain", "share-txn", "txn");
  static volatile boolean shareEnabled;

  static void startActors() throws Exception {
    Admin admin = Admin.create(StockActors.createConfig("extra-admin", StockActors.SHORT_TIMEOUT));
    admin.createTopics(List.of(new NewTopic("loose", 4, (short) 1), new NewTopic("home", 4, (short) 1), new NewTopic("bulk", 48, (short) 1))).all().get();
    startProducer("loose", "loose", 4, 5, 1, Map.of("enable.idempotence", false, "acks", "1", "request.timeout.ms", 3000));
    startProducer("bulk", "bulk", 48, 2, 150, Map.of("linger.ms", 0));
    for (String protocol : List.of("classic", "consumer")) {
      startLaggingConsumer(protocol);
    }
    Recorder.startActor("extra-mover", 1500, () -> {
      List<Node> nodes = List.copyOf(admin.describeCluster().nodes().get());
      String topic = Recorder.chooseElement(List.of("loose", "home", "bulk"));
      admin.alterPartitionReassignments(Map.of(new TopicPartition(topic, Recorder.chooseInt(4)),
          Optional.of(new NewPartitionReassignment(List.of(Recorder.chooseElement(nodes).id()))))).all().get();
      Recorder.reportProgress(Recorder.getTime());
    });
    Recorder.startActor("share-setup", 500, () -> {
      if (!shareEnabled && Files.exists(Recorder.directory.resolve("share-enabled"))) {
        for (String group : SHARE_TOPICS.keySet()) {
          admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.GROUP, group), Map.of("share.auto.offset.reset", "earliest",
              "share.isolation.level", "read_committed", "share.delivery.count.limit", "10").entrySet().stream()
              .map(entry -> new AlterConfigOp(new ConfigEntry(entry.getKey(), entry.getValue()), AlterConfigOp.OpType.SET)).toList())).all().get();
        }
        Thread.sleep(2000);
        shareEnabled = true;
      }
      Recorder.reportProgress(Recorder.getTime());
    });
    for (String group : SHARE_TOPICS.keySet()) {
      for (int index = 0; index < 2; index++) {
        Recorder.startActor(group + "-" + index, 300, () -> {
          if (!shareEnabled) {
            Recorder.reportProgress(Recorder.getTime());
            return;
          }
          try (var consumer = createShareConsumer(group)) {
            for (double endTime = Recorder.getTime() + 40 + Recorder.chooseInt(80); !Recorder.stopping && Recorder.getTime() < endTime; ) {
              pollShareRecords(consumer, group, true);
            }
          }
        });
      }
    }
  }

  static KafkaShareConsumer<byte[], byte[]> createShareConsumer(String group) {
    var consumer = new KafkaShareConsumer<>(StockActors.createConfig(Recorder.getActor(), Map.of("group.id", group,
        "share.acknowledgement.mode", "explicit", "request.timeout.ms", 6000)), new ByteArrayDeserializer(), new ByteArrayDeserializer());
    consumer.subscribe(List.of(SHARE_TOPICS.get(group)));
    return consumer;
  }

  static int pollShareRecords(ShareConsumer<byte[], byte[]> consumer, String group, boolean releases) throws Exception {
    double startTime = Recorder.getTime();
    var records = consumer.poll(Duration.ofMillis(500));
    double deliveryTime = Recorder.getTime();
    Map<TopicPartition, List<List<Object>>> deliveries = new HashMap<>();
    for (var record : records) {
      int choice = releases ? Recorder.chooseInt(40) : 2;
      var type = choice == 0 ? AcknowledgeType.RELEASE : choice == 1 ? AcknowledgeType.REJECT : AcknowledgeType.ACCEPT;
      consumer.acknowledge(record, type);
      deliveries.computeIfAbsent(new TopicPartition(record.topic(), record.partition()), _ -> new ArrayList<>())
          .add(List.of(record.offset(), Recorder.readId(record.headers().toArray(), record.value()), record.deliveryCount().get(), type));
    }
    Map<TopicPartition, String> errors = new HashMap<>();
    try {
      if (!records.isEmpty()) {
        Thread.sleep(releases ? Recorder.chooseInt(150) : 0);
        consumer.commitSync(Duration.ofSeconds(20)).forEach((partition, error) -> errors.put(partition.topicPartition(), Recorder.describeError(error.orElse(null))));
      }
    } finally {
      deliveries.forEach((partition, entries) -> {
        String error = errors.getOrDefault(partition, "no result");
        Recorder.recordEvent("share", startTime, "group", group, "partition", partition, "records", entries, "delivered", deliveryTime, "error", error);
        if (error == null) {
          Recorder.PROGRESS_TIMES.put(group + "/" + partition, startTime);
        }
      });
    }
    Recorder.reportProgress(startTime);
    return records.count();
  }

  /** Reads each group until it has been idle for longer than the lock duration. */
  static void drainShareGroups() throws Exception {
    List<Thread> threads = new ArrayList<>();
    for (String group : shareEnabled ? SHARE_TOPICS.keySet() : Set.<String>of()) {
      threads.add(Thread.ofPlatform().name(group + "-final").start(() -> {
        try (var consumer = createShareConsumer(group)) {
          for (double lastTime = Recorder.getTime(); Recorder.getTime() < lastTime + 35; ) {
            lastTime = pollShareRecords(consumer, group, false) > 0 ? Recorder.getTime() : lastTime;
          }
        } catch (Exception e) {
          e.printStackTrace();
        }
      }));
    }
    for (Thread thread : threads) {
      thread.join();
    }
  }

  static void startProducer(String name, String topic, int partitionCount, int intervalMs, int repeatCount, Map<String, Object> overrides) {
    var producer = StockActors.createProducer(StockActors.createConfig(name, overrides));
    Recorder.startActor(name, intervalMs, () -> {
      String id = Recorder.allocateId();
      double startTime = Recorder.getTime();
      int index = Recorder.chooseInt(1 + Recorder.chooseInt(partitionCount));
      producer.send(new ProducerRecord<>(topic, index, id.getBytes(), (id + "|").repeat(repeatCount).getBytes()), (metadata, error) -> {
        Recorder.recordEvent("extra_ack", startTime, "actor", name, "partition", topic + "-" + index, "id", id,
            "offset", error == null ? metadata.offset() : -1, "error", Recorder.describeError(error));
        if (error == null) {
          Recorder.PROGRESS_TIMES.put(name, startTime);
        }
      });
    });
  }

  static String readKey(ConsumerRecord<byte[], byte[]> record) {
    String id = new String(record.key());
    return new String(record.value()).equals((id + "|").repeat(record.topic().equals("bulk") ? 150 : 1)) ? id : "corrupt/" + id;
  }

  static void recordRecords(String type, double startTime, ConsumerRecords<byte[], byte[]> records) {
    for (TopicPartition partition : records.partitions()) {
      Recorder.recordEvent(type, startTime, "partition", partition, "records",
          records.records(partition).stream().map(record -> List.of(record.offset(), readKey(record))).toList());
    }
  }

  /** Stays 40 s behind the producer, which exceeds the hot cache. */
  static void startLaggingConsumer(String protocol) {
    String name = "lagging-" + protocol;
    var consumer = StockActors.createConsumer(name, protocol.equals("classic"), "group.id", name, "group.protocol", protocol,
        "max.partition.fetch.bytes", 50_000, "fetch.max.bytes", 400_000, "request.timeout.ms", 6000);
    var partitions = java.util.stream.IntStream.range(0, 48).mapToObj(index -> new TopicPartition("bulk", index)).toList();
    consumer.assign(partitions);
    partitions.forEach(partition -> consumer.seek(partition, 0));
    Map<TopicPartition, Long> timestamps = new HashMap<>();
    Recorder.startActor(name, 20, () -> {
      double startTime = Recorder.getTime();
      consumer.resume(partitions);
      consumer.pause(partitions.stream().filter(partition -> timestamps.getOrDefault(partition, 0L) > System.currentTimeMillis() - 40_000).toList());
      var records = consumer.poll(Duration.ofMillis(200));
      records.forEach(record -> timestamps.put(new TopicPartition("bulk", record.partition()), record.timestamp()));
      recordRecords("extra_read", startTime, records);
      if (!records.isEmpty() || !consumer.paused().isEmpty()) {
        Recorder.reportProgress(startTime);
      }
    });
  }

  static void scanTopics() {
    try (var consumer = StockActors.createConsumer("extra-scan", false, "max.poll.records", 5000)) {
      var partitions = java.util.stream.Stream.of("loose", "home", "bulk").flatMap(topic -> consumer.partitionsFor(topic).stream())
          .map(info -> new TopicPartition(info.topic(), info.partition())).toList();
      consumer.assign(partitions);
      partitions.forEach(partition -> consumer.seek(partition, 0));
      var endOffsets = consumer.endOffsets(partitions);
      while (partitions.stream().anyMatch(partition -> consumer.position(partition) < endOffsets.get(partition))) {
        recordRecords("extra_scan", Recorder.getTime(), consumer.poll(Duration.ofMillis(300)));
      }
    }
  }
}
