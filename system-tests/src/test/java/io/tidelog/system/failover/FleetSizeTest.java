package io.tidelog.system.failover;

import static io.tidelog.system.TestCluster.waitUntil;
import static io.tidelog.system.failover.FailoverFixture.SEND_INTERVAL;
import static io.tidelog.system.failover.FailoverFixture.waitForProgress;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.system.VerifiedTopic;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Fleets that change their size, or that have no spare broker. */
class FleetSizeTest {
  @Test
  void restartsTheOnlyBrokerAfterSigkillAndSigterm() {
    try (var fixture = new FailoverFixture(1, Map.of())) {
      VerifiedTopic topic = fixture.createTopic("telemetry", 4, 0);
      fixture.setObjectStoreAvailable(false);
      try (var _ = topic.startLoad(SEND_INTERVAL)) {
        waitForProgress(topic);
        fixture.getBroker(0).killProcess();
        fixture.restoreBrokers();
        waitForProgress(topic);
        fixture.getBroker(0).restartProcess();
        waitForProgress(topic);
      }
      topic.verifyRecords();
    }
  }

  @Test
  void recoversBrokerWhoseStandbysAreAllDraining() {
    // The standbys cannot be replaced before the kill.
    Map<String, String> slowAttachments =
        Map.of("volume.attach.min.ms", "3000", "volume.attach.max.ms", "3000");
    try (var fixture = new FailoverFixture(4, slowAttachments)) {
      fixture.restoreBrokers();
      var topic = new VerifiedTopic(fixture.cluster.getBootstrap(), "telemetry", 16);
      ClusterStatus.WalStatus status = fixture.getWal(3);
      fixture.setObjectStoreAvailable(false);
      try (var _ = topic.startLoad(SEND_INTERVAL)) {
        waitForProgress(topic);
        fixture.admin.requestDrain(status.standbyBrokerIds());
        fixture.getBroker(3).killProcess();
        assertTrue(status.standbyBrokerIds().contains(fixture.waitForRecoverer(status.wal(), 3)));
        fixture.waitUntilEvacuated(status.wal());
        waitForProgress(topic);
        fixture.setObjectStoreAvailable(true);
        waitUntil(
            "the standbys exit",
            () ->
                status.standbyBrokerIds().stream()
                    .noneMatch(id -> fixture.getBroker(id).isRunning()));
      }
      topic.verifyRecords();
    }
  }
}
