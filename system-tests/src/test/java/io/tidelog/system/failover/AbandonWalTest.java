package io.tidelog.system.failover;

import static io.tidelog.system.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Wal;
import io.tidelog.system.CommandRun;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** The operator's command for a broker and a volume that are both gone. */
class AbandonWalTest {
  private static final String TOPIC = "telemetry";

  @Test
  void statesLostOffsetsAndReusesNoneOfThem() throws Exception {
    try (var fixture = new FailoverFixture(3, Map.of())) {
      fixture.restoreBrokers();
      var _ = fixture.createTopic(TOPIC, 1, 0);
      sendRecord(fixture, "kept");
      fixture.moveTopic(TOPIC, 2);
      sendRecord(fixture, "lost");
      Wal wal = fixture.getWal(2).wal();
      runAbandonWal(fixture, 1, wal.walEpoch(), "--confirm").assertErrorContains("still writes it");

      fixture.setVolumeStalled(wal, true);
      fixture.getBroker(2).kill();
      var _ = fixture.waitForRecoverer(wal, 2);
      runAbandonWal(fixture, 1, wal.walEpoch(), "--confirm").assertErrorContains("still exists");
      assertTrue(fixture.volumes.destroyVolume(wal.volumeId()));
      String preview = runAbandonWal(fixture, 0, wal.walEpoch()).getOutput();

      assertEquals(
          """
          telemetry-0 loses every record from offset 1 and its producer state; it continues at offset 1073741825.
          Nothing was changed. Add --confirm to discard these offsets.
          """,
          preview);
      assertEquals(List.of(-1), fixture.getLeaderIds(TOPIC));
      var _ = runAbandonWal(fixture, 0, wal.walEpoch(), "--confirm");
      sendRecord(fixture, "next");
      assertEquals(List.of("0=kept", "1073741825=next"), readRecords(fixture, 2));
      fixture.waitUntilRemoved(wal);
      assertEquals(List.of("0=kept", "1073741825=next"), readRecords(fixture, 2));
    }
  }

  private static CommandRun runAbandonWal(
      FailoverFixture fixture, int expectedExitCode, Object... arguments) {
    List<Object> command =
        new ArrayList<>(List.of("abandon-wal", "--dir", fixture.cluster.getDirectory()));
    command.addAll(List.of(arguments));
    return CommandRun.runCommand(expectedExitCode, command.toArray());
  }

  private static void sendRecord(FailoverFixture fixture, String value)
      throws ExecutionException, InterruptedException {
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", fixture.cluster.getBootstrap()),
            new StringSerializer(),
            new StringSerializer())) {
      producer.send(new ProducerRecord<>(TOPIC, value)).get();
    }
  }

  private static List<String> readRecords(FailoverFixture fixture, int recordCount) {
    List<String> records = new ArrayList<>();
    try (var consumer =
        new KafkaConsumer<>(
            Map.<String, Object>of(
                "bootstrap.servers",
                fixture.cluster.getBootstrap(),
                "auto.offset.reset",
                "earliest"),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition(TOPIC, 0)));
      waitUntil(
          recordCount + " records are read",
          () -> {
            consumer
                .poll(Duration.ofMillis(100))
                .forEach(record -> records.add(record.offset() + "=" + record.value()));
            return records.size() >= recordCount;
          });
    }
    return records;
  }
}
