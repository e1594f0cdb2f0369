package io.tidelog.system.compatibility;

import static io.tidelog.system.KafkaClients.getResult;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.common.ExpectedFailure;
import io.tidelog.system.CommandRun;
import io.tidelog.system.Programs;
import io.tidelog.system.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;

class LibrdkafkaCommitRetryTest {
  @Test
  @ExpectedFailure(bug = "J6", deterministic = false)
  void completesACommitAfterADisconnectWhileLookupsAreSlow() {
    Path python = Path.of("../.tools/python/bin/python");
    Programs.requirePrecondition(Files.exists(python), "Run .ci/install-clients");
    try (var cluster = TestCluster.startCluster(1, Map.of());
        var admin = cluster.createKafkaAdmin()) {
      getResult(admin.createTopics(List.of(new NewTopic("events", 1, (short) 1))).all());
      var _ = getResult(admin.listConsumerGroupOffsets("group").partitionsToOffsetAndMetadata());
      try (var client =
          CommandRun.startCommand(
              new ProcessBuilder(
                  python.toString(),
                  ClientProgram.SCRIPTS.resolve("commit_through_slow_proxy.py").toString(),
                  cluster.getKafkaAddress(0).toString(),
                  "events"))) {
        assertEquals("pending_count=0 disconnect_count=8\n", client.assertExitCode(0).getOutput());
      }
    }
  }
}
