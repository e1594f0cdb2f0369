package io.tidelog.system.history;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.Unpooled;
import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.cloud.object.ObjectStore;
import io.tidelog.cloud.s3.S3ObjectStore;
import io.tidelog.history.format.ObjectFooter;
import io.tidelog.history.format.ObjectKeys;
import io.tidelog.history.inspect.BucketListing;
import io.tidelog.history.inspect.ObjectInspection;
import io.tidelog.history.io.BlockReader;
import io.tidelog.history.io.ReadFailures;
import io.tidelog.metadata.history.Extent;
import io.tidelog.metadata.history.PartitionIndex;
import io.tidelog.metadata.model.ClusterView;
import io.tidelog.system.CommandRun;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Two brokers that upload and maintain objects within fractions of a second, and their clients.
 * After the last test it verifies the bucket and stops.
 */
final class HistoryCluster implements AfterAllCallback {
  private static final int BROKER_COUNT = 2;
  private static final Map<String, String> SETTINGS =
      Map.ofEntries(
          Map.entry("flush.interval.ms", "100"),
          Map.entry("object.timeout.ms", "2000"),
          Map.entry("history.extent.bytes", "16384"),
          Map.entry("history.small.extent.bytes", "4096"),
          Map.entry("history.object.bytes", "1048576"),
          Map.entry("history.compaction.object.count", "4"),
          Map.entry("history.compaction.interval.ms", "500"),
          Map.entry("history.index.fold.extent.count", "16"),
          Map.entry("history.index.page.extent.count", "4"),
          Map.entry("history.index.interval.ms", "200"),
          Map.entry("history.delete.delay.ms", "100"),
          Map.entry("history.poll.interval.ms", "100"));

  final TestCluster cluster;
  final Admin kafkaAdmin;
  final ClusterAdmin clusterAdmin;
  final ObjectStore store;
  private final KafkaProducer<String, String> producer;

  HistoryCluster(Map<String, String> overrides) {
    Map<String, String> settings = new HashMap<>(SETTINGS);
    settings.putAll(overrides);
    cluster = TestCluster.startCluster(BROKER_COUNT, settings);
    kafkaAdmin = cluster.createKafkaAdmin();
    clusterAdmin = cluster.createClusterAdmin();
    store = new S3ObjectStore(cluster.getCluster().getClientSettings(), "test", 8);
    producer = createProducer(Map.of());
  }

  /** Returns the value of about 1 KiB that {@link #produceRecords} writes at {@code offset}. */
  static String formatValue(long offset) {
    return "%08d".formatted(offset).repeat(128);
  }

  /**
   * Asserts that {@code records} are those of {@link #produceRecords} in [startOffset, endOffset).
   */
  static void assertRecords(
      long startOffset, long endOffset, List<ConsumerRecord<String, String>> records) {
    assertEquals(
        LongStream.range(startOffset, endOffset).boxed().toList(),
        records.stream().map(ConsumerRecord::offset).toList());
    records.forEach(record -> assertEquals(formatValue(record.offset()), record.value()));
  }

  /** Creates a topic with one partition. */
  TopicPartition createTopic(String name, Map<String, String> configs) {
    getResult(
        kafkaAdmin.createTopics(List.of(new NewTopic(name, 1, (short) 1).configs(configs))).all());
    return new TopicPartition(name, 0);
  }

  KafkaProducer<String, String> createProducer(Map<String, Object> overrides) {
    var properties = new HashMap<String, Object>(Map.of("batch.size", 4096));
    properties.putAll(overrides);
    return KafkaClients.createProducer(cluster.getBootstrap(), properties);
  }

  KafkaConsumer<String, String> createConsumer(TopicPartition partition, long offset) {
    var consumer =
        KafkaClients.createConsumer(
            cluster.getBootstrap(),
            Map.of(
                "auto.offset.reset",
                "none",
                "isolation.level",
                "read_committed",
                "fetch.max.wait.ms",
                50));
    consumer.assign(List.of(partition));
    consumer.seek(partition, offset);
    return consumer;
  }

  /** Appends the offsets [startOffset, endOffset), each at {@code baseTimeMs} plus its offset. */
  void produceRecords(TopicPartition partition, long startOffset, long endOffset, long baseTimeMs) {
    sendRecords(
        LongStream.range(startOffset, endOffset)
            .mapToObj(
                offset ->
                    new ProducerRecord<>(
                        partition.topic(),
                        partition.partition(),
                        baseTimeMs + offset,
                        "key-" + offset,
                        formatValue(offset)))
            .toList());
  }

  void sendRecords(List<ProducerRecord<String, String>> records) {
    List<Future<RecordMetadata>> results = records.stream().map(producer::send).toList();
    producer.flush();
    results.forEach(KafkaClients::getResult);
  }

