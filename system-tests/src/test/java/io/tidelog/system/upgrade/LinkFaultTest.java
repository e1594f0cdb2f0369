package io.tidelog.system.upgrade;

import static io.tidelog.system.KafkaClients.createConsumer;
import static io.tidelog.system.KafkaClients.createProducer;
import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.TopicLink;
import io.tidelog.system.CommandRun;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import io.tidelog.system.protocol.differential.ReferenceKafka;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Mixes the faults of two Apache Kafka brokers with relays, pauses and promotions, in an order that
 * {@code -Dlink.seed} selects. Either a promotion refuses, or both logs are equal and have every
 * acknowledged record.
 */
class LinkFaultTest {
  private static final long SEED = Long.getLong("link.seed", 1);
  private static final String COMPACTED = "compacted";
  private static final String TRUNCATED = "truncated";
  private static final List<String> INTACT_TOPICS = List.of("orders", "payments", COMPACTED);
  private static final int KEY_COUNT = 8;

  private enum Step {
    ELECTION,
    CUT,
    TRUNCATION,
    DELETION,
    TRANSACTION,
    PAUSE,
    MOVE,
    PROMOTION
  }

  /** A null {@code value} is a tombstone. */
  private record Entry(String key, String value) {}

  private record Write(String topic, Entry entry, Future<RecordMetadata> result) {}

  private final Random random = new Random(SEED);
  private final List<Write> writes = new ArrayList<>();
  private final List<String> unpromotedTopics = new ArrayList<>(INTACT_TOPICS);
  private final Map<String, Long> deletedOffsetsByTopic = new HashMap<>();
  private final Map<String, Integer> leaderIdsByTopic = new HashMap<>();
  private final Map<String, Integer> ownerIdsByTopic = new HashMap<>();
  private Path secondDataDirectory;

  @AutoClose private ReferenceKafka kafka;
  @AutoClose private TestCluster cluster;
  @AutoClose private Admin kafkaAdmin;
  @AutoClose private Admin tidelogAdmin;
  @AutoClose private KafkaProducer<String, String> directProducer;
  @AutoClose private KafkaProducer<String, String> relayedProducer;
  @AutoClose private KafkaProducer<String, String> transactionalProducer;

  @Test
  void aPromotedTopicEqualsItsSourceAndHasEveryAcknowledgedRecord(@TempDir Path directory)
      throws Exception {
    ReferenceKafka.requireInstallation();
    startClusters(directory);
    List<Step> steps = new ArrayList<>(List.of(Step.values()));
    for (int count = 0; count < 2; count++) {
      steps.addAll(List.of(Step.ELECTION, Step.DELETION, Step.TRANSACTION, Step.MOVE));
    }
    Collections.shuffle(steps, random);
    for (Step step : steps) {
      sendRecords(directProducer, unpromotedTopics);
      sendRecords(relayedProducer, INTACT_TOPICS);
      runStep(step, unpromotedTopics.get(random.nextInt(unpromotedTopics.size())));
    }
    promoteTopics(List.copyOf(unpromotedTopics));
    startLink("promote", "--topics", TRUNCATED).assertExitCode(1);
    try (var admin = cluster.createClusterAdmin()) {
      TestCluster.waitUntil(
          "the truncated topic has failed",
          () ->
              admin.fetchView().topicsByName().get(TRUNCATED).link().state()
                  == TopicLink.State.FAILED);
      relayedProducer.flush();
      for (String topic : INTACT_TOPICS) {
        compareLogs(
            topic, admin.fetchView().topicsByName().get(topic).link().promotion().getEndOffset(0));
      }
    }
  }

