package io.tidelog.system.cli;

import static io.tidelog.system.CommandRun.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.system.KafkaClients;
import io.tidelog.system.TestCluster;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class InspectWalTest {
  @Test
  void verifiesAWalWhoseDataRingHasWrapped() throws Exception {
    try (var cluster = TestCluster.startCluster(1, Map.of("wal.capacity.bytes", "64MiB"));
        var producer = KafkaClients.createProducer(cluster.getBootstrap(), Map.of())) {
      String value = "v".repeat(500_000);
      for (int index = 0; index < 300; index++) {
        producer.send(new ProducerRecord<>("telemetry", value)).get();
      }
      String listing = runCommand(0, "inspect-wal", "--dir", cluster.getDirectory()).getOutput();
      String walEpoch = listing.split(" ", -1)[1];

      String contents =
          runCommand(0, "inspect-wal", walEpoch, "--verify", "--dir", cluster.getDirectory())
              .getOutput();

      assertTrue(contents.endsWith("Every frame is valid.\n"), contents);
    }
  }

  @Test
  void listsAcknowledgedRecordsWithoutDisturbingTheWriter() throws Exception {
    try (var cluster = TestCluster.startCluster(1, Map.of("flush.interval.ms", "3600000"));
        var producer = KafkaClients.createProducer(cluster.getBootstrap(), Map.of())) {
      for (int index = 0; index < 7; index++) {
        producer.send(new ProducerRecord<>("telemetry", "value")).get();
      }
      String listing = runCommand(0, "inspect-wal", "--dir", cluster.getDirectory()).getOutput();
      String walEpoch = listing.split(" ", -1)[1];

      String contents =
          runCommand(0, "inspect-wal", walEpoch, "--verify", "--dir", cluster.getDirectory())
              .getOutput();

      assertTrue(contents.replaceAll(" +", " ").contains("\ntelemetry-0 1 0 7 511 1\n"), contents);
      assertTrue(contents.endsWith("Every frame is valid.\n"), contents);
      assertEquals(7, producer.send(new ProducerRecord<>("telemetry", "value")).get().offset());
      assertEquals(
          listing, runCommand(0, "inspect-wal", "--dir", cluster.getDirectory()).getOutput());
      runCommand(1, "inspect-wal", 999, "--dir", cluster.getDirectory())
          .assertErrorContains("WAL 999 does not exist");
    }
  }
}