  /** Reads the committed records from {@code offset} to the end. */
  List<ConsumerRecord<String, String>> readRecords(TopicPartition partition, long offset) {
    long endOffset = findOffset(partition, OffsetSpec.latest());
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    try (var consumer = createConsumer(partition, offset)) {
      pollUntil(consumer, records, () -> consumer.position(partition) >= endOffset);
    }
    return records;
  }

  static void pollUntil(
      KafkaConsumer<String, String> consumer,
      List<ConsumerRecord<String, String>> records,
      BooleanSupplier condition) {
    long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertTrue(System.nanoTime() - deadlineNs < 0, "Timed out at recordCount=" + records.size());
      consumer.poll(Duration.ofMillis(50)).forEach(records::add);
    }
  }

  long findOffset(TopicPartition partition, OffsetSpec specification) {
    return getResult(
            kafkaAdmin.listOffsets(Map.of(partition, specification)).partitionResult(partition))
        .offset();
  }

  long getPartitionId(TopicPartition partition) {
    return PartitionIndexes.getPartitionId(clusterAdmin, partition);
  }

  PartitionIndex describeIndex(TopicPartition partition) {
    return PartitionIndexes.describeIndex(clusterAdmin, partition);
  }

  int getOwnerId(TopicPartition partition) {
    ClusterView view = clusterAdmin.fetchView();
    return view.getLeaderId(view.findPartition(getPartitionId(partition)));
  }

  void waitForUpload(TopicPartition partition) {
    long endOffset = findOffset(partition, OffsetSpec.latest());
    TestCluster.waitUntil(
        partition + " is uploaded",
        () -> describeIndex(partition).getUploadedOffset() >= endOffset);
  }

  /** Uploads the partition and moves it, so that its owner has none of it in the hot cache. */
  void evictFromHotCache(TopicPartition partition) {
    waitForUpload(partition);
    moveToOtherBroker(partition);
  }

  void moveToOtherBroker(TopicPartition partition) {
    clusterAdmin.movePartition(
        partition.topic(),
        partition.partition(),
        (getOwnerId(partition) + 1) % BROKER_COUNT,
        TestCluster.TIMEOUT);
  }

  /** Returns the sum of a metric over the running brokers. */
  long sumMetric(String name, String... labels) {
    return cluster.getCluster().getNodes(Role.BROKER).stream()
        .filter(LocalNode::isRunning)
        .mapToLong(broker -> (long) assertDoesNotThrow(broker::scrapeMetrics).getSum(name, labels))
        .sum();
  }

  Map<String, Long> listObjectSizes() {
    String clusterId = clusterAdmin.fetchView().clusterId();
    return BucketListing.listObjectSizes(store, clusterId, Runnable::run).join().entrySet().stream()
        .collect(
            Collectors.toMap(
                entry -> ObjectKeys.formatKey(clusterId, entry.getKey()), Map.Entry::getValue));
  }

  /** Returns the footer of each data object in the bucket that has an extent of the partition. */
  Map<String, ObjectFooter> findDataObjects(long partitionId) {
    Map<String, ObjectFooter> footers = new HashMap<>();
    listObjectSizes()
        .forEach(
            (key, sizeBytes) -> {
              try {
                ObjectFooter footer =
                    ObjectInspection.inspectObject(
                            ObjectKeys.parseKey(key),
                            Unpooled.wrappedBuffer(readObject(key, sizeBytes)))
                        .footer();
                if (footer.entriesByPartitionId().getOrDefault(partitionId, List.of()).stream()
                    .anyMatch(Extent.class::isInstance)) {
                  footers.put(key, footer);
                }
              } catch (CompletionException e) {
                assertTrue(ReadFailures.isMissing(e), e::toString);
              }
            });
    return footers;
  }

  byte[] readObject(String key, long sizeBytes) {
    return BlockReader.consumeBytes(store.readRange(key, 0, (int) sizeBytes).join());
  }

  /** Runs {@code tidelog history} with {@code arguments}, and returns its output. */
  @CanIgnoreReturnValue
  String runHistoryCommand(int expectedExitCode, String... arguments) {
    return CommandRun.runCommand(
            expectedExitCode,
            Stream.of(
                    List.of("history"),
                    List.of(arguments),
                    List.of("--dir", cluster.getDirectory()))
                .flatMap(List::stream)
                .toArray())
        .getOutput();
  }

  @Override
  public void afterAll(ExtensionContext context) {
    try (cluster;
        store;
        clusterAdmin;
        kafkaAdmin) {
      producer.close(Duration.ZERO);
      runHistoryCommand(0, "verify", "--read-data");
    }
  }
}
