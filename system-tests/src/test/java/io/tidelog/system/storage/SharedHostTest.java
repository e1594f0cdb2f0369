package io.tidelog.system.storage;

import io.tidelog.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two brokers have one host's identity and share no lock file, as two pods of one machine do. */
class SharedHostTest {
  @Test
  void takesOverFromAPausedBrokerOfTheSameHost(@TempDir Path lockDirectory) throws IOException {
    var settings =
        Map.of(
            "broker/host.id",
            "shared-host",
            "broker-1/volume.lock.directory",
            lockDirectory.toString());
    try (var cluster = TestCluster.startCluster(2, settings)) {
      PausedBrokerCheck.verifyTakeover(cluster);
    }
  }
}
