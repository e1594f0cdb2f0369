package io.tidelog.system.storage;

import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.ClusterDefinition;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

@EnabledIfSystemProperty(named = LinuxDeviceTest.GUEST_PROPERTY, matches = "true")
class GuestTakeoverSuite {
  @Test
  void keepsEveryRecordOfAPausedBroker() throws IOException {
    Map<String, String> settings =
        new HashMap<>(
            Map.of(
                "volume.backend",
                "device",
                "volume.device.catalog",
                "disk0",
                "volume.device.pool",
                "disk1,disk2,disk3,disk4,disk5,disk6,disk7,disk8",
                "volume.device.hosts",
                "i-0000000a,i-0000000b,i-0000000c",
                "broker.suspicion.timeout.ms",
                "20000",
                "broker.session.timeout.ms",
                "30000",
                "wal.stall.timeout.ms",
                "60000",
                "object.timeout.ms",
                "60000"));
    Map.of("broker-0", "i-0000000a", "broker-1", "i-0000000b", "controller-0", "i-0000000c")
        .forEach(
            (node, hostId) -> {
              settings.put(node + "/host.id", hostId);
              settings.put(node + "/volume.device.sysfs.directory", "/hosts/" + hostId);
            });
    try (TestCluster cluster = TestCluster.reserveCluster()) {
      LocalCluster nodes =
          LocalCluster.createCluster(
              cluster.getDirectory(),
              ClusterDefinition.of(cluster.getBasePort(), 2, 1, TestCluster.FAST_SETTINGS)
                  .withSettings(settings)
                  .withStandIns(Role.VOLUME_SERVICE, null));
      // Under emulation, the JVMs may need longer to start than startCluster waits.
      nodes.getNodes().forEach(LocalNode::startProcess);
      Polling.waitUntil("broker 1 is ready", Duration.ofMinutes(10), cluster.getBroker(1)::isReady);
      nodes.startCluster();
      PausedBrokerCheck.verifyTakeover(cluster);
    } finally {
      printNodeLogs();
    }
  }

  /** The guest's files are lost when it stops. */
  private static void printNodeLogs() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of("target"))) {
      for (Path file : files.filter(path -> path.endsWith("node.log")).toList()) {
        System.out.println(file + "\n" + Files.readString(file));
      }
    }
  }
}
