package io.tidelog.system.failover;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.metadata.model.Topic;
import io.tidelog.metadata.model.Wal;
import io.tidelog.system.CommandRun;
import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import io.tidelog.system.failover.RecordingProducer.Library;
import io.tidelog.tools.client.ConsumerClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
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
      fixture.getBroker(2).killProcess();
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

  @Test
  void reportsTheLossToConsumersInsideTheLostRange() throws Exception {
    try (var fixture = new FailoverFixture(3, Map.of());
        var consumer =
            KafkaClients.createConsumer(
                fixture.cluster.getBootstrap(), Map.of("auto.offset.reset", "none"))) {
      fixture.restoreBrokers();
      var _ = fixture.createTopic(TOPIC, 1, 0);
      sendRecord(fixture, "kept");
      fixture.moveTopic(TOPIC, 2);
      fixture.setObjectStoreAvailable(false);
      sendRecord(fixture, "lost");
      var partition = new TopicPartition(TOPIC, 0);
      consumer.assign(List.of(partition));
      consumer.seek(partition, 1);
      assertEquals("lost", KafkaClients.pollRecords(consumer, 1).getFirst().value());
      consumer.pause(List.of(partition));

      abandonWalOfBroker2(fixture);
      sendRecord(fixture, "next");

      consumer.resume(List.of(partition));
      var truncation =
          assertThrows(LogTruncationException.class, () -> KafkaClients.pollRecords(consumer, 1));
      assertEquals(1, truncation.divergentOffsets().get(partition).offset());
      consumer.seek(partition, 1);
      assertEquals("next", KafkaClients.pollRecords(consumer, 1).getFirst().value());
      for (Library library : Library.values()) {
        try (ConsumerClient client =
            RecordingProducer.loadLibrary(library)
                .createConsumer(
                    Map.of(
                        "bootstrap.servers",
                        fixture.cluster.getBootstrap(),
                        "group.id",
                        "readers"))) {
          client.assignPositions(Map.of(partition, 2L));
          assertThrows(
              KafkaException.class,
              () -> {
                while (client.pollRecords(Duration.ofMillis(100)).isEmpty()) {}
              });
        }
      }
    }
  }

  @Test
  void abortsTransactionsWhoseMarkerOrCoordinatorIsLost() throws Exception {
    try (var fixture = new FailoverFixture(3, Map.of("flush.interval.ms", "200"));
        var aborting =
            KafkaClients.createProducer(
                fixture.cluster.getBootstrap(), Map.of("transactional.id", "aborting"));
        var orphaned =
            KafkaClients.createProducer(
                fixture.cluster.getBootstrap(), Map.of("transactional.id", "orphaned"));
        var consumer =
            KafkaClients.createConsumer(
                fixture.cluster.getBootstrap(),
                Map.of("isolation.level", "read_committed", "auto.offset.reset", "earliest"))) {
      fixture.restoreBrokers();
      var _ = fixture.createTopic(TOPIC, 1, 2);
      var _ = fixture.createTopic("healthy", 1, 0);
      for (var producer : List.of(aborting, orphaned)) {
        producer.initTransactions();
        producer.beginTransaction();
      }
      fixture.moveTopic(Topic.TRANSACTION_STATE, 2);
      aborting.send(new ProducerRecord<>(TOPIC, "aborted")).get();
      orphaned.send(new ProducerRecord<>("healthy", "orphaned")).get();
      TestCluster.waitUntil(
          "the record is uploaded",
          () ->
              fixture
                      .admin
                      .listWalPartitions(fixture.getWal(2).wal().walEpoch())
                      .getFirst()
                      .tails()
                      .getFirst()
                      .startOffset()
                  == 1);
      fixture.setObjectStoreAvailable(false);
      aborting.abortTransaction();

      Wal wal = abandonWalOfBroker2(fixture);
      try (var producer = KafkaClients.createProducer(fixture.cluster.getBootstrap(), Map.of())) {
        producer.send(new ProducerRecord<>(TOPIC, "next")).get();
        producer.send(new ProducerRecord<>("healthy", "next")).get();
      }

      consumer.assign(List.of(new TopicPartition(TOPIC, 0), new TopicPartition("healthy", 0)));
      for (int round = 0; round < 2; round++) {
        consumer.seekToBeginning(List.of());
        assertEquals(
            List.of("next", "next"),
            KafkaClients.pollRecords(consumer, 2).stream().map(ConsumerRecord::value).toList());
        fixture.waitUntilRemoved(wal);
      }
      orphaned.close(Duration.ZERO);
    }
  }

  @CanIgnoreReturnValue
  private static Wal abandonWalOfBroker2(FailoverFixture fixture) {
    Wal wal = fixture.getWal(2).wal();
    fixture.setVolumeStalled(wal, true);
    fixture.getBroker(2).killProcess();
    var _ = fixture.waitForRecoverer(wal, 2);
    assertTrue(fixture.volumes.destroyVolume(wal.volumeId()));
    var _ = runAbandonWal(fixture, 0, wal.walEpoch(), "--confirm");
    fixture.setObjectStoreAvailable(true);
    return wal;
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
    try (var producer = KafkaClients.createProducer(fixture.cluster.getBootstrap(), Map.of())) {
      producer.send(new ProducerRecord<>(TOPIC, value)).get();
    }
  }

  private static List<String> readRecords(FailoverFixture fixture, int recordCount) {
    return KafkaClients.readRecords(fixture.cluster.getBootstrap(), TOPIC, recordCount).stream()
        .map(record -> record.offset() + "=" + record.value())
        .toList();
  }
}
