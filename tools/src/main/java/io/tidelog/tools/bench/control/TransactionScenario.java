package io.tidelog.tools.bench.control;

import io.tidelog.tools.client.ClientLibrary;
import io.tidelog.tools.client.ProducerClient;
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
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;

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
    List<ProducerClient> producers =
        IntStream.range(0, run.options().committerCount)
            .mapToObj(
                index ->
                    ClientLibrary.JAVA.createProducer(
                        run.buildClientConfig(Map.of("transactional.id", topicName + "-" + index))))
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
      ProducerClient producer, String topicName, AtomicLong recordCount) {
    producer.beginTransaction();
    for (int i = 0; i < RECORDS_PER_TRANSACTION; i++) {
      byte[] value = new byte[RECORD_SIZE_BYTES];
      ThreadLocalRandom.current().nextBytes(value);
      ByteBuffer.wrap(value).putLong(recordCount.getAndIncrement());
      // Squaring makes the low partitions far busier than the high ones.
      int partition =
          (int) (Math.pow(ThreadLocalRandom.current().nextDouble(), 2) * PARTITION_COUNT);
      // The commit fails if a send does.
      producer.sendRecord(new ProducerRecord<>(topicName, partition, null, value), (_, _) -> {});
    }
    // Java 4.4 can otherwise send EndTxn ahead of the records; see docs/reference/compatibility.md.
    producer.flushRecords();
    producer.commitTransaction();
  }

  /** Verifies that a read_committed consumer gets each record number exactly once. */
  private static void verifyRecords(ControlRun run, String topicName, long recordCount) {
    TopicLayout layout = run.cluster().describeTopics(List.of(topicName));
    long[] endOffsets =
        run.cluster().listOffsets(layout, layout.listPartitionIndexes(), OffsetSpec.latest());
    LongStream.Builder numbers = LongStream.builder();
    run.cluster()
        .readRecords(
            layout,
            layout.listPartitionIndexes(),
            new long[PARTITION_COUNT],
            endOffsets,
            IsolationLevel.READ_COMMITTED,
            (record, _) -> numbers.add(record.value().getLong()));
    long[] received = numbers.build().toArray();
    ControlRun.verifyResult("record count", recordCount, (long) received.length);
    ControlRun.verifyResult(
        "distinct record count", recordCount, LongStream.of(received).distinct().count());
  }
}
