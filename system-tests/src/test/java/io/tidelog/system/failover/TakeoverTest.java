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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Brokers that die together, under load and without the object store. */
class TakeoverTest {
  private static final int VICTIM_ID = 4;

  @RegisterExtension
  private static final FailoverFixture FIXTURE = new FailoverFixture(5, Map.of());

  @Test
  void recoversAfterStandbysDieBeforeAndAfterCommittingTheEnd() {
    VerifiedTopic topic = FIXTURE.createTopic("standby-dies", 8, VICTIM_ID);
    Wal wal = FIXTURE.getWal(VICTIM_ID).wal();
    FIXTURE.setObjectStoreAvailable(false);
    try (var _ = topic.startLoad(SEND_INTERVAL)) {
      waitForProgress(topic);
      FIXTURE.setVolumeStalled(wal, true);
      FIXTURE.getBroker(VICTIM_ID).killProcess();
      int firstId = FIXTURE.waitForRecoverer(wal, VICTIM_ID);
      FIXTURE.getBroker(firstId).killProcess();
      FIXTURE.setVolumeStalled(wal, false);
      FIXTURE.waitUntilEvacuated(wal);
      waitForProgress(topic);
      int secondId = FIXTURE.waitForRecoverer(wal, firstId);
      FIXTURE.getBroker(secondId).killProcess();
      int thirdId = FIXTURE.waitForRecoverer(wal, secondId);
      waitUntil(
          "the third recoverer uses the committed end",
          () -> FIXTURE.getEventCount(thirdId, "wal_recovered_at_committed_end") > 0);
      waitForProgress(topic);
    }
    topic.verifyRecords();
    FIXTURE.setObjectStoreAvailable(true);
    FIXTURE.waitUntilRemoved(wal);
    topic.verifyRecords();
  }

  @Test
  void recoversAfterOwnerAndBothStandbysDieTogether() {
    var topic = new VerifiedTopic(FIXTURE.cluster.getBootstrap(), "three-die", 20);
    ClusterStatus.WalStatus status = FIXTURE.getWal(VICTIM_ID);
    List<Integer> victimIds = new ArrayList<>(status.standbyBrokerIds());
    victimIds.add(VICTIM_ID);
    FIXTURE.setObjectStoreAvailable(false);
    try (var _ = topic.startLoad(SEND_INTERVAL)) {
      waitForProgress(topic);
      victimIds.forEach(id -> FIXTURE.getBroker(id).pauseProcess());
      victimIds.forEach(id -> FIXTURE.getBroker(id).killProcess());
      FIXTURE.waitUntilEvacuated(status.wal());
      waitForProgress(topic);
    }
    topic.verifyRecords();
  }
}
