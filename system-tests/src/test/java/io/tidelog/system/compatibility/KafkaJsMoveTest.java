package io.tidelog.system.compatibility;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tidelog.system.CommandRun;
import io.tidelog.system.Programs;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class KafkaJsMoveTest {
  private static final List<String> TOPICS = List.of("first", "moving", "last");

  @Test
  void storesRecordsWhoseNewLeaderHasAnsweredTheSameCall() throws IOException {
    Programs.requirePrecondition(
        ClientProgram.KAFKAJS.isInstalled(), "KafkaJS is not installed; see .ci/install-clients");
    try (var fixture = new KafkaFixture()) {
      for (String topic : TOPICS) {
        fixture.createTopic(topic, 1);
        fixture.moveTopics(TOPICS.indexOf(topic), topic);
      }
      var builder =
          new ProcessBuilder(
              "node",
              ClientProgram.SCRIPTS.resolve("kafkajs_send_batch.js").toString(),
              fixture.getBootstrap());
      builder.command().addAll(TOPICS);
      builder.environment().put("NODE_PATH", ClientProgram.NODE_MODULES.toString());
      try (CommandRun producer = CommandRun.startCommand(builder)) {
        sendValue(producer, "initial");
        fixture.moveTopics(0, "moving");
        sendValue(producer, "moved");
        fixture.moveTopics(1, "moving");
        sendValue(producer, "returned");
        fixture.getBroker(1).killProcess();
        sendValue(producer, "killed");
      }
      for (String topic : TOPICS) {
        assertEquals(
            Set.of("initial", "moved", "returned", "killed"),
            Set.copyOf(fixture.readCommittedValues(topic)),
            topic);
      }
    }
  }

  private static void sendValue(CommandRun producer, String value) throws IOException {
    producer.getProcess().outputWriter().append(value + "\n").flush();
    producer.waitForOutput(value);
  }
}
