package io.tidelog.tools.bench;

import io.tidelog.tools.bench.client.StockProducer;
import io.tidelog.tools.bench.measure.DeliveryRecorder;
import io.tidelog.tools.bench.measure.RunMetrics;
import io.tidelog.tools.bench.traffic.Payload;
import io.tidelog.tools.bench.traffic.RecordGenerator;
import io.tidelog.tools.bench.traffic.RecordSizes;
import io.tidelog.tools.bench.traffic.Traffic;
import io.tidelog.tools.checker.DigestChecker;
import io.tidelog.tools.client.ClientLibrary;
import io.tidelog.tools.client.ClusterClient;
import io.tidelog.tools.client.ProducerClient;
import io.tidelog.tools.client.TopicLayout;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Records that default Java producers write to given partitions, and that are read back later. It
 * applies the checks of a load run to steps that the caller controls. Thread-safe.
 */
public final class VerifiedRecords {
  public static final int VALUE_SIZE_BYTES = 1024;

  private final Map<String, Object> config;
  private final Duration timeout;
  private final TopicLayout layout = new TopicLayout();
  private final List<Integer> partitionIndexes;
  private final Traffic traffic;
  private final RunMetrics metrics;
  private final DigestChecker checker;
  private final long[] startOffsets;
  private final AtomicLong totalSentCount = new AtomicLong();

  /** {@code timeout} limits each step, such as reading the records back. */
  public VerifiedRecords(
      String bootstrap, List<TopicPartition> partitions, Payload payload, Duration timeout) {
    this.timeout = timeout;
    config = Map.of("bootstrap.servers", bootstrap);
    partitions.stream()
        .collect(Collectors.toMap(TopicPartition::topic, TopicPartition::partition, Math::max))
        .forEach(
            (topic, lastIndex) ->
                layout.addTopic(topic, Uuid.randomUuid(), Collections.nCopies(lastIndex + 1, -1)));
    partitionIndexes = partitions.stream().map(layout::getIndex).toList();
    traffic =
        Traffic.createUnscheduled(
            layout, new RecordSizes(VALUE_SIZE_BYTES, VALUE_SIZE_BYTES), payload);
    startOffsets = new long[layout.getPartitionCount()];
    metrics = new RunMetrics(layout, startOffsets, 1);
    checker = metrics.checker();
  }

  /**
   * Expects the first records at the current end offsets instead of 0. Precedes all other calls.
   */
  public void skipExistingRecords() {
    try (var cluster = new ClusterClient(config, timeout)) {
      long[] endOffsets = cluster.listOffsets(layout, partitionIndexes, OffsetSpec.latest());
      System.arraycopy(endOffsets, 0, startOffsets, 0, startOffsets.length);
    }
  }

  public long getAcknowledgedCount() {
    return checker.getAcknowledged().getTotalRecordCount();
  }

  /**
   * Sends to the partitions in turn from a new producer, and waits for the results.
   *
   * @param shouldSend receives the number of records that this call has sent, and may block
   */
  public void writeRecords(LongPredicate shouldSend) {
    ProducerClient client = ClientLibrary.JAVA.createProducer(config);
    var producer = new StockProducer(client, traffic, metrics);
    var generator = new RecordGenerator(traffic);
    try {
      for (long count = 0;
          shouldSend.test(count) && checker.getViolations().getAnomalies().isEmpty();
          count++) {
        long nowNs = System.nanoTime();
        int partitionIndex =
            partitionIndexes.get(
                Math.floorMod(totalSentCount.getAndIncrement(), partitionIndexes.size()));
        generator.generateRecord(nowNs, partitionIndex, VALUE_SIZE_BYTES);
        producer.sendRecord(generator, nowNs);
      }
    } finally {
      client.close(Duration.ofMillis(Long.MAX_VALUE));
    }
  }

  /** Throws OperationException unless no send failed and each record is read at its offset. */
  public void verifyRecords() {
    requireNoViolation("A send failed");
    var group = new DeliveryRecorder("reader", 0, traffic, metrics, partitionIndexes, startOffsets);
    long[] endOffsets =
        IntStream.range(0, startOffsets.length).mapToLong(this::getEndOffset).toArray();
    try (var cluster = new ClusterClient(config, timeout)) {
      cluster.readRecords(
          layout,
          partitionIndexes,
          startOffsets,
          endOffsets,
          IsolationLevel.READ_UNCOMMITTED,
          (record, index) ->
              group.recordDelivery(
                  index, record.offset(), record.key(), record.value(), System.nanoTime()));
    }
    for (int index : partitionIndexes) {
      group.checks().checkRecords(index, checker.getAcknowledged());
    }
    requireNoViolation("The stored records differ from the acknowledged ones");
  }

  /** Throws OperationException if a partition has a record after the acknowledged ones. */
  public void verifyEndOffsets() {
    try (var cluster = new ClusterClient(config, timeout)) {
      long[] endOffsets = cluster.listOffsets(layout, partitionIndexes, OffsetSpec.latest());
      partitionIndexes.forEach(
          index -> checker.checkEndOffset(index, endOffsets[index], checker.getAcknowledged()));
    }
    requireNoViolation("The end offsets differ from the acknowledged ones");
  }

  public void requireNoViolation(String message) {
    metrics.requireNoViolation(message);
  }

  public void deleteRecords() {
    try (var cluster = new ClusterClient(config, timeout)) {
      cluster.deleteRecords(
          layout.mapPartitions(
              partitionIndexes, index -> RecordsToDelete.beforeOffset(getEndOffset(index))));
    }
  }

  private long getEndOffset(int partitionIndex) {
    return checker.computeEndOffset(partitionIndex, checker.getAcknowledged());
  }
}