  private void startClusters(Path directory) throws IOException {
    var clusterStart =
        CompletableFuture.runAsync(
            () ->
                cluster =
                    TestCluster.startCluster(
                        2,
                        Map.of(
                            "flush.interval.ms",
                            "500",
                            "history.poll.interval.ms",
                            "500",
                            "history.index.interval.ms",
                            "1000")));
    try {
      kafka = new ReferenceKafka(directory);
      secondDataDirectory = kafka.startSecondBroker();
    } finally {
      clusterStart.join();
    }
    kafkaAdmin = Admin.create(Map.of("bootstrap.servers", kafka.getBootstrap()));
    tidelogAdmin = cluster.createKafkaAdmin();
    TestCluster.waitUntil(
        "Kafka has two brokers", () -> getResult(kafkaAdmin.describeCluster().nodes()).size() == 2);
    Map<String, Map<String, String>> configs =
        Map.of(
            COMPACTED,
            Map.of(
                "cleanup.policy",
                "compact",
                "segment.ms",
                "100",
                "min.cleanable.dirty.ratio",
                "0"));
    List<NewTopic> topics =
        new ArrayList<>(List.of(new NewTopic(TRUNCATED, Map.of(0, List.of(2)))));
    for (String topic : INTACT_TOPICS) {
      topics.add(
          new NewTopic(topic, Map.of(0, List.of(1)))
              .configs(configs.getOrDefault(topic, Map.of())));
    }
    getResult(kafkaAdmin.createTopics(topics).all());
    KafkaClients.alterConfig(
        kafkaAdmin,
        new ConfigResource(ConfigResource.Type.BROKER, ""),
        AlterConfigOp.OpType.SET,
        "log.cleaner.backoff.ms",
        "200");
    Map<String, Object> properties = Map.of("delivery.timeout.ms", 600_000, "batch.size", 200);
    directProducer = createProducer(kafka.getBootstrap(), properties);
    relayedProducer = createProducer(cluster.getBootstrap(), properties);
    transactionalProducer =
        createProducer(kafka.getBootstrap(), Map.of("transactional.id", "writer"));
    transactionalProducer.initTransactions();
    sendRecords(
        directProducer, Stream.concat(INTACT_TOPICS.stream(), Stream.of(TRUNCATED)).toList());
    directProducer.flush();
    startLink("create", "--source", kafka.getBootstrap()).assertExitCode(0);
  }

  private void runStep(Step step, String topic) throws Exception {
    switch (step) {
      case ELECTION -> {
        int leaderId = leaderIdsByTopic.merge(topic, 2, (previous, _) -> 3 - previous);
        reassignTopic(kafkaAdmin, topic, leaderId);
      }
      case MOVE ->
          reassignTopic(
              tidelogAdmin, topic, ownerIdsByTopic.merge(topic, 1, (previous, _) -> 1 - previous));
      case CUT -> {
        signalSecondBroker("-STOP");
        sendRecords(relayedProducer, INTACT_TOPICS);
        Thread.sleep(random.nextLong(500, 2000));
        signalSecondBroker("-CONT");
      }
      case TRUNCATION -> truncateTopic();
      case DELETION -> deleteRecords(topic);
      case TRANSACTION -> writeTransaction();
      case PAUSE -> {
        startLink("pause").assertExitCode(0);
        sendRecords(directProducer, unpromotedTopics);
        writeTransaction();
        unpromotedTopics.forEach(this::deleteRecords);
        startLink("resume").assertExitCode(0);
      }
      case PROMOTION -> promoteTopics(List.of(topic));
    }
  }

  private void sendRecords(KafkaProducer<String, String> producer, List<String> topics) {
    for (String topic : topics) {
      for (int count = random.nextInt(5, 20); count > 0; count--) {
        writes.add(sendRecord(producer, topic));
      }
    }
  }

  private Write sendRecord(KafkaProducer<String, String> producer, String topic) {
    var entry =
        new Entry(
            "key" + random.nextInt(KEY_COUNT),
            random.nextInt(10) == 0 ? null : "value" + random.nextLong());
    return new Write(
        topic, entry, producer.send(new ProducerRecord<>(topic, 0, entry.key(), entry.value())));
  }

  private void writeTransaction() {
    transactionalProducer.beginTransaction();
    List<Write> pending =
        unpromotedTopics.stream().map(topic -> sendRecord(transactionalProducer, topic)).toList();
    transactionalProducer.flush();
    if (random.nextBoolean()) {
      transactionalProducer.commitTransaction();
      writes.addAll(pending);
    } else {
      transactionalProducer.abortTransaction();
    }
  }

  private static void reassignTopic(Admin admin, String topic, int brokerId) {
    getResult(
        admin
            .alterPartitionReassignments(
                Map.of(
                    new TopicPartition(topic, 0),
                    Optional.of(new NewPartitionReassignment(List.of(brokerId)))))
            .all());
  }

  private void signalSecondBroker(String signal) {
    CommandRun.startCommand(
            new ProcessBuilder("kill", signal, String.valueOf(kafka.getSecondBroker().pid())))
        .assertExitCode(0);
  }

  /** Deletes up to the newest direct write, which the copy may not have yet. */
  private void deleteRecords(String topic) {
    if (!topic.equals(COMPACTED)) {
      Write write = sendRecord(directProducer, topic);
      writes.add(write);
      long offset = Math.max(0, getResult(write.result()).offset() - random.nextInt(20));
      deletedOffsetsByTopic.merge(
          topic,
          KafkaClients.deleteRecords(kafkaAdmin, new TopicPartition(topic, 0), offset),
          Math::max);
    }
  }

