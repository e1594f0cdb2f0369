package io.tidelog.system.failover;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.Wal;
import io.tidelog.system.CommandRun;
import io.tidelog.system.KafkaClients;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.producer.ProducerRecord;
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
