package io.tidelog.system.failover;

import static io.tidelog.system.TestCluster.waitUntil;
import static io.tidelog.system.failover.FailoverFixture.SEND_INTERVAL;
import static io.tidelog.system.failover.FailoverFixture.waitForProgress;

import io.tidelog.cli.config.Role;
import io.tidelog.system.CommandRun;
import io.tidelog.system.TestCluster;
import io.tidelog.system.VerifiedTopic;
import org.junit.jupiter.api.Test;

/** The local cluster as the autoscaler's provisioner. */
class AutoscaleTest {
  @Test
  void growsUnderLoadAndShrinksAfterIt() {
    try (var cluster = TestCluster.reserveCluster()) {
      CommandRun.runCommand(
          0,
          cluster.createUpArguments(
              "--detach",
              "--controllers=1",
              "--autoscale=1:3",
              "--set=autoscale.broker.bytes.in.per.second=20000",
              "--set=autoscale.down.delay.ms=1000"));
      var topic = new VerifiedTopic(cluster.getBootstrap(), "telemetry", 12);
      try (var admin = cluster.createClusterAdmin()) {
        try (var _ = topic.startLoad(SEND_INTERVAL)) {
          waitUntil(
              "three brokers own partitions",
              () ->
                  admin.describeCluster().brokers().stream()
                          .filter(broker -> broker.partitionCount() > 0)
                          .count()
                      == 3);
          waitForProgress(topic);
        }
        waitUntil(
            "one broker remains", () -> cluster.getCluster().getNodes(Role.BROKER).size() == 1);
      }
      // The consumer is new, so this also shows that the bootstrap address still works.
      topic.verifyRecords();
    }
  }
}