  /** The source loses a relayed record, and assigns its offset to another one. */
  private void truncateTopic() throws IOException {
    Path segment = secondDataDirectory.resolve(TRUNCATED + "-0/00000000000000000000.log");
    long sizeBytes = Files.size(segment);
    getResult(sendRecord(relayedProducer, TRUNCATED).result());
    kafka.getSecondBroker().destroy();
    kafka.getSecondBroker().onExit().join();
    try (var file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      file.truncate(sizeBytes);
    }
    // Kafka then rebuilds its indexes and producer state from the segment.
    try (Stream<Path> files = Files.list(segment.getParent())) {
      for (Path file :
          files.filter(path -> path.toString().matches(".*(index|snapshot)")).toList()) {
        Files.delete(file);
      }
    }
    var _ = kafka.startSecondBroker();
    getResult(sendRecord(directProducer, TRUNCATED).result());
  }

  /**
   * The relayed writes continue. A transaction's marker follows its response, so one may refuse.
   */
  private void promoteTopics(List<String> topics) {
    directProducer.flush();
    TestCluster.waitUntil(
        "the promotion of " + topics + " succeeds",
        () -> {
          CommandRun promotion = startLink("promote", "--topics", String.join("|", topics));
          sendRecords(new Random(SEED), topics, promotion.getProcess());
          return promotion.getProcess().exitValue() == 0;
        });
    unpromotedTopics.removeAll(topics);
  }

  /** Has a generator of its own, since the number of records depends on the timing. */
  private void sendRecords(Random keys, List<String> topics, Process promotion) {
    while (promotion.isAlive()) {
      for (String topic : topics) {
        var entry = new Entry("key" + keys.nextInt(KEY_COUNT), "during" + writes.size());
        writes.add(
            new Write(
                topic,
                entry,
                relayedProducer.send(new ProducerRecord<>(topic, 0, entry.key(), entry.value()))));
      }
      LockSupport.parkNanos(100_000_000);
    }
  }

  private void compareLogs(String topic, long promotionOffset) {
    String context = "topic=%s, link.seed=%d".formatted(topic, SEED);
    NavigableMap<Long, Entry> acknowledged = new TreeMap<>();
    for (Write write : writes) {
      if (write.topic().equals(topic)) {
        long offset = getResult(write.result()).offset();
        assertEquals(null, acknowledged.put(offset, write.entry()), context + ", offset=" + offset);
      }
    }
    long startOffset = deletedOffsetsByTopic.getOrDefault(topic, 0L);
    NavigableMap<Long, Entry> expected = acknowledged.tailMap(startOffset, true);
    NavigableMap<Long, Entry> source = readLog(kafka.getBootstrap(), topic);
    NavigableMap<Long, Entry> copy = readLog(cluster.getBootstrap(), topic);
    assertTrue(source.tailMap(promotionOffset).isEmpty(), context);
    if (topic.equals(COMPACTED)) {
      assertEquals(computeTable(expected.headMap(promotionOffset)), computeTable(source), context);
      assertEquals(computeTable(expected), computeTable(copy), context);
      assertTrue(expected.entrySet().containsAll(copy.entrySet()), context);
    } else {
      assertEquals(expected.headMap(promotionOffset), source.tailMap(startOffset), context);
      assertEquals(expected, copy, context);
    }
  }

  private static Map<String, String> computeTable(Map<Long, Entry> log) {
    Map<String, String> table = new TreeMap<>();
    log.values().forEach(entry -> table.compute(entry.key(), (_, _) -> entry.value()));
    return table;
  }

  private static NavigableMap<Long, Entry> readLog(String bootstrap, String topic) {
    try (var consumer =
        createConsumer(
            bootstrap,
            Map.of("isolation.level", "read_committed", "auto.offset.reset", "earliest"))) {
      var partition = new TopicPartition(topic, 0);
      consumer.assign(List.of(partition));
      long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
      return KafkaClients.pollToEnd(consumer, _ -> endOffset).stream()
          .collect(
              Collectors.toMap(
                  record -> record.offset(),
                  record -> new Entry(record.key(), record.value()),
                  (first, _) -> first,
                  TreeMap::new));
    }
  }

  private CommandRun startLink(String command, String... options) {
    return CommandRun.startCommand(
        Map.of(),
        Stream.concat(
                Stream.of("link", command, "kafka", "--dir", cluster.getDirectory()),
                Stream.of(options))
            .toArray());
  }
}
