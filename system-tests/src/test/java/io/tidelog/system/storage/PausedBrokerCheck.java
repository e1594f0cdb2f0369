package io.tidelog.system.storage;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cli.admin.ClusterAdmin;
import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.Wal;
import io.tidelog.system.TestCluster;
import io.tidelog.system.VerifiedTopic;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.stream.Stream;

/** A takeover that uses no fault of a stand-in, and so runs on any storage. */
final class PausedBrokerCheck {
  private PausedBrokerCheck() {}

  /** Pauses broker 1 under load until it has lost its partitions, and resumes it. */
  static void verifyTakeover(TestCluster cluster) throws IOException {
    var topic = new VerifiedTopic(cluster.getBootstrap(), "takeover", 6);
    try (ClusterAdmin admin = cluster.createClusterAdmin();
        var _ = topic.startLoad(Duration.ofMillis(20))) {
      topic.waitForAcknowledgements(100);
      long walEpoch =
          listOwningWals(admin)
              .filter(wal -> wal.holderBrokerId() == 1)
              .findFirst()
              .orElseThrow()
              .walEpoch();

      cluster.getBroker(1).pauseProcess();
      TestCluster.waitUntil(
          "walEpoch=" + walEpoch + " owns no partition",
          () -> listOwningWals(admin).noneMatch(wal -> wal.walEpoch() == walEpoch));
      topic.waitForAcknowledgements(100);
      cluster.getBroker(1).resumeProcess();

      TestCluster.waitUntil(
          "walEpoch=" + walEpoch + " is uploaded",
          () -> !admin.fetchView().wals().containsKey(walEpoch));
      topic.waitForAcknowledgements(100);
      String log = Files.readString(cluster.getBroker(1).getLogFile());
      assertTrue(cluster.getBroker(1).isRunning(), log);
    }
    topic.verifyRecords();
  }

  private static Stream<Wal> listOwningWals(ClusterAdmin admin) {
    return admin.describeCluster().wals().stream()
        .filter(status -> status.partitionCount() > 0)
        .map(ClusterStatus.WalStatus::wal);
  }
}
