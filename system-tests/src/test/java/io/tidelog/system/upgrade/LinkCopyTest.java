package io.tidelog.system.upgrade;

import static io.tidelog.system.KafkaClients.createConsumer;
import static io.tidelog.system.KafkaClients.createProducer;
import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.KafkaClients.pollRecords;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.common.Address;
import io.tidelog.system.CommandRun;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import io.tidelog.system.compatibility.WireClient;
import io.tidelog.system.protocol.differential.ReferenceKafka;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A link's records, with Apache Kafka as the source. The steps share its two clusters. */
class LinkCopyTest {
  private static final TopicPartition PLAIN = new TopicPartition("plain", 0);
  private static final String COMPACTED = "compacted";
  private static final String RECOMPRESSED = "recompressed";

  @AutoClose private ReferenceKafka kafka;
  @AutoClose private TestCluster cluster;
  @AutoClose private Admin kafkaAdmin;
  @TempDir private Path directory;

  @Test
  void copiesEveryOffsetRelaysWritesAndRecognizesRetriesAfterThePromotion() throws IOException {
    ReferenceKafka.requireInstallation();
    var clusterStart =
        CompletableFuture.runAsync(() -> cluster = TestCluster.startCluster(2, Map.of()));
    try {
      kafka = new ReferenceKafka(directory);
      kafkaAdmin = Admin.create(Map.of("bootstrap.servers", kafka.getBootstrap()));
      fillSource();
    } finally {
      clusterStart.join();
    }
    try (var open = createProducer(kafka.getBootstrap(), Map.of("transactional.id", "open"))) {
      open.initTransactions();
      open.beginTransaction();
      getResult(open.send(new ProducerRecord<>(RECOMPRESSED, "open")));
      runLink("create", "--source", kafka.getBootstrap());
      relayWrites();
      refuseATransaction();
      open.abortTransaction();
    }
    continueAheadOfTheCopy();

    // Kafka allocates its producer ids from 0.
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, 500, (short) 0, 0, new SimpleRecord(new byte[1]));
    long offset = sendBatch(kafka.getBootstrap(), batch).baseOffset();
    runLink("promote");
    PartitionProduceResponse retry = sendBatch(cluster.getBootstrap(), batch);
    assertEquals(
        List.of(Errors.NONE, offset),
        List.of(Errors.forCode(retry.errorCode()), retry.baseOffset()));

