package io.tidelog.system.compatibility;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.admin.Polling;
import io.tidelog.system.CommandRun;
import io.tidelog.system.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * A process with a producer and a group's consumer of one library, both with default settings. Once
 * the consumer has its positions, the producer sends ascending numbers, ten in each call, until it
 * reads a line. The process prints "acknowledged N", "failed N" and "received N", and "stopped"
 * after the last outcome.
 */
final class StreamClient implements AutoCloseable {
  /** All clients share it, and so have the same home. */
  static final String CLIENT_ID = "stream";

  /** Names a binary of {@code stream_client.go}. */
  private static final String GO_CLIENT = System.getProperty("tidelog.test.goClient", "");

  enum Variant {
    KAFKAJS,
    KAFKAJS_IDEMPOTENT,
    KAFKAJS_WITHOUT_ACKS,
    PLATFORMATIC,
    KAFKA_PYTHON,
    SARAMA,
    SARAMA_IDEMPOTENT,
    KAFKA_GO;

    static List<Variant> listAvailableVariants() {
      return List.copyOf(EnumSet.range(KAFKAJS, GO_CLIENT.isEmpty() ? KAFKA_PYTHON : KAFKA_GO));
    }
  }

  /**
   * Counts of records.
   *
   * @param reorderedCount first stored behind a later record of their partition
   * @param skippedCount stored, but not given to the consumer
   */
  record Anomalies(
      int failedCount, int lostCount, int reorderedCount, int duplicatedCount, int skippedCount) {
    static final Anomalies NONE = new Anomalies(0, 0, 0, 0, 0);
  }

  final Variant variant;
  final String topic;
  private final CommandRun command;

  StreamClient(Variant variant, String bootstrap, String topic) {
    this.variant = variant;
    this.topic = topic;
    String script = ClientProgram.SCRIPTS.resolve("stream_client").toString();
    var builder =
        switch (variant) {
          case KAFKAJS, KAFKAJS_IDEMPOTENT, KAFKAJS_WITHOUT_ACKS ->
              new ProcessBuilder("node", script + ".js");
          case PLATFORMATIC ->
              new ProcessBuilder(
                  ClientProgram.PLATFORMATIC.resolve("bin/node").toString(), script + ".js");
          case KAFKA_PYTHON -> new ProcessBuilder(ClientProgram.PYTHON.toString(), script + ".py");
          case SARAMA, SARAMA_IDEMPOTENT, KAFKA_GO -> new ProcessBuilder(GO_CLIENT);
        };
    builder.command().addAll(List.of(variant.name(), bootstrap, topic));
    builder
        .environment()
        .put(
            "NODE_PATH",
            ClientProgram.NODE_MODULES + ":" + ClientProgram.PLATFORMATIC.resolve("node_modules"));
    command = CommandRun.startCommand(builder);
  }

  int countAcknowledgements() {
    assertTrue(
        command.getProcess().isAlive(), () -> variant + " has exited: " + command.getError());
    return listValues("acknowledged").size();
  }

  void stopProducer() throws IOException {
    command.getProcess().outputWriter().append("\n").flush();
    command.waitForOutput("stopped");
  }

  /** Follows {@link #stopProducer}, and waits for the consumer. */
  Anomalies countAnomalies(KafkaFixture fixture) {
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    Set<Integer> stored = new HashSet<>();
    // Records without acknowledgements may still be on their way.
    Polling.pollUntil(
        Duration.ofSeconds(3),
        () -> {
          records.clear();
          records.addAll(fixture.readCommitted(topic));
          records.forEach(record -> stored.add(Integer.valueOf(record.value())));
          return stored.containsAll(listValues("acknowledged"));
        });
    Polling.pollUntil(TestCluster.TIMEOUT, () -> listValues("received").containsAll(stored));
    return new Anomalies(
        listValues("failed").size(),
        countMissing(listValues("acknowledged"), stored),
        countReorderedRecords(records),
        records.size() - stored.size(),
        countMissing(stored, listValues("received")));
  }

  @Override
  public void close() {
    command.close();
  }

  private static int countReorderedRecords(List<ConsumerRecord<String, String>> records) {
    Set<Integer> seen = new HashSet<>();
    Map<Integer, Integer> maxValuesByPartition = new HashMap<>();
    int reorderedCount = 0;
    for (ConsumerRecord<String, String> record : records) {
      int value = Integer.parseInt(record.value());
      if (seen.add(value)
          && maxValuesByPartition.merge(record.partition(), value, Math::max) > value) {
        reorderedCount++;
      }
    }
    return reorderedCount;
  }

  private Set<Integer> listValues(String event) {
    return Pattern.compile(event + " (\\d+)\n")
        .matcher(command.getOutput())
        .results()
        .map(match -> Integer.valueOf(match.group(1)))
        .collect(Collectors.toSet());
  }

  private static int countMissing(Set<Integer> expected, Set<Integer> actual) {
    return (int) expected.stream().filter(value -> !actual.contains(value)).count();
  }
}
