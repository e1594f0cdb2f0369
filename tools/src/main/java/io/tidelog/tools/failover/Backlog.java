package io.tidelog.tools.failover;

import io.tidelog.cli.admin.OperationException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Random records that are written before a failure, and read back after it. */
final class Backlog {
  private static final int RECORD_SIZE_BYTES = 1000;

  /** A range of offsets, with a digest of each record's offset and value. */
  private record Range(long startOffset, long endOffset, long digest) {
    static Range ofRecord(long offset, long checksum) {
      return new Range(offset, offset + 1, (2 * offset + 1) * checksum);
    }

    Range appendRange(Range next) {
      return new Range(startOffset, next.endOffset, digest + next.digest);
    }
  }

  private final String bootstrap;
  private final Map<TopicPartition, Range> acknowledged = new ConcurrentHashMap<>();

  private Backlog(String bootstrap) {
    this.bootstrap = bootstrap;
  }

  static Backlog writeRecords(String bootstrap, List<TopicPartition> partitions, long sizeBytes) {
    var backlog = new Backlog(bootstrap);
    var failure = new AtomicReference<Exception>();
    var random = new SplittableRandom();
    var value = new byte[RECORD_SIZE_BYTES];
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", bootstrap),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      for (long index = 0;
          index < sizeBytes / RECORD_SIZE_BYTES && failure.get() == null;
          index++) {
        TopicPartition partition = partitions.get((int) (index % partitions.size()));
        random.nextBytes(value);
        long checksum = computeChecksum(value);
        var _ =
            producer.send(
                new ProducerRecord<>(partition.topic(), partition.partition(), null, value),
                (metadata, error) -> {
                  if (error == null) {
                    backlog.acknowledged.merge(
                        partition, Range.ofRecord(metadata.offset(), checksum), Range::appendRange);
                  } else {
                    failure.set(error);
                  }
                });
      }
    }
    if (failure.get() != null) {
      throw new OperationException(
          "Cannot write the backlog, which must fit into wal.capacity.bytes: " + failure.get());
    }
    return backlog;
  }

  /** Throws OperationException unless every acknowledged record is read at its offset. */
  void verifyRecords() {
    Map<TopicPartition, Range> unread = new HashMap<>(acknowledged);
    Map<TopicPartition, Range> read = new HashMap<>();
    long startTimeNs = System.nanoTime();
    try (var consumer =
        new KafkaConsumer<>(
            Map.<String, Object>of("bootstrap.servers", bootstrap, "auto.offset.reset", "none"),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer())) {
      consumer.assign(unread.keySet());
      unread.forEach((partition, range) -> consumer.seek(partition, range.startOffset()));
      while (!unread.isEmpty() && System.nanoTime() - startTimeNs < Testbed.TIMEOUT.toNanos()) {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(Duration.ofMillis(100));
        for (ConsumerRecord<byte[], byte[]> record : records) {
          var partition = new TopicPartition(record.topic(), record.partition());
          Range expected = unread.get(partition);
          if (expected != null) {
            read.merge(
                partition,
                Range.ofRecord(record.offset(), computeChecksum(record.value())),
                Range::appendRange);
            if (record.offset() + 1 >= expected.endOffset()) {
              unread.remove(partition);
              consumer.pause(List.of(partition));
            }
          }
        }
      }
    }
    acknowledged.forEach(
        (partition, expected) -> {
          if (!expected.equals(read.get(partition))) {
            throw new OperationException(
                "The backlog of %s is %s, expected %s."
                    .formatted(partition, read.get(partition), expected));
          }
        });
  }

  /** Frees the space for the next run. */
  void deleteRecords() {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
      admin
          .deleteRecords(
              acknowledged.entrySet().stream()
                  .collect(
                      Collectors.toMap(
                          Map.Entry::getKey,
                          entry -> RecordsToDelete.beforeOffset(entry.getValue().endOffset()))))
          .all()
          .toCompletionStage()
          .toCompletableFuture()
          .join();
    }
  }

  private static long computeChecksum(byte[] value) {
    var checksum = new CRC32C();
    checksum.update(value);
    return checksum.getValue();
  }
}
