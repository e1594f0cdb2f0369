package io.tidelog.controller.backup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tidelog.cloud.object.BucketMarkers;
import io.tidelog.cloud.object.ByteArrayBody;
import io.tidelog.cloud.object.FakeObjectStore;
import io.tidelog.common.ManualScheduler;
import io.tidelog.metadata.model.PartitionIds;
import io.tidelog.metadata.model.Wal;
import io.tidelog.metadata.protocol.Command;
import io.tidelog.metadata.protocol.CommandResult;
import io.tidelog.metadata.protocol.OperatorCommand;
import io.tidelog.metadata.protocol.SupervisorCommand;
import io.tidelog.metadata.protocol.TopicCommand;
import io.tidelog.metadata.state.SnapshotImage;
import io.tidelog.metadata.state.StateFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The reopening of partitions whose retention may have removed three lost ranges. */
class BackupWriterTest implements BackupSource {
  private static final int WAL_COUNT = 4;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final FakeObjectStore bucket = new FakeObjectStore(scheduler, new SplittableRandom(1));
  private final StateFixture fixture = new StateFixture();
  private final List<Long> walEpochs = new ArrayList<>();

  @BeforeEach
  void createPartitions() {
    for (int brokerId = 0; brokerId < WAL_COUNT; brokerId++) {
      walEpochs.add(fixture.startBroker(brokerId));
      int topicNumber = fixture.createTopic("topic-" + brokerId, 1, brokerId).topicNumber();
      applyCommand(
          new TopicCommand.AdvanceLogStartOffsets(
              Map.of(PartitionIds.of(topicNumber, 0), 3L * Wal.LOST_OFFSET_COUNT)));
    }
    var markers = new BucketMarkers(bucket, fixture.state.getFleet().getClusterId());
    scheduler.awaitResult(bucket.putObject(markers.getKey(0), new ByteArrayBody(new byte[1])));
  }

  @Test
  void aLeaderWithoutABackupWaitsForOne() {
    bucket.setUnavailable(true);
    try (BackupWriter writer = startWriter()) {
      assertFalse(abandonWal(writer, 0));

      bucket.setUnavailable(false);
      scheduler.runFor(120_000);
      assertTrue(writer.mayRecoverLostWal(walEpochs.getFirst()));
    }
  }

  @Test
  void aLeaderWithABackupWaitsOnlyAtTheFourthAbandonedWal() {
    try (BackupWriter writer = startWriter()) {
      scheduler.runFor(5000);
      bucket.setUnavailable(true);

      for (int brokerId = 0; brokerId < WAL_COUNT; brokerId++) {
        assertEquals(brokerId < 3, abandonWal(writer, brokerId), "brokerId=" + brokerId);
      }
    }
  }

  /** Returns whether the WAL's partitions may reopen two minutes later. */
  private boolean abandonWal(BackupWriter writer, int brokerId) {
    long brokerEpoch = fixture.state.getFleet().findBroker(brokerId).brokerEpoch();
    applyCommand(new SupervisorCommand.FenceBroker(brokerId, brokerEpoch));
    applyCommand(new OperatorCommand.AbandonWal(walEpochs.get(brokerId)));
    scheduler.runFor(120_000);
    return writer.mayRecoverLostWal(walEpochs.get(brokerId));
  }

  private void applyCommand(Command command) {
    assertEquals(CommandResult.Status.OK, fixture.submitCommand(command).status());
  }

  private BackupWriter startWriter() {
    return new BackupWriter(
        scheduler, fixture.state, this, new BackupStore(bucket, Runnable::run), 60_000, _ -> {});
  }

  @Override
  public long getAppliedIndex() {
    return fixture.state.getVersion();
  }

  @Override
  public SnapshotImage captureBackup() {
    return output -> output.write(1);
  }

  @Override
  public boolean isBackupRequired() {
    return false;
  }

  @Override
  public void onBackupStored(long index) {}
}