    var summary =
        SegmentComparison.compareClusters(
            kafka.getBootstrap(), cluster.getBootstrap(), List.of(directory.resolve("data")));
    assertTrue(
        summary.gapCount() > 0 && summary.abortMarkerCount() > 0 && summary.emptyMarkerCount() > 0,
        summary.toString());
  }

  private void fillSource() {
    var compaction =
        Map.of(
            "cleanup.policy",
            "compact",
            "segment.ms",
            "50",
            "min.cleanable.dirty.ratio",
            "0",
            "delete.retention.ms",
            "0");
    getResult(
        kafkaAdmin
            .createTopics(
                List.of(
                    new NewTopic(PLAIN.topic(), 1, (short) 1),
                    new NewTopic(COMPACTED, 1, (short) 1).configs(compaction),
                    new NewTopic(RECOMPRESSED, 1, (short) 1)
                        .configs(
                            Map.of(
                                "message.timestamp.type",
                                "LogAppendTime",
                                "compression.type",
                                "zstd"))))
            .all());
    setCleanerBackoff("20");
    for (String codec : List.of("none", "gzip", "snappy", "lz4", "zstd")) {
      try (var producer =
          createProducer(
              kafka.getBootstrap(), Map.of("compression.type", codec, "linger.ms", 100))) {
        for (int index = 0; index < 20; index++) {
          var _ = producer.send(new ProducerRecord<>(PLAIN.topic(), codec + index));
        }
      }
    }
    KafkaClients.deleteRecords(kafkaAdmin, PLAIN, 7);
    // The cleaner keeps the last marker of a producer without records as an empty batch.
    writeTransactions("aborted", 1);
    TestCluster.waitUntil(
        "Kafka has emptied the first marker",
        () -> {
          writeTransactions("mixed", 12);
          return startsWithAnEmptyMarker();
        });
    setCleanerBackoff("3600000");
    // With 0, a copy that takes a second could have missed a tombstone, and the link would stop.
    KafkaClients.alterConfig(
        kafkaAdmin,
        new ConfigResource(ConfigResource.Type.TOPIC, COMPACTED),
        AlterConfigOp.OpType.DELETE,
        "delete.retention.ms",
        "");
  }

  private boolean startsWithAnEmptyMarker() {
    try (var client = new WireClient(Address.parseAddress(kafka.getBootstrap()))) {
      RecordBatch first =
          SegmentComparison.fetchRecords(client, new TopicPartition(COMPACTED, 0), 0)
              .batches()
              .iterator()
              .next();
      return first.isControlBatch() && !first.iterator().hasNext();
    }
  }

  private void setCleanerBackoff(String timeMs) {
    KafkaClients.alterConfig(
        kafkaAdmin,
        new ConfigResource(ConfigResource.Type.BROKER, "1"),
        AlterConfigOp.OpType.SET,
        "log.cleaner.backoff.ms",
        timeMs);
  }

  private void writeTransactions(String transactionalId, int count) {
    try (var producer =
        createProducer(
            kafka.getBootstrap(), Map.of("transactional.id", transactionalId, "linger.ms", 60))) {
      producer.initTransactions();
      for (int number = 0; number < count; number++) {
        producer.beginTransaction();
        var _ = producer.send(new ProducerRecord<>(RECOMPRESSED, "value" + number));
        var _ =
            producer.send(new ProducerRecord<>(COMPACTED, "key" + number % 7, "value" + number));
        getResult(producer.send(new ProducerRecord<>(COMPACTED, "key" + (number + 7), "value")));
        if (number % 3 == 0) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
        }
      }
    }
  }

  private void relayWrites() {
    for (boolean idempotent : List.of(true, false)) {
      try (var producer =
          createProducer(
              cluster.getBootstrap(),
              Map.of("enable.idempotence", idempotent, "batch.size", 100))) {
        var sends =
            IntStream.range(0, 100)
                .mapToObj(
                    index -> producer.send(new ProducerRecord<>(RECOMPRESSED, "relayed" + index)))
                .toList();
        long firstOffset = getResult(sends.getFirst()).offset();
        assertEquals(
            LongStream.range(firstOffset, firstOffset + 100).boxed().toList(),
            sends.stream().map(send -> getResult(send).offset()).toList());
      }
    }
  }

  /** The abort must not put a marker at an offset of the source. */
  private void refuseATransaction() {
    try (var producer =
        createProducer(cluster.getBootstrap(), Map.of("transactional.id", "early"))) {
      producer.initTransactions();
      producer.beginTransaction();
      var failure =
          assertThrows(
              PolicyViolationException.class,
              () -> getResult(producer.send(new ProducerRecord<>(PLAIN.topic(), "refused"))));
      assertTrue(failure.getMessage().contains("takes no transactions"), failure.getMessage());
      producer.abortTransaction();
    }
  }

  /** A position from the source, with its leader epoch, is neither truncated nor out of range. */
  private void continueAheadOfTheCopy() {
    runLink("pause");
    // This client id gets leader epochs, so the consumer validates its position as librdkafka does.
    var properties = Map.of("auto.offset.reset", "none", "client.id", "tidelog-link-validation");
    try (var producer = createProducer(kafka.getBootstrap(), Map.of());
        var consumer = createConsumer(cluster.getBootstrap(), properties)) {
      getResult(producer.send(new ProducerRecord<>(PLAIN.topic(), "read in the source")));
      long offset = getResult(producer.send(new ProducerRecord<>(PLAIN.topic(), "next"))).offset();
      consumer.assign(List.of(PLAIN));
      consumer.seek(PLAIN, new OffsetAndMetadata(offset, Optional.of(0), ""));
      assertEquals(0, consumer.poll(Duration.ofSeconds(1)).count());
      runLink("resume");
      assertEquals(
          List.of("next"), pollRecords(consumer, 1).stream().map(ConsumerRecord::value).toList());
    }
  }

  private static PartitionProduceResponse sendBatch(String bootstrap, MemoryRecords batch) {
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(PLAIN.topic())
                .setPartitionData(
                    List.of(new ProduceRequestData.PartitionProduceData().setRecords(batch))));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
      Node leader =
          getResult(admin.describeTopics(List.of(PLAIN.topic())).allTopicNames())
              .get(PLAIN.topic())
              .partitions()
              .getFirst()
              .leader();
      try (var client = new WireClient(new Address(leader.host(), leader.port()))) {
        ProduceResponseData response = client.callBroker(request, 11);
        return response.responses().iterator().next().partitionResponses().getFirst();
      }
    }
  }

  private void runLink(String command, String... options) {
    CommandRun.runCommand(
        0,
        Stream.concat(
                Stream.of("link", command, "kafka", "--dir", cluster.getDirectory()),
                Stream.of(options))
            .toArray());
  }
}
