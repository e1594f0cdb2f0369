package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.getResult;
import static io.tidelog.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.cli.admin.Polling;
import io.tidelog.metadata.model.Topic;
import io.tidelog.system.KafkaClients;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KafkaStreamsTest {
  private static final String APPLICATION_ID = "counter";
  private static final int KEY_COUNT = 10;
  private static final int RECORDS_PER_PHASE = 1000;

  @AutoClose private final KafkaFixture fixture = new KafkaFixture();

  @ParameterizedTest
  @ValueSource(strings = {"classic", "streams"})
  void countsExactlyOnceThroughBrokerKillAndStateRestoration(
      String protocol, @TempDir Path directory) {
    var overrides =
        Stream.of(
                new ConfigEntry("streams.heartbeat.interval.ms", "200"),
                new ConfigEntry("streams.initial.rebalance.delay.ms", "0"))
            .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
            .toList();
    getResult(
        fixture
            .getAdmin()
            .incrementalAlterConfigs(
                Map.of(new ConfigResource(ConfigResource.Type.GROUP, APPLICATION_ID), overrides))
            .all());
    fixture.createTopic("events", 3);
    fixture.createTopic("counts", 3);
    try (KafkaStreams _ = startApplication(protocol, directory.resolve("first"))) {
      produceEvents();
      awaitCounts(1);
      fixture.moveTopics(1, "events", "counts", Topic.CONSUMER_OFFSETS, Topic.TRANSACTION_STATE);
      var production =
          CompletableFuture.runAsync(this::produceEvents, task -> new Thread(task).start());
      waitUntil(
          "the job processes the second phase",
          () -> fixture.readCommitted("counts").size() > RECORDS_PER_PHASE);
      fixture.killAndReplaceBroker(1, "events");
      production.join();
      awaitCounts(2);
    }

    // An instance without local state restores it from the changelog.
    try (KafkaStreams _ = startApplication(protocol, directory.resolve("second"))) {
      produceEvents();
      awaitCounts(3);
      if (protocol.equals("streams")) {
        var groups = fixture.getAdmin().describeStreamsGroups(List.of(APPLICATION_ID));
        assertEquals(2, getResult(groups.all()).get(APPLICATION_ID).subtopologies().size());
      }
    }
  }

  private KafkaStreams startApplication(String protocol, Path stateDirectory) {
    var builder = new StreamsBuilder();
    builder.<String, String>stream("events")
        .groupBy((_, value) -> value)
        .count()
        .toStream()
        .mapValues(count -> count.toString())
        .to("counts");
    var streams =
        new KafkaStreams(
            builder.build(),
            new StreamsConfig(
                Map.of(
                    "application.id",
                    APPLICATION_ID,
                    "bootstrap.servers",
                    fixture.getBootstrap(),
                    "processing.guarantee",
                    "exactly_once_v2",
                    "state.dir",
                    stateDirectory.toString(),
                    "default.key.serde",
                    Serdes.StringSerde.class,
                    "default.value.serde",
                    Serdes.StringSerde.class,
                    "statestore.cache.max.bytes",
                    0,
                    "replication.factor",
                    3,
                    "group.protocol",
                    protocol,
                    // The second instance takes over the first one's static membership without a
                    // timeout.
                    "group.instance.id",
                    "only")));
    streams.start();
    return streams;
  }

  private void produceEvents() {
    try (var producer = fixture.createProducer(Map.of())) {
      IntStream.range(0, RECORDS_PER_PHASE)
          .mapToObj(
              index -> {
                Polling.sleepFor(Duration.ofMillis(2));
                return producer.send(
                    new ProducerRecord<>("events", "event-" + index, "key-" + index % KEY_COUNT));
              })
          .toList()
          .forEach(KafkaClients::getResult);
    }
  }

  /** Each key's committed output must be 1, 2, 3 and so on, without a gap or a repetition. */
  private void awaitCounts(int phaseCount) {
    int recordCount = phaseCount * RECORDS_PER_PHASE;
    waitUntil(
        "the job has committed " + recordCount + " counts",
        () -> fixture.readCommitted("counts").size() >= recordCount);
    List<String> sequence =
        IntStream.rangeClosed(1, recordCount / KEY_COUNT).mapToObj(String::valueOf).toList();
    assertEquals(
        IntStream.range(0, KEY_COUNT)
            .boxed()
            .collect(Collectors.toMap(index -> "key-" + index, _ -> sequence)),
        fixture.readCommitted("counts").stream()
            .collect(
                Collectors.groupingBy(
                    ConsumerRecord::key,
                    Collectors.mapping(ConsumerRecord::value, Collectors.toList()))));
  }
}
