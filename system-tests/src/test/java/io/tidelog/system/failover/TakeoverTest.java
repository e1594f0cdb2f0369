package io.tidelog.system.failover;

import static io.tidelog.system.TestCluster.waitUntil;
import static io.tidelog.system.failover.FailoverFixture.SEND_INTERVAL;
import static io.tidelog.system.failover.FailoverFixture.waitForProgress;

import io.tidelog.metadata.model.ClusterStatus;
import io.tidelog.metadata.model.Wal;
import io.tidelog.system.VerifiedTopic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Brokers that die together, under load and without the object store. */
class TakeoverTest {
  private static final int VICTIM_ID = 4;

  private static FailoverFixture fixture;

  @BeforeAll
  static void startCluster() {
    fixture = new FailoverFixture(5, Map.of());
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @BeforeEach
  void restoreCluster() {
    fixture.setObjectStoreAvailable(true);
    fixture.restoreBrokers();
  }

  @Test
  void recoversAfterStandbysDieBeforeAndAfterCommittingTheEnd() {
    VerifiedTopic topic = fixture.createTopic("standby-dies", 8, VICTIM_ID);
    Wal wal = fixture.getWal(VICTIM_ID).wal();
    fixture.setObjectStoreAvailable(false);
    try (var _ = topic.startLoad(SEND_INTERVAL)) {
      waitForProgress(topic);
      fixture.setVolumeStalled(wal, true);
      fixture.getBroker(VICTIM_ID).kill();
      int firstId = fixture.waitForRecoverer(wal, VICTIM_ID);
      fixture.getBroker(firstId).kill();
      fixture.setVolumeStalled(wal, false);
      fixture.waitUntilEvacuated(wal);
      waitForProgress(topic);
      int secondId = fixture.waitForRecoverer(wal, firstId);
      fixture.getBroker(secondId).kill();
      int thirdId = fixture.waitForRecoverer(wal, secondId);
      waitUntil(
          "the third recoverer uses the committed end",
          () -> fixture.getEventCount(thirdId, "wal_recovered_at_committed_end") > 0);
      waitForProgress(topic);
    }
    topic.verifyRecords();
    fixture.setObjectStoreAvailable(true);
    fixture.waitUntilRemoved(wal);
    topic.verifyRecords();
  }

  @Test
  void recoversAfterOwnerAndBothStandbysDieTogether() {
    var topic = new VerifiedTopic(fixture.cluster.getBootstrap(), "three-die", 20);
    ClusterStatus.WalStatus status = fixture.getWal(VICTIM_ID);
    List<Integer> victimIds = new ArrayList<>(status.standbyBrokerIds());
    victimIds.add(VICTIM_ID);
    fixture.setObjectStoreAvailable(false);
    try (var _ = topic.startLoad(SEND_INTERVAL)) {
      waitForProgress(topic);
      victimIds.forEach(id -> fixture.getBroker(id).pause());
      victimIds.forEach(id -> fixture.getBroker(id).kill());
      fixture.waitUntilEvacuated(status.wal());
      waitForProgress(topic);
    }
    topic.verifyRecords();
  }
}
