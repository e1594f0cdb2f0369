package io.tidelog.tools.bench;

import io.tidelog.cli.admin.OperationException;
import io.tidelog.common.codec.RecordCodec;
import io.tidelog.tools.checker.RecordDigests;
import io.tidelog.tools.client.ClientLibrary;
import io.tidelog.tools.client.ClusterClient;
import io.tidelog.tools.client.ConsumerClient;
import io.tidelog.tools.client.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;

/**
 * Lets the generator processes of one run wait for each other and exchange values. They share
 * nothing but the cluster, so they use a topic of it. With one process, it makes no request.
 */
final class RunCoordinator {
  /** A process has reached {@code step}. {@code values} is its data from {@code firstIndex}. */
  record Message(int processIndex, String step, int firstIndex, long[] values) {}

  private static final RecordCodec<Message> CODEC = RecordCodec.of(Message.class);
  private static final int VALUES_PER_MESSAGE = 40_000;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

  private final ClusterClient cluster;
  private final TopicPartition partition;
  private final int processIndex;
  private final int processCount;

  RunCoordinator(ClusterClient cluster, String runId, int processIndex, int processCount) {
    this.cluster = cluster;
    this.processIndex = processIndex;
    this.processCount = processCount;
    partition = new TopicPartition("bench-" + runId + "-control-v2", 0);
    if (processCount > 1) {
      cluster.createTopics(Map.of(partition.topic(), 1), Map.of());
    }
  }

  void waitForProcesses(String step) {
    exchangeValues(step, new long[1], _ -> {});
  }

  /** Returns the partitions that each process writes, in the order of the process indexes. */
  List<BitSet> exchangePartitions(BitSet writtenIndexes, int partitionCount) {
    long[][] words = new long[processCount][Math.ceilDiv(partitionCount, Long.SIZE)];
    exchangeValues(
        "partitions",
        Arrays.copyOf(writtenIndexes.toLongArray(), words[0].length),
        message ->
            System.arraycopy(
                message.values(),
                0,
                words[message.processIndex()],
                message.firstIndex(),
                message.values().length));
    return Arrays.stream(words).map(BitSet::valueOf).toList();
  }

  /** Returns the digests of what all processes together had acknowledged. */
  RecordDigests sumDigests(RecordDigests own) {
    long[] values = own.toArray();
    long[] sums = new long[values.length];
    exchangeValues(
        "load",
        values,
        message -> {
          for (int index = 0; index < message.values().length; index++) {
            sums[message.firstIndex() + index] += message.values()[index];
          }
        });
    return new RecordDigests(sums);
  }

  /** Passes the values of every process, which all have the same length, to {@code handler}. */
  private void exchangeValues(String step, long[] values, Consumer<Message> handler) {
    var messages = new ArrayList<Message>();
    for (int index = 0; index < values.length; index += VALUES_PER_MESSAGE) {
      int endIndex = Math.min(values.length, index + VALUES_PER_MESSAGE);
      messages.add(
          new Message(processIndex, step, index, Arrays.copyOfRange(values, index, endIndex)));
    }
    if (processCount == 1) {
      messages.forEach(handler);
      return;
    }
    Deadline deadline =
        cluster.startStep("Waiting for the other processes after step '" + step + "'");
    try (var producer =
        new KafkaProducer<>(
            cluster.getConfig(), new ByteArraySerializer(), new ByteArraySerializer())) {
      for (Message message : messages) {
        deadline.retryCall(
            () ->
                producer.send(new ProducerRecord<>(partition.topic(), CODEC.encodeValue(message))));
      }
    }
    receiveMessages(step, processCount * messages.size(), deadline, handler);
  }

  private void receiveMessages(
      String step, int messageCount, Deadline deadline, Consumer<Message> handler) {
    var receivedKeys = new HashSet<List<Integer>>();
    try (ConsumerClient consumer = ClientLibrary.JAVA.createConsumer(cluster.getConfig())) {
      consumer.assignPositions(Map.of(partition, 0L));
      deadline.waitUntil(
          () -> {
            for (var record :
                consumer.pollRecords(POLL_TIMEOUT).getOrDefault(partition, List.of())) {
              Message message = CODEC.decodeValue(Utils.toArray(record.value()));
              if (!message.step().equals(step)) {
                continue;
              }
              if (!receivedKeys.add(List.of(message.processIndex(), message.firstIndex()))) {
                throw new OperationException(
                    "Two processes have --process-index "
                        + message.processIndex()
                        + ", or --run-id was used before");
              }
              handler.accept(message);
            }
            return receivedKeys.size() == messageCount;
          });
    }
  }
}
