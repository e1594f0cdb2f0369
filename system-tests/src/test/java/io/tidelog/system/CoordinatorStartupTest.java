package io.tidelog.system;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorStartupTest {
  @Test
  void exitsWithTheCauseIfTheGroupCoordinatorCannotStart(@TempDir Path classDirectory)
      throws IOException {
    Path invalidClass =
        classDirectory.resolve(
            "org/apache/kafka/coordinator/common/runtime/MultiThreadedEventProcessor.class");
    Files.createDirectories(invalidClass.getParent());
    Files.writeString(invalidClass, "not a class file");

    try (var cluster = TestCluster.reserveCluster()) {
      // Without a volume, the broker cannot become ready before the failure.
      CommandRun.runCommand(
          1,
          cluster.createUpArguments(
              "--detach",
              "--brokers",
              1,
              "--controllers",
              1,
              "--set",
              "volume-service/volume.create.ms=60000",
              "--set",
              "broker/jvm.options=-Xbootclasspath/a:" + classDirectory));

      String log = Files.readString(cluster.getBroker(0).getLogFile());
      assertTrue(log.contains("The group coordinator failed: java.lang.ClassFormatError"), log);
    }
  }
}
