package io.tidelog.system.cli;

import static io.tidelog.system.CommandRun.runCommand;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalCluster;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.system.TestCluster;
import io.tidelog.system.VerifiedTopic;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RollingRestartTest {
  @Test
  void failsNoSendWhileEveryNodeRestarts() {
    try (TestCluster testCluster = TestCluster.startCluster(3, 3, Map.of())) {
      LocalCluster cluster = testCluster.getCluster();
      var topic = new VerifiedTopic(cluster.getBootstrap(), "telemetry", 24);
      try (var _ = topic.startLoad(Duration.ofMillis(4))) {
        for (Role role : Role.listRequiredRoles()) {
          List<Long> previousPids = listPids(cluster, role);
          runCommand(0, "restart", role, "--all", "--dir", testCluster.getDirectory());
          assertTrue(Collections.disjoint(previousPids, listPids(cluster, role)));
          topic.waitForAcknowledgements(200);
        }
      }
      topic.verifyRecords();
      runCommand(0, "status", "--check", "--dir", testCluster.getDirectory());
    }
  }

  private static List<Long> listPids(LocalCluster cluster, Role role) {
    return cluster.getNodes(role).stream().map(LocalNode::getPid).toList();
  }
}
