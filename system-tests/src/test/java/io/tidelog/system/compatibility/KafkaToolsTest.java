package io.tidelog.system.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.system.CommandRun;
import io.tidelog.system.KafkaClients;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the classes behind Kafka's {@code kafka-*.sh} scripts, each in its own process. */
class KafkaToolsTest {
  @AutoClose private static final KafkaFixture FIXTURE = new KafkaFixture();

  @Test
  void managesTopicsAndTheirConfigs() {
    runTool(
        "TopicCommand",
        "--create --topic managed --partitions 2 --replication-factor 3 --config min.insync.replicas=2");
    runTool("TopicCommand", "--alter --topic managed --partitions 4");
    runTool(
        "ConfigCommand",
        "--alter --topic managed --add-config retention.ms=60000 --delete-config min.insync.replicas");

    assertContains(
        runTool("TopicCommand", "--describe --topic managed"),
        "PartitionCount: 4",
        "Configs: retention.ms=60000\n");
    assertContains(runTool("ConfigCommand", "--describe --all --broker 0"), "num.partitions=1");
    runTool("TopicCommand", "--delete --topic managed");
    assertFalse(runTool("TopicCommand", "--list").contains("managed"));
  }

  @Test
  void producesConsumesAndResetsGroup() throws IOException {
    CommandRun producer = startTool("ConsoleProducer", "--topic console");
    try (var input = producer.getProcess().getOutputStream()) {
      input.write("one\ntwo\nthree\n".getBytes(StandardCharsets.UTF_8));
    }
    producer.assertExitCode(0);

    assertEquals(
        "one\ntwo\nthree\n",
        runTool(
            "consumer.ConsoleConsumer",
            "--topic console --group readers --from-beginning --max-messages 3"));
    assertContains(
        runGroupTool("--describe --group readers").replaceAll(" +", " "),
        "readers console 0 3 3 0");
    runGroupTool("--reset-offsets --group readers --topic console --to-offset 2 --execute");
    assertEquals(
        "three\n",
        runTool(
            "consumer.ConsoleConsumer",
            "--topic console --group readers --max-messages 1 --command-property group.protocol=consumer"));
    assertContains(runTool("GroupsCommand", "--list").replaceAll(" +", " "), "readers Consumer");
    assertContains(runGroupTool("--delete --group readers"), "was successful");
  }

  @Test
  void reassignsPartitionWithThrottle(@TempDir Path directory) throws IOException {
    FIXTURE.createTopic("moved", 1);
    FIXTURE.moveTopics(0, "moved");
    Path plan =
        Files.writeString(
            directory.resolve("plan.json"),
            """
        {"version": 1, "partitions": [{"topic": "moved", "partition": 0, "replicas": [2]}]}""");

    runTool(
        "reassign.ReassignPartitionsCommand",
        "--execute --throttle 1000000 --reassignment-json-file " + plan);

    FIXTURE.awaitTakeover(0, "moved");
    assertContains(
        runTool("reassign.ReassignPartitionsCommand", "--verify --reassignment-json-file " + plan),
        "moved-0 is completed",
        "Clearing broker-level throttles");
    assertContains(
        runTool("LogDirsCommand", "--describe --broker-list 2"), "\"partition\":\"moved-0\"");
    assertContains(
        runTool("LeaderElectionCommand", "--election-type preferred --topic moved --partition 0"),
        "already elected");
  }

  @Test
  void describesQuorumAndFeatures() {
    assertContains(
        runTool("MetadataQuorumCommand", "describe --status").replaceAll(" +", " "),
        "LeaderId: 0",
        "CurrentVoters: [{\"id\": 0");
    assertContains(
        runTool("FeatureCommand", "describe").replaceAll("\\s+", " "),
        "transaction.version SupportedMinVersion: 2 SupportedMaxVersion: 2 FinalizedVersionLevel: 2");
  }

  private static String runGroupTool(String arguments) {
    return runTool("consumer.group.ConsumerGroupCommand", arguments);
  }

  @CanIgnoreReturnValue
  private static String runTool(String className, String arguments) {
    return startTool(className, arguments).assertExitCode(0).getOutput();
  }

  private static CommandRun startTool(String className, String arguments) {
    return KafkaClients.startTool(FIXTURE.getBootstrap(), className, arguments);
  }

  private static void assertContains(String output, String... fragments) {
    for (String fragment : fragments) {
      assertTrue(output.contains(fragment), () -> "Expected '" + fragment + "' in:\n" + output);
    }
  }
}
