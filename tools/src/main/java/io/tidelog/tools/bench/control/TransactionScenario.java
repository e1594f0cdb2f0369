package io.tidelog.tools.bench.control;

import io.tidelog.tools.client.TopicLayout;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Times transactions of a few records, from the first send to the commit's return. */
final class TransactionScenario {
  private static final int PARTITION_COUNT = 24;
  private static final int RECORDS_PER_TRANSACTION = 4;
  private static final int RECORD_SIZE_BYTES = 1024;

  private TransactionScenario() {}

  static void measureCommits(ControlRun run) {
    String topicName = run.prefix() + "-transactions";
    run.cluster().createTopics(Map.of(topicName, PARTITION_COUNT), Map.of());
    var recordCount = new AtomicLong();
    List<KafkaProducer<byte[], byte[]>> producers =
        IntStream.range(0, run.options().committerCount)
            .mapToObj(
                index ->
                    new KafkaProducer<>(
                        run.buildClientConfig(Map.of("transactional.id", topicName + "-" + index)),
                        new ByteArraySerializer(),
                        new ByteArraySerializer()))
            .toList();
    try {
      ControlRun.runConcurrently(
          producers.size(), index -> producers.get(index).initTransactions());
      run.measureOpenLoop(
          "Transactional commit",
          producers,
          run.options().transactionRate,
          producer -> commitTransaction(producer, topicName, recordCount));
    } finally {
      producers.forEach(producer -> producer.close(Duration.ZERO));
    }
    verifyRecords(run, topicName, recordCount.get());
    run.cluster().deleteTopics(List.of(topicName));
  }

  private static void commitTransaction(
      KafkaProducer<byte[], byte[]> producer, String topicName, AtomicLong recordCount) {
    producer.beginTransaction();
    for (int i = 0; i < RECORDS_PER_TRANSACTION; i++) {
      byte[] value = new byte[RECORD_SIZE_BYTES];
      ThreadLocalRandom.current().nextBytes(value);
      ByteBuffer.wrap(value).putLong(recordCount.getAndIncrement());
      // Squaring makes the low partitions far busier than the high ones.
      int partition =
          (int) (Math.pow(ThreadLocalRandom.current().nextDouble(), 2) * PARTITION_COUNT);
      // The commit fails if a send does.
      var _ = producer.send(new ProducerRecord<>(topicName, partition, null, value));
    }
    // Java 4.4 can otherwise send EndTxn ahead of the records; see docs/compatibility.md.
    producer.flush();
    producer.commitTransaction();
  }

  /** Verifies that a read_committed consumer gets each record number exactly once. */
  private static void verifyRecords(ControlRun run, String topicName, long recordCount) {
    TopicLayout layout = run.cluster().describeTopics(List.of(topicName));
    long[] endOffsets =
        run.cluster().listOffsets(layout, layout.listPartitionIndexes(), OffsetSpec.latest());
    List<TopicPartition> partitions =
        IntStream.range(0, PARTITION_COUNT).mapToObj(layout::getPartition).toList();
    LongStream.Builder numbers = LongStream.builder();
    try (var consumer =
        new KafkaConsumer<>(
            run.buildClientConfig(
                Map.of("isolation.level", "read_committed", "auto.offset.reset", "earliest")),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer())) {
      consumer.assign(partitions);
      run.cluster()
          .startStep("Reading the committed records")
          .waitUntil(
              () -> {
                for (var records = consumer.poll(Duration.ofMillis(200));
                    !records.isEmpty();
                    records = consumer.poll(Duration.ofMillis(200))) {
                  records.forEach(record -> numbers.add(ByteBuffer.wrap(record.value()).getLong()));
                }
                return IntStream.range(0, PARTITION_COUNT)
                    .allMatch(
                        index -> consumer.position(partitions.get(index)) >= endOffsets[index]);
              });
    }
    long[] received = numbers.build().toArray();
    ControlRun.verifyResult("record count", recordCount, (long) received.length);
    ControlRun.verifyResult(
        "distinct record count", recordCount, LongStream.of(received).distinct().count());
  }
}
