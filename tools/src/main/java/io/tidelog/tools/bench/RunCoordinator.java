package io.tidelog.tools.bench;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.cli.admin.OperationException;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.tools.bench.measure.RecordDigests;
import io.tidelog.tools.client.ClusterClient;
import io.tidelog.tools.client.Deadline;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Lets the generator processes of one run wait for each other and add up their digests. They share
 * nothing but the cluster, so they use a topic of it. With one process, it makes no request.
 */
final class RunCoordinator {
  /** A process has reached {@code step}. {@code values} is part {@code partIndex} of its data. */
  record Message(int processIndex, String step, int partIndex, long[] values) {}

  private static final RecordCodec<Message> CODEC = RecordCodec.of(Message.class);
  private static final int VALUES_PER_MESSAGE = 40_000;

  private final ClusterClient cluster;
  private final TopicPartition partition;
  private final int processIndex;
  private final int processCount;

  RunCoordinator(ClusterClient cluster, String runId, int processIndex, int processCount) {
    this.cluster = cluster;
    this.processIndex = processIndex;
    this.processCount = processCount;
    partition = new TopicPartition("bench-" + runId + "-control-v1", 0);
    if (processCount > 1) {
      cluster.createTopics(Map.of(partition.topic(), 1), Map.of());
    }
  }

  void waitForProcesses(String step) {
    sumValues(step, new long[1]);
  }

  /** Returns the digests of what all processes together had acknowledged. */
  RecordDigests sumDigests(RecordDigests own) {
    int partitionCount = own.getPartitionCount();
    long[] sums =
        sumValues(
            "load",
            IntStream.range(0, 2 * partitionCount)
                .mapToLong(
                    index ->
                        index % 2 == 0 ? own.getRecordCount(index / 2) : own.getHashSum(index / 2))
                .toArray());
    var total = new RecordDigests(partitionCount);
    IntStream.range(0, partitionCount)
        .forEach(index -> total.addDigest(index, sums[2 * index], sums[2 * index + 1]));
    return total;
  }

  @CanIgnoreReturnValue
  private long[] sumValues(String step, long[] values) {
    if (processCount == 1) {
      return values;
    }
    Deadline deadline =
        cluster.startStep("Waiting for the other processes after step '" + step + "'");
    int partCount = Math.ceilDiv(values.length, VALUES_PER_MESSAGE);
    try (var producer =
        new KafkaProducer<>(
            cluster.getConfig(), new ByteArraySerializer(), new ByteArraySerializer())) {
      for (int partIndex = 0; partIndex < partCount; partIndex++) {
        long[] part =
            Arrays.copyOfRange(
                values,
                partIndex * VALUES_PER_MESSAGE,
                Math.min(values.length, (partIndex + 1) * VALUES_PER_MESSAGE));
        byte[] message = CODEC.encodeValue(new Message(processIndex, step, partIndex, part));
        deadline.retryCall(
            () -> producer.send(new ProducerRecord<>(partition.topic(), 0, null, message)));
      }
    }
    long[] sums = new long[values.length];
    var receivedParts = new HashSet<List<Integer>>();
    try (var consumer =
        new KafkaConsumer<>(
            cluster.getConfig(), new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      deadline.waitUntil(
          () -> {
            for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(500))) {
              Message message = CODEC.decodeValue(record.value());
              if (!message.step().equals(step)) {
                continue;
              }
              if (!receivedParts.add(List.of(message.processIndex(), message.partIndex()))) {
                throw new OperationException(
                    "Two processes have --process-index "
                        + message.processIndex()
                        + ", or --run-id was used before",
                    null);
              }
              for (int index = 0; index < message.values().length; index++) {
                sums[message.partIndex() * VALUES_PER_MESSAGE + index] += message.values()[index];
              }
            }
            return receivedParts.size() == processCount * partCount;
          });
    }
    return sums;
  }
}
