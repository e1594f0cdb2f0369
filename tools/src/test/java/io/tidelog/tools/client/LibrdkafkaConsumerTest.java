package io.tidelog.tools.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import com.sun.management.ThreadMXBean;
import io.tidelog.common.settings.ConfigurationException;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Reads from the mock cluster that librdkafka runs in this process. */
@Timeout(300)
class LibrdkafkaConsumerTest {
  /** Returns at the first record, so it need not be short. */
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(60);

  /** A record takes about 550 bytes, and each reflective native call adds about 850. */
  private static final int MAX_BYTES_PER_RECORD = 1200;

  private final Librdkafka library = loadLibrary();
  private final MemorySegment host =
      library.createClient(false, 0, Map.of("test.mock.num.brokers", 1, "log_level", 2));
  private final Map<String, Object> config =
      Map.of(
          "bootstrap.servers",
          library.callString(
              "mock_cluster_bootstraps", library.callPointer("handle_mock_cluster", host)),
          "group.id",
          "group",
          "log_level",
          2);

  @AfterEach
  void stopCluster() {
    library.callVoid("destroy", host);
  }

  @Test
  void copiesTheTopicKeyAndValueOfEachRecord() {
    sendRecords(
        List.of(
            new ProducerRecord<>("first", 0, "key".getBytes(UTF_8), null),
            new ProducerRecord<>("second", 1, null, "value".getBytes(UTF_8))));

    try (ConsumerClient consumer = library.createConsumer(config)) {
      consumer.assignPositions(
          Map.of(new TopicPartition("first", 0), 0L, new TopicPartition("second", 1), 0L));
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> records = readRecords(consumer, 2);

      records.sort(Comparator.comparing(ConsumerRecord::topic));
      assertEquals(
          List.of("first-0@0", "second-1@0"),
          records.stream()
              .map(record -> record.topic() + "-" + record.partition() + "@" + record.offset())
              .toList());
      assertEquals(UTF_8.encode("key"), records.getFirst().key());
      assertNull(records.getFirst().value());
      assertNull(records.getLast().key());
      assertEquals(UTF_8.encode("value"), records.getLast().value());
    }
  }

  /** Allocation measures the work per record without depending on the host's speed. */
  @Test
  void allocatesLittlePerRecord() {
    int recordCount = 20_000;
    var record = new ProducerRecord<byte[], byte[]>("topic", 0, null, new byte[8]);
    sendRecords(Collections.nCopies(recordCount, record));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    try (ConsumerClient consumer = library.createConsumer(config)) {
      consumer.assignPositions(Map.of(new TopicPartition("topic", 0), 0L));
      // The first poll links the native functions, and returns at most 5,000 records.
      int remainingCount = recordCount - readRecords(consumer, 1).size();
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      assertEquals(recordCount - 1, readRecords(consumer, remainingCount).getLast().offset());
      long bytesPerRecord =
          (threads.getCurrentThreadAllocatedBytes() - startBytes) / remainingCount;

      assertTrue(bytesPerRecord < MAX_BYTES_PER_RECORD, "bytesPerRecord=" + bytesPerRecord);
    }
  }

  private void sendRecords(List<ProducerRecord<byte[], byte[]>> records) {
    ProducerClient producer = library.createProducer(config);
    try {
      records.forEach(record -> producer.sendRecord(record, (_, error) -> assertNull(error)));
      producer.flushRecords();
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  private static List<ConsumerRecord<ByteBuffer, ByteBuffer>> readRecords(
      ConsumerClient consumer, int minimumCount) {
    var records = new ArrayList<ConsumerRecord<ByteBuffer, ByteBuffer>>();
    while (records.size() < minimumCount && !Thread.currentThread().isInterrupted()) {
      consumer.pollRecords(POLL_TIMEOUT).values().forEach(records::addAll);
    }
    return records;
  }

  private static Librdkafka loadLibrary() {
    try {
      return new Librdkafka("librdkafka.so.1");
    } catch (ConfigurationException e) {
      if (System.getenv("CI") != null) {
        throw e;
      }
      return abort(e.getMessage());
    }
  }
}
