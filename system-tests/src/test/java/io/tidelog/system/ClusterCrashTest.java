package io.tidelog.system;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.local.LocalNode;
import io.tidelog.metadata.model.ClusterStatus;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ClusterCrashTest {
  private static final int WAL_CAPACITY_BYTES = 64 << 20;
  private static final int BROKER_COUNT = 2;

  /** The records hold 1 KiB each, so together they exceed the capacity of all WALs. */
  private static final int RECORD_COUNT = 5 * BROKER_COUNT * (WAL_CAPACITY_BYTES >> 10) / 4;

  @Test
  void upServesEveryAcknowledgedRecordAfterEveryProcessIsKilled() {
    try (TestCluster cluster =
        TestCluster.startCluster(
            BROKER_COUNT,
            3,
            Map.of(
                "wal.capacity.bytes",
                String.valueOf(WAL_CAPACITY_BYTES),
                "flush.interval.ms",
                "600000"))) {
      var topic = new VerifiedTopic(cluster.getBootstrap(), "telemetry", 8);
      topic.produceRecords(RECORD_COUNT);
      // The producer outlives the crash, and retries the batches that were in flight.
      try (var _ = topic.startLoad(Duration.ofMillis(2))) {
        try (var admin = cluster.createClusterAdmin()) {
          TestCluster.waitUntil(
              "some acknowledged records are only in a WAL",
              () ->
                  topic.getAcknowledgedCount() > RECORD_COUNT + 100
                      && admin.describeCluster().brokers().stream()
                              .mapToLong(ClusterStatus.BrokerStatus::unuploadedBytes)
                              .sum()
                          > 0);
        }
        cluster.getCluster().getNodes().parallelStream().forEach(LocalNode::killProcess);
        int countAtCrash = topic.getAcknowledgedCount();

        CommandRun.runCommand(0, "up", "--dir", cluster.getDirectory(), "--detach");

        TestCluster.waitUntil(
            "writes resume", () -> topic.getAcknowledgedCount() > countAtCrash + 100);
      }
      topic.verifyRecords();
      try (var objectAdmin = cluster.createObjectServiceAdmin()) {
        long readBytes = objectAdmin.getUsage().readBytes();
        assertTrue(
            readBytes > RECORD_COUNT * 1024L - BROKER_COUNT * WAL_CAPACITY_BYTES,
            "readBytes=" + readBytes);
      }
    }
  }
}
