package io.tidelog.system.upgrade;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidelog.system.CommandRun;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the scripts of docs/migration.md with stubs of Kafka's tools, whose state is in files. */
class MigrationScriptsTest {
  private static final String TOOL_STUB =
      """
      #!/usr/bin/env bash
      cluster=tidelog label=CreateTime
      if [[ $* == *kafka.example.com* ]]; then cluster=kafka label=$(<timestamp-type); fi
      case "${0##*/} $*" in
        kafka-get-offsets*earliest) echo events:0:0 ;;
        kafka-get-offsets*) echo "events:0:$(<$cluster-end)" ;;
        kafka-configs*) echo '  retention.ms=-1' ;;
        *--list) echo readers ;;
        *--group\\ console-consumer-*--export)
          echo "events,0,$(<kafka-end)"
          if [[ -f late-end ]]; then mv late-end kafka-end; fi ;;
        *readers*--export) cat $cluster-positions ;;
        *readers*--execute) cp missing-offsets.csv tidelog-positions ;;
        kafka-console-consumer*mm2-offsets*)
          if [[ $* == *print.partition* ]]; then printf 'Partition:0\\t'; fi
          printf '["MirrorSourceConnector",{"partition":0,"topic":"events"}]\\t{"offset":99}\\n' ;;
        *print.timestamp*) printf '%s:1\\tPartition:0\\tOffset:0\\tnull\\t%0400d\\n' $label 0 ;;
        kafka-console-producer*) cat ;;
      esac
      """;

  @TempDir Path directory;

  @BeforeEach
  void writeScriptsAndState() throws IOException {
    List<String> blocks =
        MigrationGuideTest.findBlocks(Files.readString(Path.of("../docs/migration.md")), "bash");
    writeScript("check-copy", blocks.get(0));
    writeScript("add-missing-offsets", blocks.get(1));
    writeScript("reset-copy", blocks.getLast());
    writeScript("sleep", "#!/bin/sh\n");
    for (String tool :
        List.of(
            "configs",
            "topics",
            "get-offsets",
            "console-consumer",
            "console-producer",
            "consumer-groups")) {
      writeScript("kafka-" + tool + ".sh", TOOL_STUB);
    }
    writeFile("kafka-topics.txt", "");
    writeFile("timestamp-type", "CreateTime");
    setClusterState("kafka", 100, "events,0,100");
    setClusterState("tidelog", 101, "events,0,100");
  }

  @Test
  void resetsThePositionInAnEmptyPartitionOfARecopiedTopic() throws IOException {
    runScript(0, "reset-copy events");
    setClusterState("kafka", 0, "");
    setClusterState("tidelog", 0, "events,0,100");
    runScript(0, "add-missing-offsets readers events");
    assertTidelogPosition(0);
  }

  @Test
  void approvesTheCopyOfALogAppendTimeTopic() throws IOException {
    writeFile("timestamp-type", "LogAppendTime");
    runScript(0, "check-copy events");
  }

  @Test
  void discardsTheRecordedEndsOfTheFirstCopy() throws IOException {
    runScript(0, "check-copy events");
    runScript(0, "reset-copy events");
    setClusterState("kafka", 300, "events,0,100");
    setClusterState("tidelog", 301, "");
    runScript(1, "add-missing-offsets readers events").assertErrorContains("has not translated");
  }

  @Test
  void recordsNoEndIfARecordArrivesDuringTheCheck() throws IOException {
    writeFile("late-end", "101");
    runScript(1, "check-copy events").waitForOutput("written to during the check");
    assertFalse(Files.exists(directory.resolve("copied-ends/events")));
  }

  @Test
  void refusesASecondRunOnlyIfThePositionChangedOnTidelog() throws IOException {
    runScript(0, "check-copy events");
    runScript(0, "add-missing-offsets readers events");
    runScript(0, "add-missing-offsets readers events");
    assertTidelogPosition(101);

    setClusterState("tidelog", 401, "events,0,401");
    runScript(1, "add-missing-offsets readers events").assertErrorContains("switched already");
    runScript(1, "add-missing-offsets readers").assertErrorContains("switched already");
    assertTidelogPosition(401);

    runScript(0, "reset-copy events");
    setClusterState("tidelog", 102, "");
    runScript(0, "check-copy events");
    runScript(0, "add-missing-offsets readers events");
    assertTidelogPosition(102);
  }

  @Test
  void keepsASwitchedPositionThatKafkaNoLongerHas() throws IOException {
    runScript(0, "reset-copy events");
    runScript(0, "check-copy events");
    runScript(0, "add-missing-offsets readers events");
    setClusterState("kafka", 0, "");
    setClusterState("tidelog", 401, "events,0,401");

    runScript(1, "add-missing-offsets readers events").assertErrorContains("switched already");
    assertTidelogPosition(401);
  }

  private void assertTidelogPosition(long expectedOffset) throws IOException {
    assertEquals(
        "events,0," + expectedOffset,
        Files.readString(directory.resolve("tidelog-positions")).strip());
  }

  private void setClusterState(String cluster, long endOffset, String positions)
      throws IOException {
    writeFile(cluster + "-end", String.valueOf(endOffset));
    writeFile(cluster + "-positions", positions);
  }

  @CanIgnoreReturnValue
  private CommandRun runScript(int expectedExitCode, String command) {
    var builder = new ProcessBuilder("sh", "-c", command).directory(directory.toFile());
    builder.environment().put("PATH", directory + File.pathSeparator + System.getenv("PATH"));
    return CommandRun.startCommand(builder).assertExitCode(expectedExitCode);
  }

  private void writeScript(String name, String text) throws IOException {
    writeFile(name, text);
    assertTrue(directory.resolve(name).toFile().setExecutable(true));
  }

  private void writeFile(String name, String text) throws IOException {
    Files.writeString(directory.resolve(name), text);
  }
}
