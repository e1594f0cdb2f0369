package io.tidelog.system.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidelog.cli.admin.Polling;
import io.tidelog.metadata.model.Topic;
import io.tidelog.system.CommandRun;
import io.tidelog.system.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Every client produces and consumes in a group while all partitions and coordinators move to one
 * broker, which is then killed. The scenario runs once, for all clients together.
 */
class ClientMatrixTest {
  private static final Map<ClientProgram, ClientRun> RUNS = new LinkedHashMap<>();
  private static final List<String> SENT_VALUES = Collections.synchronizedList(new ArrayList<>());
  private static KafkaFixture fixture;

  private record ClientRun(CommandRun producer, CommandRun consumer) {
    void waitForValue(String value) {
      TestCluster.waitUntil(
          "the consumer prints " + value,
          () -> {
            assertTrue(consumer.getProcess().isAlive(), consumer::getError);
            assertTrue(producer.getProcess().isAlive(), producer::getError);
            return consumer.getOutput().contains(value);
          });
    }
  }

  @BeforeAll
  static void runScenario() {
    fixture = new KafkaFixture();
    for (ClientProgram client : ClientProgram.values()) {
      if (client.isInstalled() || System.getenv("CI") != null) {
        fixture.createTopic(client.name(), 6);
        RUNS.put(
            client,
            new ClientRun(
                client.startProgram("produce", fixture.getBootstrap()),
                client.startProgram("consume", fixture.getBootstrap())));
      }
    }
    String[] topicNames =
        Stream.concat(
                RUNS.keySet().stream().map(Enum::name),
                Stream.of(Topic.CONSUMER_OFFSETS, Topic.TRANSACTION_STATE))
            .toArray(String[]::new);
    var stopped = new AtomicBoolean();
    var inputWriter =
        CompletableFuture.runAsync(
            () -> writeProducerInput(stopped), task -> new Thread(task).start());
    try {
      awaitProgress();
      fixture.moveTopics(1, topicNames);
      awaitProgress();
      fixture.getBroker(1).killProcess();
      awaitProgress();
    } finally {
      stopped.set(true);
    }
    inputWriter.join();
  }

  @AfterAll
  static void stopProcesses() {
    RUNS.values()
        .forEach(run -> Stream.of(run.producer(), run.consumer()).forEach(CommandRun::close));
    fixture.close();
  }

  @ParameterizedTest
  @EnumSource
  void deliversAndCommitsEveryRecord(ClientProgram client) {
    ClientRun run = RUNS.get(client);
    assumeTrue(run != null, "The client is not installed; see .ci/install-clients");
    run.producer().assertExitCode(0);

    List<ConsumerRecord<String, String>> records = fixture.readCommitted(client.name());
    Stream<String> storedValues = records.stream().map(ConsumerRecord::value).sorted();
    assertEquals(
        SENT_VALUES, (client.isIdempotent() ? storedValues : storedValues.distinct()).toList());
    Map<TopicPartition, Long> lastOffsets =
        records.stream()
            .collect(
                Collectors.toMap(
                    record -> new TopicPartition(record.topic(), record.partition()),
                    ConsumerRecord::offset,
                    Math::max));
    TestCluster.waitUntil(
        client + " has committed every record",
        () -> {
          var committed = fixture.fetchCommittedOffsets(client.name());
          return lastOffsets.entrySet().stream()
              .allMatch(
                  last ->
                      committed.containsKey(last.getKey())
                          && committed.get(last.getKey()).offset() > last.getValue());
        });
    assertEquals(
        records.stream()
            .map(record -> record.partition() + " " + record.offset() + " " + record.value())
            .collect(Collectors.toSet()),
        run.consumer().getOutput().lines().collect(Collectors.toSet()));
  }

  /** Waits until every consumer has received a value that was sent after this call. */
  private static void awaitProgress() {
    String value = formatValue(SENT_VALUES.size() + 1);
    RUNS.values().forEach(run -> run.waitForValue(value));
  }

  private static void writeProducerInput(AtomicBoolean stopped) {
    try {
      while (!stopped.get()) {
        String value = formatValue(SENT_VALUES.size());
        SENT_VALUES.add(value);
        for (ClientRun run : RUNS.values()) {
          run.producer()
              .getProcess()
              .getOutputStream()
              .write((value + "\n").getBytes(StandardCharsets.UTF_8));
          run.producer().getProcess().getOutputStream().flush();
        }
        Polling.sleepFor(Duration.ofMillis(10));
      }
      for (ClientRun run : RUNS.values()) {
        run.producer().getProcess().getOutputStream().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String formatValue(int index) {
    return "value-%07d".formatted(index);
  }
}
