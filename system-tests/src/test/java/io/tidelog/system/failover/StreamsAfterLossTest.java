package io.tidelog.system.failover;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.ExpectedFailure;
import io.tidelog.metadata.model.Topic;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.Materialized;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An exactly-once job whose local stores have records that their changelog has lost. */
class StreamsAfterLossTest {
  private static final int PARTITION_COUNT = 12;
  private static final int KEY_COUNT = 200;
  private static final int NEW_RECORD_COUNT = 90_000;
  private static final String CHANGELOG = "job-latest-changelog";
  private static final String REPARTITION = "job-latest-repartition";

  @Test
  @ExpectedFailure(bug = "newcomer-1", deterministic = false)
  void processesEveryNewRecordAfterACheckpointInALostRange(@TempDir Path stateDirectory) {
    try (var fixture = new FailoverFixture(3, Map.of("flush.interval.ms", "1000"))) {
      fixture.restoreBrokers();
      var _ = fixture.createTopic("input", PARTITION_COUNT, 0);
      var _ = fixture.createTopic("output", PARTITION_COUNT, 0);
      String bootstrap = fixture.cluster.getBootstrap();
      try (KafkaStreams _ = startJob(bootstrap, stateDirectory)) {
        var _ = processRecords(bootstrap, "kept");
        for (String topic : List.of(REPARTITION, Topic.CONSUMER_OFFSETS, Topic.TRANSACTION_STATE)) {
          fixture.moveTopic(topic, 0);
        }
        fixture.moveTopic(CHANGELOG, 2);
        fixture.setObjectStoreAvailable(false);
        var _ = processRecords(bootstrap, "lost");
      }
      AbandonWalTest.abandonWalOfBroker2(fixture);

      sendRecords(bootstrap, "new", NEW_RECORD_COUNT);
      try (KafkaStreams _ = startJob(bootstrap, stateDirectory)) {
        var _ = processRecords(bootstrap, "first probe");
        assertEquals(
            NEW_RECORD_COUNT,
            processRecords(bootstrap, "second probe").stream()
                .filter(value -> value.startsWith("new"))
                .count());
      }
    }
  }

  private static KafkaStreams startJob(String bootstrap, Path stateDirectory) {
    var builder = new StreamsBuilder();
    builder.<String, String>stream("input")
        .groupBy((key, _) -> "group-" + key)
        .reduce((_, value) -> value, Materialized.as("latest"))
        .toStream()
        .to("output");
    Map<String, Object> config =
        Map.of(
            "application.id",
            "job",
            "bootstrap.servers",
            bootstrap,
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
            "group.instance.id",
            "only");
    var streams = new KafkaStreams(builder.build(), new StreamsConfig(config));
    streams.start();
    return streams;
  }

  /** Sends records for each key until each has an output, and returns all committed values. */
  private static Set<String> processRecords(String bootstrap, String prefix) {
    Set<String> values = new HashSet<>();
    try (var consumer =
        KafkaClients.createConsumer(bootstrap, Map.of("isolation.level", "read_committed"))) {
      consumer.assign(
          IntStream.range(0, PARTITION_COUNT)
              .mapToObj(index -> new TopicPartition("output", index))
              .toList());
      consumer.seekToBeginning(consumer.assignment());
      TestCluster.waitUntil(
          "each key has an output with prefix=" + prefix,
          () -> {
            sendRecords(bootstrap, prefix, KEY_COUNT);
            for (int pollCount = 0; pollCount < 100; pollCount++) {
              consumer.poll(Duration.ofMillis(10)).forEach(record -> values.add(record.value()));
            }
            return values.stream().filter(value -> value.startsWith(prefix)).count() == KEY_COUNT;
          });
    }
    return values;
  }

  private static void sendRecords(String bootstrap, String prefix, int recordCount) {
    try (var producer = KafkaClients.createProducer(bootstrap, Map.of())) {
      IntStream.range(0, recordCount)
          .mapToObj(
              index -> new ProducerRecord<>("input", "key-" + index % KEY_COUNT, prefix + index))
          .map(producer::send)
          .toList()
          .forEach(KafkaClients::getResult);
    }
  }
}
