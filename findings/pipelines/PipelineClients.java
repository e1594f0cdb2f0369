import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;
import org.apache.kafka.streams.*;
import org.apache.kafka.streams.processor.api.*;
import org.apache.kafka.streams.state.*;

/** The Java processes of pipeline-load. Arguments: MODE BOOTSTRAP [PROTOCOL STATE_DIRECTORY | ID]. */
public class PipelineClients {
  public static void main(String[] arguments) throws Exception {
    var config = new Properties();
    config.put("bootstrap.servers", arguments[1]);
    switch (arguments[0]) {
      case "streams" -> runStreams(config, arguments[2], arguments[3]);
      case "copier" -> copyRecords(config, arguments[2]);
      default -> movePartitions(config);
    }
  }

  /** Emits "sequence:count:liveKeyCount", which must be "n:n:1" for the nth record of a key. */
  static void runStreams(Properties config, String protocol, String stateDirectory) {
    config.putAll(Map.of("application.id", "app-" + protocol, "group.protocol", protocol, "state.dir", stateDirectory,
        "processing.guarantee", "exactly_once_v2", "default.key.serde", Serdes.StringSerde.class,
        "default.value.serde", Serdes.StringSerde.class, "repartition.purge.interval.ms", 1000));
    if (protocol.equals("classic")) config.put("session.timeout.ms", 10000);
    var builder = new StreamsBuilder();
    builder.addStateStore(Stores.keyValueStoreBuilder(Stores.persistentKeyValueStore("counts"), Serdes.String(), Serdes.Long()));
    builder.addStateStore(Stores.keyValueStoreBuilder(Stores.inMemoryKeyValueStore("latest"), Serdes.String(), Serdes.Long()));
    builder.<String, String>stream("input").repartition().process(() -> new ContextualProcessor<String, String, String, String>() {
      @Override
      public void process(org.apache.kafka.streams.processor.api.Record<String, String> record) {
        KeyValueStore<String, Long> counts = context().getStateStore("counts"), latest = context().getStateStore("latest");
        long count = Objects.requireNonNullElse(counts.get(record.key()), 0L) + 1, liveKeyCount = 0;
        counts.put(record.key(), count);
        latest.delete(record.key() + "/" + (count - 1));
        latest.put(record.key() + "/" + count, count);
        try (var entries = latest.prefixScan(record.key() + "/", new StringSerializer())) {
          for (; entries.hasNext(); entries.next()) liveKeyCount++;
        }
        context().forward(record.withValue(record.value() + ":" + count + ":" + liveKeyCount));
      }
    }, "counts", "latest").to("output-" + protocol);
    var streams = new KafkaStreams(builder.build(), config);
    streams.setUncaughtExceptionHandler(error -> {
      error.printStackTrace();
      Runtime.getRuntime().halt(3);
      return null;
    });
    streams.start();
  }

  /** An exactly-once copier with KIP-848 and a subscription that the broker resolves. */
  static void copyRecords(Properties config, String transactionalId) {
    config.putAll(Map.of("group.id", "copier", "group.protocol", "consumer", "enable.auto.commit", false,
        "auto.offset.reset", "earliest", "isolation.level", "read_committed", "transactional.id", transactionalId));
    var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
    producer.initTransactions();
    try (var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(new SubscriptionPattern("inp.t"));
      while (true) {
        var records = consumer.poll(Duration.ofMillis(200));
        if (records.isEmpty()) continue;
        producer.beginTransaction();
        records.forEach(record -> producer.send(new ProducerRecord<>("copy", record.key(), record.value())));
        producer.sendOffsetsToTransaction(records.nextOffsets(), consumer.groupMetadata());
        producer.flush();
        producer.commitTransaction();
      }
    }
  }

  static void movePartitions(Properties config) throws Exception {
    var random = new Random();
    config.putAll(Map.of("default.api.timeout.ms", 8000, "request.timeout.ms", 8000));
    for (var admin = Admin.create(config); ; Thread.sleep(4000)) {
      try {
        var nodes = List.copyOf(admin.describeCluster().nodes().get());
        var names = admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get();
        var moves = new HashMap<TopicPartition, Optional<NewPartitionReassignment>>();
        admin.describeTopics(names).allTopicNames().get().forEach((name, topic) -> topic.partitions().forEach(partition -> {
          if (random.nextInt(name.equals("__consumer_offsets") ? 7 : 3) == 0)
            moves.put(new TopicPartition(name, partition.partition()),
                Optional.of(new NewPartitionReassignment(List.of(nodes.get(random.nextInt(nodes.size())).id()))));
        }));
        admin.alterPartitionReassignments(moves).all().get();
        System.out.println("Reassigned partition_count=" + moves.size());
      } catch (java.util.concurrent.ExecutionException error) {
        System.out.println(error);
      }
    }
  }
}
