package io.tidelog.system.protocol;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.system.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Batches that span several segments of a WAL of the default size, with Kafka's own clients. */
class LargeBatchTest {
  private static final TopicPartition PARTITION = new TopicPartition("large", 0);
  private static final int MAX_BATCH_BYTES = 64 << 20;
  private static final int[] VALUE_SIZES_BYTES = {100, 10 << 20, 100, MAX_BATCH_BYTES - 100, 100};

  @AutoClose
  private final ProtocolFixture fixture =
      new ProtocolFixture(
          2,
          Map.of(
              "wal.capacity.bytes",
              "4GiB",
              "cache.hot.bytes",
              "256MiB",
              "flush.interval.ms",
              "600000"));

  @Test
  void readsThemFromTheCacheFromARecoveredWalAndFromObjects() throws Exception {
    fixture
        .createTopic(
            PARTITION.topic(), 1, Map.of("max.message.bytes", Integer.toString(MAX_BATCH_BYTES)))
        .close();
    fixture.failover.restoreBrokers();
    Map<String, Object> configs =
        Map.of(
            "bootstrap.servers",
            fixture.failover.cluster.getBootstrap(),
            "max.request.size",
            2 * MAX_BATCH_BYTES,
            "buffer.memory",
            2 * MAX_BATCH_BYTES);
    try (var producer =
        new KafkaProducer<>(configs, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (int offset = 0; offset < VALUE_SIZES_BYTES.length; offset++) {
        assertEquals(
            offset,
            producer
                .send(new ProducerRecord<>(PARTITION.topic(), createValue(offset)))
                .get()
                .offset());
      }
    }
    verifyRecords();

    fixture.failover.setObjectStoreAvailable(false);
    fixture.failover.getBroker(0).killProcess();
    verifyRecords();

    fixture.failover.setObjectStoreAvailable(true);
    TestCluster.waitUntil(
        "the WAL is uploaded", () -> fixture.failover.admin.fetchView().wals().size() == 1);
    verifyRecords();
  }

  private void verifyRecords() {
    Map<String, Object> configs =
        Map.of(
            "bootstrap.servers",
            fixture.failover.cluster.getBootstrap(),
            "auto.offset.reset",
            "earliest");
    try (var consumer =
        new KafkaConsumer<>(configs, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(List.of(PARTITION));
      List<byte[]> values = new ArrayList<>();
      TestCluster.waitUntil(
          "every record is read",
          () -> {
            consumer.poll(Duration.ofSeconds(1)).forEach(record -> values.add(record.value()));
            return values.size() >= VALUE_SIZES_BYTES.length;
          });
      for (int offset = 0; offset < values.size(); offset++) {
        assertArrayEquals(createValue(offset), values.get(offset));
      }
    }
  }

  private static byte[] createValue(int offset) {
    var value = new byte[VALUE_SIZES_BYTES[offset]];
    new SplittableRandom(offset).nextBytes(value);
    return value;
  }
}
