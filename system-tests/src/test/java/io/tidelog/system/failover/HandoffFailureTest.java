package io.tidelog.system.failover;

import static io.tidelog.system.TestCluster.waitUntil;
import static io.tidelog.system.failover.FailoverFixture.SEND_INTERVAL;
import static io.tidelog.system.failover.FailoverFixture.waitForProgress;

import io.tidelog.cli.admin.Polling;
import io.tidelog.cli.config.Role;
import io.tidelog.cli.local.LocalNode;
import io.tidelog.metadata.model.Partition;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.system.VerifiedTopic;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kills the source or the target at each step of a handoff, under load. */
class HandoffFailureTest {
  /** The last step that the handoff completes. */
  enum Step {
    ATTEMPT_BEGUN,
    STATE_SENT,
    COMMIT_SUBMITTED,
    COMMIT_APPLIED
  }

  private static final int SOURCE_ID = 1;
  private static final int TARGET_ID = 2;

  @RegisterExtension
  private static final FailoverFixture FIXTURE = new FailoverFixture(3, Map.of());

  @ParameterizedTest
  @CsvSource({
    "ATTEMPT_BEGUN, 1", "ATTEMPT_BEGUN, 2", "STATE_SENT, 1", "STATE_SENT, 2",
    "COMMIT_SUBMITTED, 1", "COMMIT_SUBMITTED, 2", "COMMIT_APPLIED, 1", "COMMIT_APPLIED, 2"
  })
  void losesNoRecord(Step step, int victimId) {
    String name = step + "-" + victimId;
    VerifiedTopic topic = FIXTURE.createTopic(name, 1, SOURCE_ID);
    Wal victimWal = FIXTURE.getWal(victimId).wal();
    Wal targetWal = FIXTURE.getWal(TARGET_ID).wal();
    FIXTURE.setObjectStoreAvailable(false);
    try (var _ = topic.startLoad(SEND_INTERVAL)) {
      waitForProgress(topic);
      switch (step) {
        case ATTEMPT_BEGUN -> {
          FIXTURE.getBroker(SOURCE_ID).pauseProcess();
          beginAttempt(name, targetWal);
        }
        case STATE_SENT -> sendState(name, targetWal);
        case COMMIT_SUBMITTED ->
            waitUntil("the commit is submitted", () -> trySubmitCommit(name, targetWal));
        case COMMIT_APPLIED -> FIXTURE.moveTopic(name, TARGET_ID);
      }
      FIXTURE.getBroker(victimId).killProcess();
      FIXTURE.getBroker(SOURCE_ID).resumeProcess();
      getController().resumeProcess();
      FIXTURE.setVolumeStalled(targetWal, false);
      FIXTURE.waitUntilEvacuated(victimWal);
      FIXTURE.getBroker(victimId).startProcess();
      waitForProgress(topic);
    }
    topic.verifyRecords();
  }

  private static void beginAttempt(String name, Wal targetWal) {
    Partition partition = FIXTURE.getPartitions(name).getFirst();
    var command =
        new SupervisorCommand.BeginHandoffs(
            List.of(
                new SupervisorCommand.Move(
                    partition.partitionId(), partition.walEpoch(), targetWal.walEpoch())));
    waitUntil("the attempt begins", () -> FIXTURE.admin.submitCommand(command).value() == 1);
  }

  /** The target receives the state, and cannot store it. */
  private static void sendState(String name, Wal targetWal) {
    double receivedCount = FIXTURE.getEventCount(TARGET_ID, "handoff_received");
    FIXTURE.setVolumeStalled(targetWal, true);
    beginAttempt(name, targetWal);
    waitUntil(
        "the target receives the state",
        () -> FIXTURE.getEventCount(TARGET_ID, "handoff_received") > receivedCount);
  }

  /** Leaves the controller paused, unless the source timed out and abandoned the attempt. */
  private static boolean trySubmitCommit(String name, Wal targetWal) {
    double submittedCount = FIXTURE.getEventCount(SOURCE_ID, "handoff_submitted");
    sendState(name, targetWal);
    getController().pauseProcess();
    FIXTURE.setVolumeStalled(targetWal, false);
    boolean submitted =
        Polling.pollUntil(
            Duration.ofSeconds(2),
            () -> FIXTURE.getEventCount(SOURCE_ID, "handoff_submitted") > submittedCount);
    if (!submitted) {
      getController().resumeProcess();
    }
    return submitted;
  }

  private static LocalNode getController() {
    return FIXTURE.cluster.getCluster().getNode(Role.CONTROLLER, 0);
  }
}
